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

## The start of a cheer

Timing each phase of the event loop every 100 ms showed that the steady cheer often fitted, and that its first
300 ms did not. The mixer entered it with 10 ms mixes, took 200 ms to lengthen them, and by then lagged by over 100 ms. Lag
makes every frame stale, and a stale frame left the SIMD pass for every listener near the edge of its range.

Each row is one measured run of `plaza` at one site with Opus, on one mixer. The changes of a row were measured only together.

| Players, threads | Change, each on top of the last | Refused (%) | Overhead p99 (ms) |
|---|---|---|---|
| 1,400, 16 | None | 60 | 207 |
| 1,200, 16 | Mixes lengthen at a surge of speakers. Decoding jobs precede encoding jobs. Notice margins follow actual speeds. The checker splits its runs after the run | 0 | 56 |
| 1,800, 22 | Also more prefetching | 65 | 125 |
| 1,800, 22 | All workers poll | 63 | 139 |
| 1,800, 22 | Prefetches that exist, without that polling | 0 | 50 |

Prefetching had twice shown no gain, and we blamed the noise. The profile still had its misses on the prefetched fields. GCC
treats a function that only prefetches as having no effect, and deletes its calls: `MixEngine::PrefetchListener` was empty. An
empty `asm volatile` keeps them. `JitterBuffer::InsertFrame` fell from 3.3% of a core to 1.0, `SetPose` from 2.0 to 0.5,
and `ApplyAcknowledgement` from 2.5 to under 0.4. The last run also had no steal time, and the two before it 8 and 17 core-seconds.

That exact cheer of 1,800 takes 13.3 cores:

| Part | Cores |
|---|---|
| libopus | 5.7 |
| The kernel's multiplications, and packing its tiles | 1.4, 0.6 |
| The operating system | 1.2 |
| Polling for work | 1.0 |
| Encryption | 0.4 |
| Scenes, gains, ear cues, ages | 0.2 to 0.3 each |

With 30 busy threads, libopus alone needs 41 µs to encode a mix and 30 µs to decode a frame. A cheer of 4,000 on two mixers
thus needs 16.6 cores for the codec and, extrapolated, about 10 for the kernel and 10 for the rest.

| Not adopted | Reason |
|---|---|
| Wideband mixes at 24 kbit/s as a step of the ladder | Encoding takes 33 µs instead of 39, about 5% of a mixer |
| Voice frames limited to 12 kHz at 24 kbit/s | Decoding takes 24 µs instead of 29 |
| One scene for all tasks of a slot | On paper: scenes are 3% of the time, and joining the parts is serial |
| Summing distant speakers by cell | On paper: gains would no longer depend only on each pair's positions |
| Applying routine uplinks on the workers | On paper: with prefetching they take about 0.6 µs each, and a section costs a third of that |

## Beyond the ladder

Refusing all but the nearest voices saves only about a fifth of a cheer, since every encoder and decoder still runs. A crowd's mixes
used to lag until the engine skipped 400 ms at once, which took so long that leases lapsed. Now a phase's listeners lose their mixes together, which
saves that slot's whole section, and a refusing mixer accepts no handover.

| Players on two mixers | Version | Failovers | Violations |
|---|---|---|---|
| 2,800 | Skipping | 5 | 51 `incomplete_without_cause`; 4% of the frames reported as late |
| 2,800 | Dropping by phase | 0 | 43,706 `refused_among_nearest`, which is what happened |
| 2,400 | The same, earlier while the lag grows | 0 | 19,575, although the lag peaked under 250 ms. Removed |
| 4,000 | Either | 4,865 to 6,355 | Leases lapse: receiving alone takes 60 to 80% of the event loop |

## Wrong guesses about the checker

`reference_mix` failed about once in a plaza of 1,200. Bots start their spurts in mid-clip, so we blamed the decoders' state and reset it at each
spurt. That made it fail in `world` too, after short pauses. The clips are now encoded without prediction, which costs the same to
decode. The other suspect was two bots who say the same words at once, whose ear delays the checker now fits one after the other. Fitting all voices jointly caught
only 27 of 200 mixes that lacked half of 24 voices, against 57, and was removed.

