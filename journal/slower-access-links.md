# An access link that becomes slower (overload4-4, overload4-5)

A model-run tester found both on real processes. In each, the client kept a round trip from before the change.

**No handover, for good.** After a link gained 60 ms each way and 1% of loss, its client never returned to its restarted mixer. `CongestionDetector`
compares with the lowest round trip ever, so it took the new route for a queue and each loss for its overflow. A client behind such a queue declines
handovers, and repeats no voice. After 10 s of delay, a loss now counts only while over 12% of the packets are lost. Links between servers share the fix.

Raising the lowest round trip instead was rejected on paper: a full queue would become the baseline, and never be detected again.
Costs: a real queue with less loss no longer throttles its senders after 10 s, and a slower link with more loss still counts as congested.
Test: `ClientAcceptsHandoversOnASlowerLinkWithLoss`.

**No voice at 800 ms.** The longest lease follows the nearest mixer's round trip, and a dead mixer's was never measured again. Mixers that are probed and
answer now take precedence. Rule 12 holds for any duration up to its limit, so the model is unchanged. Test: `RoundTripOfADeadMixerDoesNotLimitTheLease`.
