# The number of client packets

A mixer spends about 6 us to send a packet and 2 us to receive one. All figures are simulated, with 600 players on 12 sites
for 45 s. The report's key `client_packets_per_player_second` has the counts, here for `world` with seed 1.

| Packets per player-second | Before | After |
|---|---|---|
| Mixes | 35.2 | 35.3 |
| Keepalives | 14.7 | 9.2 |
| Poses and grants | 22.5 | 17.0 |
| Voice: to the holder, to other mixers, repeats | 5.1, 4.5, 2.9 | 5.1, 4.5, 2.7 |
| Standby and second uplinks: up, down | 7.0, 9.3 | 7.0, 9.3 |
| Probes, each way | 4.6 | 2.7 |
| Handshakes, separate control packets and manifests | 0.1 | 0.1 |
| Total | 110.5 | 95.6 |

Reports travel in the other packets, or count as poses. The largest remaining item is the mixes: short ones add about 14 a second.

## Quiet links: 11 fewer

We first meant to slow only players with nobody in reach. But most players have a silent squad mate, so the test is
silence. The client asks for the lower rate, because only it knows its loss rate and its timeouts. Letting keepalives merely
answer uplinks needs no flag, but then either direction's loss removes a keepalive.

- The lease and the failure timer grow by 80 ms. That matters only if speech starts during the failover.
- Poses slow down only as far as one loss leaves them fresh, so the uplink gains less on long links.
- We suspected grants on an old stamp for a failed test, and made a quiet client answer each keepalive. That was not the
  cause, but it stays: otherwise a lease can expire before the client suspects its holder.

| | Before | After |
|---|---|---|
| `city-loss`, seeds 1 to 4: longest failover gap (ms) | 473, 450, 460, 488 | 489, 439, 530, 490 |
| The same: missed pairs (%) | 1.31, 3.13, 2.82, 2.38 | 1.24, 3.21, 2.79, 2.65 |
| `world`, seeds 1 to 4: missed pairs (%) | 1.35, 2.07, 2.12, 1.91 | 1.28, 1.92, 1.94, 1.87 |
| Failovers of 300 players in 90 s at 0.3, 0.6, 1, 2, 4 and 6% loss | 0 | 0 |

Those figures allowed any holder within 200 ms of round trip. With only four sites and 1,000 players, that raised the failover
gap's p99 from 541 to 584 ms on one seed, and its maximum from 639 to 721 ms on another. The limit now covers the standby's round
trip too. Those two figures became 542 and 637 ms, for 0.4 more packets a second.

## Probes: 4 fewer

A site that is distant, or that a link measures anyway, is probed a quarter as often while its delay is at its lowest.
The price: a client that joins while a route is slow, and takes its site for distant, sees the recovery up to 11 s late.

## What the new timing exposed

Three tests had passed by their phase. We shifted the start of each.

| Case | Before the fix | Fix | After |
|---|---|---|---|
| All links slow by 220 ms: needless failovers in 30 phases | 13, or 6 if quiet | No deferred grant while a renewal of the expired lease awaits its answer | 0, or 2 if quiet |
| A draining standby is replaced within | 700 to 1,060 ms | The review no longer waits for the periodic update | 570 to 860 ms |
| A saturated network reopens at 120%: of 12 phases, not recovered after 12 s | 5 (4 with the old packets) | Waiting successors are quiet after congestion | 3 |

Those 3 and the relapses that follow remain: when throttling ends, peer traffic and short mixes can fill the network again.
Three phases collapsed a second time, against one with the old packets, whose bottleneck was 3% wider. Omitting extra clock samples
did not help there, and neither did 500 ms between an idle second uplink's packets.
