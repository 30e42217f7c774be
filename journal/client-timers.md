# The client's timers, and players on bad access links

All figures are simulated. `CONDITIONS` and `FAULTS` are the two families of random schedules, with 60 players.

## Problem

A player with 305 ms of access delay and 30 ms of jitter joined in 3.4 to 7.3 s (12 seeds), and heard 51 to 87% of
the frames. The join took four round trips: probe, attach, first downlink, grant. The lease was capped at 800 ms, about
one round trip, so it kept lapsing. Timeouts grew by a table of four loss classes, ignored jitter, and counted
reordering as loss.

## The join

| Option | Round trips | Outcome |
|---|---|---|
| Grant right after the handshake | 3 | Kept. Alone, it computes to 2.3 s |
| A stateless attachment ID in the probe's reply | 2 | Not built. The eviction delay then starts at the second flight, which uses up the gain, and a replayed request could repeat nonces |
| Every first Hello attaches | 2 | Not built. Each join would reserve capacity and announce itself on 24 mixers |
| Attach to six addresses if no probe is answered in 200 ms | 2, plus 200 ms | Kept. With the first option: 1.83 to 1.89 s, and every frame |

The first downlink packet had carried the addresses to probe for an eviction. We first skipped it only if the
mixer reached all its peers, and guessed that the other case was rare. One dead member is enough, and every
fault run has one: 15 of 120 seeds of `CONDITIONS` had a gap. With the addresses in the handshake reply, and
a padded Hello so that the reply stays smaller, 7 of 300 had one. The two lapse fixes below are in that figure too.

## Longer leases

A mixer cannot learn of a client's crash sooner than one uplink trip later, so a lease must last that long. No
client can measure one direction. So no fixed start wait is both short and unconditional for a satellite.

- A start wait of 1.3 s for everybody would exceed the join goal.
- Mixers could remember who had long leases. That helps only where an eviction would arrive too.
- Chosen: a distant client adds half of its lowest round trip. On one access link that is safe for any asymmetry.

## Timers from measurements

The jitter bound is the median of the last five one-second peaks of the round trip's excess. The loss allowance is
the run of losses with a probability of 1e-7. Ordinary players did not change:

| | Before | After |
|---|---|---|
| `city-loss`, 600 players, seeds 31 to 34: failover gap p99 | 428 to 504 ms | 429 to 471 ms |
| The same: longest join, mean missed pairs | 1,079 ms, 3.24% | 1,079 ms, 3.28% |
| `FAULTS`, 200 seeds: mean and longest of each run's longest gap | 412 and 1,310 ms | 413 and 1,262 ms |

## Lapses and starved holders

- Distant players lapsed after every talk spurt. We suspected the lease cap. In fact mixers dropped a repeated
  frame header as malformed, with its grant. Players with an unexplained lapse in 140 seeds fell from about 100 to 24.
- Most of the rest followed a takeover, while the standby's stamps were still 250 ms apart. Leases now make up for
  that age. The mean longest gap of 150 seeds of `FAULTS` stayed at 370 ms.
- A mixer with 1% of a CPU sends a keepalive every 110 ms, which kept its lease while it mixed nothing. The
  client now judges the stamps of consecutive packets. Of 31 seeds in 10,000 with a gap outside the physical
  limits, 13 still have one. Six have stale positions at their site. Seven are repeated faults at round trips of 300 to
  400 ms, with gaps of up to 2.4 s.
