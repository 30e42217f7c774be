# Capacity from steady work, and two limits

## Problem

- A mixer divided all of its busy time among its listeners. In a storm on 48 mixers, the summed capacity fell from 21,000 to 1,600 (measured),
  so standbys fled, listeners could not return, and mixers shed to peers that shed again.
- Handshakes raised the cost scale, which lowered the limit for a surge of joins. Mixers refused joins with time to spare.
- The limit for a cheer capped every mixer of 16 threads at 2,158 listeners, also in an open world.

## The estimate

| Option | Verdict |
|---|---|
| Subtract the modeled cost of handshakes and subscriptions | Not built. The model lacks most of that work, and a storm also adds the wait for a shared core |
| Skip the samples that were taken at `kSaturated` | Not built. The capacity had halved in the first second, before the median utilization showed anything |
| The highest median of the last 10 s; the window stops during a cluster-wide shortage; a local shortage uses the present median | Chosen |

Joins still stop at the present cost once a mixer is 75% busy. With the steady figure, a mixer that saturates in each burst of speech would admit
more players in each pause.

## Moves

The receiver's reservation was already a grant, but holders started a redirect for every listener as soon as the target had one free place.
A saturated target now grants nothing, each holder starts at most 5% of its capacity in 100 ms, and none while most mixers are saturated.
Drains and failovers are exempt.

## Two limits

`ComputeCapacityLimits` gives the capacity and the crowd capacity from the configured number, the threads and the host's speed. The calibration
and a cgroup's quota only set that speed. In placement, a crowd of n listeners loads a mixer by at least (n / crowd capacity) squared.
A linear weight would count each player of a small town three times, although only the core that serves the town buffers its speakers.

**Cost.** The old default kept a plaza of 4,000 off one mixer by refusing 46% of the joins. Now they are admitted while they are apart,
and if no other mixer has room, they exceed the crowd capacity once they meet.

## Result

Simulated with `--cpu-delay`, `peak` with 20,000 players on 12 mixers of 16 threads misses 4.2% of the pairs at the new default, with no refusal or violation
(12 s, seed 7740, one run). The limit is 0.45%, and 0.3.0 missed 47% on another seed. The rest was not traced.
