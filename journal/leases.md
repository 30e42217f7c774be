# Leases, handover and their timers

## Problem

One emitter for each listener, a complete mix 600 ms after losing a site, and handovers that cost no
pair its p99. etcd cannot arbitrate: it needs over a second to accept a write after losing its leader.
So the listener's client grants the lease. Figures are simulated unless marked: `world`, 3,000 players,
24 mixers, 60 s, the measured latency matrix.

## Lease length

The gap is the lease, plus the round trip to the standby, plus one mix. With a packet every 40 ms each
way, a lease needs the round trip + 80 ms with no loss, and 40 ms more for each consecutive loss.

| Option | Result |
|---|---|
| Round trip + 250 ms for everybody | Not built: by the sum above it adds 80 ms to every gap |
| Round trip + 170 ms, plus up to 200 ms by measured loss | `city-loss` gap p99 489 and 514 ms on two seeds. Chosen |
| Send the standby its grant early, with a start time | Dropped on paper. Without assuming symmetric delay, the safe start time is exactly when the late grant would arrive |

A short lease is affordable because a lapse is cheap: the mixer keeps its cursors and mixes the backlog
when the next grant arrives.

## Handover

A release carries a cursor for each speaker, and the successor mixes the backlog. Nothing is lost, but
between sites the backlog is late, and two late frames decide the p99 of a short encounter.

| Longest wait for silence | `pair_miss_percent`, seeds 1-3 | Of that, near a handover | `on_owner_percent` |
|---|---|---|---|
| 2 s | 1.94, 1.68, 1.65 | 0.23, 0.18, 0.15 | 98.6-98.9 |
| 8 s | 1.81, 1.55, 1.53 | 0.07, 0.05, 0.05 | 98.3-98.7 |
| 10 s, but 1 s after a join, teleport or route change | 1.43 (seed 3, with other changes) | 0.03 | 98.9 |

A long wait alone would break the 5 s recovery after a teleport or a link change, hence the last row.

## Wrong guesses

- The first comment on `LeaseGrantor` said that it was safe whatever its caller did. The random test
  found two emitters at its second seed: asking the holder of a *superseded* token to release activates
  a successor beside the current holder. The coordinator never did that. It is now part of rule 4.
- The client's copy of a release held the cursors in the clear. They name speakers up to 60 m away,
  blocked ones too. They are now sealed.
- An isolated mixer named its listeners' successors. It cannot know who is alive, and one listener waited
  3.2 s on a dead choice. The client now offers its own standby.
- Following a shard's owner at once, without the 2 s dwell, looked fairer to `min-sum`. Its handovers rose from
  1.8 to 2.8 per listener-minute and its misses from 42.3% to 44.3% (measured, 2,000 players). Reverted.
- A mixer that got SIGTERM told only the controller, so peers kept naming it as standby.

## Second faults at 300 to 400 ms of round trip, and the limit of rule 12

Figures are simulated, from the two `LeaseScriptTest.Distant*` scripts.

| Change | Gap |
|---|---|
| Short leases for a distant holder that resumes | 749 to 650 ms |
| Fail over from an isolated holder while the standby passes `CanTakeOver` (rejected) | 2,043 to 1,883 ms, but one random seed went from 2.11 to 2.49 s. A new link is silent for a round trip after its handshake, so renewals kept resuming |
| The same while the standby is merely usable | 2,043 to 1,481 ms |

A join followed by a holder's failure at 340 to 360 ms still takes 2.39 s. Most of it is the start wait, a short lease and two round trips.

Rule 12 first added half the round trip from 200 ms on, so any slower uplink could outlast the start wait. It now
adds only the excess over 400 ms, which leaves uplinks of over 400 ms. A longer start wait would cover those too, but
lengthens every join, including the ones above. It was not built.
