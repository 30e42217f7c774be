# The listeners' side of a cheer

## Problem

With [shards](speaker-shards.md), a real `plaza` of 2,050 on 8 threads still took 7.3 cores and refused 61% (measured, one valid run on a host
whose other cores were compiling). Before the cheer it took 4.4 cores, because nearly all mixes lasted 10 ms. The profile was flat:

| Cores | In |
|---|---|
| 1.02 | The kernel |
| 0.67 | The codec |
| 0.63 | The product, with packing |
| 0.44 | Voices in single precision: ear cues, and every faded segment |
| 0.43 | Finding and adding a scene's speakers |
| 0.41 | Refusing |
| 0.31 | Distances and gains |
| 0.27 | Reaching a speaker's routes through three pointers, for summaries |
| 0.26 | Voices at the edge of the range |

The first 450 ms of the cheer had 1.6 cores in the kernel and about 0.9 in `CrowdUpdate`s. The switch to 20 ms mixes falls into that time, and changes the delay of half of the pairs.

## Changes

- **Boundary notices.** One listener whose noisy poses look fast widened the band of scalar columns for its whole scene. The SIMD pass now tests each
  frame's own position against the listener's last four poses, with no route delay. That is a lower bound, so the scalar test still decides the rest.
- Range expiry, the bounds of a crowded mix's ages, and the refusal's rank and mask are SIMD reductions.
- Gains use inverse square roots with one Newton step, on x86 only: NEON's estimate has 8 bits.
- A record points at its frame in the batch. The grid ignores moves under 1 m.
- A large crowd's 20 ms mixes take four evenly spaced phases. Until then the switch put all listeners into four consecutive phases.

`mixing_benchmark cheer`, both versions at once on two cores of that host, three times:

| | ns for a pair | Cores at full size |
|---|---|---|
| Before | 44.7, 45.1, 48.5 | 14.3-15.6 |
| All of the above | 38.0, 34.2, 33.2 | 10.6-12.2 |
| Limit: the product alone, from the L1 cache, at its best | 10 | 3.2 |

The changes were measured only together. Two real plazas with them were invalid, with 2 to 4 cores of steal time, and collapsed. Their profiles show
what a lag costs: every pose is stale, so each scene resolves every voice (`FindLaterPose`, `SelectSegments` and `MakeFrameRecord` took 0.5 cores).

## The real plaza still refuses

`plaza`, 2,050 Opus players on one mixer of 8 threads, seed 2901, valid runs (measured, not alternated, on a host whose load varied).
All but 0.3.0 had `--pin-threads`.

| Version | Cores before the cheer; in it | Late before it (%) | Refused (%) | `pair_gap` | Lost (%) |
|---|---|---|---|---|---|
| 0.3.0 | 4.8; 7.5 | 0.2-0.7 | 71.7 | 47 | 0.16 |
| Shards and the SIMD changes, without the bounded client; two runs | | 0.1-2.0 | 61.0, 48.6 | 0, 0 | 0.25, 0.003 |
| Shards with the bounded client, without the SIMD changes | | 13-21 | 54.7 | 64,212 | 22.6 |
| All, with 20 ms mixes before the cheer | 3.4; 6.6 | 13-22 | 68.5 | 140 | 0.50 |
| All, as kept | 4.1; 6.7 | 21-30 | 68.0 | 7 | 0.21 |

So the work fell, but the result hardly improved. The threads were only 71 to 94% busy while they refused. We did not find out whether
the voice limit rises too slowly after the onset, or whether cores that wait for a slot of a shard keep their lag. Measure that first.

The late frames before the cheer came with the commits around the bounded client. We suspect `ShortMixBudget`, which gives short mixes to few listeners at a time.

## Removed again

A core with a large crowd used 20 ms mixes from before the cheer, to spare the change of length at its onset (commit "Mix a large crowd in four phases of long mixes").
It saved about 0.7 cores before the cheer, which was refused anyway. We removed it because we blamed it for the late frames, which was wrong: they stayed.
Judge it again once they are gone, because it denies marginal pairs their short mixes too.

Rounding a crowd's faded segments once for each scene, so that they take the integer product, gave `wrong_samples` in three simulated cheers.
The checker's fingerprint apparently does not allow for that rounding. The benchmark above has no faded segments.

## Not built

- Bitsets instead of `crowd_ages`. A scene's order changes in every slot, so a bitset by speaker needs a scatter or a gather for each pair too, or a rule
  for which columns can have changed. Without the bounds, the scatter is about 1 ns a pair.
- One pass for range and gains. The distance pass is about 1 ns a pair, and the refusal and the scalar exceptions lie between the two.
