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
