# Where the time goes with 200,000 players on 120 mixers

**Question for the hosts.** The rehearsal showed that a player costs too much at the target's density. It could not show what grows with the cluster:
the copies of a frame, the peer packets, the joins' messages, the solver, and the load test's own coordination. Which of these stops 120 mixers first?
The smallest cluster that answers it has a host for each mixer, 60 for the bots and one for the control plane. A third more are probed, because so many are defective.

## At the start: 0.4.0 before the flat core

    localemix-loadtest --scenario city-loss --codec opus --seconds 24 --seed 720101 --mixers-per-site 10 --threads-per-mixer 5 \
        --load-threads 6 --pin-threads --xdp --players N [--capacity C] --hosts ...

Measured once each on af8b3461, on the best 181 of 240 virtual hosts of 8 cores. None of the 181 had a defect in the probe, but a good one had 6 to 8% of steal
and a round trip of 22 to 25 ms at p99. **Every run is invalid**, because that network made the emulator late, and each has violations.

| Players, capacity | Emulator late, p99 (ms) | Delivered (%) | Missed (%) | Overhead p50 (ms) | Handovers | Gap p99 (ms) | Mixer cores | Largest RSS (MiB) |
|---|---|---|---|---|---|---|---|---|
| 10,000, default | 10 | 99.91 | 34 | 59 | 5,885 | 845 | 23 | 240 |
| 100,000, 2,500 | 25 | 97.9 | 73 | 86 | 124,855 | 1,717 | 197 | 852 |
| 200,000, 3,500 | Over 100 | 9 | 99.9 | 218 | 49,470 | 8,762 | 316 | |

- With 100,000 players, a quarter of the mixers used a fifth of a core, and the busiest three cores. Every listener was handed over more than once in 34 s.
- With 200,000, the threads ran only 40 to 65% of the time, while sockets dropped 11 million datagrams in the joins and 5 million in the next 8 s. Page faults took 8% of the mixers' time.
  Mixers served a map that they knew to be old, and a solve took 1.2 s at p99.
- The load test had a feedback loop of its own. Each host requested each missing bundle every 3 ms, and three congested hosts answered with about 100,000 packets a second.
  Datagrams were up to 22 s late, so the second half of that run says nothing about the product. Requests now back off, and repeats have a budget.
- Host 0, with the controllers, had been given the worst of the 181 hosts, and lost a third of its time to steal.

**A second question for the hosts.** Steal grew with the network's traffic, on every host. Do the load test's idle threads, which keep all 8 cores from halting,
take the time that the hypervisor needs for that traffic? Then spinning on fewer cores would lower the jitter. Nineteen hosts answer that.

They do. The medians of the probe on 24 hosts, and one run each of `world` with 10,000 players on 12 mixers (af8b3461, seed 720401, 14 s, `--capacity 2500`), under `taskset`:

| Cores that spin | Probe: steal (%), round trip p99 (ms) | Mixer threads | Transit p99 (ms) | Missed (%) | Glitches a minute |
|---|---|---|---|---|---|
| 8 | 7.2, 19.6 | 5 | 10.3 | 8.9 | 36 |
| 7 | 0.7, 10.0 | 5 | 9.2 | 6.6 | 19 |
| 6 | 0.2, 5.3 | 4 | 6.8 | 5.9 | 17 |
| 5 | | 3 | 6.3 | 6.3 | 12 |
| None: no `--pin-threads` | | 5 | 10.6 | 14.0 | 35 |

All five runs are valid and have no violation. So a test host gives 6 of its 8 cores to the load test. Earlier rounds took that jitter for a property of the hosts' network.

On one machine with more mixer threads than cores, `--pin-threads` does harm: 2,400 players on 12 cores missed 41% with it and 3% without (once each, beside builds).
Spinning threads probably make the kernel stop searching for an idle core. Packing the threads by load gave 26%, and `SCHED_RR` 17%, both in invalid runs.

**A third question.** Halfway through the redesign, what is the bottleneck at the target's density? The rehearsal's 36 mixers answer that.

