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

## Spinning was removed

It helped two mixers in a small plaza, but not 24 mixers that share 32 cores: spinning workers take the
cores that other event loops need. Measured alternately in `world` with 3,000 Opus players for 15 s:

| Workers | Pairs missed (%) | Overhead p99 (ms) |
|---|---|---|
| Spin for 1 ms above 80% utilization (commit 65a1ebf) | 24.0, 11.4 | 135, 328 |
| Always sleep | 5.6, 3.4 | 62, 52 |

Over 60 s it was 64.4% with 126 violations, against 4.6% with none. Mixers on dedicated cores may still gain.

## A cheer of 2,100 to 4,000 real players

Two mixers of 11-13 threads and the bots shared one 32-core virtual machine. Its host took 2-48 core-seconds from
each run, and each row is one run of `--scenario plaza --codec opus --sites Frankfurt --seconds 20`.

| Players | Change, each on top of the last | Failovers | Delivered (%) | Refused (%) | Result |
|---|---|---|---|---|---|
| 2,400 | None | 4,759 | 22 | 33 | Collapse at the cheer's start |
| 2,400 | Early decoding, heap reserves, notices queued by workers | 43 | 31 | 52 | Invalid; 500,000 unexplained omissions |
| 2,100 | The same | 2 | 34 | 58 | Invalid; 53,000 |
| 2,100 | Shared segments, no dropped crowd mixes, lag absorbs jitter | 0 | 50 | 49 | Valid; no omission, 47 `fresh_position` |
| 2,100 | Vectorised refusals | 0 | 51 | 48 | Valid; no omission, 24 unjustified notices |
| 4,000 | The same, in two phases (see below) | 10,823 | 12 | 24 | Saturated before the cheer, and collapsed in it |

- Each task had searched the jitter buffers and rendered the cross-fades for itself. Lag makes most speakers need
  that, so an overloaded mix cost about five times as much as a healthy one.
- Decoding in the background, as frames arrive, cut the state machine's wait for it from 140 to 25 ms a second
  outside cheers.
- Page faults took a quarter of the state machine's time in the cheer. Threads now fault in heap memory at their
  start: 22 MiB for each worker, and up to 256 MiB for each bot thread.
- A skip had taken up to 144 ms, because margins from the speed limit left most speakers unrefused. With margins from
  actual movement, one took 12 ms, but on a mixer with a third of the listeners.
- Resuming lapsed listeners together, and pacing releases four times as slowly, have no measured gain.
- `out_of_range` appeared only in runs whose bots were about 300 ms late or more. We think that such a bot's clock appears to
  slow down, which makes its positions seem fresh. Simulated mixers that lagged by 400 ms showed none.

| Rejected | Result |
|---|---|
| Mixing a crowd in two phases (commit "Mix a large crowd in two phases instead of eight") | Mixing held the state machine for 237 ms a second instead of 350, but decoding for 179 instead of 37 |
| Skipping at a lag of 100 ms at the last step | 10% delivered against 28%, in one pair of runs on contended cores |

On 18 cores of a shared host, with one mixer of 9 threads and every listener checked, 600 players had no violation
or refusal on seeds 1 and 3. With 900, there was no violation, and 23% were refused. Two earlier runs of 600 had failed,
with other jobs on those cores in one, and before the bots reserved memory for checked pairs.

## Open

- A cheer of 2,100 players still saturates the state machine's thread: receiving takes 35% of its time, waiting for
  sections 50%, and it falls 400 ms behind. Only moving the protocol work of frames off that thread can fix this.
- That cheer uses about 19 cores, of which libopus takes 7.5. By extrapolation, 4,000 players need over 32 on two mixers.
- A few refusals cover one of the nearest 32 speakers, and a few `stale_position` notices are judged fresh. Their causes
  are not confirmed.
