# A joining speaker's withheld frames had no notice

A model-run sweep found eight absent frames without a notice, in seed 880003242 of `--random-conditions`.

**Cause.** The speaker was 320 ms away, and a failover stretched its join beyond 2 s. Its frames reached the listener's mixer, which withheld them at 39.2 m for their stale positions.
`ReportOmission` exempted every frame of a joining speaker, although a nearer listener hears such frames.

**Fix.** That exemption is removed. **Cost.** More notices near players who speak during a join.

**Test.** `OmissionsTest.StalePositionOfAJoiningSpeakerIsReported`. The seed passes too.
