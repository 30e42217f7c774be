# A cheer, block by block

## Problem

With [shards](speaker-shards.md), a `plaza` of 4,000 on 16 threads still refused 80% of its frames. One of 2,050 on 12 threads refused 65%, with the
threads 68% busy (measured). So there were two faults: a pair cost too much, and the budget did not spend the time that it had.

The old benchmark had players on circles, without jitter, spurts or fast listeners. `mixing_benchmark cheer` now plays the load test's `plaza`.
For each mix of 1,900 voices it counted 12 near voices, 8 tails or blends, 10 changes for the client, 17 blocks with a ramp, and 10 columns
that left the SIMD pass. Each of those cost about 1 us, mostly in the code for the 7% of the listeners who are fast.

All figures are measured on a virtual Zen 4 host whose other cores were compiling, with up to 15% of steal time. Benchmarks ran side by side, three
times each. One thread runs all shards and one of the 16 mixing cores, so they lack the transfers between caches.

## The cost of a pair

| Version | ns, AVX-512 | Cores at full size | ns, AVX2 only | Cores |
|---|---|---|---|---|
| Before | 41-45 | 15.6-16.8 | 57-71 | 21-27 |
| The changes below | 31-33 | 11.8-12.6 | | |
| Also the heap on huge pages | 23-26 | 8.7-10.0 | 32-36 | 12.2-13.5 |
| Also far voices at half the rate | 19-22 | 7.1-8.4 | 24-26 | 9.0-9.9 |
| Limit: the product alone, from the L1 cache | 9.0-9.4 | 3.4-3.6 | 11.5-15 | 4.4-5.6 |

The changes landed together. Their own gains are from one profile before and one after, in cores at full size:

| Change | Before | After |
|---|---|---|
| Gains are computed for one block and the whole group, right before its product. Their matrix had been 700 KB. Only loud blocks get a ramp for movement | 1.57 | 0.93 |
| A selection is a bit mask, from squared distances | 0.88 | 0.55 |
| Ages follow the difference from the previous listener's mask | 0.53 | 0.3 |
| The taps of one mix prefetch the samples of the next. Tails and blends are rounded | 1.58 | 0.83 |
| A fast listener's frames are compared with a line, not with a sphere around its whole path, and each is resolved once | 1.8 | Under 1 |
| The AVX2 sums stay in registers, by inline assembly. GCC 12 had kept 9 of 12 in memory | Limit of 21-22 ns | 11.5-15 ns |
| The product prefetches one line for each pair of columns, instead of 15 at once | A quarter of its samples | Not separated |

- **Rounded tails** had [failed before](crowd-scenes.md). A tail's last weight lay exactly on the edge of the fingerprint's tolerance. Its fade now starts at 1
  and ends one step above 0, and the checker is unchanged. So a stall no longer sends a whole crowd through single precision.
- **Half the rate** is the mean of two samples on the way in, and cubic interpolation on the way out. Both leave a constant unchanged, so the
  fingerprint stays exact. A steeper filter would need the previous frame's mantissas. Only the voices with ear cues and performers keep
  the full rate: a radius would pack every block twice. Nobody listened.
- **A crowd on one point** lies within the reference distance, where no rounding had been allowed. A gain is now rounded if its actual error is small enough.
  `plaza-point` takes 20-21 ns for each of 2,800 voices.

## Refusals

A private build logged each core's lag and limits every 40 ms.

| Observation | Change | Test |
|---|---|---|
| At 64 voices and 90% busy, the limit rose by 4 in each window, so each slowdown of the host cost the rest of the cheer | It rises by the voices of the last shortage, and faster while the idle time stays | `EndsRefusalsSoonAfterEachSlowdownOfTheHost` |
| One stall of 50 ms during the surge refused everything | A stall is no slow window | `CheerKeepsBlocksMutesAndVolumesAcrossTransfersAndAStalledCore` |
| With 1,000 voices at half the rate, a core was as busy at the lowest limit as without refusals | At half the rate it outlasts a lag of up to 120 ms | `OutlastsTheStartOfALargeCheerButNotALastingShortage` |
| Ranking listed every voice within the radius | A quickselect on bit masks. Its gain was not measured | `RanksTheDistancesOfTheHeardCandidatesOfAnyCrowd` |
| The one core that refused spent 14% on resume filters, probably those of imported listeners | One import in 200 ms during a cheer | None |
| After a mass teleport, a saturated core exported 4 listeners in each long poll, up to 1 s later | 32, and a round after the first saturated sample. `teleport_p99_ms` fell from 3,133 to 1,863, in two invalid runs | `CrowdThatTeleportsSpreadsAfterTheFirstSaturatedSample` |