Measured on acf3b65a, which has pooled frames, voice bundles, default mixers and the first longer intervals, but no 20 ms mixes. `city-loss`, seed 720501, 24 s, `--capacity 3500`,
4 mixer threads and 2 relay threads on 6 cores of each host, without AVX-512:

| Players | Valid | Delivered (%) | Missed (%) | Gap p99 (ms) | Handovers | Mixer cores |
|---|---|---|---|---|---|---|
| 36,000 | Yes | 99.90 | 29 | 519 | 39,212 | 61 |
| 60,000 | No | 88 | 69 | 1,100 | 34,058 | 94 |

With 60,000, a dozen mixers ran at over 90% with up to 3,900 listeners, while others idled. With one relay thread, the emulator dropped datagrams.

## After 20 ms mixes and the flat voice path

The first command and seed again, on 9257dd61, under `taskset -c 0-6` with `--load-threads 4 --relay-threads 2` and the default capacity of 3,000. Measured once each, on the best 181 of 214 hosts,
of which 11 had a defect in the probe. Several more lost half of their time to steal during the runs. **Every run is invalid**; that of 10,000 only by one datagram's 254 ms, where the limit is 250.
The hosts and the spinning cores differ from the first runs', so not all of the gain is the product's.

| Players | Emulator late, p99 (ms) | Delivered (%) | Missed (%) | Overhead p50 (ms) | Handovers | Failovers; displaced | Gap p99 (ms) | Mixer cores | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 3 | 99.98 | 11 | 51 | 4,298 | 2,198; 2,197 | 556 | 20 | 0 |
| 100,000 | 60 | 99.05 | 42 | 62 | 69,205 | 23,661; 21,467 | 918 | 137 | 68 |
| 200,000 | Over 100 | 59 | 94 | 113 | 110,820 | 105,585; 30,940 | 5,692 | 289 | About 86,000 |

The limit for the misses is 1.0 to 1.8%. No run has a `duplicate_emitter` or a `lost_change`. That of 200,000 has 7,169 `served_old_map`, 2 voices after a teleport and 12 old frames.

With 200,000 players, the mixers used 289 cores. The limit is 56, at an estimated 280 us for each player-second.

| Phase | Half | 90% | Last or 99% | Limit |
|---|---|---|---|---|
| Players connected, after the first (s) | 1.5 | 2.5 | 6 | 2.5 |
| A mixer's listeners have settled (s) | 7 | Not within 10 | | 3.3 |
| A later join (ms) | | | 9,587 | 808 and a round trip |
| Overhead (ms) | 113 | | 390 | 25 |
| Failover gap (ms) | | | 5,692 | About two round trips |

| The mixers' hosts, 840 cores | Joins | Speech | A site is down | It is back |
|---|---|---|---|---|
| Mixers computing | 88 | 206 | 189 | 204 |
| Mixers in the kernel | 66 | 94 | 84 | 90 |
| Link emulator | 64 | 77 | 76 | 79 |
| The hosts' own networking | 93 | 101 | 98 | 98 |
| Steal | 40 | 45 | 31 | 28 |
| Waiting for a disk | 0 | 0 | 0 | 0 |
| Idle | 491 | 320 | 362 | 341 |
| Mixer threads that waited for a core | 16 | 29 | 21 | 22 |
| Datagrams that sockets dropped (millions) | 5.8 | 6.3 | 6.4 | 5.1 |

**Why the last ones were last: two sites waited for their control.** Before any fault, the 20 mixers of London and Frankfurt used only about 1.4 of their 5 threads, and had 95% of the dropped datagrams.
Dallas and Washington used 3.8 and dropped almost none. In several stuck mixers, one thread ran at 75 to 98% and the others at under 30%.

