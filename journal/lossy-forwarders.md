# A lossy gateway or relay stayed in use (K60, K89)

- **Found by** other seeds of `DegradedGatewayTest`. In 35 of 1,000, the route was still wrong 2 s after a gateway began to lose 70% of its packets.
  K60's only seed, crowd 71000414, passed before this change.
- **Cause.** The verdict needs a window of packets from the peer, and an idle link has two heartbeats a second.
- **Fix.** A link with a suspicious share of gaps requests fast heartbeats until the verdict, unless the network is congested.
  Relays use the same verdict. One seed of 1,000 still fails, with a frame that arrives through a relay.
- **Test.** `Seeds/DegradedGatewayTest` runs 60 consecutive seeds, of which 7 failed before.
- **Limit.** A verdict still takes one or two windows of 250 ms, and up to 200 ms until the next update. Shorter windows would
  take the end of an outage for loss.
