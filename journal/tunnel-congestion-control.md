# With BBR, a TLS client on a long link failed over repeatedly (client2-9)

**Found by** a model-run tester: 4 to 6 failovers in 90 s at a round trip of 200 or 300 ms, without loss, and none with Reno.

**Cause** (inferred, not traced). BBR's periodic probe cuts the window to 4 segments, which stalls a tunnel beyond the failure timeout.

**Fix.** Both ends select Reno on Linux. The tester's script then had no failover or gap in one run of 90 s.

**Cost.** Reno slows down after a loss, unlike BBR. That was not measured.

**Test.** `TlsGatewayTest.BothEndsUseRenoCongestionControl`, which can fail only on a host with another default.
