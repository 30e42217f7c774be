# Held packets counted as route (record2-1; old frames in K10 and K51)

A model-run tester held a speaker's uplink for 1.4 s during a word. The word played 1.4 s late.

## Cause

Every hop took its route from recent packets alone. `RouteDelay` forgot its minimum after a second without speech, so held frames
defined the route. Peers and clients used half of a round trip that follows a growing queue.

## Fix

Each link's `ClockSync` has a `TransitFloor`, which all packets feed. It rises only to a level that two periods of 200 ms share.
A frame carries its wait above those floors, and the client's deadline starts from its own floor. The first mixer drops a frame that
has waited 440 ms, and the listener gets a notice. A frame also tells how much newer its pose is, which counted as a microphone block.

Cost: two fields in each voice message between mixers. After a real increase, the added delay counts as waiting for 400 to 600 ms.
The detour of a relay counts as waiting while the direct path's measurement is recent.

Tests: `HeldPacketsTest`. Its tests of held words and growing queues failed before the fix, with delays of up to 1,467 ms.
K10 and K51 were not rerun.

## A link that opens behind a queue

Such a link took its first delay as its route, so speech played up to 800 ms late after a handover. I first blamed a new relayed path, which was wrong.
The same happened on a new uplink after a failover.

The client now keeps a `TransitFloor` of its round trips to each site. If a handshake exceeds it by over 20 ms, both ends lower the new link's floor by
the excess; the mixer learns it from a `RouteReport`. The floor then rises by the usual rule.

Cost: neither end knows the queue's direction, so each counts the whole excess. If a route has really grown by over 400 ms since the last
probes, the link's first 400 to 600 ms can lose speech, with a notice.

Tests: `QueueOnANewLinkDoesNotCountAsRoute` and `QueueOnANewUplinkDoesNotCountAsRoute`. Both failed before.

## What remains

A constant queue, and one that grows by under 4% of the elapsed time, look like a route. So does a queue that precedes a client's
first packet to a site, or a session between two servers: nothing has measured that route without it.
`HeldPacketsKnownIssueTest.QueueBeforeAJoinDoesNotCountAsRoute` shows it.

## K10's `out_of_order` (open)

K10 was rerun at a smaller scale: `world` with 1,000 to 2,000 Opus players, 15 s, with mixers and bots on 2 cores of a busy host. Such runs are invalid and
vary widely. No mix or frame was repeated or reordered in any of them: every `out_of_order` was audio over 500 ms old.

| Build | `old_mix` and `old_frame` in each run | Delivered |
|---|---|---|
| 7c3373c | 1,125; 324; 772 | 2.5%, 0.2%, 3.6% |
| With the fixes above | 0; 40; 383; 20 | 46%, 30%, 18%, 0.03% |
| The same with periods of 900 ms, not kept | 183; 42; 0 | 7%, 0.3%, 0.2% |

The guess that a fluctuating queue raises the floor by chance was not confirmed, since longer periods did not remove the old audio. The rest was not traced. The load generator,
which also emulates the network, delayed packets by up to 1.3 s, so the queue before a join is the likely cause.
