# A shared jitter buffer reveals a silent listener (K39, open)

**Found by** a model-run review. A core has one jitter buffer for each speaker, whose margin yields to the tightest pair nearby. So a listener can tell
that somebody with a long route is near a speaker, but not who. In the test, two of four speakers are heard 20 ms sooner.

**Attempt.** Every speaker got the smallest margin, whoever listens. That closed the leak, but the buffers no longer absorbed a host stall of 10 ms,
and a move between cores changed the samples: nine tests of the mixing engine failed. The largest margin for all would take feasible pairs over 150 ms.

A fix needs a timeline for each pair, or two for each speaker. That was not built.

**Test.** `SilentListenerKnownIssueTest.DelaysDoNotRevealASilentListener`, expected to fail.
