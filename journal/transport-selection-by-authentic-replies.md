# Only authentic, fresh replies select a transport (connectors-3, connectors-5, connectors-7)

**Found by** a model-run tester, with firewall rules in a network namespace.

| Bug | Symptom | Cause |
|---|---|---|
| connectors-5 | A forged datagram took a client off TLS, and was not counted | On TLS, one header bit of a UDP datagram counted as an answer |
| connectors-3 | One stray byte stopped host name lookups for good | Any datagram counted as proof that a mixer was reachable |
| connectors-7 | With UDP open only to a draining mixer, the client never tried TLS | A refusal counted as an answer |

**Fix.** The client authenticates every datagram on either transport, and only its `ConfirmDelivery` feeds `TransportSelector`,
which now also decides the lookups. `SiteProber` confirms after its replay check, only within a probe interval of the probe, and
not for `kUnavailable`. A probe that leaves by both transports has two replies with different stamps. The second confirms too, once;
otherwise a client whose TLS route is faster would never return to UDP.

**Not done.** A backlogged mixer's refusal still confirms, because TLS handshakes from every client would add to an overload.
So a client whose UDP reaches only a full mixer waits for room there.

**Cost.** A client that hears only from draining or starting mixers opens TLS connections too.

**Tests.** `SiteProberTest`, `ClientTransportTest.ForgedProbeReplyIsPassedOnAndDoesNotSelectUdp` and
`ClientTransportTest.StrayDatagramDoesNotStopHostNameLookups`.
