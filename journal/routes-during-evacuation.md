# Voice routes during an evacuation

Seeds 50000005 and 50002139 of the simulated `plaza` sweep failed `excess_loss` at the end of a partition. A trace of each frame's uplink
targets and arrivals showed one effect. An evacuating speaker sends a copy to its standby, which was the faster route to that site by 63 ms.
The copy stopped for one to five frames and then resumed, so the holder's copies of those frames were overtaken and dropped as late.

| Change (cumulative) | Unexcused frames, 50000005 | 50002139 |
|---|---|---|
| None | 624 | 396 |
| Routes are always recorded, and retained while a holder that is not suspect evacuates | 423 | 207 |
| A standby's isolation does not count towards its readiness timeout. The client had closed the link as soon as the partition ended | 22 | not run |
| Rebased onto other fixes: a holder that still emits keeps its whole lease | 101 | 244 |
| Routes are retained throughout an evacuation, and after repeated failures unless the holder is suspect or the client is throttled | 6 | 5 |

The cost is more uplink copies in those states, until the spurt ends. Backlogged links get no retained route.

For one listener of 50002139 we also tried playing the old holder's mixes after a deferred grant, with a later watermark. That cut its
longest gap from 14 frames to 9. Delaying the grant needs no new state, so we discarded it.
