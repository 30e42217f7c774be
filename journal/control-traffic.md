# Control traffic between 120 mixers

## Problem

`city-loss` with 3,000 players and 120 mixers on one 32-core host collapsed while the players joined. The
host carried 1.9 million datagrams a second from then on, and 0 to 1% of the frames were delivered.

## Attempts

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

## Left

Heartbeats are 60,000 packets a second in that cluster, and a third of them are sent again by a relay. A
cluster that does saturate its network stays saturated, because suspected links are probed faster.
