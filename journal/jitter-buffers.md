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

## Not built

- Announcing silent players to nearby listeners' mixers would avoid that event. But the mix length would then tell a client
  that a silent player is near. A weaker signal remains: a speaker's margin shrinks if a marginal listener on the same mixer is near.
- Frames that start inside a mix would make all changes of length and all handovers exact. Every frame would then have
  the longest wait, and the kernel two columns for each speaker. As it is, a handover during 10 or 5 ms mixes can cut a frame.
- Resampling at the mixer. A sound with no pause or quiet frame uses up a 10 ms margin in 100 s at 100 ppm of drift, and then has one glitch.
