# Safe overload

## Problem

A mixer could lag by 400 ms and then mix by positions that an unread teleport had replaced. Failovers bypassed the capacity,
the last step of the overload ladder dropped near voices, and refusals were dated notices on a control channel that was
itself overloaded.

## Decision

- Each mix has a deadline from its positions, and states its own refusal.
- `SlotBudget` replaces the ladder and the stall detector. A stall slows one 40 ms window; too much work slows two.
- Costs are means: busy time divided by counted pairs, or by listeners. A mean overstates the marginal cost, so both
  estimates approach the limit from the safe side. A regression over several counters was not built: packets, mixes and pairs
  grow together, so its coefficients would be ill-conditioned.

## What was tried

Simulated, 12 single-threaded mixers, `--cpu-delay`, seed 1, one run each.

| Option | Result |
|---|---|
| A join reserves at its Hello | It attaches to several candidates, so mixers refused at 38 of 50 listeners: 2,218 unjustified refusals. It now reserves when it asks to be mixed, and is dismissed if that fails |
| A refused client repeats the ordinary join after 1 to 2 s | With 2,000 players at `--cost-scale 4`, over 144,000 refused Hellos in 16 s; mixers were 96% busy and delivered 73%. It now sends one Hello per retry |
| The measured capacity always limits joins | It is too low under a light load: 64 unjustified refusals with 550 players who fit. It now applies to joins from 75% utilization |
| The failover reserve is the count of standbys from the worst site | Standbys attach after the joins, so a surge filled every mixer: 121 to 129% of what fits without one of five sites was admitted. The reserve is now a fixed share, and standbys go where that share is free |

## Silent joins

With a configured capacity four times too high, nearly all of 1,000 players were admitted while nobody talked, and 83% was
delivered once they did. Each listener now reserves a whole mix, at costs scaled by a calibration: 36% are refused, and 99.94%
is delivered. The price: in a sparse `world` on five mixers, 27% of 900 gradual joins are admitted, where over 30% had run cleanly.

## A throttled mixer

13 random schedules in which a mixer keeps 1-2% of its CPU time, simulated. These seeds also guided the changes.

| Version, cumulative | Runs with `pair_gap` or `excess_loss` | Lowest delivered share (%) |
|---|---|---|
| Shed once the median utilization is 98% | 12 | 82.8 |
| The capacity falls by the engine's speed in each sample | 8 | 88.7 |
| A reserve of 2 / sqrt(listeners), and shedding from an eighth of excess | 3 | 92.8 |
| Fail over once under half of the listeners fit | 3 | 98.1 |

We first guessed that detection was the slow part. But the mixers ran at 85-95% for seconds, until a burst of speech filled
them. Handovers then took over 1 s, during which the mixer became slower still.

## Open

A saturated network does not recover in 12 s at 1.1 to 1.5 times the normal packet rate, nor at 1.75 times with a queue of
400 ms. That is no physical limit.
