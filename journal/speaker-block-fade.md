# A block by the speaker clicked (audibility-15)

**Found by** a model-run tester: peaks of -10 to -22 dB above 2.5 kHz, against -60 dB for the same block by the listener.

**Cause.** A speaker's blocks travel with each frame, and set the listener's volume to 0 from the first such frame on. Only the
listener's own volumes were ramped.

**Fix.** The jitter buffer marks the first two frames whose blocks differ from their predecessor's in the same spurt, and the mix
ramps between the two lists. No state is kept per pair. A fade over one frame passed the tester's script at -56 dB, but failed
`FindGlitches`, because a mix of 20 ms applies its whole change of gain in a few milliseconds.

**Cost.** A block takes up to 40 ms longer, like the listener's own.

**Test.** `SpeakerBlockTest.IsCrossFaded`.
