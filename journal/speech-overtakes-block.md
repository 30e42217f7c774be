# Speech overtook a lost block (record4-7)

**Found by** a model-run tester. A talking player blocked a listener at the start of a short outage, and the listener then heard 3 to 5 later frames.

**Cause.** The first voice packets after the outage preceded the retransmission of the `BlockChange`. Only signed states were ordered with voice.

**Fix.** While a block is unacknowledged, each voice packet carries all unacknowledged messages. If those exceed a packet, the frame has no payload and counts as lost.
A required message count in each uplink would also have worked, but needs a wire field and loses frames after every lost block.

**Cost.** A player who blocks over about 60 others at once while talking loses a round trip of speech.

**Test.** `LostBlockTest.SpeechDoesNotOvertakeTheBlock`, which failed in both cases before the fix.