An amplified rise without a cap overshot after each catch-up, and `FindsTheLargestLimitThatFitsAndRecovers` failed.

## Real processes

`plaza` with Opus on one mixer, `--capacity 6400`, 10 s. One valid run each, not alternated; the host decided more than the version did.

| Version | Players, threads | Steal (%) | Cores in the cheer | Refused (%) | Violations |
|---|---|---|---|---|---|
| Before | 2,050, 12 | 2.3 | 8.2 | 65 | `pair_gap`, `excess_loss` |
| Blocks, exact | 2,050, 8 | 0.1 | 7.2 | 7 | None |
| Also half the rate, and pooled frames | 2,050, 8 | 0.0 | 6.5 | 38 | None |
| | 2,050, 8 | 15 | | 65 | `excess_loss` |
| Also the faster rise | 2,050, 8 | 3.4 | 6.7 | 49 | `pair_gap`, `excess_loss`, `unjustified_notice` |
| Also the tolerated lag | 2,050, 8 | 13 | 6.6 | 55 | `pair_gap`, `excess_loss` |
| | 2,300, 8 | 0.1 | 7.1 | 36 | None |

So real runs have not shown a gain for the budget's changes. The first 750 ms of a cheer start the refusals: they fill every thread, with
`CrowdUpdate`s, their packets and the blends of late frames.
Two later runs of 2,300 were invalid, with 37% of steal time: they refused 70 and 77%, and lost near voices.

**Crowd capacity.** 2,300 players on 8 threads kept their nearest voices. In a profile, what every core repeats for a player of the crowd came to
8e-5 of a core. With a margin it is now 1.25e-4 instead of 2.7e-4, and the listener's share of 1.6e-3 fits that run. The 3,333 of 16 threads are extrapolated.

Simulated, old against the first landing: 20 seeds of a `plaza` of 100 and 30 of `world`, each with `--random-faults` and `--random-conditions`, from 29200000.
The same five seeds of the plaza's conditions had the same violations, and no other had any. The budget's later changes had no such sweep.

## Wrong guesses

- Half the rate seemed to save nothing. The benchmark's steady utilization had switched its exact runs to half the rate too, so it now prints their share.
- On AVX2 it did save nothing: a `memcpy` into a vector went through the stack in two halves, and stalled each load.
- Non-temporal prefetches were to keep the samples from evicting the scene: 25-27 ns against 25-26. Tiles of 6 vectors instead of 12: 33-35 against 29-31.
- A growing vector copied a group's volumes, and left dangling pointers. No unit test saw it, but one seed of `CrowdFaultsTest` did.

## Not built

| Design | Why |
|---|---|
| One pass for range and gains | Refusals and the scalar exceptions lie between the two, and the range pass is 0.5 cores |
| Blocks packed by the shards | Packing is 0.7 cores, mostly its loads. A shard has 22 frames in a slot, and a packed copy for each core would exceed the L3 cache |
| Groups that any core may claim | The gains and the product are the part that can move, under half of a core's work. In the runs without steal time, the threads were within 4 to 9 points of each other, with little idle time to lend. A helper that stalls would also need the home core's scene and frames to stay alive |
| Two phases instead of four | It would halve the scenes and the packing, about 0.9 cores, but polls would last 9 ms |
| A first core without listeners during joins | 2,300 joins in 2.5 s overflowed no socket of one mixer, so there was nothing to measure it against |
| Fewer cores for the same listeners | `world` with 1,700 players a mixer took 3.9 cores on 5 threads each and 3.1 on 2, but missed 11% of the pairs instead of 2% |

What stands in the way now is flat. Of the 7.1 cores with 2,300 players, the product has under 1, and the kernel 1.3. Each core still indexes and describes
every speaker, which neither refusals nor more cores reduce.
