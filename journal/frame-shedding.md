# Throttling, and shedding frames

**Problem.** A run of 12,000 that was only slightly short of CPU time delivered 19%, refused nothing, and had wrong mixes.

Unless a figure says otherwise, it is one run of `world` with Opus on four mixers of one thread, pinned to one core, with the load generator on two others.
The host lost 0 to 25% to steal, and that varied by the minute. So versions ran at the same time, and only figures in one table row compare. Runs with over 10% of steal are invalid.

## Whose are the wrong mixes?

| Starved (measured) | `wrong_samples` | `old_frame` | Unexplained omissions | Out of range |
|---|---|---|---|---|
| Only the mixers, by 1.3 to 3 times, or by `throttle` to 6%: about 15 runs | 0 | 0 | 413 in one run, with late joins | One teleport, by 5 ms |
| Only the generator: one run, up to 959 ms late | 2,273 | 76 | 1,755 | 0 |

Bots stamp their packets in virtual time. A generator that stays late by L is therefore a longer uplink that the checker does not know: it counts as route, and shifts
the clock offset by L/2. So the generator caused them. The exception with the teleport was in an invalid run too, 8 ms late at p99, and neither exception is traced.

We suspected the stamps of peer packets for those 5 ms, because they carry the start of the poll. Reading the clock again failed `LateSendTest`, whose model sends them before the mixing, and was not kept.

## Where the time went

With 1,500 players, the mixers received 57,000 client packets a second, sent 30,000, and encoded 1,000 mixes. The codec had 2.5% of the profile.

1. The only thing that a mixer dropped was the last stage. Mixing is about 30% of the work, so a shortage of 15% cost half of the mixes.
2. Clients sent more to a late mixer: 25 poses a second instead of 16. Lateness reset their intervals to the shortest, and the mixer's queue counted as distance.
3. Second uplinks went on. They carried as many frames as the first, to save delay that was lost anyway.

## Changes

| Delivered (%) | Before | Throttled | Also shedding |
|---|---|---|---|
| 1,000 players, on separate cores | 40 | | 60 |
| 1,200, on separate cores | 22 | 47 | 57 |
| 750 each, on the same two cores, with a gentler shedder | 22 | 40 | 40 |
| `plaza`, 400, on separate cores | 13 | 14 | 16 |
| Its gaps over 2 s; its failovers | 81; 156 | 72; 192 | 3; 0 |
| Simulated, 600, `throttle` to 6% for 8 of 18 s | 67 | 73 | 74 |
| Its gaps over 2 s | 51 | 10 | 0 |

Throttling is the gain: clients send about 40% fewer packets. It is a level of its own, because it must outlast the saturation that it ends, while joins and handovers resume.

Shedding gains little throughput, which we had not expected. A skipped slot already saves the decoding, and the shed frame has still been received, logged and forwarded.
It stays because it ends the long gaps and the failovers. The 60% of 750 players on 0.63 cores in another run is about what remains after their fixed cost, so the rest is the cost of an idle client.

| Tried | Result |
|---|---|
| Shedding only at a utilization of 0.97 | Skipped slots free time, so one mixer skipped for 8 s and shed nothing (simulated) |
| No early skipping of slots | 54 against 58%, and 62 against 60%, with 20 to 30 ms more delay |
| Counting every skip as a shortage | 54 against 60% |
| Following the busiest core, from the second slow sample on | In a cheer on 16 threads, one core was always full from steal. Three quarters of the voices were still shed 1.5 s after it |

Rejected on paper:

- **Refusing far voices at the subscription.** A listener in `world` has a few speakers, all among its nearest 32. The cost is for each speaker, and nearly each has a near listener.
- **Shedding whole spurts, or fixed speakers.** It would miss fewer pairs, but silence some for over 2 s.
- **Shedding at the speaker's mixer.** It would also save the forwarding, but hurt the listeners of healthy mixers, unless each receiver advertised its share. That is the next step for a cheer across sites.

## A cheer beside a sparse world

In `peak`, every mixer with a listener in the plaza receives the whole cheer, and its other listeners lost as large a share of their few voices. A saturated core now counts
the frames in each region. While crowds have most of them, only theirs are shed. Simulated, with 350 players in a plaza and 200 far from it, on three mixers:

| `throttle` | Frames played during the cheer (% of an unthrottled run): outside, before and after | In the crowd |
|---|---|---|
| 35% | 63, 80 | 37, 36 |
| 22% | 40, 60 | 22, 19 |

