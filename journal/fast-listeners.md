# Fast listeners miss frames without a notice (audibility-19, K16; open)

A model-run tester found audibility-19 on real processes: two players 2 m apart at 900 m/s, in Frankfurt and Washington, never
heard each other. K16 is the same for one delayed frame.

**Cause.** The engine compares a frame's position with the listener's newest one, within the range plus 8 m.

**Attempt, not finished.** Widen every search by the listener's speed times the frame's age, keep a fast listener's poses of the
last 200 ms, and mix a frame if one of those is in range and the velocities put the pair in range at equal times. Otherwise report
`stale_position`. Without the matching changes in `SceneBuilder` and `VoiceSelector`, the tests below still failed, so it was left out.

**Wrong guess.** A system test that delayed the links between mixers passed without any fix, because the delay caused a notice of
its own. The test for K16 therefore drives the engine directly.

**Tests.** `FastListenerKnownIssueTest`: `HearsACompanion`, `IsToldOfACompanionWhosePositionsAreStale` and
`ReportsDelayedFramesToAFastListenerWhoHasLeftTheNoticeMargin`.
