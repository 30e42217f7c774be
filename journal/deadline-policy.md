# The deadline policy

## Problem

One site per locale (`min-sum`) misses over 40% of feasible pairs in a moving world. The starting
design labels a graph of (locale, cohort) shards by local search, and adds overrides afterwards.

Figures marked *evaluator* come from `placement_benchmark --latency rtt_ms.csv`: 20,000 players, 60 s,
seed 1, exact delays and a constant overhead. Those marked *simulator* come from
`localemix-loadtest --simulate` with 3,000 players. Misses are in percent. Both are simulations.

## Decision: decouple the listeners

With second uplinks and relays, a speaker's own site hardly matters. Giving every speaker unlimited
uplinks lowered misses only from 2.27 to 2.14 (evaluator, 38 ms), and the simulator attributes 0.01
to 0.07 to the path into the listener's site. So each listener has an independent cost per site, and
capacity makes a transportation problem with an exact solution. Local search on shards was not built
for this policy: it would approximate, on a coarser grain, what is now solved exactly. Shards and
overrides only encode the result.

## Each mechanism by itself (evaluator, 30 ms of overhead)

| Variant | Measured matrix: misses | Excess p99 (ms) | Site changes per listener-minute | Built-in model: misses | Excess p99 (ms) |
|---|---|---|---|---|---|
| `central` | 44.6 | 261 | 0.02 | 48.0 | 213 |
| `min-sum` | 40.8 | 218 | 1.69 | 41.9 | 212 |
| `nearest` | 6.00 | 72.6 | 0 | 9.98 | 81.1 |
| `nearest` and relays | 5.17 | 57.6 | 0 | 8.80 | 78.0 |
| `nearest` and second uplinks | 2.77 | 51.7 | 0 | 4.02 | 62.5 |
| `nearest` and both, or `deadline` with its overrides discarded | 2.42 | 45.0 | 0 | 3.45 | 59.1 |
| `deadline` sites with neither | 4.17 | 70.7 | 0.13 | 6.96 | 68.3 |
| **`deadline`** | **1.37** | **41.7** | **0.13** | **2.13** | **40.6** |
| without relays | 1.67 | 47.1 | 0.13 | 2.54 | 43.4 |
| without second uplinks | 3.48 | 57.6 | 0.13 | 5.95 | 67.0 |
| without lookahead | 1.69 | 43.1 | 0.15 | 2.41 | 43.6 |
| without the handover price | 1.38 | 41.7 | 0.54 | 2.19 | 40.6 |
| without the unfairness ramp | 1.34 | 43.9 | 0.13 | 1.91 | 48.0 |
| with its weight fixed at 0.45 | 1.44 | 39.5 | 0.13 | 1.98 | 42.3 |
| with the former square, weight 0.55, instead | 1.52 | 40.3 | 0.17 | 2.13 | 42.3 |
| with the former lateness ramp, to 117 ms | 1.41 | 41.8 | 0.14 | 2.19 | 40.7 |
| without the weight of best routes of 100-110 ms | 1.36 (at 110 ms: 3.28 for 3.15) | 41.7 | 0.12 | 2.12 | 40.6 |
| at 40 ms of overhead, with the ramp unchanged | 2.81 | 41.7 | 0.13 | 4.64 | 40.6 |

## The same for the first cost model (evaluator, 33 ms of overhead; the limit is 1.98)

| Variant | Misses | Excess p99 (ms) | Site changes per listener-minute |
|---|---|---|---|
| `central` | 45.9 | 260 | 0.02 |
| `min-sum` | 41.7 | 205 | 1.81 |
| `nearest` | 6.98 | 72.6 | 0 |
| `nearest` and relays | 6.14 | 57.6 | 0 |
| `nearest` and second uplinks | 3.22 | 51.1 | 0 |
| `nearest` and both | 2.87 | 45.0 | 0 |
| `deadline` sites with neither | 4.66 | 67.2 | 0.16 |
| **`deadline`** | **1.58** | **40.5** | **0.16** |
| without relays | 1.89 | 46.5 | 0.16 |
| without second uplinks | 3.97 | 55.1 | 0.16 |
| with its overrides discarded | 2.87 | 45.0 | 0 |
| without lookahead | 1.94 | 42.9 | 0.19 |
| without the handover price | 1.61 | 40.4 | 0.56 |
| without the fairness term | 1.62 | 45.9 | 0.15 |
| without the weight of best routes of 100-110 ms | 1.58 (at 110 ms: 3.99 for 3.84) | 40.6 | 0.15 |
| at 40 ms of overhead | 2.46 | 41.9 | 0.22 |

