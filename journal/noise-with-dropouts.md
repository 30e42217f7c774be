# Steady noise with dropouts keeps the microphone open (open)

**Found by** a model-run tester, once: white noise with 40 ms of zeros each second passed voice activity for all of 25 s.

**Test,** expected to fail: `VoiceActivityKnownIssueTest.RejectsWhiteNoiseWithDropouts`. At -35 dBFS, 95.8% of the frames are sent, and at most 5% without the dropouts.

**Cause,** by reading. `BandMeter::UpdateNoiseFloor` lets one quiet frame set the noise floor for 1.5 to 3 s, so that a short pause between words
reveals it. The noise then stays above that floor, like a whisper. [The fix for a hum](loud-hum.md) covers only periodic sound.

**Not fixed.** Two changes were considered, and neither was run. A floor that counts only levels lasting 100 ms would rise to the level of continuous
speech. Ignoring short runs of zeros would do so behind a noise gate, whose pauses are zeros too. Both can drop speech, which is worse than sending
the noise of a faulty device. A fix needs tests with gated and whispered speech first.
