# Fewer and cheaper received voices

## Problem

A mixer's cost follows the voices that it receives. The path from a peer's packet to the mix took 290 us for each player-second with 12,000 players,
sites exchanged 59 to 63 kbit/s for each player, and 120 mixers 20 to 29 datagrams for each player-second. The goals were 100, 55 and 12.

## Counts

Simulated `world` with temporary counters, seed 1, for each spoken frame. A player speaks 5 frames a second. Both runs have the cores' new selection.

| | 30,000 players, 36 mixers of 4 threads | 20,000 players, 120 mixers |
|---|---|---|
| Copies that mixers publish; confirmations | 2.17; 2.18 | |
| Entries between sites: frames; confirmations | 5.69; 2.06 | 5.79; 2.11 |
| Frames that a gateway passes on, or that stay in the site | 0.61 | 0.68 |
| Frames that reach a shard; that it releases; that it decodes | 8.02; 5.84; 3.93 | ; 6.16; 4.10 |
| Frames that cores are offered; that they take | 20.1; 7.99 | 7.1; 6.25 |
| Updates of evidence | 3.54 | 3.75 |
| Bytes between sites, with IP headers | 1,540 | |
| Of those: frames, with 81 bytes of audio in 131; confirmations | 747; 80 | |
| Sent again by relays; direct copies beside them | 263; 168 | |

**A third of the released frames have no listener, and the subscription's shape is not the cause.** Decoded frames lie within about 44 m of a listener, an area of
6,000 m2, and the box of cells has 12,300. The calculated gains below interpolate the frames between those two areas. None was built.

| Subscription | Area (m2) | Fewer frames | Cost |
|---|---|---|---|
| A disc around the exact position | 10,400 | 10% | An update for each cell that enters it, 3.5 times as many |
| A disc that is renewed every 3 m | 11,500 | 4% | Twice the updates |
| The same on cells of 8 m | 9,700 | 14% | Also four times the blocks |
| A margin of 3 m instead of 7.5, urgent updates at each change of speed, and cells of 8 m | 7,700 | 24% | A listener who starts or turns loses frames on long routes |

## The datagrams' limit is their bytes

We logged the subscribers of each frame in the run of 120 mixers, and scaled them to 200,000 players in a model of each link's packets.
It assumes Poisson arrivals, and includes control records and heartbeats. All figures are extrapolated, in and out for each player-second.

| Policy | Datagrams | If all were full |
|---|---|---|
| A busy mixer, before | 17.7 | 13.7 |
| Its backups take no relay | 16.1 | 12.1 |
| Also a gateway at any load, or the one of the sender's index, or relays through the gateways | 15.9 to 16.1 | 12.1 |
| Also voice only every 5 ms | 14.0 | 11.8 |

**Wrong guess.** We expected misaligned relays and gateways to cause a third of the datagrams. Placement aligns the territories so well that 93% of the voice gateways
already have the sender's index. So the goal of 12 needs full packets, which means delay, or datagrams above 1,200 bytes, which needs path MTU discovery.
The measured 20 to 29 came from runs with 76,000 to 267,000 handovers, which scatter listeners.

## A backup needs no relay

The holder's copy to a site that a second uplink serves took a faster relay and the direct path: three transmissions of a frame that usually arrives by a fourth.
[Dropping the direct one](voice-bundles.md) had lost frames, because the relay and the second uplink often share a site. Dropping the relay does not.
All simulated; the sweeps have 60 seeds from 30401000 on six sites.

| Backups beside a faster relay | `world`, 2,400: Mbit/s; missed (%) | Random faults: missed (%); glitches | Random conditions |
|---|---|---|---|
| Both paths | 182.1; 0.92 | 9.66; 5.97 | 12.29; 16.4 |
| Direct, by the holder's plan | 158.1; 0.92 | 9.80; 6.39 | 12.45; 17.1, and one `gap_over_2s` |
| Both paths, on a later commit | | 9.73; 5.90 | 12.57; 16.7 |
| Direct where the client states that the second uplink works, on that commit | | 10.08; 6.10 | 12.72; 16.8 |

In `city-loss` with 1,500 players, the last row saved 10 and 11% of the bytes, and missed 2.46 and 3.48% instead of 2.49 and 3.35 (seeds 11 and 12).
A repair comes later, which costs about 0.2 points under faults. So only a busy mixer does it.

