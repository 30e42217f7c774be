# How many bundles the hosts' network carries

## Problem

At full size, the load test's bundles took 50 ms and more between two hosts at p99, which no short link hides. The reports of four runs show a pattern (measured, the median mixer's host):

| Players | Bundles sent a second | The host's own networking (cores) | Transit p99 (ms) |
|---|---|---|---|
| 10,000 | 2,841 | 0.45 | 6 |
| 100,000 | 9,201 | 0.89 | 19 |
| 140,000 | 10,678 | 0.93 | 52 |
| 200,000 | 9,886 | 0.79 | 68 |

The virtual hosts' networking seems to end at one core. The tunnel's limit of 40,000 bundles a second was never reached.

**Question for the hosts.** Does that core go to packets or to bytes, and at what packet rate does the delay rise? A program without the product, on 40 hosts of 2 cores, answers that.

## The hosts without the product

Each of 40 hosts of 3 cores sent UDP datagrams to all others in turn for 5 s, and measured round trips from echoed stamps. The median host, measured once:

| Sent a second | Bytes each | The host's networking (cores) | Round trip p50; p99 (ms) |
|---|---|---|---|
| 2,000 | 100 | 0.27 | 1.6; 9.8 |
| 4,000 | 100 | 0.50 | 1.7; 13 |
| 6,000 | 100 | 0.67 | 1.7; 15 |
| 10,000 | 100 | 0.91 | 2.0; 26 |
| 2,000 | 11,000 | 0.40 | 1.7; 21 |
| 4,000 | 5,500 | 0.62 | 1.9; 15 |
| 6,000 | 3,700 | 0.79 | 2.0; 12 |
| 10,000 | 2,200 | 0.95 | 2.2; 29 |
| 4,000 | 11,000 | 0.67 | 2.0; 18 |

So a packet in each direction costs about 110 us, in a single thread, and 44 MB a second add only 0.17 cores. Even the lightest load has a p99 that the load test's 5 ms cannot hide
on links inside a site, whose injected delay is 0.5 ms.

## Decision

- A host sends at most 5,000 bundles a second that are not full, instead of 40,000. `--bundle-rate` changes that.
- A datagram waits until 30 ms of its delay remain, and at most 80 ms. It had waited for a quarter of its delay, and at most 15 ms.
- Bots leave 25 ms of an uplink's delay to the tunnel, instead of 12.
- Host 0 answered 3,600 clock samples a second. It now gets a quarter of them.

Not built: two hops on a grid of hosts, which would cut the destinations from 180 to 26 but adds a second transit to every datagram.

## Result

At full size, the median mixer's host then had a transit of 17 ms at p99 instead of 68, on other hosts. Its relay threads still waited for a core for a fifth of their time, because the last cores also run the
host's network. With the relays on the first cores, steps of up to 1 ms under load, 40 bots' hosts instead of 60, and better hosts again, the transit was 7 ms and no datagram was dropped.
These four were not measured apart. The deliveries were 6.6 ms late at p99, and 5.0 with `--bundle-rate 6000`, which gave the [first valid run](time-at-full-size.md#with-crowds-on-few-mixers-and-the-relays-moved) of 200,000 players.
