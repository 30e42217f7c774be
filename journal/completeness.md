# Completeness by watermarks

## Problem

No notice meant "complete", so each way of losing a frame needed a detector, a look-back and an exact date
([spurt-records.md](spurt-records.md), [notice-dating.md](notice-dating.md)). Every sweep found another case. The notices
also named speakers: in a `world` run without faults, 38 of 74 named one who was out of range.

Now time is incomplete until it is certified. All figures below are simulated.

## Options

| Question | Tried or considered | Chosen |
|---|---|---|
| Which sources does a listener wait for? | All mixers present in its 512 m tile. A drained mixer's presence lingers for 5 s, so each rolling restart would cause notices | Those with an active subscription in its range. A lease holder always has one around its speakers |
| Who gets a list? | All peers in the tile, which needs no subscription version. By my estimate it doubles the records that a mixer sends in a town | Subscribers, also those who subscribe up to 3 s later |
| What is the subscription version? | A counter, with a mark whenever it is overdue. One retransmission on a long link would make a whole tile incomplete | An echoed stamp, which also dates the watermark on the subscriber's clock without an offset. A late one only delays the certificate |
| What does a gap cost? | Its whole window of 250 ms | The marked interval itself. Each emission passes one gap |
| How does the client judge a lost mix? | A range of mix sequences for each interval | A count of mixes, which tells a lost keepalive from a lost mix, and the ages of the recent frames |
| Who certifies the second before a handover? | Nobody, which gives games an event for each handover. Or the successor, which was not subscribed then | The predecessor, in one message to the successor |

## What went wrong

| Version | Result | Change |
|---|---|---|
| The successor checked the 350 ms before a release | It is subscribed only 200 ms before, so a clean handover had a 95 ms notice | It checks the age of the predecessor's recent frames, at least 200 ms |
| A frame counted as missing 250 ms after its watermark | A jitter buffer that stayed 450 ms deep made 46% of one run's undisturbed time incomplete | The watermark waits, up to 750 ms, while the stream is being released. That run fell to 1.2% |
| A stream's first listed frame implied the 25 before it | A speaker who talked while joining caused 550 ms of notice for everybody nearby | Frames before the first grant are logged, but not listed. Three runs fell from 2.8 to 4.3% to at most 0.4% |
| Each hop widened a time by its causal bounds | One lost frame cost up to 1.1 s on a satellite link | Causal bounds only until the offset has settled. Of 34 seeds of `--random-conditions` over the 2% limit, 16 remained |
| A client repeats only the header of a frame that is over 250 ms old | 13 of those 16 had an uplink gap near a satellite player. I blamed distant successors, and limited gaps to the lease holder, which changed nothing | The mixer had rejected packets with such a header as malformed |
| A listener waited only for current subscribers | After delayed watermarks, a source's withdrawal took effect before its last runs. 73 of 40,000 seeds had an unexplained omission | The listener keeps waiting for a source that has left, and a closing packet's frame is logged. One of the 73 remains |
| `late` trusted the mixer's count of missing frames | A mixer that subscribed in mid-spurt caused `late` for up to 5 s | The gap must start at a played frame. Watermarks whose frames are all released also apply at once. Together, 48 seeds over the limit fell to 17 |
| A restarted source marked 3 s | Notices lasted longer than any failover | 2 s from its last settled time |
| A released frame always counted as heard | Not so if it was in flight at a handover and older than the successor's overlap, or if its listener had moved over 8 m. The predecessor also never set the frame age that widens the overlap | Delayed frames leave marks with their delay, and the age is set. In `world` (300 players, 20 s, seed 5) notices went from 43.1 s to 44.8 s in total, with the same count |
| A client sent one closing packet | Its loss caused 2.7 s of notices nearby, 12% of one run | The holder gets the repeats of a voice packet. Always repeating would count as forged packets at each leave |
| Any delayed frame counted for a fast listener | At 79 m/s, in a run with satellite players, notices covered 5.7% of the time | A delay counts only above the age of the frames that the listener hears. Two more seeds failed, so it must also exceed 600 ms. A shorter one stays unreported |
| A listener waited for a removed source until its window's end | The source never settles that time, so the window timed out after 3 s: over 60% of one crowd run | It waits until the time at which the source was last found |
| The engine judged an excluded frame by the listener's newest pose plus its speed limit | That adds about 0.7 m on a slow route, and a crowd always has a speaker there | It also tries a past pose. With the previous change, 13 crowd seeds over the limit fell to 3 |
| A repeated `over_budget` notice in a crowd used the best route from the spurt's start | It stated `physics` after a failed site had returned. I blamed the listener's delay report, which was correct by then | Each sampled summary refreshes the route |

## Notices without a loss

A full sweep had 30 seeds over the 2% share and 2 with `fresh_position`. Seeds are given without their prefix 500, and as
faults (f), conditions (c) or crowd (p). I expected one cause in the tracker, and traced these:

