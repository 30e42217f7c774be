# Where the time goes with 60,000 players on 36 mixers

**Question for the hosts.** One machine carries neither 60,000 bots nor 36 busy mixers. With 1,667 players a mixer, the density of the
target, do the joins and the loss of a site still start a storm once the work is bounded? If not, what is the next bottleneck: the mixers'
cores, the emulator, or the hosts' network? The smallest cluster that answers it has a host for each mixer, 18 for the bots and one for the control plane.

**Answer.** The storm is gone: links and packets stay bounded, and failovers fall by a factor of ten. But the cluster still does not carry that
density, because a player costs as much as before.

    localemix-loadtest --scenario city-loss --codec opus --seconds 24 --seed SEED --mixers-per-site 3 --threads-per-mixer 5 \
        --load-threads 6 --pin-threads --players N [--capacity 2500] [--xdp] --hosts ...

Measured on 55 virtual hosts of 8 cores, the best of 82 by `--probe-hosts`; 9 of them still had a defect. Runs of over 30,000 players have `--capacity 2500`.
**Every run is invalid.** The probe alone, without the product, had a round trip of over 20 ms at p99 on a good host. "Old" is 16bf4657, which is
0.3.0 with the new wire format, a fix of the playout and the traffic keys, on the old emulator and with a capacity of 2,000 at 30,000 players. Rows are in the order of their runs for each size.

| Players | Commit, seed | Emulator late, p99 (ms) | Delivered (%) | Missed (%) | Failovers; displaced | Gap p99 (ms) | Most links | Mixer cores |
|---|---|---|---|---|---|---|---|---|
| 30,000 | 5879299e, 610101, `--xdp` | 13 | 99.28 | 54 | 7,851; 5,965 | 752 | 7 | 61 |
| | Old, 610101 | 7 | 99.90 | 34 | 5,822; 5,818 | 505 | 17 | 57 |
| | 85788748, 610101 | 33 | 99.11 | 45 | 7,144; 5,897 | 618 | 6 | 61 |
| | Old, 610102 | 28 | 99.59 | 49 | 7,662; 5,988 | 996 | 16 | 62 |
| | 85788748, 610102 | 15 | 99.18 | 45 | 6,469; 5,984 | 740 | 6 | 60 |
| | a7eb415f, 610102 | 40 | 99.49 | 61 | 6,660; 5,977 | 600 | 7 | 61 |
| 45,000 | 2f887584, 610102, `--xdp` | 22 | 97.9 | 77 | 9,647; 7,347 | 1,740 | 6 | 97 |
| 60,000 | 5879299e, 610101, `--xdp`, the best 55 of the first 60 hosts | Over 100 | 29 | 100 | 140,466; 6,571 | 5,921 | 16 | 119 |
| | 5879299e, 610101, `--xdp` | 51 | 47 | 99 | 27,830; 6,609 | 5,470 | 6 | 125 |
| | Old, 610101 | Over 100 | 11 | 100 | 264,176; 14,886 | 9,895 | 23 | 101 |
| | a7eb415f, 610102, `--xdp` | 43 | 45 | 98 | 29,080; 7,823 | 6,681 | 6 | 120 |
| | 2f887584, 610102, `--xdp --join-rate 10000` | 20 | 63 | 92 | 24,513; 7,658 | 2,860 | 6 | 108 |

The limit for the misses is 0.8 to 1.8%. All runs have violations, and none a `duplicate_emitter`, but before a7eb415f the new emulator's clock error
was too large to show one. "Most links" counts from the wire, and exceeds the client's bound of five. That is not traced: a closing packet may overlap its successor.

## The run of 60,000 on a7eb415f

The mixers used 120 cores. The limit is 17, at an estimated 280 us for each player-second ([time-at-0.3.0.md](time-at-0.3.0.md)).

| Phase | Half | 90% | Last or 99% | Limit |
|---|---|---|---|---|
| A mixer's listeners have settled, after the first join (s) | 9 | Not within 10 | | 3.3 |
| A later join (ms) | | | 22,134 | 808 and a round trip |
| Overhead (ms) | 158 | | 394 | 25 |
| Failover gap (ms) | | | 6,681 | About two round trips |

| The mixers' hosts, 288 cores | Joins | Speech | A site is down | It is back |
|---|---|---|---|---|
| Mixers computing | 34 | 84 | 86 | 91 |
| Mixers in the kernel | 22 | 37 | 31 | 32 |
| Link emulator | 21 | 28 | 27 | 27 |
| The hosts' own networking | 22 | 28 | 27 | 28 |
| Steal | 17 | 21 | 17 | 17 |
| Waiting for a disk | 0 | 0 | 0 | 0 |
| Idle | 171 | 89 | 99 | 93 |
| Mixer threads that waited for a core | 3 | 8 | 6 | 7 |
| Datagrams that sockets dropped (millions) | 3.3 | 0.6 | 0.9 | 1.9 |

The bots used 41 further cores.

- **All were busy, so give each less to do.** In a profile of 5879299e, nearly all threads ran 60 to 85% of the time. No class of the product had over 4% of the samples; the codec had 8%, and so had
  the zeroing of fresh pages, as the largest mixer grew to 1.2 GiB.
- **Cost follows the voices received, not the listeners.** A mixer with 30 to 60 listeners used 2.5 cores, and one with 2,400 used 3.8. Only 26 to 49% of the
  listeners were on their owner, against over 90% with 30,000 players. Scattered listeners probably make each mixer subscribe to most towns: the sites exchanged 90 kbit/s for each
  player instead of 68. A saturated cluster moves nobody, so it stays scattered. That loop is inferred, and no ablation has tested it.
- **Why the last ones were last.** Sockets overflowed in the joins, with 60% of the cores idle. Slower joins removed 92% of those drops, and delivered 63% instead of 45%, on a later commit.
- **Wrong guesses.** The first run's collapse looked like the product's, but it had 13 defective hosts, and datagrams up to 23 s late. The first pair of runs with 30,000 looked like a regression of 20 points,
  until the old product missed 49% too. Delivery is lower in all four new runs. Whether the product or the new emulator causes that is open.

## One machine

Three alternating runs on 32 quiet cores without AVX-512, with Opus and seed 610207.

| Run | 74e3656a | 57779ab6 |
|---|---|---|
| `world`, 3,000, 12 mixers, 24 s: players per core | 538, 520, 525 | 477, 450, 452 |
| Pairs missed (%); the limit is 1.29 | 2.06, 1.93, 1.90 | 2.70, 2.51, 2.60 |
| Glitches a minute | 3.5, 4.0, 3.8 | 3.0, 2.8, 3.3 |
| `city-loss`, 3,000, 120 mixers, 27 s: valid and without a violation | None | All three |
| Delivered (%) | 18, 41, 27 | 100.00 |
| Failovers | 23,331, 10,930, 17,512 | 636, 639, 637 |
| `plaza`, 4,000 on 16 threads, `--capacity 6400`, 10 s: delivered (%) | 11, 11, 12 | 18, 16, 18 |
| Refused (%) | 11, 13, 16 | 80, 79, 80 |
| Gaps over 2 s | 3,911, 3,751, 3,632 | 0 |

So stability has cost a small world 14% of its players per core and 0.6 points of misses, and the playout fix removed only a fifth of the glitches. None of that is traced.
The first things to ablate are the budget of short mixes, the idle links at 1 Hz and the shards' handoff.