Free returns change no miss rate. After 10 minutes they left 300 overrides instead of 355 among
3,000 players.

## The fairness weight

The table above has a weight of 0.18. With the built-in model, that left the simulator's excess above
its goal of 45 ms, so the default became 0.55. It costs most where capacity is short.

| Weight | Simulator, built-in model, seed 2: excess, misses | Simulator, measured matrix, seed 2: misses | Evaluator: misses | Evaluator, `peak` with full sites: misses, handovers |
|---|---|---|---|---|
| 0.18 | 47.2, 2.12 | 1.52 | 1.58 | 1.36, 0.96 |
| 0.35 | 45.5, 2.22 | 1.52 | | |
| 0.55 | 44.8, 2.26 | 1.53 | 1.70 | 1.76, 1.13 |

A convex gain in the mixer's choice of second uplinks did not help: the excess was 48.2 ms.

### A ramp with an adaptive weight

The goal is a quantile, but the square also pays for savings far below 45 ms. A ramp just below 45 ms does
not. No fixed weight suited all worlds, though: seed 13 of the built-in model needs over 1, which the
measured matrix does not need. So the weight follows the share of unfair pairs, as a Lagrange multiplier would.
Evaluator, 3,000 players, misses and excess:

| Weight | Built-in, seed 2 | Built-in, seed 13 | Measured, seed 2 | Measured, seed 4 |
|---|---|---|---|---|
| 0.45 | 2.09, 42.7 | 2.45, 48.1 | 1.44, 37.8 | 1.81, 39.4 |
| 20, from 44 ms | 2.33, 42.4 | 2.69, 44.5 | | |
| For a share of 0.5% | 2.24, 41.7 | 2.59, 44.5 | 1.54, 37.0 | 1.96, 38.4 |
| 0.7% | 2.20, 41.7 | 2.58, 44.7 | 1.27, 39.4 | 1.67, 39.5 |
| 0.9% | 2.13, 42.4 | 2.44, 48.2 | 1.26, 39.5 | 1.55, 41.9 |

With 0.75%, the simulator's excess on seed 13 fell from 48.5 ms (weight 0.45) to 44.0, and its misses rose
from 2.66 to 2.71. That seed is within 1 ms of what any weight reaches, so a harder world will miss the goal.

## What did not help (evaluator, 38 ms, from 2.27)

| Idea | Misses |
|---|---|
| Discount pairs that are already late, by 0.5 or 0.2 | 2.27, 2.40 |
| Protect pairs that are now timely, by 2 or 4 | 2.34, 2.45 |
| Weigh passers-by less, mildly or strongly | 2.30, 2.55 |
| Double the weight of companions | 2.25 |
| A prior of random speakers from the whole world, weight 1 or 4 | 2.30, 2.48 |
| Wait for silence for 0, 5 or 20 s instead of 2 s | 2.41, 2.27, 2.27 |

Three, four or six lookaheads were no better than two. A cubic fairness term was no better than the
square. Costs computed without relays gave the same result as with them.

What helped was a sharp edge in the weight at the feasibility threshold: a ramp from 101 to 115 ms
gave 2.27, and a step with a low plateau 2.11.

## Wrong guesses

- I expected a limit near 0.9, as in a static world. Over 60 s it is near 2, because a listener meets
  many speakers and one late encounter spoils its pooled pairs. Over 5 s it is 1.0.
- I expected faster handovers to help. Free handovers without a wait gave 2.32: a pair misses if 1% of
  its frames are late, so serving two speakers in turn loses both.
