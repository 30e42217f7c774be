# Jitter buffers: margins from spare delay

## Problem

`world` had 2.6 glitches per minute in simulation, and 12 on real processes. Both buffers kept about 1 ms of
margin, whatever a pair could spare, and moved whenever their estimate did. Splitting each step of delay in
`playout.csv` into the mixer's and the client's part gave, of 2.45: the client shrinking 0.5 and growing 0.5, the
mixer growing 0.75 and shrinking 0.5, and route changes 0.2.

All figures below are simulated: `localemix-loadtest --simulate --scenario world --players 600 --load-threads 1`
with a measured latency matrix. The host was too busy for runs on real processes.

## Design

- One `DelayEstimator`. The *required* delay is the second highest of the 250 ms maxima of 4 s. That is about
  the p99, so a thinner buffer would not save a pair. The *preferred* delay adds 11 ms, or covers stalls that recur.
- A histogram of packets with exponential forgetting was rejected on paper. To return within 5 s of heavy jitter at a
  quantile of 99.5%, it needs a time constant of 0.75 s, and then forgets stalls that are 2 s apart. Ours counts how
  often the maximum *rose through* each depth. Heavy jitter counts once, so the half-life can be 22 s.
- Margins and the wait for a mix may fill a pair's delay up to 135 ms, or add 9 ms to a marginal pair, and never take it
  over 150 ms. Pairs beyond 157 ms get full margins. Each summary tells the client how much the mixer has used.

## Steps

40 s, means of seeds 1 to 3. Our own count merges a listener's simultaneous steps and leaves out absent frames;
the checker counts each pair's. Other changes to the product came between the rows.

| Change | Own count | `glitches_per_minute` |
|---|---|---|
| Old buffers | 2.45 (two seeds) | 2.35 |
| Estimator, margins, resampling, and deferred changes of mix length | 1.89 | |
| Margins from the base delay; the reorder buffer stops waiting at the play time | 0.72 | 1.04 |
| No splice for overhead alone | 0.65 | 0.86 |
| The first mixer's estimate of the uplink in each frame; no splice for a mere drop of the margin | 0.32 | 0.50 |

- We expected margins to do most of the work. The largest single cause, 0.8, was the reorder buffer: after a lost mix it
  waited 3 ms for it, which made the next mix late.
- Half of the spurts meet a buffer that has never seen the speaker. Late first frames cost 0.13, and 0.01 with the uplink's estimate.
- A threshold of 10 ms for splices, beside a margin of 10.25 ms, spliced at every first marginal pair.
- A tone still clicked at handovers with a contiguous timeline. The successor's Opus decoder started without the previous
  frames. It now decodes six first.
- A stall that spans two intervals, a detour of a second, and two outages within 4 s each looked like recurring
  jitter. In fault sweeps, buffers then stayed up to 450 ms too deep. Hence the rule for neighbouring intervals, the
  detection of slower routes, and the bounds `max_depth` and `max_mixer_margin`.

## Glitches against missed pairs

60 s, means of seeds 1 to 4. One seed's `pair_miss_percent` differs from the old buffers' by -0.02 to +0.39 in the chosen setting.

| A margin or a long wait is spliced out | `glitches_per_minute` | `pair_miss_percent` | At 110 ms | `marginal_overhead_p99_ms` | `overhead_p99_ms` |
|---|---|---|---|---|---|
| Old buffers | 2.57 | 1.42 | 3.76 | 39.2 | 46.2 |
| Beyond 10 ms for any marginal pair | 1.16 | 1.60 | 4.39 | 45.1 | 64.4 |
| Over the budget, best routes to 112 ms | 0.95 | 1.62 | 4.24 | 49.8 | 64.6 |
| **Over the budget, best routes to 103 ms** | 0.66 | 1.59 | 4.93 | 52.1 | 64.6 |
| The same with margins of 4 ms, which do not cover a host stall | 0.54 | 1.53 | 4.70 | 47.6 | 52.3 |
| Never | 0.33 | 2.64 | 6.52 | 54.6 | 64.6 |

No setting has both 0.3 glitches and a marginal overhead within 3 ms. One event decides both: a listener's first
marginal spurt starts while another voice plays. Audio up to 17.5 ms of mix and 10 ms of margin ahead is then already
sent. Either a splice removes that, or the spurt keeps it while resampling removes 5 ms a second. Such first spurts
were 80% of the marginal frames with over 42 ms of overhead. We splice only where that saves a feasible pair.

