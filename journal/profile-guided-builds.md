# Profile-guided and link-time optimization

## Problem

The mixer's profile is flat, with no function over 2%. That is the usual case for profile-guided optimization.

## What we tried

GCC 12 built 2367d3b9 with `-fprofile-generate`. A simulated `city-loss` with 1,200 Opus players trained it, and a second build used `-fprofile-use -fprofile-partial-training -flto`.
Both builds then ran `world` at the same time on the same 12 cores, so that both had the same 15 to 25% of steal. The runs are invalid, and only their CPU times count.

| Mixers' user time (cores), measured | Default build | Variant |
|---|---|---|
| Profile and LTO, 1,800 players, two seeds | 1.88, 1.82 | 1.91, 1.93 |
| mimalloc 2.0 with large pages, preloaded, 1,400 players, once | 1.61 | 1.52 |

A pair of runs one after the other had shown 653 against 1,082 players per core. That was the host's noise.

## Decision

Neither is used. The profile gained nothing, which suggests that the time goes to memory stalls and not to instructions, and its two builds took 70 core-minutes.
mimalloc gains 6% of the user time, or 4% of a player's cost. Removing the allocations of each frame and packet gains more, and needs no dependency.
