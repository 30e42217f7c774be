# A game that ran slower than real time heard old speech (K70, K69)

**Found by** a model-run tester, whose script fell behind. Speech was heard up to 3.6 s late.

**Cause.** `DeviceClock` recognized a pause only by one late callback. A lag that grew with every callback counted as jitter, and
widened the very limit that would have corrected it.

**Fix.** A callback that adds to a lag of 120 ms and two blocks restarts the mapping, as a pause does.

**Cost.** Such a game skips the audio that it has no time for.

**Test.** `SlowDeviceTest.PlaysNothingThatWasPushedOver500MsAgo`. Four of its nine paces failed without the fix.

**K69 stays open.** Simulated, 4 of 218 microphone formats have one or two glitches in 10 s. Three have irregular blocks. In the one that was
examined, the glitches ended after 10 s and no frame was reported late, which fits `FramePacer` raising its delay after a record block.
Only a delay for the largest permitted block, 1 s, would rule that out. Test, expected to fail: `IrregularMicrophoneBlocksCauseNoGlitch`.
