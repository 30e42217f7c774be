# Catching up after a stall cut speech without a notice (record2-3, K82)

**Found by** a model-run tester: after a stall of 0.3 s, 0.21 s of a 0.4 s word was played, with no event.

**Cause.** Both jitter buffers catch up by starting a frame or mix halfway through its predecessor. Only whole omissions were reported.
K82, two frames that start in one mix, is the same cut as a listener with 20 ms mixes gets it.

**First attempt, withdrawn.** Both buffers reported overlaps from 80 ms on, the mixer as omissions. Eleven tests of the mixing engine,
which require no omission while it catches up, failed.

**Fix.** A mix has the flag `follows_cut` if two frames of a speaker start in it, or if a run of early starts has removed 20 ms or more.
The client sums the overlaps of its own mixes in the same way. For either, it reports the mix's capture times as `incomplete`, in at most one
notice per 200 ms. So a cut counts from the size of the smallest reported loss, one frame. A shorter splice is a glitch without a notice.

K82's two frames are cross-faded in their order, and each is played once. Shrinking a buffer during speech has to remove
samples, so the cross-fade stays. What is fixed is the missing notice.

**Cost.** One byte in each mix, and notices where a route becomes 20 ms shorter during speech.

**Checker.** `PlacementRecoveryTest.FollowsALinkThatSpeedsUp` then had notices for 8.55% of its "undisturbed" time, because the checker did
not see cuts as loss. It now derives them from the recorded play times, and treats their seconds like those with a lost frame.

**Tests.** `AccessLinkTest.SpeechThatIsCutToCatchUpIsReported` (formerly an expected failure), `CatchUpTest`, and
`NoticeCheckTest.ShareLeavesOutOnlyCutsOfAWholeFramesDuration`.

## check-range-4: a cut of silence was reported (fixed)

A model-run tester got `incomplete` without a fault, while an open microphone sent silence. The mixer's buffer shrinks in such a pause by design,
and the fix above counted that as a cut. The mixer now ignores the overlap of a frame at or below -62 dBFS. The client's own cuts are still reported at any level.
Test: `SilenceCutTest.BufferThatShrinksDuringSilenceCausesNoNotice`. A first test, with blocks of 250 ms on a constant link, passed without the fix and was dropped.
