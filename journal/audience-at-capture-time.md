# Speech reached the listeners of its send time (audibility-8, client-5)

**Found by** two model-run testers: speech from one instance, or from while the player was muted, was played after an update, for
about one microphone block. The tests below showed the same after a moderator's mute and after a block.

**Cause.** A frame got the player's state at its send time, up to a second after its capture.

**Fix.** `AudienceTracker` records when the instance, mute, signed blocks or position (by over 10 m) changed, and `VoiceSession`
sends no frame that may have started before that, or while the client knew itself muted. An `OutageReport` precedes the update, so the
former listeners get `INCOMPLETE`. An unblock waits until the audio captured before it has been sent. Delaying updates in the same
way was rejected: the player would hear the old instance for another second.

**Cost.** Such an update discards up to one block and one frame. A word that starts in under 60 ms of discarded audio is not reported.
Speech resumes a round trip after a moderator's unmute, and an unblock takes up to one block longer.

**Tests.** `CaptureTimeTest.SpeechDoesNot*` and `FormerListenerIsToldOfDiscardedSpeech`.

**A regression (check-sdk-2),** found by a model-run tester. The client also waited for the mixer's word after an unmuting update
that it had applied itself, which lost a round trip of speech without a notice. The plan now tells a moderator's mute apart.
Test: `ConversationTest.SpeechIsPermittedFromAnUnmutingUpdateOn`.

**A regression (core3-4),** found by a model-run tester. The speech between a moderator's unmute and the arrival of the plan was discarded
without a notice. The client now sends a `DiscardReport` for the frames with voice that the mute has discarded, up to 2 s before the plan. Its holder
passes on the part after its own end of the mute, so speech during the mute causes no notice. That speech is still lost, with a notice.
Sending while muted was rejected, because a new holder cannot tell which frames were captured before the unmute. For the same reason, its notice can
cover the whole 2 s. Tests: `CaptureTimeTest.SpeechAfterModeratorsUnmuteIsHeardOrReported` and `SpeechBeforeModeratorsUnmuteIsNotReported`.

The first of those tests also bounded the notice from above, which failed with blocks of 500 ms. At a round trip of 200 ms, a key press alone
then gave a notice of 216 ms with nothing lost (1 of 2 presses, not traced). `NoticeAfterModeratorsUnmuteCoversOnlyTheLostSpeech` has that bound now.
