# Where the time goes at 74e3656a

Measured, unless marked. These tables chose the work of 0.4.0.

## Full size

    localemix-loadtest --scenario city-loss --codec opus --seconds 24 --settle-seconds 10 --seed 410021 --mixers-per-site 10 \
        --threads-per-mixer 5 --load-threads 4 --pin-threads --capacity 2300 --players N --hosts ...

120 mixers on 181 virtual hosts of 8 cores, taken as they came. One run each, with 5 load threads for 200,000. **All three are invalid:** the link emulator was
38, over 100 and 35 ms late at p99. Counters of `/proc` and of the mixers were read once a second.

| Players | 40,000 | 100,000 | 200,000 |
|---|---|---|---|
| Frames delivered (%) | 99.4 | 3.2 | 1.7 |
| Pairs missed; the limit (%) | 45; 1.5 | 99.9; 0.8 | 100; 0.7 |
| Failovers | 9,164, of which 8,234 from the lost site | 1,120,514 | 875,394 |
| Attachments for each player | 6.0 in the joins, then 2.9 | 6 to 9.5 | About 8 |
| Mixers' cores; the limit | 78; 11 | 221; 28 | 187; 56 |
| Between sites (Gbit/s) | 3.3 | 31 | No valid figure |
| Violations | 92, of which 81 gaps | 193,000 | 6.4 million |

The limit for cores is an estimated 280 us for each player-second: 49 datagrams, the codec and the mixing at measured unit costs in a prototype without the control logic.

| Phase, 40,000 players | Half | 90% | Last or 99% | Limit |
|---|---|---|---|---|
| A mixer's listeners are within 10% of their settled number, after the first join (s) | 5 | 6 | 10 | 3.3: the joins last 2.5 |
| A later join (ms) | 1,247 | | 1,434 | 808 and a round trip |
| Mouth to ear, feasible pairs (ms) | 135 | | 366 | At most 125 |
| Overhead (ms) | 65 | | 289 | 25 |
| Failover gap (ms) | 295 | | 515; the longest 700 | About two round trips |

| The mixers' hosts, 960 cores, during speech and before the fault | 40,000 | 100,000 | 200,000 |
|---|---|---|---|
| Mixers computing | 45 | 133 | 107 |
| Mixers in the kernel, mostly sending and receiving | 33 | 88 | 80 |
| Link emulator | 56 | 131 | 147 |
| Steal | 65 | 77 | 67 |
| Waiting for a disk | 0 | 0 | 0 |
| Idle | 677 | 417 | 455 |
| Mixer threads that waited for a core | 12 | 29 | 22 |

The rest is the hosts' own networking. The bots used 34, 95 and 197 further cores.

- **The collapse is a failure of coordination.** It began in the joins, which the load test sends within 2.5 s: 40,000 and 80,000 a second. An earlier run with joins over 21 s collapsed when speech began ([scale.md](scale.md)). Ours never ended, while the
  mixers used under 40% of their 600 threads. With 100,000 players, about 30,000 to 50,000 listeners failed over in each second.
- **Sockets overflow beside idle cores.** With 100,000 players, the hosts dropped 50 million datagrams during the trace, and the emulator counted 14 million as its own. One of its threads
  receives all that a mixer sends, and one core of a mixer all that its peers send. We did not establish which fills first. The product also collapses in valid runs on one machine.
- **Why the last ones were last.** With 40,000 players, 61 mixers had under 20 listeners, while one had 1,246, and a core was 87% busy. Seven hosts lost over two cores to steal, and one of them kept 731 listeners.
  35 of the 45 points of misses are overhead. The gaps were not traced; their examples lie in the same 2 s on many mixers, as if one host of bots had stalled.

## What such hosts carry

Four hosts of 8 cores, each sending to the three others for 5 s, with a probe outside the product. Ranges span the hosts. One run each, and the noise varies by the minute.

| Datagrams a second, bytes | Spinning threads | Round trip p50 (ms) | p99 (ms) |
|---|---|---|---|
| None | 0; 8 | 1.2-1.4; 1.2-2.0 | 4-6; 11-13 |
| 5,000, 8,000 | 0; 6; 8 | 1.7-4.3; 4.7-9.8; 3.0-5.1 | 18-26; 33-75; 17-24 |
| 20,000, 2,000 | 0; 8 | 1.9-5.6; 2.8-6.8 | 20-40; 24-28 |
| 40,000, 1,000 | 0; 8 | 1.3-1.6; 6.1-8.9 | 5-7; 41-90 |
| 80,000, 200 | 0 | 1.8-2.3 | 8-10 |
| 160,000, 200 | 0 | 14-20 | 113-299, with loss |
| 10,000, 30,000 | 0 | 2.4-3.9 | 15-74, with loss |

So these hosts add several ms at p99, whatever the product does, and busy cores can delay their network. Starting 181 of them took 3 minutes, and each run 1 to 2 more.

## One machine of 32 cores

Three alternating runs on cores without AVX-512, with Opus, seed 410007 and one mixer a site.

| Run | 7c3373c | 74e3656a |
|---|---|---|
| `world`, 3,000: players per core | 594, 566, 603 | 469, 495, 546 |
| Pairs missed (%); the limit is 1.48 | 1.89, 1.92, 2.01 | 2.15, 2.09, 1.83 |
| Glitches a minute | 1.4, 1.3, 1.1 | 3.8, 3.5, 3.4 |
| `world`, 10,000, invalid: delivered (%) | 83, 43, 17 | 19, 8, 10 |
| `plaza`, 4,000 on 16 threads with `--capacity 4400`: delivered (%) | 20, 20, 16 | 18, 15, 15 |
| Refused (%) | 77, 78, 71 | 37, 11, 10 |
| Gaps over 2 s | 0, 0, 110 | 940, 3,537, 3,849 |

With AVX-512, in one run each, that plaza delivered 21%, and `world` was valid with 7,000 players, but had 30 `unjustified_notice`.

**120 mixers collapse on one machine too.** `city-loss` with 3,000 players, `--mixers-per-site 10`, the tagged codec and seed 520117 missed 2 to 7% of the pairs in most seconds until the site
returned at 40 s, and 99 to 100% from 47 s to the end, with 17,468 failovers. The emulator fell behind, so that one run is invalid. With 24 mixers it has no violation.

**The published 1.0% for `peak` does not hold for the product's defaults.** The load test gives a 16-thread mixer a capacity of 12,000, and the product 2,158.
With that, 47% of the pairs miss, while the mixers use 29 of 192 cores (simulated, 20,000 players on 12 mixers).
