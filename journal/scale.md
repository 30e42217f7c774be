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

## With one state machine for each core

Measured, one run for each row, in order within a table: `city-loss`, 24 s, seed 21, Opus, mixers of 5 threads. Each mixer has a virtual host of
8 cores, which also runs its link emulator; the bots have half as many hosts again. Steal is that of the worst host. Lateness is the emulator's
at p99, and may be 5 ms in a valid run. The mixer was being tuned meanwhile and the hosts' noise varied, so no row isolates its change.

| Players, mixers, capacity | Change | Delivered (%) | Missed (%) | Gap p99 (ms) | Failovers | Steal (%) | Lateness (ms) | Violations |
|---|---|---|---|---|---|---|---|---|
| 20,000, 12, 5,000 | 6 threads | 45.94 | 99 | 3,239 | 37,225 | 23 | 90 | 39,099 of 8 kinds |
| 20,000, 12, 3,000 | Idle cores spin | 52.36 | 99 | 3,934 | 16,284 | 9 | 7.5 | 37,344 of 7 kinds |
| 20,000, 12, 4,000 | Pinned threads | 79.81 | 83 | 2,740 | 19,906 | 6 | Over 100 | 16,226 of 8 kinds |
| 20,000, 12, 2,500 | Capacity fix; cores filled to 30% | 99.03 | 47 | 666 | 3,899 | 7 | 18.4 | 963 of 5 kinds |
| 20,000, 12, 2,500 | A reserve for standbys instead | 99.06 | 53 | 1,020 | 4,889 | 7 | 9.8 | 913 of 5 kinds |
| 20,000, 12, 2,500 | Fastest hosts at the busiest sites | 99.93 | 36 | 589 | 2,487 | 6 | 4.6, **valid** | 1 `gap_over_2s`, 4 `unexplained_omission` |
| 20,000, 12, 3,100 | None | 99.21 | 40 | 612 | 4,000 | 13 | 13.7 | 93 of 4 kinds |
| 20,000, 12, 2,500 | e804048 | 99.98 | 32 | 580 | 2,487 | 6 | 4.6, **valid** | None |
| 28,000, 24, 2,300 | e804048 | 99.99 | 23 | 580 | 4,442 | 8 | 3.7, **valid** | 2 `unexplained_omission` |
| 42,000, 36, 2,300 | 17ef97e | 99.84 | 32 | 540 | 6,675 | 14 | 5.9 | 72 of 3 kinds |

- **Scheduling.** The first two runs collapsed when speech began, with much of the CPU time unused. A halted virtual core waits for its hypervisor:
  an idle host showed up to 25% of steal. And mixer threads queued behind the emulator beside idle cores. Before the fault, 97% of the frames were
  late in the first run, 89% with spinning and 17% with pinning too. That became `--pin-threads`.
- **Capacity.** One stalled core counted as up to 1,000 cores of demand, and every later shortage prolonged that limit. A mixer with 2,400 listeners
  reported a capacity of 46 for 20 s. A slow core now counts as one.
- **Hosts.** A loopback benchmark ranged from 810 to 1,410 packets per ms between hosts, and the slowest mixer failed first in the fourth and fifth runs.
  From the sixth on, we ordered the hosts by that benchmark, and later by their past steal and network delay too.
- The default capacity of 3,750 assumes that five cores are the mixer's alone. We set a lower one, so near sites are full, and many listeners are far from home.

| Players, mixers, capacity | Change | Delivered (%) | Missed (%) | Gap p99 (ms) | Failovers | Steal (%) | Lateness (ms) | Violations |
|---|---|---|---|---|---|---|---|---|
| 60,000, 36, 2,800 | None | 99.38 | 58 | 590 | 8,295 | 7 | 6.8 | 467 of 5 kinds |
| 60,000, 36, 2,400 | None | 99.82 | 53 | 645 | 6,980 | 8 | 6.5 | 1 `excess_loss`, 52 `unjustified_notice` |
| 60,000, 36, 2,600 | 12 s; referrals need spare room | 60.39 | 90 | 4,012 | 51,967 | 13 | Over 100 | 18,485 of 6 kinds |
| 60,000, 36, 2,400 | 24 s again | 50.60 | 93 | 3,340 | 72,202 | 6 | Over 100 | 45,849 of 9 kinds |
| 60,000, 36, 2,400 | Two bad hosts left out; bundles wait less | 99.65 | 64 | 628 | 6,966 | 9 | 9.2 | 13 of 3 kinds |
| 45,000, 36, 2,200 | None | 99.98 | 38 | 592 | 6,515 | 9 | 6.9 | 1 `unjustified_notice` |
| 60,000, 36, 2,400 | No core spins | 62.43 | 84 | 2,120 | 80,649 | 43 | Over 100 | 38,292 of 10 kinds |
| 60,000, 36, 2,400 | Five cores spin | 77.09 | 80 | 1,380 | 52,362 | 24 | Over 100 | 17,155 of 8 kinds |
| 200,000, 120, 2,300 | Seven cores spin; more referrals | 2.63 | 100 | 10,003 | 603,065 | 45 | Over 100 | 329,065 of 6 kinds |
| 120,000, 120, 2,300 | All spin | 99.60 | 55 | 504 | 23,568 | 17 | 24.4 | 104 `gap_over_2s`, 20 `unexplained_omission` |
| 120,000, 120, 2,300 | Seven spin; bundles sent outside their lock | 52.20 | 90 | 5,900 | 182,105 | 39 | Over 100 | 54,945 of 9 kinds |
| 200,000, 120, 2,300 | The same; joins over 21 s, not 2.5 | 8.24 | 99 | 9,735 | 512,467 | 45 | Over 100 | 264,910 of 8 kinds |
| 120,000, 120, 2,300 | All spin; bundles wait at least 3 ms | 99.66 | 55 | 580 | 22,477 | 46 | 25.9 | 16 `gap_over_2s`, 17 `wrong_samples` |

