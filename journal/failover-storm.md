# The failover storm (K8, K27, K29)

Model-run load tests on many hosts [collapsed for good](scale.md) once the paths to the mixers were saturated.

## Search on 120 processes

Method: `city-loss` with 120 mixer processes in one network namespace on 17 cores. All players join within 2.5 s. The busiest city is killed at 25 s and restarted at 33 s,
of 70. nftables sends each site's incoming packets through one `htb` class. The limits were to be multiples of an unlimited run's rates.

| Players | Cores that the mixers got | Delivered (%) | Failovers | Emulator's drops |
|---|---|---|---|---|
| 400 | 4.6 | 0.3 | 20,275 | 2.9 million |
| 100 | 2.9 | 0.9 | 9,322 | 0.5 million |

Both unlimited runs collapsed, before the fixes, and are invalid: builds shared the cores, and 12 nearly idle mixers had needed 0.64 of one. So no real run with rate limits was made,
and none with the fixes. Both had `served_old_map`. The second also had one frame from 46.8 m, not traced, and two packets that one starved mixer sent about 30 ms after its successors.
Their `out_of_order` mixes were in sequence, but dated a few microseconds apart in reverse.

## Search in virtual time

The simulator's datagrams for mixers passed tail-drop queues: one for all, one for each site, or one for each mixer. The storm showed at once.
With 80 players, 5 mixers, 1.3 times the normal packet rate and a queue of 400 ms, the joins alone saturated the link for all 45 s.

| Cause | Fix |
|---|---|
| Clients took only lost downlink packets as evidence of congestion. A queue before the mixers drops none, and reported uplink losses even turned on repeated frames. The earlier tests put both directions into one queue | Reported uplink losses count too |
| With a queue of under 100 ms, nobody detects congestion. Repeats, probes and searches keep the load at about twice the normal rate | `SaturationMonitor`: a mixer that loses over 15% from both clients and servers reports a small backlog, which throttles its clients |

Simulated, with a mass join and a city loss, at 1.3 times the rate of an unlimited run. One seed each.

| Mixers, players, queues of 400 ms | Delivered before, after the first fix (%) | Failovers before, after |
|---|---|---|
| 5, 80, one | 71.7, 97.3 | 115, 35 |
| 5, 80, by site | 66.1, 91.2 | 130, 50 |
| 24, 250, one (1.17 times this run's own rate, with a shortage of 3 s) | 69.4, 84.6 | 283, 246 |
| 120, 200, by site | 90.6, 96.4 | 114, 122 |

The 120 mixers recovered without the fix too: servers sent over 90% of their packets. With queues of 20 and 80 ms, none of six runs recovered from 3 s at half of the rate,
and all stayed at 1.5 to 2.5 times the normal load. With the second fix and 1.4 times the rate, four of eight runs dropped nothing from 6 s after the shortage.
The others dropped 1,100 to 3,200 packets in the next 6 s, at up to 1.6 times the normal load.

**Cost.** A site that loses over 15% of all packets for another reason gets no repeated frames, and its clients search more slowly. A limit of 5% recovered somewhat better,
and was rejected for that cost.

**Tests.** `MixerLinkSaturationTest`, `SaturationMonitorTest`.

## Open: wrong mixes while a queue stands (K8, K10)

The same simulations reproduce `served_old_map`, `old_frame`, wrong estimates and gains, omissions without a notice, voices from beyond the range (41.2 m in the examples)
or after a teleport, and a few repeated frames. In the first row, the first fix left no old map or wrong range, and 455 of 5,427 old frames. A lasting shortage keeps them.

By reading, not traced: [a constant queue counts as a route](held-packets.md), and a link that opens behind a one-way queue has a clock offset that is wrong by half of it.
Neither end can tell that from a longer, symmetric route. No further fix was tried. Test: `SaturationKnownIssueTest.StandingQueueBeforeTheMixersCausesNoWrongMix`.
