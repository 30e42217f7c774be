# The flight window cost 0.4 points of missed pairs

## Problem

After the client's work was [bounded](bounded-client.md), `world` missed 2.5 to 2.7% of its pairs on real processes, where 74e3656a missed 1.9 to 2.0%. The suspects were the
budget of short mixes, the idle links at 1 Hz and the shards' handoff. None was the cause.

The simulator shows the regression too, and `pair_miss_percent_by_cause` named it: `path_to_site` had risen from 0.02 to 0.43, so frames took the slow route through the holder.

## Ablations

Simulated: 3,000 players on 12 mixers, 24 s, seed 610207, measured matrix. The limit is 1.29%.

| Build | Missed (%) | `path_to_site` | Glitches |
|---|---|---|---|
| 74e3656a | 1.71 | 0.02 | 0.61 |
| af8b3461 | 2.19 | 0.43 | 1.51 |
| Idle links every 250 ms | 2.11 | 0.39 | 1.64 |
| Copies and repeats ignore the token buckets | 2.78, with violations | 0.41 | 2.16 |
| No flight window | 1.80 | 0.02 | 0.77 |

Before a client's first spurt, the window is 2.4 kB plus 16 kB/s times the round trip. Three uplinks with previous frames and repeats send 45 to 90 kB/s, so a copy
was refused before the first answer, and its uplink then paused for 500 ms.

| Fix; each has credit for what the slowest link drains until the next answer | Missed (%) | `path_to_site` | Glitches |
|---|---|---|---|
| Only the essential packet carries the previous frame | 1.84 | 0.11 | 1.09 |
| Repeats stop at a third of the window | 1.92 | 0.13 | 1.00 |
| **Both** | 1.79 | 0.02 | 0.88 |

Holders then began to answer a speaker only every 115 ms, and the misses returned. These rows also have [aligned mixes](aligned-mixes.md):

| Queue allowed for copies, repeats (ms) | Missed (%) | `path_to_site` | Glitches |
|---|---|---|---|
| 150, 50 | 1.87 | 0.20 | 0.92 |
| 225, 50 | 1.76 | 0.10 | 0.81 |
| **300, 100**, until a queue has stood | 1.60 | 0 | 0.67 |
| No window | 1.60 | 0 | 0.64 |

The smaller window also cost 500 ms of a spurt in `LongFaultScheduleTest`, whose speaker's holder was paused.

Test: `PacketSchedulerTest.RepeatsLeaveTheWindowToTheCopiesOfAFirstSpurt`.

## A second regression, not fixed

With 1,200 players for 40 s on seed 77, `marginal_overhead_p99_ms` is 41.5 at 74e3656a, 55.5 at af8b3461, and 55.5 to 57 now, with or without the window. Most of the slow frames are of three speakers
who lose 4 to 7% of their packets, and whose buffers are about 20 ms deeper. The likely cause is the client's packet budget, which has no room for two repeats on each of three uplinks. No ablation has tested that.