- Their profile is that of handshakes: `KickTracker` 9%, `LoginRegistry` 2%, key derivation, page faults 5%, and 17% without symbols, probably libsodium's. The codec is not among the first 24 entries.
- Clients sent 12.6 probes and handshakes for each player-second, against 2.3 with 100,000 players.
- `KickTracker::SendPostdatedTokens` took 2.6%. It walks all tokens whenever a peer's session starts, so sessions probably restarted.
- The loop is inferred: the joins saturate the control, the cores discard packets while its queue is full, clients fail over and probe, and each probe goes to the control again.
  Up to 4,813 listeners were on a mixer whose capacity is 3,000. Two of Frankfurt's hosts also lost over half of their time to steal, which may have started it.

**What stands in the way, in order.**

1. Probes and Hellos must be answered on any core, without the control's lock, and from a bounded budget, so that attached clients never lose their packets to them.
2. A player costs about 1,400 us. Mixers that worked ran at 3.3 to 4.1 of 5 threads, which is too full for low delay. The codec has 9%, and no class over 3%.
3. Handovers: 0.7 for each player in 34 s with 100,000, where the lost site explains 0.2 to 0.4.

## One machine

Three alternating runs on 32 quiet cores without AVX-512, with Opus, one mixer for each site and seed 720601. The last three rows ran on the new commit alone.

| Run | 74e3656a | c92b2b01 |
|---|---|---|
| `world`, 6,000, 15 s: players per core | 491 (invalid), 505, 514 | 653, 678, 703 |
| Pairs missed (%); the limit is 0.98 | 12.0 (invalid), 2.66, 1.91 | 2.48, 2.10, 2.05 |
| Glitches a minute | 31 (invalid), 8.7, 6.5 | 4.3, 2.4, 2.6 |
| Between sites, for each player (kbit/s) | 71 | 57 |
| Datagrams for each player-second; egress (kbit/s) | | 81; 46 |
| `world`, 3,000, 20 s: players per core; missed (%), limit 1.13; glitches | | 589, 649, 625; 1.72, 1.54, 1.58; 1.5, 1.4, 1.4 |
| `world`, 12,000, 12 s, `--xdp --capacity 4000 --threads-per-mixer 4 --load-threads 7`: players per core; delivered (%) | | 693, 716, 758; 98.9, 99.99, 44 (invalid, with steal). Only the second has no violation |
| `plaza`, 4,000 on 20 threads, `--capacity 6400 --xdp --pin-threads`: refused (%) | | 77 (invalid), 75, 77 |

A later commit opened more second uplinks again, because a test of random loss needed them. The same comparison after it, with seed 720701; every run is valid:

| Run | 74e3656a | 9f36b227 |
|---|---|---|
| `world`, 6,000, 15 s: players per core | 527, 466, 482 | 683, 646, 646 |
| Pairs missed (%); the limit is 1.09 | 9.78 (with a `pair_gap`), 2.71, 2.01 | 1.69, 1.96, 1.93 |
| Glitches a minute | 14, 12, 6.2 | 1.9, 2.5, 1.9 |
| Between sites, for each player (kbit/s) | 74 | 63 |
| Datagrams for each player-second; egress (kbit/s) | | 87; 47 |
| `world`, 3,000, 30 s: players per core; missed (%), limit 1.13; glitches | | 615, 632, 601; 1.78, 1.81, 1.69; 1.5, 1.4, 1.3 |
| `city-loss`, 3,000 on 120 mixers, 60 s: missed (%), limit 2.06; gap p99 (ms); violations | | 5.23, 4.33, 5.12; 544, 514, 604; one `pair_gap` in the second run |

## A budget for Hellos

**Question for the hosts.** Is the inferred loop real? If so, dropping the Hellos that have waited for the control should free the two sites. Only 120 mixers have shown the loop.

**It is.** The control now drops, unread, the Hellos that have waited over 10 ms for it, beyond 4,000 a second. The same command, measured once each in this order on 181 other hosts.
None had a defect in the probe, but they were slower, some or all without AVX-512, and their network took over 50 ms at p99 under load. Every run is invalid.

