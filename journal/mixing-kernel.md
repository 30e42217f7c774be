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
