# Leads about TLS, the gateway and the examples

Model-run testers read or saw each of these once. Each test of a fix failed before it. Times are from single runs of real processes in network namespaces.

## Fixed

| Lead | Cause | Fix | Test |
|---|---|---|---|
| Over 512 TLS clients may never get tunnels to a restarted mixer | The 513th handshake closed the oldest. The probe that opens a tunnel was [already kept](silent-tunnel-replacement.md) | That limit is gone. Shown with 600 idle connections, not with 600 clients | `TlsGatewayTest.HandshakeSurvivesManyOthersBelowTheConnectionLimit` |
| One address closes others' handshakes | The oldest handshake of any address made way | A full gateway evicts from the address with the most unattached connections | `OneHostDoesNotCloseAnothersHandshake` |
| An expired or banned token holds tunnels | Any reply protected a tunnel, and the gateway cannot read a refusal | Only a downlink in the last 5 s protects it from other addresses | `OnlyAttachedConnectionsKeepAnotherHostOut` |
| A low descriptor limit is silent | No log line | `open_file_limit_is_low` | None |
| Audio is lost each second at 900 ms | The send buffer held 63 unacknowledged segments, and `ss` showed it limiting for 80% of the time. The speaker had 23 gaps in 25 s, and none on UDP | Four times the buffer, with `TCP_NOTSENT_LOWAT` to bound the queue. No gap in 25 s | `SendBufferHoldsTheUnacknowledgedUplinksOfALongLink`, which checks only the size |
| A client stayed on TLS for 11 s | Only probes try UDP, and a site with a link is probed every 11 s. Measured: 9.4 to 12 s | On TLS, every site is probed within 2.8 s, which is also below the tunnels' idle timeout. Measured: 3.1 s twice, then the intended 11.2 s of a third fallback in a row | `ReachTest.ClientReturnsToUdpWithinSeconds` |
| The same, after earlier fallbacks | The waiting time grew to 10 minutes, and never fell | It is reset after 10 minutes on UDP | `TransportSelectorTest.ForgetsFailuresOnceUdpHasWorkedForLong` |
| `sdl_voice.c` starts at the origin | It reported poses from there, and the C API does not return a token's position | It takes the position as an argument. Without one it stays at the token's, and cannot walk | `TalkTest.SdlExampleStaysAtItsTokensPosition` |

**Costs.** A gateway can hold the memory of 8,192 handshakes, and a full one scans its addresses for each new connection. Valid tokens can still fill it.
Windows has no `TCP_NOTSENT_LOWAT`, so more can queue there behind a stall, for the receiver to drop. A TLS client sends up to four times the probes.

## No bug

| Lead | Run |
|---|---|
| Listeners stayed `reconnecting` with `udp sport > 30000 drop` in the output hook | With the mixers in the same namespace, 4 of 4 did: the rule also matches the gateway's loopback relay. With the mixers in another, 4 of 4 were connected by TLS after 3 s. Both runs had 2,000 open descriptors |
| A move between IPv4-only and IPv6-only networks | With both families in the token, a firewall switched the blocked family three times. The gaps were 0.13 to 0.33 s on UDP, and 0.15 to 0.37 s on TLS |
| Clicks at a moderator's mute or an update | The mixer's tail fades the end, and the start rises over about 4 ms. `FindGlitches` flags both as departures from a steady tone, but in `CaptureTimeTest.MutesAndUpdatesCauseNoClick` (virtual time) no step between samples reaches 1.5 times the tone's own |
