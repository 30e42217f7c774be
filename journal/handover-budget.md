# Measured capacity, and a budget for handovers

## Problem

With 200,000 players, a listener had 3.3 handovers a minute (measured), where the goal is 1. Mixers ran saturated beside idle ones, and 20% of the listeners were not on their owner.

A temporary log at each release gave the causes in a simulated `city-loss` (4,000 players, 24 mixers, `--capacity 330 --cost-scale 1.9`, seed 5101, the joins included):

| Cause | Handovers |
|---|---|
| The solver chose another site | 808 |
| The packer chose another mixer | 338 |
| A join reached a mixer or site that did not own it | 391 |
| The return after a failover | 210 |
| Travel | 181 |

The simulator has neither slow hosts nor noisy delays, and had only 0.7 a minute. A real run on this machine collapsed under steal. So `placement_benchmark` got a model of the mixers:
utilization from listeners, voices and pairs, grants, slow hosts and noisy delays. Its constants are rough fits, and its queue delay of 2 ms times u / (1 - u) is a guess. It showed:

- The solver filled a site to 1.2 times what its mixers grant, so orders hung and the wrong listeners got the room.
- A capacity fell only at saturation and rose at once.
- The ramp for a site's inflow was a limit of the transportation problem. So it had a price, and evicted the site's own listeners.
- The packer counted the listeners of a hypothetical failover. A site at 36% looked full, and was repacked for any noise of 4%.
- A mixer redirected a listener at once when noise changed its cohort.

## Steps

All figures are from that model: 60,000 players, 72 mixers, 24 s, seed 7, one run each. `light`, `full` and `saturated` are `city-loss` with `--capacity` and `--saturation` of 3000 and 3600, 1500 and 2600, and 1500 and 1500.
`peak` has 3000 and 2800. All add `--slow-host-share 0.08 --delay-noise-ms 8 --overhead-ms 38`. Each cell has handovers a minute, missed pairs (%), and listener time on saturated mixers (%).

| Step, cumulative | `light` | `full` | `saturated` | `peak` |
|---|---|---|---|---|
| Before | 1.18, 8.8, 0.6 | 1.02, 15.4, 2.7 | 1.32, 42.8, 9.2 | 1.42, 35.0, 15.8 |
| Capacity from the filtered utilization, true site limits, a price for busy sites, a budget | 1.22, 8.5, 0.3 | 1.20, 14.1, 0.6 | 1.20, 34.4, 2.7 | 1.51, 29.5, 1.9 |
| The ramp moves into the limiter; a high gain is exempt. **The model's joins changed too** | 1.55, 7.6, 0.3 | 1.34, 14.7, 1.1 | 1.34, 37.2, 3.9 | 1.53, 30.5, 6.0 |
| A balancer for ordinary regions, without the failover's listeners | 1.46, 7.4, 0.3 | 1.34, 14.7, 1.2 | 1.28, 37.9, 3.6 | 1.46, 29.8, 5.2 |
| A move to the cohort's site counts against the budget too | 1.17, 7.7, 0.3 | 1.19, 15.1, 1.0 | 1.24, 38.0, 3.4 | 1.32, 29.0, 5.2 |

So the model shows less saturation and fewer misses, but hardly fewer handovers: it never had the storms of real hosts. Travel is 0.25 a minute, and the return of a site up to 0.5 in so short a run.

**On real hosts**, `city-loss` then had 110,000 handovers instead of 267,000, and 94% on their owner instead of 81%. That is one invalid run each, and the mixers had become much cheaper too.

## What failed

- **A budget for every move.** After the joins had overflowed, Europe stayed at 45% utilization, and `peak` missed 39%.
- **A state for refilling sites**, with a lower price. The exemption by gain replaced it.
- **Higher thresholds in the old packer.** A late mixer's capacity was the residual of its site's, so 10% of noise swung it from empty to full.
- **An inflow limit relative to the measured capacity.** An empty site measures little, so a restarted one had 2,000 of its 38,000 listeners after 6 s on real hosts, and `ListenersReturnToAMixerThatRestartsUnderLoad` failed. It follows the configured capacity again, which that test confirms.
- **A dwell after every change of cohort.** Recovery from a slower link took 9 s. Only a change within 20 ms waits now.
- **Balancing by the share that joins may fill**, in two forms, for `RegionalShiftTest`. What helped was the mixer's own report that it has no room for joins. That test has 94 pairs, and one miss fails it.
- **Referrals weighted by room, and late joins sent to the most room**, for one join of 2.2 s in `JoinsReachDistantMixersWhileTheNearOnesAreFull`. Neither changed it. It passed after another change to referrals, and seed 3 had failed before.
