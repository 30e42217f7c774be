# Listeners stayed on a holder with heavy jitter (overload4-3): fixed

A model-run tester delayed each packet of one mixer by 0 to 400 ms. Its listeners had gaps of up to 18.8 s, although their
standbys were clean. A constant 400 ms caused a failover. The simulated fault `reorder,mixer:busiest,400` failed 6 of 6 seeds.

## Cause

`AccessEstimator` takes any holder's jitter for the access link's, and lengthens the lease and the failure timer by it.
`HasBecomeTooDistant` sees only the latest sample, so each fast packet renewed the lease. Nothing compared the jitter of two links.

## Fix

A `JitterDetector` for each link records the range of its round trips in windows of 250 ms. After a window with a range of 150 ms
at the holder, the client polls a steady standby, because an idle link's packets could all miss periodic stalls of the access link.
After three such windows, it stops renewing if the standby is still steady, peaks 150 ms lower, and has room. The ordinary failover
follows once the lease has expired, so `LeaseGrantor` and exclusivity are unchanged. The client declines a handover back while the jitter lasts.

| Run | Before | After |
|---|---|---|
| The tester's script, longest gap | 3.9, 18.8 and 18.0 s (the tester's runs) | 0.46 and 0.26 s |
| Its control | 0.24 s (the tester's run) | 0.16 s |
| Simulated, 400 ms | 6 of 6 seeds fail | 0 of 20, and likewise with 200, 300 and 500 ms |
| 300 to 500 ms on the access link: a failover after the first 5 s | 0 of 15 runs | 0 of 150 |

## Failed attempts

- Declining only a successor with a completed window of jitter: 1 of 15 listeners returned and failed over again.
- Declining by the last two windows alone, and only while the holder is ready, as for distant successors: 13 of 150 returned. The traced
  ones did so while their new holder was not ready yet, or after a run of fast packets. Without that condition, and with hysteresis, none did.

## Costs and limits

- After the jitter, 143 of 150 listeners returned to their site within 5 s, and the rest within 11 s. The slow returns were not traced.
- A standby whose own round trips vary by 75 ms or more is no evidence, so a player on such an access link behaves as before.
- When 300 to 500 ms of access jitter begin at once, the first silence can outlast a lease, and looks like a failure. That caused one or two
  failovers in the first 5 s in 4 of 15 runs, the same ones before and after the fix.

## Tests

`MixerJitterTest.ListenerLeavesHolderUntilItsJitterEnds` and `HolderJitterTest.ConversationHasNoViolation` fail without the fix.
`MixerJitterTest.AccessJitterCausesNoFailoverOnceMeasured` and `ConversationTest.AccessStallsAtTheIdleIntervalCauseNoFailover` are the opposite cases.
