# Speech overtook a lost block (record4-7)

**Found by** a model-run tester. A talking player blocked a listener at the start of a short outage, and the listener then heard 3 to 5 later frames.

**Cause.** The first voice packets after the outage preceded the retransmission of the `BlockChange`. Only signed states were ordered with voice.

**Fix.** Each uplink counts the control messages up to the last block, and the mixer drops its frame until it has those. The packets after a block repeat it.

**Failed attempt.** Without a wire field, each voice packet carried all unacknowledged messages, or else no payload. A model-run tester found that
a block among volume changes then cut a round trip of speech without any loss: `BlocksAmongVolumeChangesInterruptNobodyElse`.

**Cost.** One byte in each uplink. If every copy of a block is lost, so is the speech until its retransmission.

**Test.** `LostBlockTest.SpeechDoesNotOvertakeTheBlock`, which failed in both cases before the fix.
