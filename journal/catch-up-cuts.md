# Catching up after a stall cuts speech without a notice (record2-3, open)

**Found by** a model-run tester: after a stall of 0.3 s, 0.21 s of a 0.4 s word was played, with no event.

**Cause.** Both jitter buffers catch up by starting a frame or mix halfway through its predecessor. Only whole omissions are reported.

**Attempt.** Both buffers summed consecutive overlaps, and reported `INCOMPLETE` from 80 ms on. The tester's script then saw a notice
for every word in both directions. But 11 tests of the mixing engine, which require no notice while it catches up after a stall or a
route change, failed. Whether they or the threshold are wrong was not settled, so the change was withdrawn.

**Test.** `AccessLinkKnownIssueTest.SpeechThatIsCutToCatchUpIsReported`, expected to fail.
