# A surge of joins exceeded the capacity (K52)

Earlier model-run load tests admitted 15% too many. That figure depended on the rate: 500 simulated players who joined within 100 ms all got into
a mixer that carries about 300, and then lost 41% of their frames for good.

**Cause.** The measured capacity limited joins only after a sample with 75% of utilization. Until then only the configured capacity did.

**Fix.** Under a light load, joins stop at the modeled capacity divided by the measured cost scale. Beyond that they stop at the measured capacity, and at twice
the listeners on which it is based. The measurement alone would not do: the empty mixer estimated 350 to 392.

**Failed attempt.** Subtracting the failover reserve from that limit left mixers at 98 listeners and a light load for good. The limit now applies after the reserve.

**A second bug.** A join can pass the handshake and be dismissed at its grant. The client did not tell the game, and one player waited over 4 s with
neither voice nor `overloaded`. It now reports the dismissal, unless it has another attachment. Bots record such a report as a refusal, like one in a Hello reply.

**Cost.** A surge beyond the modeled capacity is refused before the mixer is busy, and fills it over about 6 s. The checker counts those refusals as
`join_refused_without_load`; it was not changed, and `CapacityKnownIssueTest.SurgeIsRefusedOnlyUnderLoad` shows them.

**Tests.** `OverloadTest.SurgeOfJoinsDoesNotPrecedeTheMeasuredCapacity`, `CapacityEstimatorTest.JoinsExceedTheModeledCapacityOnlyAsListenersAreMeasured`.

**Open.** With a configured capacity above the default, players who join in silence can still exceed what the mixer carries once they cheer. No measurement shows
that cost in advance, and only ignoring the setting would prevent it. Test: `CapacityKnownIssueTest.SilentJoinsRespectTheTrueCapacityBelowAConfiguredOne`.

**Review.** A model-run reviewer checked the bots' change and the surge test. A dismissal is judged like any refusal, but both could [hide a gap](late-join-refusals.md).
The test is new, and fails on every other clause, `join_refused_over_2s` too. Its slower surge has 200 refusals without load that no expected failure showed, so that test now runs both rates.
The surges refuse 63 and 54% of the joins for over 2 s (simulated), and the second's limit fell from 70 to 60%.
