# Control traffic between 120 mixers

## Problem

`city-loss` with 3,000 players and 120 mixers on one 32-core host collapsed while the players joined. The
host carried 1.9 million datagrams a second from then on, and 0 to 1% of the frames were delivered.

## First attempt: deferrable messages

All are measured, one run each. The players join within 2.5 s.

| Version | Peak datagrams a second | Result |
|---|---|---|
| Every reliable message and acknowledgement leaves at once | 2.2 million | Collapse |
| Logins, presence and batched subscriptions are deferrable | 2.1 million | Collapse |
| Also logins inside a site, spurt records, and urgent subscriptions beyond 250 a second | 1.2 million | No violation; failover gap 490 ms at p99; teleports 348 ms |

The first guess, that the broadcasts were to blame, was wrong. Counting packets by their first record showed
250,000 urgent subscriptions a second, and as many as 175,000 acknowledgements. A world of 3,000 players
has about 60 tiles, so every mixer is present in nearly all of them, and "to the peers in the tile" meant
"to all". Each probe of a joining client also told the nine other mixers of its site: 95,000 packets a second.

Delaying every acknowledgement would have needed no wire field, but would have slowed each handover and
each retransmission in small clusters too.

## Still marginal

A review then found that a lost, deferred login announcement can outlast the eviction delay. Making some of them
urgent again, together with unrelated changes to failover, left the mass join at the edge of what one host carries.

| Urgent login batches | Urgent subscriptions a second | Host | Valid runs |
|---|---|---|---|
| 1 a second | 250 | A | 3 of 4 |
| 2 a second | 100 | B | 0 of 3 |
| While under 4 joins are in progress (kept) | 100 | B | 1 of 2 |

## Second attempt: gateways and pacing

Counting packets by kind in the simulator (seed 32) showed 506,000 a second between servers at the peak. Logins and their
acknowledgements were 241,000 of them, and subscriptions 219,000. No rule about urgency can help much, because a batch on each of
14,280 links is small however long it waits.

| Option | Result |
|---|---|
| A directory mixer for each tile, so that presence is not broadcast | Not built. It removes the last all-pairs traffic, but a teleport would first have to ask for its recipients, and a directory's failure needs its own recovery. Presence turned out to be 0.8% of the subscription bytes at 120 mixers |
| One hub per site | Not built. It has the fewest links, but the hub's bytes grow with its site |
| A gateway that acknowledges and multicasts | Not built. It saves bytes, but order and delivery would have to survive a change of gateway |
| A stateless gateway, the monitor, and a token bucket on each link | Chosen. 2,400 links carry everything, and records replace heartbeats. `Urgency` and its three rules are gone |

| Simulated | Before | After |
|---|---|---|
| Peak packets a second between servers, in the join | 506,000 | 193,000 |
| Control packets per mixer and second at 12, 120 and 600 mixers (`routing_benchmark --seconds 1`) | 635, 2,193, 6,589 | 635, 1,666, 1,636 |
| Failover p99, seeds 31-34, ms | 934, 465, 473, 538 | 936, 453, 475, 556 |
| Join p99 | 1,039, 1,138, 1,024, 985 | 1,039, 1,121, 1,027, 985 |
| Teleport p99 | 328, 315, 375, 258 | 320, 315, 375, 360 |
| `pair_miss_percent` | 3.25, 2.82, 3.04, 2.73 | 3.13, 2.95, 3.07, 2.81 |

On real processes the join's peak fell from 1.13 million datagrams a second to 0.73 million, but its CPU time only from 22 cores
to 20. The guess that packets were the cost was partly wrong: each record still costs microseconds of cache misses, and the rest
is wake-ups. See [forwarding-cost.md](forwarding-cost.md).

The steady rate hardly changed. Of about 500,000 simulated packets a second, 315,000 are clients', 75,000 forwarded voice and
80,000 heartbeats.

Batching the exits from tiles every 5 s was a loss. Presence lasted longer, and attracted two to three times the packets through gateways.

## Recovery from saturation

64 idle mixers share one queue of 400 ms. It has a quarter of their normal packet rate for 3 s, and 1.5 times that rate afterwards.

