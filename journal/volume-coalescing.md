# Repeated volume calls delayed blocks and teleports (client2-1)

**Found by** a model-run tester: with 200 volumes set at 60 Hz, a block took 3.6 s, and longer with every second of play.

**Cause.** Every call was queued on each link's ordered control channel, which carries 24 KiB per round trip.

**Fix.** A call that changes nothing sends nothing. Each link holds the newest volume of each speaker until its backlog is short, so
other messages wait for one batch at most. Returns to the default go first, because the mixer limits the number of volumes.

**Cost.** During a flood, a volume takes up to one more round trip.

**Test.** `PreferenceFloodTest`. Its first version passed without the fix, because small player IDs have short encodings.
