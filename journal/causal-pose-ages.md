# Causal ages of poses behind a queue

**Problem.** A link that opens behind a queue of 400 ms before its mixer dates its packets 200 ms too late, and takes the queue for its route.
[Two](standing-queue.md) [attempts](queue-or-route.md) had failed: one silenced a lossy reroute, and the other spoiled the gains.

## Design

No packet leaves before the stamp that it echoes, plus its hold time. `VerifiedPose::time` is that bound while a link may have opened behind a queue, and
`time_uncertainty` leads to the estimate. So about fifteen checks of an age stayed as they were, and a new one is safe by default. Only extrapolation and delays use the estimate.
The other choice, an estimate with a bound beside it, would have changed them all.

The bound cannot apply always: every pose would be older by half a round trip, and tests require distant speakers to be heard up to the edge of the range. So evidence decides, and a costlier reaction needs more.

| Evidence | Reaction |
|---|---|
| A new link has three gaps, and over 20% | The causal bound, while that lasts |
| Six such gaps, three periods that rise, or a `backlogged` mixer | Also, its whole round trip counts as waiting, until the floor is confirmed |
| An old link has lost over 5% at a raised level, or its mixer is `backlogged` | That level is no route for 20 s, even if the loss ends |

The offset also slews ten times slower while the round trip is raised, and a frame's route may be negative, because a misdated frame has waited longer than its age.

## Results (simulated)

80 players, 5 mixers, one queue of 400 ms at half of the normal rate, 18 s. Sums over 12 seeds with a standing queue, and over 24 with one from 2 to 10 s.
Other changes landed between the rows, and single seeds vary widely.

| Step | Standing: `distance` | `wrong_samples` | `old_frame` | Delivered | Changing: `distance` | `old_frame` |
|---|---|---|---|---|---|---|
| Before | 818 | 105 | 19,105 | 47% | 15 | 5,810 |
| The bound on new links that lose over 5% or vary | 94 | 46 | 3,963 | 17% | 5 | 5,529 |
| A lossy level stays suspect; slower slew; negative routes; the bound above 360 ms of round trip | 0 | 2 | 255 | 3% | 0 | 1,371 |
| The mixer's own level counts | 0 | 0 | 5 | 0.3% | 0 | 713 |
| No 360 ms rule, and three gaps at over 5% for the bound | 1 | 8 | 177 | 1.5% | 1 | 677 |
| Kept: the thresholds above, with clients that send fewer packets | 11 | 14 | 1,054 | 7% | 0 | 498 |

A full queue of 400 ms now silences nearly everybody, because its speech would wait over 500 ms. With the changing queue, 52% is delivered instead of 54%.

On 100 unused seeds each from 7330000, `--random-faults` had no failure with or without the change, and `--random-conditions` the same one. No queue was tested on real processes.

## What failed

| Attempt | Result |
|---|---|
| The bound on every link above 360 ms of round trip | `LateSendTest`: a speaker at 500 ms fell silent 90 ms before it left the range |
| Any rise between two periods as evidence | Jitter or one reroute silenced a satellite player's join, and relayed peer paths |
| Three lost packets as evidence | Handshakes and overtaken packets leave three or four gaps on links without loss |
| Six gaps at over 5% | 3 of 120 seeds of `--random-conditions` silenced a distant player with random loss for 2 s. With 20%, 3 seeds fail against 4 before the change, and in the same way |
| Six gaps for everything | Slow links confirmed their floor first: 53 `distance` |

## What cannot be had

A constant delay without loss gives the same stamps whether it is a queue, a late sender or a route, and `LongerRouteIsNoWait` requires it to be a route.
So `OffsetIsRightWhileAnEndSendsLate` cannot pass with one link's stamps. In the simulation, some periodic senders pass the full queue without any loss, and they cause
the remaining late frames whenever their mixer is not `backlogged`. A listener's turn behind the queue is unknown too, so some gains stay wrong unless nothing plays.