- I assumed 38 ms of overhead. The simulator behaves like 33 ms or less. Moving the ramp from 108-114
  to 112-117 ms, with a lower plateau, took its misses from 2.03 to 1.73 (seed 1).

## A second search (evaluator, 30 ms, unfairness weight 0.25; from 1.38, and 1.94 on the built-in model)

| Idea | Misses |
|---|---|
| Double the weight of a neighbour who talks now | 1.40, 1.94 |
| The same, and discount one who is already late | 1.38, 1.92 |
| Remember each pair that was ever late, and sacrifice it first | 1.35, 1.88. Rejected: state for each pair, and it keeps a pair late on purpose |
| Weigh passers-by 0.6 | 1.40, 1.96 |
| Sum the pair costs instead of averaging them | 1.39, 1.92 |
| Four lookaheads, up to 12 s | 1.41, 1.95 |
| No fairness and no marginal pairs at all | 1.36, 1.91 |
| Second uplinks for savings from 0.5 ms instead of 4 (at 33 ms, from 1.71) | 1.68, for 19% more copies |
| Unlimited uplinks (the same) | 1.64 |

## Misses that are not conflicts (simulator, built-in model, seed 1: 0.47 of 2.47)

A dump of every late run showed that pairs at risk have 27 to 32 ms of overhead, of which 25 are fixed. A
budget of 152 ms would lower misses by 7 to 10%, so shorter slots and margins have little left to give.

| Cause | Share | Action |
|---|---|---|
| One copy and its repeat are lost, mostly at 6 to 10% loss | 0.14 | A second repeat from 2% loss: 0.04 |
| A handover interrupts speech | 0.08 | See [placement-recovery.md](placement-recovery.md) |
| The first two frames of a spurt meet a 20 ms mix | About 0.1 | None. Always mixing 10 ms costs about 20% more mixes |
| One slow frame among a speaker's first eight delays the next eight | About 0.03 | The first estimate's spread is at most 20 ms |
| A new uplink overtakes the frames on the old route, which are dropped | Small, but the likely cause of a `handover_gap_p99_ms` of 40 in three runs | The first frame waits for them. Without a bound on that wait, random fault seed 21543 had a gap of 2 s after a pause |

## What remains

`deadline` has 0.57 of the misses of `nearest-routed` in the evaluator, and 0.59 in the simulator
(0.63 on the built-in model). The goal is a half. The rest are
conflicts: no site serves all of a listener's feasible neighbours, and whoever is sacrificed may start to talk.
A handover on that first frame is 3 to 5 frames too late. Even with hindsight of who will talk, the best fixed
site for each listener misses 1.12, which is 0.47 of `nearest-routed`. Lower overhead helps both policies alike.

## Hosts that stall

On real processes (1,000 players on 12 mixers, 8 virtual cores with 1.5 to 5% of steal), `world` missed 2.4 to 2.9 against a limit of 1.24.
Conflicts were as in simulation. The rest were routes of 100 to 118 ms, which one stall takes over the budget. The listeners' median
overhead was 33 ms instead of 29.5. A temporary model of stalls in the simulator, 8% of the time and 2.5 ms on average, gives the same
median. Means of seeds 11 to 14 with it, 600 players; each row is on top of the last:

| Change | Measured matrix (limit 1.51) | Built-in model (2.16) | Handovers per listener-minute |
|---|---|---|---|
| None | 4.02 | 5.35 | 0.21 |
| 40% of the lateness on a ramp of 30 ms | 3.76 | 5.17 | 0.29 |
| Uplinks chosen for savings between 70 and 115 ms | 3.69 | 5.15 | 0.29 |
| Uplinks for savings from 1.6 ms instead of 4 | 3.43 | 4.88 | 0.29 |

The last row costs 10 to 13% more uplink copies (evaluator), so the default is 2 ms. On quiet hosts the long ramp gains nothing, and
with pauses or isolations it adds 0.2 to 0.3. So its share follows the median overhead, and is 0 in the simulator. One ramp of 14 ms,
a ramp that ends 3 ms earlier, and a quarter of the handover price each gained less (evaluator).