We guessed that longer runs would dilute that event. They do not: 300 players for 180 s, seed 1, have 0.56 glitches and 53.5 ms.

With the bounds on depth and the handover of several speakers added, the chosen setting has 0.65 glitches, 1.55% missed
(4.96% at 110 ms), and overheads of 52.1 and 64.7 ms.

## Wi-Fi

`--scenario wifi`, 60 s, seed 1. The new row includes the client's pacing of microphone blocks.

| Buffers | `glitches_per_minute` | `pair_miss_percent` | `marginal_overhead_p99_ms` | `overhead_p99_ms` |
|---|---|---|---|---|
| Old | 82.7 | 0.31 | 29.75 | 30.5 |
| New | 14.6 | 0.31 | 35.0 | 50.0 |

Before the pacing, three quarters of the remaining steps were late packets. Keepalives sample a stall only every 50 ms,
which probably makes the estimate too low when a spurt starts.

## Early short mixes, and smaller margins

60 s, means of seeds 1 to 4. Of 0.73 glitches, the client's splices were 0.22, the mixer's 0.13, the listener's handovers 0.14,
changes to a slower path 0.13, absent frames 0.07 and late frames 0.04.

| Design | Glitches | Missed % | Marginal overhead | Mixer packets to a player, per second |
|---|---|---|---|---|
| Before | 0.73 | 1.69 | 51.9 | 53.2 |
| A spurt keeps the uplinks that its plan drops (as in all rows below) | 0.63 | 1.61 | 52.3 | |
| 10 ms mixes wherever a site is 75 ms away, and a client margin of 5.75 ms during short mixes | 0.46 | 1.54 | 46.2 | 59.8 |
| The same without 5 ms mixes | 0.44 | 1.76 | 46.3 | |
| The same with a margin of 3.75 ms, and 30 ms more excess before a splice | 0.40 | 1.54 | 46.0 | |
| The same margin, and 1.5 ms less for marginal pairs; by mistake that went below 0 | 1.57 | 1.53 | 46.0 | |
| **bc9b051**, which has other changes too | 0.71 | 1.51 | 52.8 | |
| bc9b051 with `anticipates_marginal_pairs` | 0.48 | 1.43 | 46.3 | |

- We expected early short mixes to double the packets. But two thirds of the mixed time already had short ones. In the cost model,
  `players_per_core` falls by 2.5%. That was not measured on real processes, so the switch is off.
- The margin of 3.75 ms does not cover a packet that is 5 ms late.
- We guessed that the client's margin decides the remaining marginal overhead. It does not: 2 ms less margin gained 0.2 ms. Most
  spurts of that tail keep a constant excess, which points to the mixer's buffer.
- About 0.14 glitches are a frame whose fastest copy was lost on the uplink, while another copy was slower or served other sites.
  Listeners' handovers during speech add 0.12. Buffers can remove neither, so 0.3 is out of their reach.

## Host noise

A temporary patch stalled each simulated server for 4% of the time, in stalls of 2.5 ms on average. 800 players, 40 s, seeds 51 to 54.

| Required delay, and further changes | Missed % | Glitches |
|---|---|---|
| 07f085e | 2.38 | |
| Second highest of 16 intervals | 3.87 | 23 |
| Fifth highest | 2.94 | 34 |
| Median | 2.88 | 46 |
| Fifth highest, and the second highest as far as the budget allows | 3.09 | 24.6 |
| The same with half of that for the client, and no margin on a late frame (not kept) | 3.04 | 24.8 |
| **With half for the client, and an exact return to the schedule after an underrun** | 2.88 | 23.5 |

The library used to resample the last 3 ms of a catch-up, which kept pairs at 150 to 151 ms for half a second. With rare stalls, one
of 1 to 10 ms in 10 s on each server, early short mixes and a margin of 3.75 ms gained little: 0.98 glitches against 1.03. One more
slot at the mixer gave 0.95, but missed 0.6 points more at 110 ms.

The fifth highest costs `wifi` (600 players, seed 1): 23.7 glitches against 15.0. Using it only up to a depth of 22 ms gives 20.3.

## Real processes

3,000 Opus players on 32 cores, seeds 51 to 53, with 07f085e and 717cd89 run alternately. Each commit used its own checker, and only the
newer bots include the library's capture and playout timing. No run had a violation.

