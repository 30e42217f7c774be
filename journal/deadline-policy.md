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

## Each mechanism by itself (evaluator, 33 ms of overhead; the limit is 1.98)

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
its goal of 45 ms, so the default is 0.55. It costs most where capacity is short.

| Weight | Simulator, built-in model, seed 2: excess, misses | Simulator, measured matrix, seed 2: misses | Evaluator: misses | Evaluator, `peak` with full sites: misses, handovers |
|---|---|---|---|---|
| 0.18 | 47.2, 2.12 | 1.52 | 1.58 | 1.36, 0.96 |
| 0.35 | 45.5, 2.22 | 1.52 | | |
| 0.55 | 44.8, 2.26 | 1.53 | 1.70 | 1.76, 1.13 |

A convex gain in the mixer's choice of second uplinks did not help: the excess was 48.2 ms.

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

## What remains

Counting only frames that were late while no site could serve all of the listener's feasible
neighbours leaves 1.81 of 2.12 (evaluator). So `deadline` has 0.54 (seed 2) to 0.65 (seed 1) of the
misses of `nearest-routed` in the simulator, and none of the variants above reached a half.
