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

## Deferred grants

Of 10,000 seeds of `--random-conditions`, 20 had a gap without emissions and 172 one labelled `limit_round_trip`: 186 different seeds.
All figures are simulated, and seeds are given as offsets from 50,000,000.

| Cause | Seeds |
|---|---|
| A second or third holder failed, and each cost two round trips | 583, 649, 860, 1927, 2322, 2453, 3051, 4081, 4629, 6713, 7569, 9823 |
| A join's first mixer failed or refused it, at the same cost | 1020, 5644, 6282, 8489, 9158 |
| One backlogged mixer throttled the client. It then tried one mixer at a time, or renewed a starved holder because the planned standby was unusable | 3499, 9647, 9733 |

The client bounded an expiry by the stamp's arrival, which is a downlink too late, and its next grant then took an uplink. The first
section dropped early grants because the client cannot do better. That overlooked the standby, which has stamps of the old holder
that crossed only the backbone.

| Cumulative | `no_emission` | `limit_round_trip` |
|---|---|---|
| Before | 20 | 172 |
| Deferred grants with one predecessor, for clients far from every mixer | 4 | 33 |
| A throttled client ranks its links. A distant one searches from its first failover, and joins at the first mixer that attaches | 2 | 27 |
| Three predecessors, because a pending handover adds one. The holder's round trip decides. Includes unrelated changes | 1 | 27 |

Those are the same 186 seeds, so changed timing accounts for some of the gain.

Granting early while the holder still emitted was a mistake: the client discarded five mixes in flight (crowd seed 2139). It now waits for
the failure timer too.

Not built: deferred grants for near holders, which would gain their short round trip and tolerate that much less of a pause. Nor
deriving the clock's ID from peer session IDs: those must differ for each link, or nonces repeat.

### Did physics force the gaps labelled `limit_round_trip`?

In a sample of 10, evenly spaced over the seeds with that one violation, it forced none. All 10 pass now. Times are in ms. The last column
runs to the first keepalive or mix under a new token, whereas the old gap ends at a required frame if there is one.

| Seed | Shortest round trip | Events | Old gap | First emission now |
|---|---|---|---|---|
| 55 | 726 | Pause, then a throttled replacement | 2,377 | 990 |
| 1345 | 457 | Kill, then a throttled replacement | 2,004 | 750 |
| 2565 | 738 | Throttle, then kill | 2,250 | 1,060 |
| 3573 | 589 | Two kills | 2,642 | 790, and as much for the second |
| 4293 | 653 | Two sites fail | 2,595 | 1,810 |
| 4966 | 525 | Two kills | 2,010 | 1,460 |
| 6374 | 692 | One kill | 2,155 | 960 |
| 7120 | 485 | Join, pause | 2,271 | 1,930 |
| 8238 | 563 | Two sites fail | 2,248 | 1,710 |
| 8978 | 570 | Join, kill | 2,500 | 1,920 |

### What remains

Nearly all remaining gaps last 2.0 to 2.6 s, where the longest traced one had lasted 4.9 s. A client learns of a failure half a round trip after it, and the answer to
its next grant takes a whole one. Only a mixer that took over without the client could avoid that, and it would need another arbiter.

| Seed | Shortest round trip | Evidence |
|---|---|---|
| 860 | 347, with up to 126 of jitter | Three successive holders fail, at 4,774, 5,517 and 6,226 ms. The gap is 2,111 ms |
| 4081 | 478 | Four successive holders fail: one is throttled and three are killed. The gap is 3,506 ms |
| 2453 | 610 | Three successive holders fail. The three grants' round trips alone add up to 1,979 ms |
| 1019 | 742 | A join's handshake, its grant to a mixer that has paused, and the next grant take 679 + 679 + 758 ms |
| 3048 | 756 | The failover takes 1,046 ms, but no site has positions under 378 ms old, and no required frame plays for another second |

Seeds 860 and 4081 are labelled `no_emission` when they fail: the checker knows holders only by their emissions, and most of those
never emitted. The rows were traced at different steps. Not all of the rest is physics. A distant join starts its handshakes only after
200 ms, and an isolated holder that is not new is left by a handover, in two round trips (seed 3019, at 671 ms).

## Closing rule 12

A lease must last an uplink delay after its grant is sent, and no party can measure one direction alone. A start wait of
808 ms therefore cannot cover every extended lease: either the next start waits longer, or the old holder is known to have stopped.
`ExtendedLeaseTest` shows two emitters without the fix, with an uplink of 900 ms.

| Option | Cost |
|---|---|
| A start wait of 1,162 ms | Every join takes 354 ms longer |
| No extension | No service beyond about 700 ms of round trip |
| Register each extended lease with most mixers, and ask most mixers at a join | A second lease protocol, a further round trip in a distant join, and no service for distant players in a minority. Not built |
| Bound the extension at 1,150 ms, and wait for it unless every mixer has acknowledged the login (chosen) | Joins take up to 354 ms longer while a mixer is unreachable. The longest round trip that is served falls from about 1.4 s to 1.06 s (calculated) |

With a bound of 1,200 ms, the satellite script joined in 1,918 ms while a site was down, over its limit of 1,900.

The acknowledgement is that of the reliable announcement, so there is no new message. The reply to a Hello states the longer
delay, because a client that expects the first emission earlier fails over from a mixer that is only waiting.
