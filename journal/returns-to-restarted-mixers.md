# Listeners did not return to a restarted mixer (K68)

A model-run load test had seen a capacity of 16 on a restarted mixer. In simulation (220 players, 5 mixers, cost scale 6), the mixer had a capacity of 2,
and got its first listener after 14 s.

| Cause | Fix | Listeners 5 s after the restart, of 77 |
|---|---|---|
| Standbys kept it 40% busy, which counted as the cost of its listeners | The capacity is at least what fits into the idle time at twice the modeled cost | 0, with a capacity of 27 |
| Pending handovers reserved all of the capacity, so the mixer advertised no room. The holders then withdrew those handovers, and the cycle repeated | The advertised room counts leases, not reservations. Readiness still needs a reservation | 75 |

The second cause stalled any move of more listeners than the target had room for, and shedding tests the same advertisement.

**Cost.** More clients can wait for a reservation than will get one. Standbys are planned without the handovers in progress.

**Tests.** `OverloadTest.ListenersReturnToAMixerThatRestartsUnderLoad`, `CapacityEstimatorTest.StandbysDoNotCountAsTheCostOfFewListeners`.