We think that the rest is lost in the second before shedding starts, which was not traced.

## Stale input

After a pause of 1.5 s, a mixer spent 1.7 s on packets that their clients had replaced. It now drops them undecrypted, from a wait of 480 ms down to 100. An [earlier trial](lasting-shortages.md) dropped only Hellos.

| 330 players on 12 mixers, one core at 95% (measured, valid) | Delivered before, after (%) | Packet peak before, after |
|---|---|---|
| Pause of all for 1.5 s | 90.3, 98.2 | 1.62, 1.60 |
| For 300 ms | 93.8, 98.5 | 1.64, 1.42 |

Those include throttling. About a tenth of the listeners still failed over, and the misses stayed high for over 5 s on that full core.

With 48 mixers on three cores, which were full before the pause too (measured, valid, once each), the packet peaks were 1.38 and 1.35, and 99 and 75 of 330 listeners failed over.
A recovery time at 80% of the CPU time was not measured. Starting to drop at 250 ms gave 27 failovers against 64, in one invalid pair of runs, and was not kept.

## A queue on the mixer's link

Simulated: 300 players on four mixers, each behind `limit-packets` at 120%, and at 30% for 2 s. Without any shortage, a peak of speech had started a collapse of 15 s behind a queue of 400 ms,
because only loss raised the level. The lower quartile of the peer links' queueing delays now throttles the clients.

| Queue (ms) | Delivered before, after (%) | Seconds until under 15% of the frames are late: before, after | `old_frame` before, after |
|---|---|---|---|
| 400, no shortage | 63, 93 | | 267, 0 |
| 20 | 93, 93 | 5, 6 | 0, 0 |
| 400 | 85, 88 | 7, 6 | 0, 0 |
| 1,500 | 61, 74 | 13, 10 | 16, 0 |

Holding the level for up to 8 s instead of 3 changed nothing. Calling a queue of 100 ms `backlogged` saved 1 s at 1,500 ms, and gave an `old_frame` at 400.

The first version throttled only the clients, and failed one case of `SaturatedClusterTest`. Its trace showed the peers' packets rising from 900 to 1,700 a second once their own congestion had ended, while the queue grew again.
So the same signal now also stops relays and slows heartbeats. These are the relapses of that test at 104, 106 and so on to 116% of the normal rate (simulated):

| Version | Queue of 100 ms | 400 ms |
|---|---|---|
| Before | 104, 106 | 104 |
| Clients only | 104 to 110, 114 | 104 |
| Clients, and half of the frames shed after heavy loss | 104, 112, 114 | 104, 106 |
| Clients and peers (kept) | 104, 106 | 104, 106 |
| The same with that shedding | 104, 106, 110, 112, 116 | 104 |

The shedding made the failing case pass, by chance. Doing the same to the peers for a lack of CPU time raised their packets by a fifth (measured once, invalid), probably because longer routes need more confirmations.

After the clients' intervals and the jitter buffers had changed, the same runs gave this. The version without the signal had become worse at 400 ms, which is not traced.

| Simulated | Without the signal | With it |
|---|---|---|
| Delivered (%): 400 ms, no shortage; 20; 400; 1,500 | 53; 93; 68; 61 | 87; 93; 73; 76 |
| Seconds until under 15% of the frames are late: 20; 400; 1,500 | 5; over 14; 13 | 6; over 14; 10 |
| Relapses at 106 to 116%: 100 ms; 400 ms | 106 to 110; 106, 108 | 106; none |

So the goal of 5 s is missed. The first version was in the full-size run, which delivered 98.8%; how often it triggered there is unknown. On real processes, `no_recovery_after_network_saturation.py` passed with the signal. An idle cluster of 8 mixers was above `normal` in one sample of 88, after a stall.

**Open.** The peers' lowest round trip follows a constant queue within seconds. The signal then ends, and a cluster that is still saturated takes its loss for random, and repeats its packets.

## Goals that were not reached

Both runs are measured once, and invalid, with 17 to 20% of steal.

- A cheer of 600 on 12 mixers with two cores still delivers only 6%, with 319 gaps over 2 s and 11 old frames. Each mixer receives and forwards the whole cheer, which shedding does not save.
- In `stampede` with 2,000 players, the misses rose from 3-13% to 30-80%, with the newcomers' pairs included. Simulated with 2,400, they rise by at most 2 points. A join cost about 0.8 ms in an earlier profile, half of it in the kernel.
