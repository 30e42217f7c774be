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

## Unfit mixers

Six throttle schedules still failed. In the three that we traced, the mixer ran at 60-90% until a burst of speech, or stayed 80% busy
as an ingress and standby with no listener. Utilization cannot tell that from a crowd, which would overload each successor
in turn. Busy time divided by the modeled cost of the counted work can. Simulated:

| Version, cumulative | Schedules that fail |
|---|---|
| Before | 6 |
| A mixer four times as slow as its peers leaves every role | 3 |
| A client that has left a starved mixer resumes its voice repeats | 2 |

In one of the two, a handover coincides with the throttling of a whole site. The other has a route of 546 ms.
Stating a backlog to listeners that leave by handover was wrong: it stopped their repeats, and one run lost 41 to 83 frames instead of none.

## The calibration, reviewed

It assumed 32 voices for every listener, about 230 listeners a thread at the modeled cost, whatever the configured capacity.
The checker copied its formula. Removing it would bring back the loss after silent joins, so it now applies only beyond twice
the modeled cost. The busy development host measured 0.43 and 0.53.

## A shortage on every host

300 players on three mixers of one thread, all throttled, simulated with `--cpu-delay --seconds 8 --seed 3`.
Each cell has the delivered percentage, the p99 overhead in ms and the failovers.

| Version | 30% of the CPU | 22% | 15% | 10% |
|---|---|---|---|---|
| Skip at a lag of 200 ms | 97, 157, 133 | 98, 220, 0 | 57, 269, 330 | 34, 297, 24 |
| Omit the mixes of a rotating share of the listeners | 97, 78, 0 | 94, 108, 0 | 22, 235, 197 | 16, 254, 44 |
| Skip slots from 40 ms, once the lag has stayed over 60 ms | 98, 84, 0 | 95, 114, 0 | 49, 148, 160 | 33, 159, 32 |
| The same from 140 ms, with room offered only to standbys that fit (chosen) | 98, 157, 0 | 95, 190, 0 | 53, 149, 96 | 32, 158, 0 |

Omitting listeners saves no decoding, and replaces each mix with a keepalive. Starting at 60 ms lost 0.6% in a burst that the
mixer would have caught up with. All but the first row also restrict the failovers that a mixer asks for: the geometric fall of the
capacity had turned a shortage of 8% into a capacity of 22 for 234 listeners. Skipped time is `incomplete`, because a refusal may not cover the nearest 32 voices.
