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

## With the handling of backlogs

See [overload-collapse.md](overload-collapse.md). The same command, one run each.

| Players | Mixers, hosts | Players per core | Failover p99 / longest (ms) | Result |
|---|---|---|---|---|
| 5,000 | 12, 19 | 246 | 495 / 532 | No violation, with up to 1,360 listeners on a mixer |
| 9,000 | 12, 19 | 283 | 500 / 576 | No violation, but invalid: the bots' sockets overflowed |
| 25,000 | 120, 181 | 208 | 500 / 655 | Invalid: datagrams were up to 345 ms late. 99.83% delivered, 2,733 unjustified notices, 27 omissions, two gaps of 2.1 s on one mixer |
| 40,000 | 120, 181 | 223 | 1,160 / 1,540 | Invalid: datagrams were 55 ms late at p99. No collapse: 8,675 failovers, 2.3 Gbit/s, 99.5% delivered. 36,000 unjustified notices, 212 wrong estimates, 34 omissions, 6 frames from beyond 40 m |

Both large runs had violations before the fault, and refusals by mixers whose CPU did not look saturated. We suspect that
their hosts were preempted, and did not confirm it. A plaza of 2,100 on the 19 hosts was invalid too, and had omissions.
