# The path of a received voice frame

## Problem

In `world`, the code between a peer's datagram and the mix took about 480 us for each player-second without the decoder, or 15 us for each frame that a mixer received.
On real hosts cost followed the voices received: a mixer with 30 listeners used 2.5 cores and 1.3 GiB, with 8% of its time in page faults. The target was 110 us.

No function had over 1% of the profile. The hottest instructions were loads, and even prefetches: one prefetch of a table entry had 56 of its function's 90 samples.
A speaker's state leaves the caches and the TLB between two frames, so **the cost is the number of distinct pages that a frame touches**, about 19, and not the number of copies.

## Changes

All measured on a virtual Zen 4 or 5 host whose other cores were compiling, so single figures vary by 20%. "Path" sums the symbols of shards, voice tables, grids, completeness, delay estimators and
dispatching in a profile of `world` with 3,000 Opus players on 4 mixers of 2 threads, in us for each player-second; one run for each figure. In all of them the mixers refused 22% of the joins, and the divisor is still 3,000. "Allocator" is the whole mixer's.

| Step | Path | Allocator | Largest RSS (MiB) | Notes |
|---|---|---|---|---|
| Before | 156; 153 with huge pages | 59; 56 | 103; 100 | |
| 1. Pooled frames and samples; a schedule by slot; voices by index; one bit for a region; the tracker's updates in passes | 141; 117 with huge pages | 36; 30 | 106; 101 | All later rows have huge pages |
| 2. A vector scan instead of the grids' hash tables; ranks instead of a sort; samples for 200 ms | 115 | 30 | 65 | The scan saved 7 and the ranks 1, within a noisy total |
| 3. Bundles decoded outside the control; deferred runs; flat tracks | 111 | 26 | 66 | With other changes of the protocol. Tracks fell from 4 to 1, and `ListenerCompleteness` from 14 to 11 |
| 4. Objects return in groups of 20 ms; one lookup of sources for equal windows; no aliasing of towns | 96, 98 | 21, 23 | 79, 79 | `FrameStore` fell from 7 to 4. From here on, RSS includes a larger heap reserve |
| 5. An unheard speaker goes to the nearest core; silent voices are trimmed every 40 ms | 88, 94 | 19, 21 | 79, 79 | The trimming alone took the benchmark's RSS from 181 to 160 MiB. These runs also had the attempt with standbys, below |

With 12 mixers a frame reaches more of them. There, after step 4, the path took 207 us instead of 353, the allocator 51 instead of 148, and the decoder 164 instead of 187, with 90 MiB instead of 136
(one run each, both overloaded, with 16% steal; the newer one also has fewer confirmations). **So the cost has about halved, and the target is missed by a factor of two.**

Simulated with `--random-faults` and `--random-conditions`, 100 seeds each from 30300000 after step 2 and 60 each from 30300100 after step 3: the one seed that failed also failed before.
After step 5, with that attempt, 5 of 200 seeds from 30300200 failed. Three fail on the code before step 1 too, and one with only steps 1 and 2 and a new client.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Copies | A frame is decoded into the input of a poll, moved to its shard's input, and copied into the pooled object in which readers find it | One copy, on the receiving core: duplicates and markers would take such objects too, the first core would pay for every cold write, and pools would drain from one core into the others. The two further copies are warm. Not built |
| Lifetime | A core holds groups of 20 ms of one shard's output, and counts its references privately | Reclamation by epochs: a stalled core would stop it for all |
| Samples | 200 ms. An older backlog decodes its frames again | 60 ms: each handover from another site into a cheer would decode thousands of voices again |
| Finding neighbours | A scan of 16-bit cells, 32 in an instruction. It is linear, but 1,000 items are 4 KiB | The hash table had three dependent misses for each of four cells |
| Completeness | Still one tracker for each core. A run that the core has not selected costs a lookup, until a listener reads its block | One for each mixer: a core that stalls, skips slots or selects a region late lacks frames that the shard has released, so each core would need its own marks anyway |
| Peers' packets | The first core reads, decrypts and decodes them. The lock covers the link's state and a copy of the bytes | Steering to the shard's socket: a packet holds frames of all shards. For 7,000 speakers the first core needs under 0.4 cores without its system calls |

## 7,000 speakers

`voices_benchmark --speakers 7000 --cores 12 --listeners 2000 --towns 200 --seconds 2`, three runs on 12 threads with huge pages. It has real routers and encryption, in virtual time, with
65,000 datagrams a second, but no sockets, and it leaves the mixing out of its times.

| Stage | Cores | us for each spoken frame |
|---|---|---|
| Decryption, on the first core | 0.07-0.08 | 0.2 |
| Under the control's lock | 0.05-0.06 | 0.14-0.17; it was an estimated 2.8-4 |
| Decoding bundles and distributing frames, on the first core | 0.28-0.32 | 0.8-0.9 |
| All cores, with the Opus decoder | 3.4-3.6 | 9.7-10.3 |

No frame was late, and a core's slot took 1.3-1.5 ms at p99. With all 7,000 in one plaza, every core reads every frame: 6.0 cores, and 3.5 ms at p99, which is over a slot (one run).
Reading a crowd's frame still costs about 0.6 us on each core. The frames of the mixer's own speakers, and those that a gateway passes on, are still encoded under the lock.

## Does the shards' handoff make a small scene later?

Not on one core, and not for a voice that only its shard's core hears: a test compares the due slots. A voice that another core hears is due up to one slot later. That was 1 to 16% of the frames on
real mixers with two active cores. Without that wait, a simulated `world` of 600 players on 4 mixers with several cores each missed the same 1.65% of its pairs. So the handoff does not explain the added misses.

## Wrong guesses and failed attempts

| Attempt | Result |
|---|---|
| The first benchmark, on one thread with 1 MiB of other data in each slot | It gave 3 us a frame for the old path, a third of the real cost. With a thread for each core and 4 MiB, it resembles a mixer |
| Expecting pools and flat tables alone to reach 2 us | Batches have under ten frames, so few misses overlap |
| Tables of bytes, and a region bitmap that repeated every 8 km | With towns in a row they aliased, and each core read 2.3 times the frames that it needed |
| Freeing samples after 200 ms | At first a silent voice's last frames and update kept whole groups for 750 ms |
| Prefetching the decoder's output | 9.9-12.0 us against 10.5-11.6, in four alternating runs. Dropped |
| Selecting frames for a standby only if it is distant, as only then do peers send them | Not landed, and worth repeating: on real mixers of 4 threads each core read most voices, probably because standbys are scattered over the cores. `--random-conditions` seed 30300284 had a new `unjustified_notice` of 146 ms with it and step 5, which was not traced. After later changes to the protocol, that seed passes with and without it |
| A second prefetching pass in the tracker | Within the noise. Dropped |

## What stands in the way

- The decoder is now as large as the rest. It takes 5.7 us a frame with full lanes, twice its time with warm caches. The shards of those mixers fill only 6 of 16 lanes, because in nearly
  every slot some frame is due that has only just arrived; a mixer on one core filled 13.5. Free lanes take the frames that are due soonest, so only more delay or more voices in a shard would fill them.
- The rest is flat: no function of the path takes over 0.3 us a frame. A frame still touches a shard's table, speaker and pooled object, and on each core a voice, its ring, a record and the tracker.
  Merging the voice, the record and the tracker's stream into one dense array of active voices would remove about half of a reader's pages.
- [A silent listener](silent-listener-leak.md) still shows in a speaker's delay.
