# With BBR, a TLS client on a long link failed over repeatedly (client2-9)

**Found by** a model-run tester: 4 to 6 failovers in 90 s at a round trip of 200 or 300 ms, without loss, and none with Reno.

**Cause** (inferred, not traced). BBR's periodic probe cuts the window to 4 segments, which stalls a tunnel beyond the failure timeout.

**First fix, and its regression (check-sdk-6).** Both ends selected Reno, which ended those failovers. Another model-run tester then
measured 65 to 69% of the audio and gaps of up to 2.9 s at 200 ms and 5% of loss, against 74 to 83% and 1.4 s with BBR.
Reno halves its window at each loss, below the 10 segments that such a link has in flight (inferred).

**Fix.** Both ends select BBR where the host allows it, and restart it every 4 s by selecting Reno for a moment. The probe is due
10 s after a start, so it never comes. Elsewhere the host's default stays, as in 0.2.0. The testers' scripts, one cluster on a core:

| Link | Reno | Restarted BBR |
|---|---|---|
| 200 ms, 5% of loss, 45 s: audio heard | 78, 64, 65% | 83, 82, 82% |
| The same: longest gap | 1.6, 2.5, 1.2 s | 0.8, 1.2, 1.1 s |
| The same: failovers | 10, 16, 19 | 5, 7, 7 |
| 300 ms, no loss, 90 s | No failover or gap | No failover or gap |

**Cost.** Three system calls every 4 s at each end. A tunnel hardly slows down under congestion, like the datagrams that it replaces.
A host without BBR still has its default's behaviour under loss, which was not measured for CUBIC.

**Test.** `TlsGatewayTest.BothEndsUseBbrAndRestartItBeforeItsProbe`, which is skipped on a host without BBR. It replaces
`BothEndsUseRenoCongestionControl`, which asserted the first fix.
