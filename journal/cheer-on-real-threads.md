# The cheer of 4,000 on real threads

## Problem

Two rounds of work had sped up `mixing_benchmark cheer`, but a real `plaza` of 4,000 still refused 72 to 76% of its frames. So this entry starts from real runs.

    localemix-loadtest --scenario plaza --codec opus --sites Frankfurt --seconds 10 --settle-seconds 6 --seed 2901 --mixers-per-site 1 \
        --threads-per-mixer 16 --players 4000 --capacity 6400 --xdp --pin-threads --load-threads 8 --relay-threads 3

All figures are measured on 28 virtual Zen 4 cores with AVX-512, with `perf record -e cpu-clock -F 999`. A private build logged each core's lag and limits every 40 ms, and each scene.
**This host slows down by a factor of 1.5 to 1.8 for 0.3 to 1 s, several times in a run, also without steal time.** Even the product of gains and samples does, which runs from the L1 cache.
So the rows compare calm periods of single runs, and differences of 10% are noise.

## Where the time went

Cores, in the first run. It is invalid, because the bots fell behind.

| Time after the cheer's start (s) | Mixer | Of that, the kernel | Busiest mixer thread | Bots, of 8 |
|---|---|---|---|---|
| Before | 9.4 | 1.9 | 0.65-0.9 | 3.0 |
| 0.0 | 13.1 | 2.3 | 0.84 | 4.1 |
| 0.1 | 15.5 | 2.7 | 1 | 7.4 |
| 0.2 to 0.6 | 15.6 | 2.4 | 1 | 7.8 |
| 0.7 to 0.9 | 15.8 | 1.3 | 1 | 2.5-7.1 |
| 1.0 to 3.4 | 15.8 | 1.4 | 1 | 2.4-7.0 |

Nothing waited: every thread computed. Three separate faults kept it so.

1. **The start.** 7.6 million changes in `CrowdUpdate`s cost the mixer about 3 cores for 600 ms, and the bots 4.3. Saturated bots sent late, which changed more delays.
2. **The steady state had no slack.** A build that sent no change at all took 14.9 cores at half the rate and without lag. The product had 2.3 of them.
3. **A lag sustained itself.** After any slowdown, the lag stayed at 160 to 180 ms until the cheer had ended, while the cores made only a quarter of their mixes, with 160 voices each.
   Old frames have stale poses, so every column of every scene left the fast path. The budget skipped 40 ms at a lag of 180, which is exactly where a mix costs most.
   So the refusals outlasted the shortage by seconds. With the first fault fixed, one run mixed all voices for 1.0 s on 12.2 cores, met a slowdown of 200 ms, and never recovered.

## Changes

Cores in the steady cheer, or in the period that the row names.

| Change | Before | After |
|---|---|---|
| A change is encoded once, without two fields that no client read, and a packet holds 760 bytes of them instead of 520. A client's entry for a speaker has 80 bytes instead of 168 | The start saturates 16 threads and the bots | 13.8 and 5.5 cores; no lag |
| A listener's speakers are a bit mask. It compares only the ages that its scene lists as changed, instead of reading 5.6 KB from memory | 0.39, and 0.19 for the scene's ages | 0.10 and 0.11 |
| Unchecked bots track only each mix's sample of speakers. The checker had never read their notices | Bots: up to 8.2 in a lag | Up to 4.6 |
| First frames, tails and changed delays are decided from the record, and the rest is prefetched in passes. The sort uses the grid's positions | Scene 1.9 at the start, 1.0 later | About 0.6 |
| A lagging core gives a record the newest pose, and does so in any crowd. Skipped slots get none. One notice covers a scene's unusable poses | A lag never ended | It ended 0.3 to 0.5 s after each slowdown |
| A mass refusal restarts the description, instead of listing 1,750 absences for each listener | Not separated | |
| The balancer ignores each core's own cost for a crowd's listeners. It had mistaken short mixes for slow cores | 215 to 300 listeners a core | 235 to 275 |
| After a slowdown, refusals end at once if the same voices had fitted just before. | A rise of 0.5 s | Unit tests only |
| A large cheer that must skip discards up to 100 ms at a time until its lag is under 70 ms, with two frames of mixes in between | A lag of 160-180 ms | About 60 ms, in a run with the first version |
| A crowd's phases follow the number of listeners in crowds, not of all listeners, and its batches are sorted apart from the others' | One scene of 0.4 ms for each mix, if a core has a few such listeners beside many others (computed) | At most two scenes in 20 ms. Unit tests only |

