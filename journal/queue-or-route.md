# A queue or a longer route?

## Problem

Speech may wait 500 ms beyond its route. `TransitFloor` took any delay that was constant for 400 ms for the route, and a full queue's delay is constant.
So behind one, speech played a second late, and with wrong gains. An [earlier detector](standing-queue.md) withheld all speech, and silenced a lossy reroute.

## Chosen: more evidence before the floor rises

An unabsorbed rise only uses up waiting time, so an ordinary reroute loses nothing while the floor waits. It now rises after three periods of 450 ms with at least
five packets each, or after 20 s if the link loses over 5%. The round trips that a client keeps for new links need 15 s, because nobody counts the losses of probes.

Simulated: 120 players, 5 sites, 16 s, measured latencies. `limit-packets` on `mixer:all` is 120% from 3 s, 30% from 5 s, and 120% from 7 s. The counts are sums over the seeds.

| Client | Seeds | Queue | `old_frame` and `old_mix`, before and after | `wrong_samples` | Delivered |
|---|---|---|---|---|---|
| Of 0.3.0 | 8 | 20 ms | 35, 0 | 0, 0 | 42, 43% |
| | | 400 ms | 16,314, 462 | 6, 0 | 86, 74% |
| | | 1,500 ms | 10,881, 1,597 | 323, 0 | 26, 27% |
| With `PacketScheduler` | 4 | 20 ms | 1, 0 | 0, 0 | 85, 88% |
| | | 400 ms | 4,139, 34 | 0, 0 | 81, 73% |
| | | 1,500 ms | 2,102, 220 | 0, 0 | 45, 45% |

The first three rows lack the minimum of five packets and the 15 s. The builds of the last three also differ by a few commits to the peer links.
Less is delivered because late speech is dropped. With a floor that never rises, six seeds at 400 and 1,500 ms had no wrong mix, so the rest is a queue that still passes for a route. Which links do that was not traced.

Cost: a route that becomes longer by over about 400 ms is silent for 1.5 s instead of 0.4 s, and for 20 s if it also loses over 5%.

## Rejected: dating packets by their causal bound

A link that opens behind a queue puts half of it into its clock offset. The commit "Date the packets of a link that opens behind a queue by their causal bound"
dated such a link's packets as early as the known route allows. The next commit removes it. Simulated, with the client of 0.3.0, without and with it:

| Queue | `old_frame` | `out_of_range` | `wrong_samples` |
|---|---|---|---|
| 400 ms before the mixers only, 10 seeds | 1,102, 381 | 26, 24 | 53, 40 |
| 1,500 ms, likewise | 2,547, 815 | 15, 0 | 0, 0 |
| 400 ms in both directions, 8 and 4 seeds | 462, 9 | 0, 0 | 0, 297 |
| 1,500 ms, likewise | 1,597, 125 | 0, 0 | 0, 429 |

The last two rows also differ by the five packets and the 15 s. Behind a queue in both directions the offset was right, so the bound misdates the pose, which is probably what spoils the gains through its extrapolation.
One time cannot be both the best estimate and a safe bound. The next step is a second field of `VerifiedPose`, the age's uncertainty, which only the range margins use.

## The repeated frame of seed 900002979

It reproduces with 0.3.0, under `--simulate --random-conditions --players 60 --seconds 12 --settle-seconds 3` and the five sites of the simulator's page.
When a listener migrated between cores, the target moved a playing frame 10 ms later, because no other listener seemed to hear it. That test used present positions.
One listener, at 77 m/s, was 48.3 m from the frame against a radius of 48 m, but heard it by its position of 342 ms earlier, and so got the same part twice.
Speaker shards publish immutable batches, so nothing moves a frame any more.
