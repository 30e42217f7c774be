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

## What remains

A link that opens during a queue, a constant queue, and one that grows by under 4% of the elapsed time look like a route.
`HeldPacketsKnownIssueTest` shows the first, after handovers. I first blamed a new relayed path for that failure, which was wrong.
