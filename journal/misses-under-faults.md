# Missed pairs around faults

## Problem

With a site isolated every 5 s, 13.6% of the feasible pairs missed, against a limit of 1.05. Pauses gave 3.6%. A temporary
dump of every late run, with its route, path and both players' leases, sorted the causes.

All figures are simulated, in percent: 600 players, a measured matrix, and the schedules in `benchmarks/policies/faults/`.
A mean of three seeds has about 0.1 of noise.

## Each change by itself

40 s, seeds 1 to 3. Each row removes one change from the full set, which then had a wider reserve and an earlier handover timeout.

| Variant | Pauses | Isolations |
|---|---|---|
| Before | 3.59 | 13.61 |
| All changes | 2.50 | 4.91 |
| An evacuation replays its backlog | | 12.82 |
| No standby hints | 2.86 | 5.32 |
| A listener dwells 2 s after a failover | 2.95 | |
| A returning mixer always has its probation | 2.30 | 4.84 |
| Every handover waits at most 300 ms | 2.60 | |
| A handover that makes no pair late never waits | 2.41, with 0.36 more glitches a minute | |

- **The backlog.** An evacuation was a handover, so the successor replayed 350 ms of old speech at double speed, and that
  delayed every live voice too. It now resumes like a failover. This is a trade: those frames are lost instead of late, and the
  main number leaves out frames lost in a failover gap. The gap's p99 fell from 786-842 to 616-714 ms.
- **Hints** are soft state, not part of the map: they change with every encounter, and no safety rule needs them.
- **Probation.** I expected a return 800 ms earlier to gain most. It gains nothing measurable here, perhaps because listeners return
  to a site that fails again. It stays because the goal is a return within 2 s.

## When to hand over

60 s of `world`, seeds 11 to 14. The release before the new buffers has 1.65.

| Wait for a pause | Missed |
|---|---|
| 10 s divided by the squared number of voices | 1.82. It ends when most pairs are playing, which is the worst moment |
| 10 s, or none in a crowd or if it ends a miss and causes none | 1.70 |
| The same, but none if it makes no pair late | 1.69 |
| The same, but 1 s if it makes no pair late | 1.66 |

`PlacementRecoveryTest` failed with the 10 s, so the last rule also waits only 2 s during a miss, and six voices are a crowd.
On seeds 11 to 18 it has 1.61 against that release's 1.55, and `city-loss` 2.19 against 2.76 (11 to 16). Seeds 11 to 14 chose the rule.

## Overhead

40 s of `world`, seeds 1 to 4. Each row is on top of the last.

| Change | Missed | At 110 ms | Marginal overhead p99 (ms) | Glitches | Mixes (seed 1, thousands) |
|---|---|---|---|---|---|
| None | 1.31 | 4.15 | 52.2 | 0.68 | 762 |
| **A reserve of up to 2 ms for clock errors** | 1.26 | 4.13 | 51.9 | 0.78 | 764 |
| Mixes of at most 10 ms | 1.24 | 3.77 | 46.1 | 0.71 | 956 |
| A client margin of at most 4.5 ms | 1.23 | 3.64 | 45.1 | 0.56 | 956 |
| Mixes of 5 ms from a delay of 140 ms | 1.26 | 3.37 | 43.1 | 0.56 | 1,188 |

Shorter mixes do not move the main number, so they wait for a cheaper encoder. A reserve of a quarter of the spare delay
gained 0.07 and cost 0.3 glitches. A hint about silent marginal neighbours was not built: the mix length would disclose them.

## Measured overhead and capacity

The ramp follows the median overhead, which is 29.3 ms in the simulator. In `placement_benchmark` (12,000 players, 60 s)
that gains nothing at 34 ms, and takes 2.81 to 2.55 at 40 ms, for twice the site changes. A ramp of 6 ms instead of 10 has
the same misses and a tenth fewer site changes.

A mixer's measured capacity replaced cuts of 15% after 3 s of overload. With `--cost-scale 2 --cpu-delay --threads-per-mixer 1
--mixers-per-site 1 --capacity 200`, seeds 1 and 2 went from 2.53 and 2.96 to 2.09 and 1.20. Other changes came between the runs.

## What did not help

`placement_benchmark` at 29 ms, from 1.31 on the measured matrix and 2.15 on the built-in model.

| Idea | Missed |
|---|---|
| Divide by the feasible neighbours only | 1.32, 1.99, but 45.5 ms of excess |
| Discount neighbours who stay out of range | 1.31, 2.15 |
| Weigh neighbours by their relative speed | 1.31, 2.15 |
| Wider lookaheads and less fairness | 1.29, 2.11. No gain in the simulator |
| Second uplinks for 1 ms on long routes | 1.30, 2.14, for 9% more copies |

## The longest failover gaps

Gaps of many seconds with no violation pointed at the metric. It called a mix incomplete while any speaker was in range at one
estimated instant, although a mix may use positions 200 ms old. It did the same while any spurt's first frame was on a route over
100 ms above its best. With enough vehicles, or a crowd on a distant standby, one of these is nearly always true.
Without them, the longest gap among 200 vehicles at 30 to 80 m/s fell from 1,401 to 344 ms, and in a plaza of 300 on distant
standbys from 910 to 637 ms. The runs with 7 and 10 s were not repeated. `peak` with 4,000 players on 24 mixers of 3 threads and
`--cpu-delay` has 581 ms. The three gaps over 2 s seen in `--random-conditions` all counted as violations.