Of the changes to spinning, bundles and joins' timing, none was kept. In the two runs of 120,000 that did not collapse, 22,077 and 21,287 listeners
had a new mixer within 681 and 716 ms. The reports' examples of violations involve two mixers in the first, and mostly one in the second. A stall on any host takes
frames out of `pair_gap` and `excess_loss`, and among 181 hosts one nearly always stalls. So those two checks say little there.

- **The network between hosts makes large runs invalid.** Temporary histograms showed a bundle's transit at 1.2 / 5.9 / 15 ms (median, p90, p99) among 56 hosts,
  and at 2.0 / 9.8 / 20 ms among 181. A link inside a site is meant to take 0.5 ms. No host sent over 22,000 bundles a second, so the tunnel's limit of 40,000 did not bind.
  With every core spinning, a host loses about 5% to steal in pauses of several ms, probably to a CPU quota. Spinning less was worse.
- **The collapse,** as we infer it from the hosts' counters. Steal or a slow network delays one mixer's emulator. The mixer sees no backlog, so nothing throttles its clients, which fail over and poll other mixers. Those
  hosts have about 350,000 packets a second on loopback already. Their relay threads saturate at 400,000 to 500,000, and the cycle repeats, with up to 20,000 attachments on a mixer.
  No such run recovered. Clients need [20% of headroom](overload-collapse.md#a-saturated-network) in the network, and here the emulator is the network.
  200,000 players collapsed during their joins. With slow joins they collapsed when speech began. The controller was no limit: its solves took at most 0.6 s at p99.
- **A player costs more among more mixers.** A core carried 844 players with 12 mixers, 738 with 24, about 680 with 36 and 620 with 120. Fixed costs weigh more too, as the density fell.
- **Joins stayed refused for over 2 s** beside half-empty sites, 15 times in the second run. Referring only to mixers with spare room left 7. The main cause was that near mixers
  used up a client's six referrals during one distant handshake. With 32, a simulation went from 24 such violations to none. Later runs of `city-loss` had none either.
- The 81 mixes out of order in the first run were, by our reading, the checker's: it dated a mix from a repeated bundle after its successors. None appeared after the fix.

Not traced:

- Two valid runs lack two and four single frames without a notice. All are near the start of a spurt, on routes of 200 ms or more, 1.2 to 1.5 s after the site's restart.
- Most collapsed runs have `served_old_map`, wrong gains and omissions, and some have up to 20 frames from beyond the range or after a teleport. No run had a duplicate emitter or a lost change.
- A restarted mixer refills slowly. It counts its standbys and second uplinks as its few listeners' cost: one had 2 listeners and a capacity of 16 after 5 s.

### A plaza over 12 sites

The same hosts, with one mixer at each site and the default capacity.

| Players | Change | Refused (%) | Delivered (%) | Missed (%) | Lateness (ms) | Violations |
|---|---|---|---|---|---|---|
| 4,000 | One relay thread, which saturated | 34.5 | 43.3 | 95 | Over 100 | 194,865 of 8 kinds |
| 4,000 | Three relay threads | 45.3 | 45.1 | 95 | 7.4 | 156,419 of 4 kinds |
| 4,000 | e804048 | 45.0 | 48.5 | 93 | 5.5 | 86,219 of 5 kinds |
| 2,100 | 17ef97e | 0.2 | 99.8 | 22 | 2.6, **valid** | None |

In the cheer of 4,000, every core of nearly every mixer was saturated, even with 18 listeners on a core. Each core buffers, describes and selects all 2,400 voices, while the
mixing kernel took 1% of the time. So we expect no gain from more mixers or threads, and did not measure that.

### Power loss under load

Five hosts of 4 cores each ran a mixer, a controller and an etcd member at bd60b43, without added delay. Three more ran 2,100 clients of the C library, in groups of
ten, 60 of them with a talker. The writers and the final reads were those of [the earlier test](etcd-life-cycle.md#power-loss-on-five-machines).

Five power losses hit a minority: four times two hosts, and once one. They included the leaders of etcd and of the controllers. Before those, a mistake in our restart
script left two hosts down while two more lost power, so four of five were out. All 8,714 acknowledged mutes and 6,565 keys were then read from every host, and no
epoch had two digests. Writes paused for at most 5.3 s with a minority out, and for 19 s without a quorum.

The clients' hosts were up to 93% busy, and some clients were silent for up to 7.5 s without any fault. We did not trace that, so this run gives no figure for failover gaps.