## The cost of a frame

Measured in `world` with 2,400 Opus players on 4 mixers of 2 threads, which shared 8 cores with the bots, beside builds. One run each, all overloaded, with 2 to 13% of steal.
"Path" sums the symbols of shards, voice tables, routing and peer links, in us for each player-second. The kernel's time shows the host's speed. Each row includes those above it.

| Step | Path | Allocator | Kernel |
|---|---|---|---|
| Before | 186 | 37 | 403 |
| 1. Frames and evidence in an arena; batches held by slot, and trimmed in sweeps; cores select cells, and none for a near standby | 158 | | 373 |
| 2. Prefetching passes over all batches of a poll, and over the routes of published frames (an invalid run) | 159 | | 383 |
| 3. Reused batches between threads, with other changes of the mixer | 177 | 21 | 399 |

`voices_benchmark --tagged --cores 4 --seconds 2` ran before step 1 and after step 3 at the same time, twice, on a busy host. These are the profile's us for each spoken frame:

| Scene | Voice tables: before; after | Shards: before; after |
|---|---|---|
| 2,800 speakers in one square, read by three cores | 3.71, 3.94; 3.00, 3.02 | 2.61, 2.82; 2.41, 2.44 |
| 1,000 speakers in 200 towns | 1.16, 1.36; 0.89, 1.28 | 2.16, 2.56; 1.82, 2.57 |

**So the path gained 5 to 20% and the allocator 16 us, and the goal of a third is missed by far.** A crowd's frame still costs each core about 1 us there.
Simulated, step 1 changed no result of 200 random schedules from 30400000, and left the failover gap of `city-loss` with several cores a mixer at 506 ms at p99 (seed 13).

| Wrong guess | What the profile showed |
|---|---|
| A lookup in a table of 128 KiB needs no prefetch | It took 400 ns for each frame, so the staging of arrivals came back |
| Prefetching hides a miss | The prefetch instruction itself had 93% of its function's samples. It probably waits for a nested page walk, so step 2 mostly moved the time |
| Reference counts and trimming were most of a reader's cost | A frame still touches about 17 pages, and a poll has only about ten frames to share them |

**What stands in the way.** The pages: a speaker, its waiting frame, its hash slot, a voice, its ring and its record are separate allocations.
Joining them would save about 5 of the 17, or an estimated 12 us. Anything more needs fewer frames, or fewer polls.

## What grows with 120 mixers

In the samples of 200,000 players on real hosts, tree iteration took 0.9% of the mixers' time, the translation of addresses 0.5%, reliable streams 1.0% and changes of subscriptions 0.8%.
By reading, the first was each mixer's walk through the whole cluster's pending revocations, ten times a second. It now checks only new revocations and listeners. A link polls only its due streams,
and subscriptions are prefetched. These gains have not been measured, because only a large cluster shows them.

**Stalling hosts.** About 15 of that run's hosts lost 2 to 5 cores to steal. A peer counted as slow only by its lowest round trip, which excludes the wait in the mixer, and no backlogged peer was avoided once more than 7 were.
A mixer now reports more than two stalls a second, and a quarter of a site may be avoided. The first version did so in sites of one mixer too, and missed 9.89 and 18.48% in 70 random schedules of each kind instead of 9.75 and 18.18:
a stalling relay is better than another route. With four mixers a site, 16 schedules missed 12.02% both ways. So simulation shows no gain, and real hosts have yet to show one.

## Not built

| Option | Estimated gain (us for each player-second) | Why not |
|---|---|---|
| One confirmation for a link, with a pause after each teleport | 30 | Each core would need its own, or one stalled core would silence all distant speakers. Frames would have to name their source through gateways |
| Cores encode their frames, and gateways pass entries on undecoded | 3 | The control's part of a frame is the lookup of its subscribers and links, about 30 us, or a tenth of a core with 3,000 listeners. Removing it needs [lanes](peer-next-hops.md#lanes-not-built) |
| Shorter times and velocities in entries | 4, and 4% of the bytes | They would no longer be exact |
| Shards drop the frames that no core selects | 20 | A run of a watermark would be partly missing, and its mark could reach a listener |
| A timeline that no [silent listener](silent-listener-leak.md) changes | | Still needs a margin for each pair instead of each speaker |