| Players | Version | Connected after 3 s; most on a mixer | Dropped in the joins | Delivered (%) | Missed (%) | Failovers; displaced | Handovers | Gap p99 (ms) | Gaps over 2 s | Old maps | Mixer cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 200,000 | With the budget | 199,721; 2,708 | 130,000 | 86 | 89 | 40,200; 28,546 | 267,026 | 2,840 | 5,260 | 0 | 389 |
| 200,000 | 103d9d73, without | 182,991; 3,147 | 11 million | 19 | 99.5 | 67,272; 29,461 | 53,251 | 7,060 | 151,162 | 35,790 | 377 |
| 140,000, `--capacity 2200`, seed 720102 | With the budget | | 16,000 | 99.04 | 59 | 24,098; 21,811 | 75,732 | 728 | 6 | 0 | 253 |

With the budget, no site was stuck. The five busiest ran at 4.1 to 4.3 of their 5 threads, and a player cost 1,950 us on these hosts. So item 2 is now the bottleneck, and the 267,026 handovers add to it.

| The mixers' hosts with the budget, 840 cores | Joins | Speech | A site is down | It is back |
|---|---|---|---|---|
| Mixers computing; in the kernel | 82; 79 | 254; 108 | 274; 115 | 292; 126 |
| Link emulator; the hosts' own networking | 75; 98 | 87; 96 | 91; 98 | 94; 92 |
| Steal | 43 | 55 | 52 | 56 |
| Idle | 464 | 239 | 210 | 179 |

That run has more wrong mixes than the one without the budget, which played a quarter of the frames: 24 `wrong_samples` against 11, 13 voices after a teleport against 1, and 155 old frames against 17.
It also has 11 omissions without a notice and 11 wrong estimates of a delay. The run of 140,000 has 4 wrong gains and 5 such omissions. The emulator was up to 6.8 and 3.4 s late, which the checker does not know of, so these may not all be the product's. None is traced.

The budget cannot tell a probe from a failover's Hello, because both are encrypted. The 10 ms and the 4,000 are first guesses. Answering probes on any core is still to do.

## With flat attachments, measured capacity and fewer bundles

