# A long microphone block in many calls lost speech (client4-1)

**Found by** a model-run tester. A game that pushed each 1 s block as 50 calls lost 8 of 20 s of speech, with notices for under 3 s.

**Cause.** `FramePacer` saw only short blocks, so the frames left in bursts. The mixer buffers at most 500 ms of those, and cut the rest
to catch up. A cut's notice is dated by the mixes that contain it, which are shorter than the speech that they replace.

**Fix.** A call that is 500 ms or more behind its device stands for the whole burst, so its frames are paced like those of one long block.
Collecting each burst first would have delayed the pacer by a block for every device.

**Cost.** Two hitches of 500 ms within 64 blocks delay speech by that much until they have left the pacer's history.

**Test.** `BatchedCallsTest.MicrophoneHasNoGlitch`. Its four formats above 500 ms failed before the fix.

**First version.** It paced bursts from 250 ms on, and kept the single calls of the first bursts in the history. A model-run tester measured up to 270 ms of needless delay
for 64 blocks. Two consecutive bursts now restart the history: `BurstsOfCallsWaitNoLongerThanOneBlockOfTheirLength`.
