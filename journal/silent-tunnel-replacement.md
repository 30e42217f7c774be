# A client on TLS was silent for 5 s after its address changed (field-1)

**Found by** a model-run tester who tried public bug reports of other products.

**Cause.** Every tunnel was bound to the old address, and was reused until its idle timeout of 5 s. A failover could not help,
because the standbys' tunnels were dead too.

**Fix.** While no mixer answers, a tunnel that has been unanswered for 500 ms gets a replacement. The old one stays in use until the
new handshake ends, and wins if it answers first. Closing it at once was rejected: TCP retransmissions stall a working tunnel for
that long, and a handshake takes three round trips. A TCP connect is also restarted after 1.5 s, so that one from an obsolete
address does not last 5 s. The tester's script now measures gaps of 0.6 s.

**Cost.** One more handshake with each mixer during a stall of over 500 ms. TLS needs a round trip below 1.5 s.

A tunnel also keeps the newest datagram during its handshake, because a sparse probe was otherwise always lost.

**Test.** `ClientTransportTest.SilentTunnelIsReplacedBeforeItsIdleTimeout`.
