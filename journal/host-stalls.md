# Missed pairs on hosts that stall

## Problem

On virtual hosts, 11% of the pairs missed with 10,000 players and 29% with 36,000, mostly with the cause `overhead`. In a recorded run of 1,200 players with 17% of steal time, 45% of the long pairs
with routes up to 105 ms missed, and **half of those were late in over a sixth of their frames**. So the stalls themselves were only a part. Two stalls of over 22 ms in 4 s became *required* delay,
at the speaker's uplink, at its shard and at the client. The sum made the pair look hopeless, and a hopeless pair gets full margins.

## Method

The shared host lost 0 to 35% to steal from one minute to the next, so real runs could not compare two policies. A temporary patch made the simulator stall each server, and 12 groups of clients' links:
every 20 ms starts a stall with a probability `p`, of a Pareto length with the exponent 1.3.

| Model | Stalls | Resembles |
|---|---|---|
| A | `p` 0.5, from 1 to 30 ms | A host with 15% of steal time |
| B | `p` 0.015, from 1 to 70 ms. On every sixth host, `p` 0.06 from 8 ms | A few bad hosts |
| Light | `p` 0.02, from 1 to 4 ms, with `--cpu-delay` | A quiet host |

All figures are simulated, once each. A and B: `world`, 1,000 players on 12 mixers, 20 s, seed 2, whose limit is 1.54% and which misses 2.28% without stalls. `wifi` has 400 players.
Other changes to the product came in before the last two rows.

| Policy | A: missed (%), late frames (%), glitches | B | `wifi`: glitches |
|---|---|---|---|
| Before | 30.5, 10.2, 69 | 28.3, 9.4, 34 | 25 |
| Require only the median of the intervals' maxima | 24.8, 2.2, 82 | 24.8, 2.5, 38 | |
| Also no margin at any mixer | 19.7, 1.9, 98 | 21.1, 2.1, 45 | |
| Also the client cuts a late mix to a quarter; the library's timeline still kept half | 19.6, 1.9, 98 | 21.1, 2.1, 45 | |
| Require what stalls exceed for 2% of the time; the mixer reserves the client's stall depth | 20.4, 2.0, 84 | 22.0, 3.7, 37 | 42 |
| The same with twice the reserve | 20.4, 2.0, 90 | 20.5, 3.4, 38 | |
| The same with 0.6% of the time | 24.2, 5.6, 74 | 24.5, 6.5, 34 | 32 |
| 2%, and the stall depth makes a pair marginal, for 0.6 more datagrams | 17.4, 1.9, 82 | 21.6, 3.5, 36 | 40 |
| Require stalls that are alike, judged from the median; the reserve and marginal pairs as above | 23.2, 4.9, 79 | 23.8, 4.4, 38 | 32 |
| **The same, judged from the lowest maxima** | 20.9, 3.3, 78 | 22.5, 3.0, 37 | 32 |

The chosen policy misses a third or a fifth fewer pairs, and has a third of the late frames. **It costs glitches:** about a tenth more on noisy hosts, and a quarter more in `wifi`.
Sparse packets sample a Wi-Fi stall at a random depth, so after a silence it looks like a host's. The best row for misses would have cost `wifi` two thirds more.

A client gives up its margin as soon as it sees a late frame, but it cannot take back what the mixer has added. That asymmetry is why the mixer reserves the client's stalls, and not the reverse.

On real processes, `world` with 3,000 Opus players on 12 mixers and 16 cores, seed 30301, missed 23.1 and 14.2% with this policy, and 48.3% between those runs without it.
That proves nothing: the host was compiling, and the old version's run was invalid, with 8% of steal time against under 1%. No quiet host has measured the policy.

## Wrong guesses

- We expected misses to fall as much as late frames. A pair of 200 frames can afford two late ones, so one stall beyond its slack is a miss. Even without any margin in any buffer, a third model missed 18% instead of 26%.
- The median as the required delay cost a quiet world 0.26 glitches a minute. The upper quartile, capped at 2 ms above the median, costs none.
- Giving the client all of the spare time for its stalls missed 2.6 points more in A.
- Passing the uplink's stalls to a spurt's first frames saved `wifi` one glitch of 41.

## Quiet hosts

1,500 players, 20 s: the light model with seed 4, and no stalls with seed 3. By weight, over three quarters of the missed pairs take a route over 122 ms, which no buffer can save.
A third of the light model's glitches were stalls of 2 to 3 ms at a client whose margin a tight pair had removed up to a minute earlier.

| Client | Light: missed (%), limit 1.03; glitches | No stalls: missed (%), limit 1.22; glitches |
|---|---|---|
| **Unchanged** | 1.30; 1.62 | 1.61; 0.82 |
| `StallMargin` learns from one late packet | 1.34; 1.68 | |
| 3 ms of margin wherever the budget allows | 1.29; 1.23 | 1.77; 0.77 |
| Exact splices | 1.24; 1.75 | 1.57; 0.88 |
| Both | 1.24; 1.45 | 1.57; 1.01 |

The margin alone missed more, because the library resampled every splice of up to 3 ms for half a second. With exact splices, a mix says that its splice is urgent.
**Neither was kept.** The margin breaks two tests of the margins around a tight pair. Exact splices are audible in 6 of the 12 cases of `MoveDuringShortMixesCausesNoGlitch`, for 0.05 points of misses.
The commit "Splice a margin out exactly when a pair needs the time" has them. They might pass if a lease's first mixes were exempt.

## What stands in the way

- With a network transit of 17 to 24 ms at p99 on three hops, a pair with under 30 ms of slack misses under any policy. `city-loss` with 200,000 players still missed 53% on such hosts, with an earlier form of this policy.
- Without stalls, 0.45 glitches a minute are frames that are late at the mixer, some of them in a spurt's second frame, and 0.22 are splices for a tight pair.

## The estimator's cost

It took 17 us for each player-second, mostly for uplinks that nobody buffers. It now computes the estimate when that is read, and skips the histogram of a stream without stalls: 9 us in a profile of 2,400 players.
