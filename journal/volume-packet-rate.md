# Continuous volume changes exceeded the mixer's packet limit (client4-7)

**Found by** a model-run tester. With 1,000 volumes changing at 60 Hz, mixers dropped hundreds of the library's packets, voice and grants among them.

**Cause.** A link queued all pending volumes once the previous ones were acknowledged, so a short round trip set no limit.

**Fix.** A link waits 250 us for each volume that it has queued. **Cost:** a mute that follows 1,000 changes waits up to 250 ms.

**Test.** `PreferenceFloodTest.ChangesInEachGameFrameStayWithinThePacketLimit`, which failed before the fix.
