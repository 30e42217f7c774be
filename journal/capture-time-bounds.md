# Push-to-talk after a late microphone callback (client-3, client-4)

**Found by** a model-run tester, with the C library against a local cluster.

**Symptom.** After a 1 s stall of the capture thread, the oldest buffered block was sent although it was captured under
`TRANSMIT_OFF` (client-3). After an overrun of 100 ms, 80 ms from after the key's release were sent (client-4).

**Cause.** `TransmitGate` compared the mode's history with one estimated capture time. A late callback follows either a stall
(the block is old) or lost samples (it is new), and `DeviceClock` has to guess: above 120 ms it assumed loss, and below it
a stall. Each guess leaks in the other case, so no threshold helps.

**Fix.** `CaptureBounds` keeps both possibilities. The latest time follows from the block's callback and every later one. The earliest
assumes that no sample was lost, until 100 ms of audio have arrived no faster than real time. The gate passes a sample only if the
mode allows it at every time between the two. A block that later callbacks prove over 300 ms older than its date is dropped;
before, it was played as current speech.

**Rejected on paper.** Trusting the first callback that keeps pace fails for a game that drains its backlog over several frames.
The block's own callback alone, as the latest time, would cut a whole game frame from each release if calls come in batches.

**Cost.** Some permitted audio is lost where the time is uncertain: up to 100 ms, or one block, after a device pause during which
the key went down, and the callback's lateness before a release. No delay is added. A constant latency ahead of
`localemix_push_microphone` remains invisible.

**Tests.** `CaptureTimeTest` (all nine cases failed before, with leaks of 22 to 505 ms) and `CaptureBoundsTest`.