## Twelve sites on small hosts

A mixer with 100 to 200 of a plaza's listeners had one or two tasks in each of its eight phases, and each task reads every speaker. Gathering those
listeners in two or four phases cut the mixing section from 19-35% of the event loop's time to 11-40%, with a median of 27 against 24 (2,100 players, 12 hosts, one run
each). Those 8-core hosts still refused voices: the link emulator and the virtual network took two cores, and decoding nearly three. Pinning the
emulator to its own cores did not change that.

Earlier runs across hosts had unexplained omissions. Numbering the bundles between hosts showed that their network lost some, 68 in one run, so they are now repeated.

## The reason of a dropped mix

Dropped mixes used to be reported as `late`, which the checker cannot refute on real processes. Their frames had arrived in time, and `refused_percent` was 0 while 40% were
dropped. They are now `refused_for_load`, and count as violations. That showed at once that a mixer which was preempted for a moment dropped mixes too, so it now first lags for 1.5 s.

## The host decides

The same 2,100 players needed 7.3 cores on an idle host, with no refusal, and were overloaded on a busy one. On the idle host, a third mixer
did not help 4,000 players: placement left 2,094 listeners on one of three, and 2,729 on one of two. In a run of 60 s the two were
balanced after 20 s, and 35% of the frames were refused.

## Balancing a converging crowd

A dump of each mixer's listeners showed that one took the whole crowd until it was overfull, and passed its other regions to
the second, whose players then teleported back. By then each handover was slow, and a refusing mixer accepts none. The packer now
extrapolates a region's growth by 2 s, and splits it evenly. One run each:

| Run | Most listeners on one mixer, before / after | Handovers per listener and minute | Refused (%) |
|---|---|---|---|
| Simulated, 2,000 players, 2 x 8 threads | 1,333 / 1,168 | 2.6 / 1.6 | 32 / 33 |
| The same, 3 x 8 | 1,036 / 896 | 3.4 / 2.9 | 0 / 0 |
| Simulated, 1,500 players, 12 sites x 4 x 5 | | 2.1 / 1.7 | 0 / 0 |

The last row takes 28.7 cores instead of 26.4, probably because more mixers decode the crowd. It was 29.4 before a split could
shrink from three mixers to two.

Balance did not reduce refusals. Measured alternately on a busy host, with the narrowband step in the new version too:

| Players, mixers x threads | Refused before (%) | After |
|---|---|---|
| 2,100, 2 x 12 | 36, 44 | 45, 40 |
| 2,100, 3 x 8 | 48 | 49 |
| 4,000, 2 x 11 before and 3 x 8 after | Saturated before the cheer; leases lapse in it | The same |

In a cheer of 2,400 on that host, both state machines were saturated, and 16.5 of the 22 workers' cores did useful work, half of it in
libopus, while a third of the mixes were dropped. So 32 such cores cannot carry 4,000, however the work is divided. No function has over 7% of the state
machine's thread. Huge pages for all heaps (`glibc.malloc.hugetlb=1`) made that run collapse.

## `fresh_position`

The notices were true, and the check was wrong. In 25 of 25 sampled cases, the notice had left a lagging mixer 250 to 475 ms after the
capture. The checker refuted it with the age of a frame that was captured 230 to 990 ms later, when the mixer had caught up. It now allows
for the rate at which a delay can shrink. Three overloaded real plazas of 450 to 650 players had 375 such violations before, and none after.

Those runs, and simulated ones, also showed two faults of the mixer:

- A timely frame at 40.00 m was excluded by its poses, but in range by extrapolation, and was reported as `late`.
- A lagging mixer did not report the last owed frame of a speaker who turned and then left the range.

Not traced: beyond the ladder, a few listeners get an `incomplete` notice with no cause, and lack one frame of many speakers
without a notice. Their leases probably lapse while a mix waits for its encoder.
