# On TLS, a lasting rise of the delay silenced a player (client2-2)

**Found by** a model-run tester: when the round trip rose from 40 to 480 ms, both directions were silent for 5 to 7.5 s.

**Cause.** `TunnelReader` drops datagrams that are over 200 ms later than its lowest transit time, and forgot that minimum only after
5 to 10 s. All tunnels share the access link, so no failover helped.

**Fix.** The queue behind a stall arrives in a burst, or with falling delay. A delay that has not fallen for 300 ms now becomes the
minimum at once. The script's gap is 1.5 s, against 0.7 s over UDP.

**Cost.** If stalls follow each other with no timely datagram between them, the later ones may deliver later datagrams than before.

**Tests.** `TunnelReaderTest.AcceptsARouteThatStaysSlower`, which had asserted the 9 s of silence, and `DropsAQueueThatDrainsSlowly`.
