# Overload in a plaza

## Problem

A plaza of 4,000 players on two real mixers collapsed at the first cheer and stayed collapsed: 0.4%
delivered, 60,000 failovers, the event loop at 100% and the workers idle. Each lapsed or moved lease cost
the event loop time for every speaker, which let more leases lapse.

All runs below shared a 32-core virtual machine with builds, at a load average of 45-85. There the engine
alone needed 221-269 µs for each mix of a cheer, against 151 earlier. **The full size was not run again.**

    localemix-loadtest --scenario plaza --players 500 --codec opus --sites Frankfurt \
      --mixers-per-site 2 --threads-per-mixer 4 --capacity 650 --load-threads 6 \
      --seconds 14 --settle-seconds 8 --latency MATRIX

## Changes

1. Bounded lease changes. These were measured only together.
   - A lapse records a slot, in constant time. Only a release computes cursors.
   - Releases are paced by their cursor count.
   - The workers collect backlogs, a few in each `Poll`, which mixes 10 ms instead of 20.
   - The ladder ascends every 30 ms while the lag grows.
   - Placement sheds no load while every mixer is busy.
2. Notices.
   - A refusal spares the speakers whom the listener's movement can have taken across the notice's distance.
   - Speakers who may be over budget get summaries first, and again after a change of phase or mix length.
3. Above 80% utilization, threads spin for 1 ms before they sleep. A saturated mixer had used only 2.3 of
   its 4 cores.

The command above, in which the cheer overloads both mixers. No run has a failover.

| Version | Delivered (%) | Refused (%) | Overhead p99 (ms) | Cores |
|---|---|---|---|---|
| Before (invalid: the bots fell behind) | 49.4 | 42.2 | 493 | |
| 1 | 52.3, 55.4, 52.1 | 44.5, 44.4, 43.8 | 429, 239, 421 | 3.2 |
| 1, 2, spinning from 60%, and the rejected options below | 71.3, 58.9, 59.3 | 28.7, 41.1, 40.7 | 95, 87, 105 | 4.9-5.1 |
| 1, 2 and 3, with unrelated changes to the event loop; one run | 69.4 | 30.6 | 87 | 3.7 |

Simulated, with 600 players:

| Run | Figure | Before | 1 | 1 and 2 |
|---|---|---|---|---|
| One site, 2 x 2 threads | Unexplained omissions | 106,994 | 32,017 | 1,815 |
| 12 sites, overloaded | Unexplained omissions | | 24,838 | 0 |
| The same | Unreported pairs | | 22 | 6 |

The ladder took 3.3 s to undo its three refusal steps, but a refusal is justified for only 2 s after an overload.
The second and third now follow 200 ms apart. Only a unit test shows this: the refused share of three overloaded
simulations changed by at most 0.001 points.

## Rejected

| Option | Result |
|---|---|
| One task of up to 24 listeners for each worker, in one pass of the kernel | The guess was that memory bandwidth limits a cheer. 207, 235 and 245 µs for each mix, against 269, 221 and 236, on 13 workers |
| Prefetching the attachments, listeners and speakers of 16 datagrams, and of each slot's due frames | No gain that the noise let show |
| At most 15 ms of receiving between two `Poll` calls | The same |

Decryption on the workers, and overlapping receiving with mixing, were not tried. Refusals cannot save
decoding here: a mixer's listeners cover the whole plaza, so every speaker is among somebody's nearest.

## Open

- Every run with 1,000 to 2,400 players was invalid and had thousands of failovers, with or without these
  changes. At 1,000 players, six bot threads saturate: 11% of their time is in `ContentCheck`, and 16% in
  `SpeakerMonitor`, which visits every speaker whenever a lagging mixer changes the playout delay. Two of
  those runs also had `out_of_range` violations, whose cause is unknown.
- Overloaded real runs had 75-820 unreported pairs while a mix named 32 speakers. They were not repeated
  with the summaries of changed ages in [over-budget-notices.md](over-budget-notices.md).
- A simulated plaza with `--players 400 --threads-per-mixer 1 --cost-scale 3 --seed 6` has two `late_but_arrived`
  violations, whose cause is unknown.
- Beyond 96 speakers, `late` notices merge into one for all speakers, which covers played frames too.
- A player who joins just after the cheer gets no mix for over 2 s, probably because both mixers still
  refuse joins.

## Spinning was removed

It helped two mixers in a small plaza, but not 24 mixers that share 32 cores: spinning workers take the
cores that other event loops need. Measured alternately in `world` with 3,000 Opus players for 15 s:

| Workers | Pairs missed (%) | Overhead p99 (ms) |
|---|---|---|
| Spin for 1 ms above 80% utilization (commit 65a1ebf) | 24.0, 11.4 | 135, 328 |
| Always sleep | 5.6, 3.4 | 62, 52 |

Over 60 s it was 64.4% with 126 violations, against 4.6% with none. Mixers on dedicated cores may still gain.