| Version, cumulative | Offered load in the third second, relative to normal | All links work again after |
|---|---|---|
| Gateways and pacing | 3.9, and 5.8 later | Never, nor with three times the normal rate |
| A budget for probes and answers | 2.7 | Never; 6 s with twice the rate |
| No takeover of monitoring while congested | 1.3 | 5 s |
| Slow relayed heartbeats while congested (kept) | 1.1 | 3 s |
| No health records while congested | 1.0 | 2 s. Rejected, because they also announce recoveries |

One budget for the server, not for each link, leaves small clusters and single failures as fast as before. With broadcasts
added, retransmissions still kept a standing queue. Their timeout followed the lowest round trip, and ignored the gateway's
second hop. It now covers both, and pacing slows while congested.

Clients had the same fault. With 99 of them behind the queue, and twice the normal rate afterwards:

| Version, cumulative | Offered load after 15 s |
|---|---|
| A budget for polling candidates | 3.5 |
| Once it is spent: no voice repeats, idle links stay idle, no confirming probes | 3.0 |
| Also no search, and a dormant standby (kept) | 1.1 |

A fixed throttle of 5 s ended for all clients at once, and their search saturated the queue again. It now lasts until 5 s after the
last repeated failure. Below twice the normal rate, or with a queue of 1 s, they still relapse: queueing delay makes pairs marginal,
and their shorter mixes alone raise the load to 1.7.

The load generator was the third cause. A bot thread runs every client event however late it is, and fell 14 s behind while the
mixers used 3 cores. It now drops uplinks that are over 250 ms late.

On real processes we confined the whole run to 6 cores for 3 s. With the first of those client changes, it had not recovered 10 s later.
With both, and the generator's, its packet rate was near normal after 8 s. With only 20 cores throughout, the join still collapses for good:
the steady load alone needs 15.

| `SaturationTest`, `SaturatedClusterTest`: 3 s at a quarter of the normal packet rate | Capacity afterwards | Recovery within |
|---|---|---|
| Links between 48 mixers | 1.5 times the normal rate | 6 s |
| All links of 6 mixers and 54 clients | Twice the normal rate | 12 s |

Both are simulated, with a shared queue of up to 400 ms.

## Growth with the cluster

`routing_benchmark --seconds 10` of version 0.1.0, simulated, per mixer and second, one run each. Each player is active in
its nearest site and dormant in the next, and a site's mixers share the world in 2 km regions.

| Mixers, players | 12, 20,000 | 120, 200,000 | 600, 1,000,000 |
|---|---|---|---|
| Heartbeats and their relaying, packets (`--players 1`) | 425 | 604 | 615 |
| All packets, without voice | 699 | 1,859 | 1,934 |
| Subscription and presence records, Mbit | 1.2 | 2.0 | 2.2 |
| Presence alone, Mbit | Under 0.001 | 0.02 | 0.11 |
| Reliable messages | 70 | 715 | 2,657 |
| All traffic, without voice, Mbit | 1.8 | 5.5 | 7.0 |
| Frames forwarded | 38,000 | 39,900 | 40,700 |
| All packets, with voice | 14,700 | 35,300 | 38,800 |
| All traffic, with voice, Mbit | 71 | 87 | 92 |
| CPU time without and with voice, ms | 22, 166 | 61, 567 | 113, 698 |

Presence goes to every peer, so its bytes, the messages and their CPU time still grow with the cluster. So do
login announcements, which the benchmark omits. CPU time is measured on one AMD EPYC core that runs all mixers,
with cold caches. It includes encryption and the virtual network, and no system calls.

## Left

Faster joins have since added client packets, which are now 525,000 of the 745,000 simulated at the join's peak. Omitting a site's third probe
when two agree, and batching login announcements inside a site, saved 4% of the total. A real run showed no gain, so we kept neither.

With all changes, seeds 31-33 were valid and clean on real processes. They peaked at 0.94-0.98 million datagrams a second and
10-12 cores. But the host was about twice as fast as two hours earlier, and the version without these changes then passed seed 32 too (9 s),
with 1.18 million and 11 cores. So the join has no more CPU headroom than before. On the slower host, with 7 cores of hypervisor steal,
a version without the clients' throttling still collapsed.
