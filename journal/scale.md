# How far real processes scale

The goal was `city-loss` with 200,000 Opus players on 120 mixers. All rows are measured on virtual
machines whose network tunnels use their own cores; processors varied between hosts.

| Players | Mixers x threads | Hosts | Result |
|---|---|---|---|
| 1,000 | 12 x 3 | 19 | No violation, failover gap 500 ms, 187 players per core |
| 3,000 | 24 x 3 | 6 | The busiest sites shared hosts and saturated: 98.4% delivered, violations |
| 3,000 | 24 x 3, and 120 x 1 | 19 | No violation, failover gap p99 519 and 520 ms |
| 5,000 | 12 x 6 | 19 | A mixer with 1,090 listeners fell 400 ms behind: 95.8% delivered, violations |
| 10,000 | 120 x 3 | 181 | Invalid: a host stalled for 330 ms. 99.95% delivered, failover gap p99 1,359 ms, 153 players per core, 2,453 unjustified notices |
| 20,000 | 120 x 3 | 181 | Invalid. Mixers with 500-900 listeners saturated their hosts: 89.6% delivered |

No run had a duplicate emitter, a frame out of order or a lost change.

## The limit is the event loop's thread

In the 5,000-player run, Frankfurt's event loop was 86% busy while its five workers were 25-36% busy.
That thread spent 36% of its time in the kernel (half of it sending, a quarter waking workers), 26% in our
code with no function above 2%, 24% in libopus and 11% in libsodium. Packets between servers carry about
1.1 frames each, because every frame leaves at once and goes to several sites.

| Attempt | Result |
|---|---|
| Fewer wake-ups | 20-38% fewer; no gain that a noisy host could show |
| Round instead of square subscriptions | 7-17% fewer frames, several times the subscription traffic, no CPU gain. Reverted |
| io_uring, GSO | No faster; GSO needs one destination |

That work has since moved to the workers: see [mixer-threading.md](mixer-threading.md).

## With gateways for control records

`city-loss`, 24 s, seed 21, on hosts of 8 cores and mixers of 6 threads. One run each.

| Players | Mixers, hosts | Players per core | Failover p99 / longest (ms) | Result |
|---|---|---|---|---|
| 2,000 | 48, 73 | 187 | 462 / 625 | No violation |
| 16,000 | 48, 73 | 244 | 467 / 560 | No violation; 9.9% of the pairs missed |
| 20,000 | 48, 73 | 252 | 491 / 646 | 1,377 refusals among the nearest voices, the first just after the fault |
| 4,000 | 120, 181 | 159 | 486 / 510 | No violation, but invalid: a datagram was 13.8 s late |
| 25,000 | 120, 181 | 216 | 461 / 511 | 1,647 such refusals, and one untraced gap of 4.5 s after the site's restart |
| 40,000 | 120, 181 | | | Invalid. Collapsed before the fault, and did not recover |

At 40,000 the busiest mixer had 1,300 to 2,000 listeners, and a mixer saturates at about 1,000 on these hosts. The run then
had 1.1 million failovers and 42 Gbit/s between sites, 28 times the traffic of 25,000 players. We did not count its packets.
[overload-collapse.md](overload-collapse.md) has the cause and the changes.
