# Missed pairs around pauses and isolations

## Problem

After [the first changes](misses-under-faults.md), a site isolated every 5 s still cost 4.7% of the pairs, against a limit of 1.2.
Figures are simulated, in percent: 600 players for 40 s, a measured matrix, and `benchmarks/policies/faults/isolations.csv`.
A temporary dump of each missed pair, with its routes through every site, gave these causes:

| Cause | Missed |
|---|---|
| The listener was still on its standby after the recovery, for 1.4 to 8 s | 1.8 |
| Conflicts, as without faults | 0.9 |
| The isolated site was a relay or second uplink of two other sites' players | 0.65 |
| A speaker's first frames after its failover, before its new second uplinks | 0.35 |

## Each change

Means of seeds 11 to 16, with about 0.1 of noise. Each row is on top of the last.

| Change | Missed | Failover gap p99 (ms) | Handovers per listener-minute |
|---|---|---|---|
| None | 4.67 | 642-750 | 0.91 |
| A direct copy of each relayed frame, and clients keep a lost site's delay | 4.23 | 650-744 | 0.93 |
| Holders return listeners themselves, and act on an isolation at once instead of every 100 ms | 4.03 | 610-725 | 1.03 |
| Clients prepare the standby while the isolation is being confirmed | 3.89 | 526-648 | 1.00 |
| The return goes to the previous holder | 3.75 | 526-648 | 1.05 |
| The client keeps that mixer subscribed | 3.60 | 530-653 | 1.16 |
| The return waits only 300 ms for a pause | 3.33 | 526-653 | 1.33 |

- **The direct copy** alone gains 0.6 with isolations and 0.45 with pauses (seeds 11 to 13), for 10 to 14% more traffic between sites.
  On real processes with 1,000 players, the mixers took 2.0 cores with and without it.
- **The controller is often a victim of the same fault.** An isolated site takes an etcd member or a leader with it, and a new leader warms up.
- **The short wait** costs 0.7 glitches a minute, and 0.15 more missed pairs with pauses.

## What did not help

| Idea | Result |
|---|---|
| A solve as soon as a site reports again | 4.28 instead of 3.83 (seeds 11 to 13). Some of the site's links are not yet measured then |
| New plans as soon as the roster changes | 3.90 instead of 3.74 |
| A probation for every returning mixer | 3.90 instead of 3.95 |
| Keeping the first successor when the map names another in its site | 3.90 instead of 3.99, but 0.35 more handovers a minute |
| Second uplinks serve all sites during a failover | No change: most of these speakers have none |
| A new listener cuts the speakers' buffer margins at once | No change |
| No handover waits for a pause | No change, and 2.77 instead of 2.23 with pauses |
| The lowest fairness weight | 0.3 less, but 5 ms more excess |
| A release that is sent ahead of the last mix | Not built. The successor can bound the holder's clock only by a stamp's arrival, so it would still have to wait for the travel time. Anything sooner assumes a minimum delay, on which exclusivity must not depend |

## What remains

1.2 of the 3.3 are pairs that miss by their frames of the first 300 ms after a recovery. They are infeasible during the
isolation, and the limit moves them at the instant of the recovery, before any packet could show it. Withholding late
frames inside the failover gap would hide some of them from the metric, and help no listener.
