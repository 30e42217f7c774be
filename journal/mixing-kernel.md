# Mixing a crowd

## Problem

In a cheer, each of two plaza mixers decodes 2,800 speakers and mixes 1,620 voices on average for each
of 2,000 listeners. The first version spent twice as long outside Opus as inside it on 16 workers,
although its multiply-add loop was near the processor's peak with warm caches.

## Changes

`mixing_benchmark engine --groups 1 --group-size 4000 --talkers 2800 --side 70 --mixers 2 --workers 16`,
under `perf`, one run each. The host was shared and its speed varied by 60%, so the figures are times
relative to libopus in the same run. Each row is on top of the last.

| Change | Kernel | Scene builder | All of the engine |
|---|---|---|---|
| First version: 4 listeners for each pass over the samples | 1.20 | 0.45 | 1.97 |
| Prefetch the next 16 speakers' samples | 0.72 | 0.44 | 1.43 |
| 8 listeners for each pass | 0.68 | 0.46 | 1.42 |
| Prefetch speakers and their frames | 0.61 | 0.23 | 1.16 |

- Wrong guess: that the kernel was limited by memory bandwidth. Halving its traffic gained almost
  nothing, and hiding the latency gained 40%.
- A pair needs 60 AVX-512 multiply-adds at 24 kHz. A bare loop of them takes 10-13 ns, and the kernel
  13-15 ns, so little is left there.

## Not built

- Premixing far speakers by cell would cut the pairs several times, but gains would no longer be exact.
- 16-bit integer arithmetic doubles the peak, but a gain at the edge of the range would have only 20
  steps.
- One scene shared by all workers would save at most the scene builder's 10%, and needs another
  fork-join section in each slot.

## Ramps, cues and concealment

- A gain ramp over the whole mix would double the kernel's work. The ramp covers 40% of the mix, and only
  for gains that change by over 2%. It is derived from the previous poses, so there is no state per pair.
- Ear cues cost 80 ns for a pair, six times the kernel, so only the nearest voices get them.
- Concealment in the mixer is the last frame reversed and faded, not Opus's own. The mixer cannot tell a
  late frame from a lost one or from the end of a spurt, and Opus's concealment would change the decoder's
  state before the late frame arrives.

## Second version: sparse rows and half precision

The bound for a cheer's 1,623 pairs is 16.5 µs a mix: 60 multiply-adds of 0.17 ns each. Three alternating runs of
`mixing_benchmark engine --groups 1 --group-size 4000 --side 70 --mixers 2 --talkers 2800 --seconds 1`:

| µs for each mix | Whole engine | Outside libopus |
|---|---|---|
| Before | 161, 163, 138 | 93, 97, 78 |
| After | 128, 127, 121 | 59, 60, 57 |

The goal of halving it was missed. With the host's caches contended, one concurrent pair of runs gave 248 and 144.
The multiply-adds now take 21 µs, and most of the rest waits for memory. Shares of the run's time, one run each:

| Change | Before | After |
|---|---|---|
| Scenes from one 128-byte record for each speaker | 12.4% | 3.0% |
| One SIMD pass decides range and volume | 2.3% | 1.2% |
| Ages are compared in blocks | 8.2% | 4.6% |
| Each listener's row skips its unheard columns | 27% | 30-34% |
| The kernel reads half-precision copies, converted once for 24 listeners | 34% | 24% |

- Wrong guess: that skipping columns would gain 20%. Tiles of 1, 2 and 4 listeners all take 11-14 ns a pair from
  the L2 cache. On a shared host the L3 cache is the limit, contrary to the conclusion above: interleaved runs of a
  bare kernel took 33, 67 and 28 ns in single precision, and 17, 27 and 21 ns in half precision.
- Converting inside the multiply-add loop took 20, 37 and 23 ns. Huge pages gained little once samples were contiguous.
- GCC folded each load into both of its multiply-adds. An empty `asm` statement prevents that.
- Prefetching the ear cues' samples and the known ages only moved the wait.
- 16-bit dot products take 0.19 ns for twice the products, which would save about 8 µs of 125. They were not
  built: sums of 32 bits overflow unless gains are coarse, so near voices would need a second kernel.

## Third version: 16-bit dot products

Each of 16 cores now has 250 listeners and all 2,800 speakers, and 80 µs for everything that a listener needs in 20 ms.
On Zen 5, `vfmadd231ps`, `vpdpwssd` and `vdpbf16ps` all take 0.14 ns. So 1,620 pairs need 13.6 µs in single precision
and 6.8 µs with 16 bits. The new kernel takes 5.4 ns a pair, where the limit is 4.2.

