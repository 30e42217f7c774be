# Clients that reach only some mixers (client4-2 to -6)

**Found by** a model-run tester, on real processes. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A draining mixer never handed over a client that could not reach the planned successor (DNS64, or a closed TCP port), or whose successor was full (overload4-7) | A redirect had no timeout, and a drain used the standby only without one | After 4 s without an offer, a drain uses the standby for 4 s, and so on in turn | `DrainUsesTheStandbyIfThePlannedSuccessorIsUnreachable` |
| With only incoming UDP blocked, healthy mixers were reported as `unavailable`, and the fallback to TLS was late | The UDP copy of a Hello bound its connection ID to an address that received nothing. The TLS copy was refused, which cost a backoff of 2 s. Any change of address in a handshake did the same | That reply has no refusal, and the client starts again at once with a new ID. Only the first address still learns the attachment's ID | `AddressChangeInAHandshakeIsNoRefusal` |
| A client whose mixers all drained or started reported `unreachable` | Only refused attach requests set the reason, and a refused probe prevents those. The reason also never expired | Refused probes count, and a refusal expires 5.6 s after its retry time | `ReasonTellsRefusingMixersFromSilentOnes` |
| A full gateway refused a player although connections from the player's own address carried only probes | Every connection of that address that had shown a token was protected | Only for its first 5 s, in which it may still be joining | `OldProbeConnectionMakesWayForAClientOfTheSameHost` |

**Cost.** A listener whose planned successor needs over 4 s to get ready moves twice in a drain.

**Open.** Opening TLS connections during a session took 2.0 to 2.7 s at 320 ms of round trip (measured). The client waits 500 ms,
TCP and TLS 1.2 take three round trips, and the new address and lease two more. Connections opened in advance would not survive a change of address,
and Debian 12's Mbed TLS has no TLS 1.3. No code was tried. Test: `OpeningTunnelsOnALongRouteCausesNoLongGap`, which models the transport.