**Question for the hosts.** The cost of a player, the handovers and the [load test's packet rate](bundle-rate.md) have all changed. What stops 200,000 players now, in `city-loss`
and in `peak`, which has never run at this size? Each needs the 120 mixers, so the cluster is the same as before.

The first command, with `--load-threads 4 --relay-threads 2` under `taskset -c 0-6`, on the best 181 of 208 hosts. 52 had a defect in the probe, so 25 of the bots' hosts had one.
The programs were 5c9cee12 with four unlanded branches: flat attachments, measured capacity, the reserve for stalls, and throttling behind a queue. The work on crowds was not in them.
Measured once each, and **both runs are invalid**.

| Run | Delivered (%) | Missed (%) | Overhead p50 (ms) | Handovers | Failovers; displaced | Gap p99; worst (ms) | Mixer cores | Violations |
|---|---|---|---|---|---|---|---|---|
| `city-loss`, seed 730101, `--capacity 4000` | 98.8 | 53 | 65 | 110,344 | 47,144; 38,573 | 994; 1,982 | 242 | 622 |
| `peak`, seed 730102, `--capacity 5500` | 57, and 18 refused | 89 | 97 | 263,583 | 81,325; 40,650 | 2,940; 10,004 | 317 | 33,281 |

A player of `city-loss` costs 1,210 us, where the limit is 280. Neither run has a `duplicate_emitter` or a `lost_change`.

| Phase of `city-loss` | Half | 90% | Last or 99% | Limit |
|---|---|---|---|---|
| Players connected, after the first (s) | 1.5 | 2.5 | 5 | 2.5 |
| A mixer's listeners have settled (s) | 6 | 9 | Not within 10 | 3.3 |
| A later join (ms) | | | 1,400 | 808 and a round trip |
| Overhead (ms) | 65 | | 268 | 25 |
| Failover gap (ms) | | | 994 | About two round trips |

| The mixers' hosts in `city-loss`, 840 cores | Joins | Speech | A site is down | It is back |
|---|---|---|---|---|
| Mixers computing; in the kernel | 64; 62 | 153; 83 | 159; 84 | 158; 88 |
| Link emulator; the hosts' own networking | 58; 63 | 66; 75 | 67; 73 | 69; 76 |
| Steal | 54 | 52 | 47 | 33 |
| Waiting for a disk | 0 | 0 | 0 | 0 |
| Idle | 542 | 413 | 411 | 416 |
| Threads that waited for a core: mixers'; the emulator's | 14; 21 | 25; 31 | 24; 30 | 20; 30 |

**Why the last ones were last.**

- **Slower machines.** 38 hosts lost over a core to steal in some phase, and one lost five. Several of them kept 900 to 1,400 listeners.
- **The emulator.** A bundle's transit fell from 68 to 17 ms at p99. But the second relay thread shared its core with the host's network, waited for it, and on five hosts dropped 316,000 datagrams.
  The examples of lost speech in the report name mostly those hosts and the slow ones.
- **More work, in `peak`.** Mixers of every site ran at 4.5 to 4.9 of 5 threads during the cheer, and 13,000 listeners a second moved after it.

A third run had 4 mixer threads on 6 cores. Its report was lost, because we ended the cluster before we had checked that it was fetched.

## With crowds on few mixers, and the relays moved

**Question for the hosts.** Since then, a crowd gets few mixers, slow hosts are emptied sooner, and the relay threads have left the network's core. Does `city-loss` now hold for 60 s, how far is `peak`,
and how do both compare with a twentieth of the players on the same hosts? The bots need only 40 hosts, so more defective ones can be left out.

Measured once each on 25cf2c8e, on the best 161 of 208 hosts, none of which had a defect in the probe. The command is the last one with `--load-threads 5`.
Before the second `city-loss` we replaced four hosts that had lost time to steal, and set `--bundle-rate 6000`.

| Run | Valid; emulator late at p99 (ms) | Delivered (%) | Missed; limit (%) | Overhead p50 (ms) | Handovers | Failovers; displaced | Gap p99; worst (ms) | Mixer cores | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `city-loss`, 200,000, 60 s, seed 730201 | No; 6.6 | 99.95 | 27; 1.8 | 58 | 171,627 | 37,722; 37,466 | 677; 793 | 244 | 20 |
| The same, seed 730203 | **Yes**; 5.0 | 99.91 | 23; 1.9 | 58 | 201,902 | 39,032; 38,190 | 579; 654 | 241 | 99 |
| The same for 360 s, seed 730204, one more host replaced | No; 5.2 | 99.87 | 27; 2.1 | 59 | 941,558 | 72,954; 35,276 | 516; 602 | 243 | 1,808 |
| `city-loss`, 10,000, seed 730201 | Yes; 2.3 | 100.00 | 3.5; 1.9 | 49 | 6,666 | 2,157; 2,156 | 501; 560 | 22 | 0 |
| `peak`, 200,000, 24 s, seed 730202 | No; 7.5 | 71, and 19 refused | 70; 0.5 | 67 | 177,586 | 57,176; 47,313 | 820; 2,133 | 285 | 34,013 |
| `peak`, 10,000 | No, by one datagram's 271 ms; 4.8 | 99.98 | 5.9; 0.4 | 51 | 2,643 | 2,948; 2,931 | 517; 720 | 22 | 0 |

No run has a wrong mix, a `duplicate_emitter` or a `lost_change`, and none refused a join for over 2 s. The hosts were better than the previous ones, so not all of the gain is ours.
In the valid run of 200,000, a player costs 1,200 us, 83 datagrams, 52 kbit/s of egress and 50 kbit/s between sites. The limit is 56 cores, so the mixers use 4.3 times that.

| Phase of that run | Half | 90% | Last or 99% | Limit |
|---|---|---|---|---|
| A mixer's listeners have settled (s) | 4 | 8 | 9 | 3.3 |
| A later join (ms) | | | 1,349 | 808 and a round trip |
| Overhead (ms) | 58 | | 96 | 25 |
| Failover gap (ms) | | | 579 | About two round trips |

| Its mixers' hosts, 840 cores | Joins | Speech | A site is down | It is back |
|---|---|---|---|---|
| Mixers computing; in the kernel | 50; 56 | 163; 75 | 160; 76 | 167; 79 |
| Link emulator; the hosts' own networking | 50; 60 | 58; 78 | 57; 74 | 60; 79 |
| Steal | 11 | 14 | 13 | 12 |
| Waiting for a disk | 0 | 0 | 0 | 0 |
| Idle | 613 | 452 | 460 | 443 |
| Threads that waited for a core: mixers'; the emulator's | 9; 5 | 26; 9 | 25; 8 | 26; 8 |

**Why the last ones were last.**

- **One slow machine.** In the valid run, one host in Tokyo lost 4 of its 7 cores to steal. It had no listeners, yet several examples of lost speech name the other mixers of its site.
  We infer that it still served as a gateway, a relay or a second uplink. In the first run, a host that lost 3 cores needed 20 s to shed its listeners.
- **Busy mixers.** The 20 points of misses above the small run are 14 of `overhead`, 3 of `listener_site`, 1.5 of `lease_change` and 1 of `path_to_site`. The report does not tell full sites apart, and those are
  part of `listener_site`. Five sites run at 3 to 4 of 5 threads, and the median overhead is 9 ms higher than with 10,000 players.
- **The site's return.** The misses of that second double, to 47 and 49%, in both runs. It is not traced. Eighteen seconds later the site had 15,000 of its 37,000 listeners in the first run.
  After 240 s it is far worse: 76% miss in that second and over 30% for 12 s, the sockets drop 753,000 datagrams, and nearly every example of lost speech dates from then, on mixers of many sites.
  That run has 37,700 failovers beyond the displaced listeners, and the shorter ones under 1,000. We suspect the records that every mixer sends to a restarted one, which grow with time, but have no profile of it.
  The repeated logins and the renewal of tokens caused no visible peak.
- **More work, in `peak`.** Before the fault, 11 to 21% miss in each second. Without Frankfurt, Europe's other two sites are full, 20,000 listeners move to Pune, and `listener_site` alone costs 26 points.
  In the cheer, a mixer with a listener of the plaza pays about 1.8 cores for its 2,800 speakers, and the crowd's frames are refused or lost.

**What stands in the way.** For `city-loss` without a violation: the return of a site must be cheap, and a slow host must leave every role, not only that of a holder. For the misses and for `peak`: the cost of a player, and that of a received voice.

### The same commit on one machine

Three alternating runs on 32 cores without AVX-512, with Opus, one mixer for each site and seed 730301. Every run is valid. The last three workloads ran on the new commit alone.

| Run | 74e3656a | 85acd641 |
|---|---|---|
| `world`, 6,000, 15 s: players per core | 440, 492, 458 | 684, 649, 683 |
| Steal (%) | 11, 0.6, 4.7 | 1.2, 6.1, 1.1 |
| Pairs missed (%); the limit is 1.05 | 18.3, 2.16, 4.50 | 1.78, 2.55, 1.85 |
| Glitches a minute | 51, 7.4, 17 | 2.8, 7.7, 3.8 |
| Between sites, for each player (kbit/s) | 77 | 66 |
| Datagrams for each player-second; egress (kbit/s) | | 90; 50 |
| `world`, 3,000, 20 s: players per core; missed (%), limit 0.97; glitches | | 663, 625, 697; 1.44, 1.61, 1.42; 1.4, 2.4, 1.2 |
| `squads`, 3,000, 18 s: missed in the mix (%), limit 1.15; in channels; gap p99 (ms) | | 3.83, 3.72, 4.02; 2.53, 2.08, 2.71; 518, 540, 519. No violation |
| `plaza`, 4,000 on 20 threads: refused (%) | | 68, 38, 53. The first has violations |

With 500 players on a mixer, a core carries no more players than at 9f36b227, which had 646 to 683 on another seed. We had expected the flat attachments, the arena and the cheaper decoder to show here.
That they do not is untraced. The two commits were not run alternately, and the released one was 6% slower than last time.