A client's age of a frame can now be 2 ms wrong instead of 1, because a scene ignores a drift of up to 0.4 ms.

## Results

**No run has passed.** In calm periods the cheer fits, but every run met a slowdown of the host, which caused refusals and some lost near voices.

| `plaza` of 4,000 on 16 threads, one run each | Steal (%) | Delivered (%) | Refused (%) | `pair_gap` |
|---|---|---|---|---|
| Before (invalid) | 1.2 | 19 | 72 | 22,757 |
| The first two changes (invalid) | 5.3 | 41 | 48 | 12,723 |
| All but the long skips, with a throttle of 200 ms. Its crowd had 1,480 voices, on 10.6 cores | 0.0 | 44 | 56 | 157 |
| With the first frame shedder (invalid) | 4.6 | 21 | 61 | 36,262 |
| Skips of 140 ms. The product ran 1.5 times slower than usual, and scenes 2.7 times | 0.5 | 23 | 75 | 991 |
| As kept, with flat attachments; seed 2921 | 0.0 | 57 | 43 | 70 |

2,300 players on 8 threads, alternating, with the skips of 140 ms. A star marks an invalid run.

| Seed | Refused before (%) | After | `pair_gap` before | After |
|---|---|---|---|---|
| 2911 | 72* | 60 | 66 | 5,775 |
| 2912 | 51 | 9 | 291 | 124 |
| 2913 | 40* | 17* | 108 | 758 |

In a calm 0.8 s of seed 2912, all 1,100 voices were mixed, mostly at the full rate, with the threads 65% busy. The gaps of seed 2911 were 12 frames long: a skip of 140 ms
took so long that the next followed at once. So a skip now lasts at most 100 ms, and each listener gets its mixes before the next. That comparison was not repeated.
A forecast of the lag for 60 ms instead of 200 was in those runs too. It showed no gain and left less room before a skip, so it is withdrawn.

The crowd capacity stays at 3,333 for 16 threads, because no cheer of 4,000 has kept all near voices.

Simulated, before and after, without the last change to the skips: a `plaza` of 100 on 36 mixers, from seed 29300000. Of 20 seeds of `--random-faults`, two failed before and one of those after.
Of 20 of `--random-conditions`, the same four failed in both, with no new kind of violation. One of them had 257 gaps instead of 145.

## Wrong guesses

- We expected the product and the selection to matter, as in the benchmark. They are a third of the steady cheer, and played no part in the collapse.
- After a refusal, a mix should be cheap. In a long lag it cost five times as much for each scene as an unrefused one.
- One run lost three of four voices even after the cheer. We searched the voice table, but the cause was the new frame shedder, which followed the slowest of 16 cores. It now follows their mean.
- `PacketShortageTest.NoMixIsWrong/1500` failed once the listeners of a slot had another order. Seed 4 of the same faults has 56 old frames before and after this work: it is the known queue that passes for a route.
  The order outside crowds is as before again.

## Not built

| Design | Why |
|---|---|
| One scene for all cores | It points into each core's `VoiceTable`, whose timeline can differ after a late batch |
| A scene that persists across phases | It would save about 0.3 cores more (estimated), but a blend's two columns must be adjacent, and the start of a cheer would rebuild it anyway |
| Blocks packed by the shards | A shard's speakers are spread over the plaza. Unsorted blocks make the product 1.4 times as large, and their rounding too coarse |
| Groups that any core may claim | The slowdowns that caused the refusals hit all cores at once |
| Bounding boxes for blocks | About 0.15 cores (estimated) |
| Listing only the speakers who may be over budget | With players from five continents on one site, that is three of four |

## What a cheer costs a mixer with few of its listeners

A `plaza` of 2,100 over 12 sites, with two threads for each mixer, had 23% of steal time and collapsed. Its profile is that of the received frames: decoding 3.3 cores, the kernel 3.2, and about 4 for buffers and peer packets,
against under 1.5 for scenes and mixes. That is roughly 13 us for each frame and mixer, or 1.8 cores for 2,800 speakers, and no refusal reduces it. A listener adds only 0.002.
So on small mixers, a plaza belongs on as few of them as possible.