| Format | Verdict |
|---|---|
| bfloat16 | Not built. Its 8 bits change a pan by up to 0.004, and the checker allows 0.002 at 40 m |
| Integers with one scale for all gains | Not built. A gain at the edge needs about 700 steps, so every voice within 15 m would overflow |
| Integers with a scale for each listener and 64 speakers | Chosen. Sorted along a Hilbert curve, those speakers have similar gains. 14-bit gains and 12-bit samples cannot overflow |

The second kernel that we had feared already existed: the ear filters. They now take every voice that the integers
cannot represent, and all voices of a small mix, so the single-precision matrix product is gone. Manifests list the
rounded gains, and no check was changed.

`mixing_benchmark engine --groups 1 --group-size 4000 --talkers 2800 --side 70 --mixers 16 --tagged`, three alternating runs:

| Version | µs for each listener and 20 ms |
|---|---|
| Second version | 64, 58, 57 |
| Third version | 36, 35, 38 |
| The same with all listeners in the middle, who hear 2,450 voices (`--listener-spread 0.25`) | 40, 41, 41 |
| Third version after decoded frames became shared objects | 39, 43, 41 |

By its profile, about 22 of the 36 µs are scenes, gains and products. The rest buffers and expands frames, 11 for each
listener. So the goal of 25 µs was missed. With one part switched off, on a host so busy that only large effects show:

| Variant | µs, sorted |
|---|---|
| Everything on | 57, 62, 65 |
| `vpmaddwd` and an addition instead of VNNI | 57, 64, 78 |
| No prefetch of the next block | 58, 73, 82 |
| No Hilbert sort | 49, 81, 111 |
| Several scenes for each slot, as before | 78, 80, 88 |
| The product with AVX2 | 81, 107, 123 |
| Everything on, with huge pages | 63, 69, 72 |

Wrong guess: that small mixes were expensive. With 2 voices they went from 0.77 to 0.67-0.73 µs, with 40 from 2.6-3.6 to
2.3-3.3 µs, and with 1 or 5 the change was within the noise, at about 1 µs.

## The real plaza still collapses

    localemix-loadtest --scenario plaza --codec opus --sites Frankfurt --mixers-per-site 1 --threads-per-mixer 16 \
        --seconds 10 --players N

One run each, on 32 cores without AVX-512 that also ran the bots. Over 99% of the pairs were missed in every run.

| Version | Players | Delivered (%) | `pair_gap` | `gap_over_2s` |
|---|---|---|---|---|
| First mixer with a state machine for each core (another host) | 3,000; 4,000 | 9; 2 | 145,641; 107,038 | 32; 3,781 |
| No migrations to busy cores, short backlogs during a lag, and other work | 2,100; 3,000; 4,000 | 19; 18; 8 | 897; 16,962; 50,004 | 0; 0; 1 |
| Undecoded speakers skipped, and a heap reserve | 2,100; 3,000; 4,000 | 23; 19; 9 | 0; 6,866; 35,463 | 0; 0; 0 |

The product is under a tenth of an overloaded core. Most of the rest is work for each speaker, which every core repeats,
so neither more cores nor refusals reduce it. Overload then adds work in three ways:

- A lag makes positions stale, and a stale speaker takes the slow path in every scene.
- A lagging core passes on its speakers' frames late. Their delays change, which costs a `CrowdUpdate` entry for each pair.
- A skip restarts each listener's mixes, and with them its whole list of voices.

Moving each core's mixes to two phases, for fewer scenes, was no cure. With 2,100 players, one run each delivered 34% without it,
44% with it, and 22% with it and only 20 ms mixes; it added `pair_gap` violations and was not kept. In all three runs, 40% or more of
the pairs were missed in the first judged second, before the cheer. That share then fell, so we suspect the migrations after the joins.

Two changes were removed again:

- 96 MiB of heap for each core, faulted in by another thread while the crowd was calm (commit "Fault in a cheer's memory while
  the crowd is calm"). Page faults were 3% of a cheer's time, but refusals did not fall without them.
- A client's over-budget state in a separate allocation, to shrink each speaker's entry to 64 bytes. We assumed that few
  pairs need it. At one site, 73% of a worldwide crowd's pairs are infeasible, and the bots' profile did not improve.
