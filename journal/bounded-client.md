# A client whose work is bounded

## Problem

With 48 busy mixers, a pause of all for 300 ms started a storm that never ended: three times the links and packets. Seven detectors
(`IsThrottled`, `IsNetworkSaturated`, `HasRecentCongestion`, `HasSharedQueue`, and the uses of `IsBacklogged`, `IsStarved` and
`IsFailingRepeatedly` that throttled) each noticed one symptom, after the extra work had been caused.

## Design

- At most five links, and one `PacketScheduler` with six classes ([the manual](../docs/client-budget.md)). The throttle and its four
  detectors are gone. Three predicates remain under new names, because they choose mixers: `IsOverloaded`, `IsFailing`, `IsSearching`.
- A failover needs the standby's answer. A holder that resumes keeps its token. False alarms lengthen the timeouts.
- A search probes 40 addresses a second, and attaches only to those that answer.

The detectors' triggers are replayed by `SaturatedClusterTest`, `MixerLinkSaturationTest`, `BacklogTest`,
`ClientOfUnstableMixersLimitsItsPolling` and `IdleLinksKeepTheirRateBehindAStandingQueue`.

## Results

One run each. The changes were built together, so only those in the next section have figures of their own.

Simulated: `--cpu-delay --players 2000 --mixers-per-site 4 --threads-per-mixer 1 --capacity 60 --cost-scale 6`, all mixers paused at 6 s.

| Client, pause | Pairs missed in each second from the pause (%) | Delivered (%) | Peak ratio | Most links, packets a second |
|---|---|---|---|---|
| Old, 300 ms | 98, 92, 83, 75, 73, 69, 69, 69 (before: 9) | 95.31 | 2.17 | 20, 797 |
| First version, 300 ms | 62, 16, 10, 10, 8, 6, 8, 8 (before: 5) | 99.99 | 1.67 | 5, 380 |
| First version, 1.5 s | 84, 47, 16, 10, 9, 9, 10 (from its end) | 99.23 | 1.77 | 6, 380 |

The 6 came from a build that was never committed, and was not traced. No later run had more than 5.

Measured: 350 players on 48 mixers, which share three cores at about 77% before the pause.

| Build, pause | Valid | Missed before, in the last 5 s (%) | Failovers | Handovers | Clients' packets a second afterwards | Most links, packets a second | Delivered (%) |
|---|---|---|---|---|---|---|---|
| Old, 300 ms | Yes | 0-3, 79-97 | 2,063 | 2,580 | 53,000, from 17,000 | 21, 801 | 90.8 |
| First version, 300 ms | Yes | 2-25, 67-86 | 1,813 | 2,717 | 28,000, from 16,000 | 5, 360 | 91.9 |
| Second version, 300 ms | No, 16% steal | 5-16, 85-97 | 815 | 1,767 | 25,000 | 5, 360 | 89.3 |
| The same with the bounded peers, 300 ms | Yes | 5-21, 70-85 | 819 | 2,072 | 26,000, from 16,000 | 5, 360 | 95.0 |
| The same, 1.5 s | Yes | 1-9, 66-85 | 774 | 1,592 | 25,000, from 15,000 | 5, 360 | 93.3 |

The peak ratios of the last two were 1.95 and 2.55. **No real run recovered.** In the second version the failovers fade from about 200 a
second to 3 to 45. The mixers then stay saturated by 100 to 230 handovers a second, which they ask for while their measured capacities
fall by 40%. Each costs the client a successor, a standby and second uplinks. A pause also makes every holder plan another standby.

**The first version recovered in simulation and not on real processes**, as the prototype had. Its packets were bounded, but each
client still failed over every 2 s. A simulated mixer has its own core, so all stall together. Sixteen real ones share a core and stall
in turns, so some standby always had evidence. Each failover then cleared the false alarms and started a search with short leases.
In the second version, a replaced holder that answers again counts as two false alarms, a standby that has stalled in the last 5 s replaces no slow holder,
and a client leaves a slow holder at most twice in a row and then once in 10 s.

`city-loss`, 2,000 players, seed 7101 (simulated, first version):

| | Old | New |
|---|---|---|
| Failover gap p99, maximum (ms) | 507, 531 | 498, 507 |
| Datagrams per player-second | 165.1 | 152.3 |
| Packets of idle links, up and down | 9.5, 11.6 | 3.6, 6.0 |
| Most links, packets a second | 10, 607 | 5, 380 |
| `pair_miss_percent`, glitches a minute | 2.05, 1.21 | 2.71, 1.78 |

On 36 hosts with 30,000 players (measured, one run each, other changes included), the gap at p99 rose from 505 to 752 ms, with an equal
median. Its mixers stalled often, so the allowance for false alarms is the likely cause.

The table's last row is a cost that was not traced. Most of the misses are in the seconds after the failure. The suspects are second uplinks
that wait for a free link or for the flight window.

Seeds 710000 to 710149, old and first version: `--random-faults` failed 0 and 0, `--random-conditions` 3 and 3. Two of those seeds are
the same. The new one, 710059, has a pair at 151 ms without a notice.

## What failed

| Attempt | Result | Instead |
|---|---|---|
| Evidence for every standby | A satellite player's gap rose to 1,455 ms, against a limit of 1,100 | None is needed beyond 200 ms of round trip, until false alarms repeat |
| The access link's jitter bound as the threshold of a queue; a constant lossy delay is a route after 5 s | A full queue raised that bound and then passed for a route. Repeats returned, and 5 of the 10 cases of `SaturatedClusterTest` never recovered | The mean difference of consecutive samples; no route above 12% of loss |
| A fixed budget for recovery packets | Behind a full queue, handshakes and probes reached 55 a second for each client, beside a normal total of 30 | Congestion lowers it to a fifth |
| Reports as early packets | Up to 24 a second for each client while the delays varied | They wait for a regular packet |
| The previous frame rides along whenever 112 kbit/s allow | On a link of 128 kbit/s the queue drained so slowly that it passed for a route: gaps of 0.9 to 2.3 s | Not while a queue stands without loss |
| A successor stays essential behind a queue | With voice to one and poses to the other, a link of 128 kbit/s never drained: a gap of 14 s | While the player speaks, only the holder is, which leaves 1.8 s at a round trip of 300 ms (open) |
| The same for silent clients too | `SaturatedClusterTest` at 110% and 100 ms recovered in time at 1 of 3 start offsets, and at 2 of 3 before | For speakers only: 6 of 6 |
| Handovers resume at random times after congestion | That test recovered in time at 1 of 6 offsets | They resume when the queue has drained |
| A handover directly after the holder's isolation | A restarted successor had not yet asked what the player had missed, and reported 10 to 12 s as incomplete at 4 of 6 start offsets. The old client's blind links had hidden that race | It waits 1.5 s |

Separate repeats of a voice frame stay, as the lowest class, although the plan was to drop them. [They repair](uplink-copies.md) the loss
that a frame in the next packet repairs 20 ms too late. Dropping them was not measured again.

## Not done

Probes keep their rate, 2.6 a second, and a join sends as many as before. Listeners return to their own site no sooner than before.