| | `world`, 07f085e | 717cd89 | `city-loss`, 07f085e | 717cd89 |
|---|---|---|---|---|
| Missed % | 2.15, 2.32, 2.26 | 2.35, 2.34, 2.36 | 4.07, 2.46, 4.13 | 4.33, 2.76, 4.50 |
| Marginal overhead | 42 to 43 | 55 to 56 | 42 to 44 | 56 to 59 |
| Glitches | | 5.3, 4.1, 3.2 | | 3.0, 2.7, 2.9 |
| Failover gap p99 | | | 453, 542, 485 | 478, 524, 650 |
| Players per core | 239, 251, 258 | 225, 233, 235 | 262, 254, 279 | 299, 283, 307 |
| Mbit/s between sites | 189 to 194 | 224 to 227 | 163 to 172 | 172 to 183 |

The simulated gain in `city-loss` did not appear on real processes.

## Cheers on noisy hosts

`plaza` with 350 Opus players at one site, on two mixers of two threads, measured on three hosts of 8 cores. Its cheer nearly
fills the mixers. In six pairs of runs, 07f085e missed 0 to 9% of the pairs (median 1.2) and cc09b90 5 to 37% (median 14); cc09b90 was worse
in five. Simulated with 500 players, both miss under 0.04%, and a profile showed no new hot spot.

We guessed that margins ignore the longer wait of a mixer without short mixes, and that a crowd's sample of pairs hides the
tightest. With both corrected, six runs missed 0 to 25%, and three unchanged ones between them 0.3, 0.4 and 77%. The runs with high
steal time were the worst, so the change showed no gain and was dropped.

## Handovers and short mixes

- A release now waits until the frames in progress are complete. Before, 5 of 12 handovers of a tone clicked.
- libopus lowers the level with each mix length that it conceals. With 5 ms mixes, bridges between two encoders that fade over 10, 7.5,
  5 and 2.5 ms clicked in 12, 12, 1 and 0 of 20 changes. Holding the concealment for longer made all of them click.

## Frames that seemed to arrive in time

159 of 43,000 seeds failed `pair_gap/arrived_in_time`. We suspected the buffer, and traced 54. In 38, the frame reached the mixer late or
never, mostly during a fault of a gateway or relay: the checker had inferred its arrival from its predecessor's sites. It now reads
arrivals on the simulated wire. In 16, the position was stale, just before a teleport or at the edge of the range, and the notice was
`incomplete`. The checker now computes that staleness. Of those seeds, three of `--random-conditions` still fail. In 10009583 and
10008606, the listener gets no mix for half a second; 10000679 was not traced.

A later sweep had 23 such seeds. [stale-frames.md](stale-frames.md) has the 16 that concern teleports. Two were a release to a throttled
successor. In conditions 50007257 the frame never took the route that the checker assumed: its speaker skipped that second uplink for three frames.

**Buffers that stayed too deep** (faults 50009163, 50018158, 50027784; probably conditions 50008650). After a detour ended, frames waited 110 to
240 ms, until the pair had separated or the client's deadline had passed. A detour of three intervals counted as recurring jitter for 2 s. One that began
after a stream's first interval was not recognised as a route at all. The estimator now leaves out a whole excursion once it has ended. Without
its two edge intervals, the buffer shrank in two stages and kept a few milliseconds. The first 0.5 s after a faster route remain exposed.

**Mixes that the client skipped** (`wifi`, 3,000 players, seed 51, both cases). We suspected the mixer, but it had mixed both frames. Jitter let a 5 ms mix pass
just before a stall that held its predecessor. The trace of `wifi` with 300 players, 30 s and seed 51 reproduces that once every `jitter_ms` is 6 to 19.

| The client waits until a mix arrives that cannot have overtaken the missing one | `pair_gap` | Glitches |
|---|---|---|
| Never | 6 | 14.3 |
| On links whose delays vary by more than their reordering explains | 2 | 15.7 |
| **On links that have reordered in the last minute** | 0 | 15.7 |

With these and the teleport changes together (600 players, 40 s, seed 1), `world` has 0.745 glitches against 0.750, and `wifi` 20.7 against 20.6.
Missed pairs do not change.

## Not built

- Announcing silent players to nearby listeners' mixers would avoid that event. But the mix length would then tell a client
  that a silent player is near. A weaker signal remains: a speaker's margin shrinks if a marginal listener on the same mixer is near.
- Frames that start inside a mix would make all changes of length and all handovers exact. Every frame would then have
  the longest wait, and the kernel two columns for each speaker. As it is, a handover during 10 or 5 ms mixes cuts a frame
  if several speakers' frames end in different mixes.
- Resampling at the mixer. A sound with no pause or quiet frame uses up a 10 ms margin in 100 s at 100 ppm of drift, and then has one glitch.
