# Control messages were resent without backoff

A model-run tester saw downlinks of 256 to 512 kbit/s stay saturated in a cheer. `ControlChannel` resent up to 24 KiB after every
timeout of a round trip plus 80 ms, which is about 2 Mbit/s.

**Fix.** A timeout with over half of the window in flight halves it, down to one segment, and each acknowledged byte widens it again.
**Cost.** After an outage, a long backlog takes up to six more round trips. The tester's run had no script and was not repeated.

**Test.** `ControlChannelTest.ResendsLessAfterEachTimeoutAndRecoversWithAcknowledgements`.
