# A handover repeated a part of a frame (C 843010674)

**Found by** a model-run tester's simulated sweep: listener 7 played part 2 of one frame twice.

**Cause.** Traced at 7c3373c, since the seed later passed by timing. The old holder played the whole frame. Within 10 ms of that frame's
due time at the successor, the successor moved the listener to another core. `PrepareTransfer` listed every frame that was due as
being in progress, and the importing core let it pass the resume filter, although the filter had kept it out of the listener's mixes.
The earlier guess, `AdoptDueSlots`, was wrong: both cores had the same due slot.

**Fix.** A transfer marks the frames that have passed the filter, and only those continue. That also covers two transfers in a row. No cost.

**Test.** `HandoverTransferTest.RepeatsNoPartOfAFrameThatThePredecessorPlayed`, which failed before. The engine's test harness now checks
the order of parts in every test; it used to check only the starts of frames.