| Cause | Seeds | Change |
|---|---|---|
| A mark covered its cell, and the listener a box of cells, so a frame from 43 to 67 m caused a notice | f17185, f20830, c01241, c02342, p02180 | A run bounds its speaker's positions, a window those of its listener, and their distance decides |
| The same at 91 m: a fast speaker's new holder listed the 25 frames before its first one | c02954 | After a handover, they are left to the predecessor, which knows their positions |
| A listener's own lost frame | f08418 | A mark keeps its speaker while it has only one |
| A throttled client told its former holder of a handover only after 250 ms, which looked like an uplink gap on a satellite link | c00614, c08189 | A role change leaves at the keepalive interval |
| The only closing packet was lost | f28646 | The holder always gets three, and does not count the repeats as forged |
| A mixer that was paused kept a dead peer's session for 5 s after it resumed | f29143 | The stall counts toward the timeout |
| After a `delay` fault, every client's best route was estimated near 0, so each pair that left the range caused a notice | p02110 | The surplus is subtracted only for clients that may have measured nothing better |
| `stale_position` was chosen by the frame's own pose, although a newer one replaced it, or it had aged only in a backlog | f08057, p00677 | The pose that the range check used decides, at the time of a live mix |
| A true notice reached from the whole second of its loss into the next or previous one | f01094, f03084, f19802, f29022, c01081, c02007, c02721, c04033, c05372, c05695, c05720, c06318, c08871, p02016, p02981 | The checker centers that second on the frame |
| A true notice, for frames in range that were lost in the second after their speaker's teleport | c06112, p00303, p00381 | The checker counts them as lost, although they are not required |

With the product's changes except the second, and the old checker, 16 of the 32 still failed: c02954 and 15 of the last two rows.
I considered sending the capture times of the previous mix in each emission, so that a client dates a lost mix exactly. That costs
4 bytes per packet, and cannot suffice: six seeds lost a frame within 12 ms of a second's boundary, which is inside the clock error,
and some runs judge under 1 s in total. The centered second omits as much time for an isolated loss, and it is
stricter about a notice that is rounded by over 500 ms. A [review](promise-check.md#second-review) restored whole seconds.

## Holes in the certificates

Six seeds of `--random-conditions` had an unexplained omission. Each fix removes it on the commit that failed.

| Seeds | Cause | Change | Rejected |
|---|---|---|---|
| 50005772, 50006569, 50008454 | The speaker teleported during the listener's handover. The grid had its new position, so the backlog never visited its released frames | The backlog also visits the spurts that ended nearby | Mixing them: their poses are stale and precede a known teleport |
| 50000042 | The listener teleported between the release and the adoption, which replaced the state with that gap | The successor repeats the gap | |
| 50007339 | The last frame before a teleport was lost, and the next one began a new spurt | The source lists a sequence gap across a teleport at the old position | Continuing the spurt, which lists the frames at the new position |
| 50009733 | A speaker had no mixer for 3.3 s. Its restarted mixer marked 2 s, and the rest was certified before the speaker returned | The client reports its speech afterwards, and mixers revoke that time | A longer mark, which has no bound and had already failed at 3 s. Inferring the outage from the grant, which also reports silent players |

## Sources that a listener does not know yet

Overloaded runs on real processes had unexplained omissions near lease changes. This simulation has them too:

    localemix-loadtest --simulate --scenario world --players 400 --seconds 15 --settle-seconds 4 --mixers-per-site 2 \
        --threads-per-mixer 4 --cpu-delay --cost-scale 200 --capacity 2000 --seed 100 --seed-count 22

We suspected migrations between cores. In all five traced pairs, however, the speaker's mixer was not among the listener's sources,
which came only from the subscriptions that had arrived. A window now also waits for the other peers in its tiles, until they count as failed.
That limit should avoid the notices at each rolling restart, for which this option was first rejected.
Seeds with an unexplained omission fell from 6 of 22 to 1, and their frames from 227 to 30. Those figures include the next change.

In conditions seed 77000293 at c1883d5, a run was dated over 100 ms late, so its notice missed four frames. Watermarks estimate their offset
from reliable messages, which retransmissions delay. A run now also covers its times by the peer link's offset.

| Rejected | Why |
|---|---|
| Waiting only for reachable peers | 2 of 4 seeds still failed. Overloaded peers are often suspected |
| Waiting for failed peers until their sessions end | 1 of 4 seeds still failed, and each crash would cause notices in all of its tiles |

The five pairs that I traced with those two variants had no session between their mixers, which is the last limit below.

## Costs and limits

- A failover now reports the 1 to 1.5 s that were pending as well as the gap itself, and a dead mixer causes notices near its
  players for the 5 s of its session. The old notices were more exact whenever they were right.
- A mixer cannot tell a crashed peer from one beyond a partition. Keeping the marks of a lost peer would report its cells for as
  long as it stays down, although its players have failed over. So they still end with its session.

## The tracker's cost

In a profile of `world`, the tracker took 11 to 30 us for each player-second, and `ListenerCompleteness` 19 to 24. Three changes, not measured apart:

- A `ReleaseLog` keeps a spurt as one span, with times that may be 5 ms late. A ring of 1 KiB for each stream cost a cache miss for each frame.
- A run that its core has not selected waits until its own cell is read. Before, any listener in its block of 128 m made it a mark.
- A listener's sources are one array, which is prefetched with its windows.

Two later profiles of 2,400 players, on a host whose speed varied, had 9 to 13 and 11 to 16 us. That is a smaller gain than we expected: what remains is the first touch of each object.
A settled time for the whole core would remove the lookups of sources, but the farthest of 120 mixers would then delay every certificate. It was not built.
