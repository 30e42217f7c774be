# Fast listeners missed frames without a notice (audibility-19, K16; fixed)

A model-run tester found audibility-19 on real processes: two players 2 m apart at 900 m/s, in Frankfurt and Washington, never
heard each other. K16 is the same for one delayed frame.

**Cause.** The engine compared a frame's position with the listener's newest one, within the range plus 8 m.

**Fix.** A listener above 12 m/s keeps a `RecentPath` of its last second of poses, and the searches for its frames grow by its speed
times their age. A frame is mixed if the path was in range at the frame's own time, and two reported positions of the last 200 ms
confirm that. Without such positions it is reported. The speed comes from positions, not from the reported velocity.
The tester's script now counts 99 of 100 level events for each player.

**Cost.** One fast listener widens the search for every frame on its core. On 200 simulated fault schedules, the played frames and
the notice share were about equal (2,081,945 against 2,081,857; 0.002% against 0.003%). CPU time was not measured.

**Failed attempts.**

- Wider searches alone, without changes in `SceneBuilder` and `VoiceSelector`, passed no test.
- A threshold of 8 m/s included players with the default speed limit, whose test expects notices and no mix.
- An interpolated position alone was rejected on paper: a player who turns between two poses was never there.
- A system test that delayed the links between mixers passed without any fix, because the delay caused a notice of its own.
  The test for K16 therefore drives the engine directly.

**Tests.** `FastListenerTest`, `CompanionTest` and `AudibilityTest.ReportsDelayedFramesToAFastListenerWhoHasLeftTheNoticeMargin`.
