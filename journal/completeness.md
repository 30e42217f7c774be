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

## Costs and limits

- A failover now reports the 1 to 1.5 s that were pending as well as the gap itself, and a dead mixer causes notices near its
  players for the 5 s of its session. The old notices were more exact whenever they were right.
- A mixer cannot tell a crashed peer from one beyond a partition. Keeping the marks of a lost peer would report its cells for as
  long as it stays down, although its players have failed over. So they still end with its session.
