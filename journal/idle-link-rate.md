# Idle links sustained a queue (overload-4, K28)

A model-run tester saturated the network for 3 s, and then allowed 1.2 times the normal packet rate. The cluster kept offering 1.25 times
that rate, and lost 3.8% of its packets.

**Cause.** An idle link sent every 40 ms instead of 250 ms while its last round trip was slow, to get an accurate clock offset. Behind a
queue nearly every sample is slow, and each packet is answered.

**Fix.** A link gets six such extra samples, and then one every 2 s. **Cost.** On a jittery link, a standby's clock offset converges more slowly.

**Failed attempt.** A limit of six consecutive slow samples left 58 packets for a normal 16: the estimate follows a rising delay, which restarts the count.

**Test.** `SlowLinkTest.IdleLinksKeepTheirRateBehindAStandingQueue`.

**Not enough.** The tester's script still failed: 1.22 times the normal rate, 1.6% of the packets lost and 4.9% silence, against 1.25, 3.8%
and 4.1% before (one run each). The [further causes](saturation-recovery.md) were fixed later.
