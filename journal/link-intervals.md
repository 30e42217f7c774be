# The intervals of a client's links

Figures are simulated unless marked: `world`, 12 sites with one mixer each, the measured latency matrix. The report's key
`client_packets_per_player_second` has the counts.

## Problem

Apart from its mixes, a player caused 53 datagrams a second between itself and the mixers, and only 5 were its voice to the holder. A mixer
pays 5 to 7 us for each, mostly in the kernel. The [quiet link](client-packets.md) had one fixed rate, and only in silence.

| Datagrams for each player-second (1,500 players, 15 s, seed 1) | Before | After |
|---|---|---|
| Voice to the holder | 5.0 | 5.0 |
| Voice on second uplinks; repeats | 5.5; 2.3 | 5.6; 1.9 |
| Poses and grants | 17.3 | 10.0 |
| Keepalives and separate control packets | 9.3 | 5.9 |
| Standbys and second uplinks without voice: up; all their answers | 2.8; 5.6 | 2.8; 3.0 |
| Probes and handshakes, both ways | 5.3 | 2.1 |
| Total | 53.1 | 36.4 |

The "after" run also has other changes of that day, such as longer mixes. On real processes with four distant sites, 2,000 players and Opus,
and with the reverted rule for second uplinks below, the total was 37.7, with 12.1 poses and 10.6 keepalives (measured, one run): few clients there have time to spare in a failover.
In 100 schedules of random faults no seed failed, and in 100 of random conditions the same two as before, both at round trips over 550 ms.

## Poses

The median round trip to the holder is 38 ms, and 70% are under 50 ms. A position may be 200 ms old.

| Option | Interval at 38 ms | Outcome |
|---|---|---|
| Two poses in each freshness period | 85 ms | The old quiet rule |
| One pose, and a loss makes the position stale for a round trip | 165 ms | Not built. It would save about 3 more datagrams (computed), but every single loss would shrink the range and cause notices |
| One pose, and the mixer sends a packet when it is overdue | 125 ms | Chosen. That packet's echo shows the loss, and the new pose is still in time |

A client that leaves the course of its last pose, or turns while it hears, sends every 40 ms as before. The bots seldom do, so **real players
who look around will save less**. Two losses in a row, or a loss during a stall, now make a position stale where it took four in a conversation.

## Keepalives

They last up to 240 ms, as far as the client's planned failover gap allows. `city-loss`, 1,000 players, 20 s, seed 31:

| Variant | Gap p99 (ms) | Frames lost in failovers | Poses and keepalives |
|---|---|---|---|
| Before | 553 | 1,078 | 27.7 |
| One allowance for the lease and the timer, also during speech; planned gap 500 ms | 680 | 1,694 | 18.3 |
| The same, less one retry; 450 ms | 531 | 1,440 | 19.3 |
| 40 ms keepalives while the player hears or speaks, so only the lease grows | 494 | 1,163 | 20.3 |
| Separate limits for the lease and the timer; 470 ms (kept) | 507 | 1,195 | 17.8 |

The run has about 55 gaps, so its p99 is its maximum. The last row came from real processes: with four sites, most standbys are over 100 ms
away, and no client had any allowance, although its lease expired long before the standby could answer.

On seed 32, the slowest of 76 gaps took 649 ms instead of 516, the next 508, and the median 333 instead of 280. That listener's last keepalive
had preceded the failure by about 240 ms, which the gap includes. If a large run's p99 exceeds 600 ms, lower `kMaxKeepaliveInterval` first.

## Second uplinks

1,000 players, 12 s, seed 7.

| Rule for an uplink that cannot decide the budget | Datagrams | Missed pairs (%) | `excess_p99_ms` |
|---|---|---|---|
| Drop each destination that saves under 20 ms | -3.8 | +0.14 | +1.0 |
| Open it only if one destination saves 20 ms, and then serve all (built, and reverted) | -2.7 | 0 | +0.75 |
| The same, with decisive routes from 55 ms instead of 70 | -1.7 | 0 | +0.75 |

The second rule went in and out again. Second uplinks are also spare routes: with 20% of loss at every mixer, it delivered 89.2% of the frames,
and `RandomLossIsRepaired` needs 90.

## What failed

- **Sparse answers during speech.** The flight window then refused copies: 2.33% of the pairs missed instead of 1.48. The client also took the
  echo's jumps for outages. A bit for uplink gaps fixed the second, and was removed when the holder returned to 40 ms for speakers (0.8 datagrams).
- **Intervals from the measured round trip under congestion.** A queue then tripled the poses, and a path with 10 or 20% to spare never recovered.
  Long intervals from the first sign of a queue made a longer route lapse its lease for 1.6 s. A timer of 1.5 s restarted at each relapse.
  Now the intervals return to those of the route's lowest round trip once a longer route cannot explain the queue: heavy loss, or its duration.
- **Jitter in every term.** It counted 2.5 times against a pose and three times against the gap. On 36 real hosts with 5 to 15 ms of jitter, that version still
  sent 14 poses and 9 keepalives (measured). A stall now counts once, as an alternative to a loss.
- **Judging a starved mixer by its packet intervals.** At 240 ms, pauses of 90 ms do not show. The mixer now marks the packets that follow a stall.

## What the new timing exposed

| Fault | Fix |
|---|---|
| A holder checked for uplink gaps only at its keepalives, so a notice was lost | The check has its own timer |
| A standby's answer counted as evidence although the holder's keepalive was not yet due | The silence starts when it is due |
| After a failover, speech from before an unblock could play. It had depended on a keepalive's phase | The grant's watermark includes the unblock |
| A spurt that began just before a handover to a much nearer mixer lost its first frame | The offered successor gets a copy |
| An attachment that a failover opened never learned the previous holder, so a surviving site refused joins | The client's report names it |
| A reordered or withheld mix started 30 s of voice repeats: 6 to 9 a second on real hosts (measured) | A loss counts once the packet stays absent |
| Two lost polls of a standby looked like a stall of all mixers, and delayed a failover by 200 ms | On a lossy link, an answer must be later for that |

## Joins that are referred on

A client now reports `overloaded` 1.9 s after its start if full mixers have refused it and it has no attachment. The first three of six seeds of
`HostsWithoutCpuTimeCauseNoLongGap` had 12, 13 and 1 gaps over 2 s. All six now have one in all, which is not traced.

## Six or seven links on the wire

`LinkPool` cannot hold more than five. Every report with more came from real processes. The bots' monitor dated each datagram by the bot's step, and a late bot runs
several steps at one time, so links that had replaced each other overlapped. It now orders them by their datagrams. A unit test shows that fault; no large run has confirmed that it was the only one.

## Slow hosts caused more packets

On a host with 25% of steal, 1,200 players sent 19 poses a second and got 12 keepalives, against 10 and 6 in simulation (measured, one run). Counted by the rule that chose the interval:

| Rule that returned to 40 ms | Poses | Now |
|---|---|---|
| A standing queue, or the jitter and lag that shorten the interval | 6.1 | A queue without loss keeps the intervals. A throttled holder gets the longest, from a speaker too |
| No standby that answers in time, a pending handover, or a recent failover | 2.9 | Only the last remains. An offered successor gets long intervals too |
| A late holder | 1.5 | It keeps the intervals |

With Opus and 3,000 players on 4 starved mixers, the total was 79 datagrams for each player-second at 9% of steal before, and 52 at 40% after (measured, one invalid run each, with other changes in between).
Without a shortage, little changes: in `city-loss` with 600 players, 39.6 datagrams besides mixes became 38.9, and the gap's p99 went from 503 to 500 ms.

Capping a mix's lag at 20 ms in the pose interval was tried and removed: `StaleVoiceCostsASlowMixerNoFreshVoice` failed at 9 of 48 start offsets instead of 3.

## Further savings that were not kept

700 players, 14 s, seed 1, each by itself. All missed 1.65% of the pairs.

| Variant | Datagrams besides mixes | Glitches a minute | Why not |
|---|---|---|---|
| None | 36.7 | 1.06 | |
| No repeats below 0.2% of loss | 35.7 | 1.43 | The glitches |
| Keepalives of 80 ms for a speaker | 36.1 | 0.96 | A speaker's failover takes 40 ms longer |
| Below 0.1% of loss, poses that do not outlast a loss | 35.5 | 1.03 | The first loss shrinks the range, for about 1% of a player's cost |
| Moving standbys and uplinks inside a site every 16 s instead of 4 (900 players, 36 mixers) | 38.6 against 38.3 | | No gain |

The 36.7 are 10.8 frames of voice, 2.3 repeats, 10 poses, 5.9 keepalives, 5.6 on other links and 2 probes. The floor of 20 assumes no repeats, a pose in 180 ms and liveness for each mixer.
Positions of at most 200 ms and the failover's 600 ms set the poses and keepalives, so dead reckoning cannot lower them.

## What remains

- A speaker sends poses every 40 ms for 440 ms after a spurt, on each uplink, for the confirmations: about 2 datagrams.
- Each idle link costs 2. At 2 s, a dead standby would be noticed later.
- Keepalives below about 4 need liveness for each mixer instead of each client, and a new lease proof.
- The packets' fields were not shrunk. A byte of flags and a shorter echo would save about 10 of a mix's 220 bytes (counted, not built).

## Random schedules after these changes

With `--random-conditions`, 60 players and seeds 30402020 to 30402079, the new rules for intervals and optional packets missed 19.09% of the pairs, and the old ones in the same build 19.08%.
Three seeds failed against one: 30402054 by `unreported_pair` in both, 30402040 by `excess_loss` at 0.206%, and 30402062 by a gap of 2.07 s after two faults at a round trip of 717 ms.
Seed 30402044 delivered 91.1% instead of 94.8%, with fewer handovers and more frames lost to a route's fault. None is traced, and 60 seeds cannot tell this from chance.

With seeds 741000 to 741099 on five sites, `--random-faults` failed none before or after. `--random-conditions` failed none before, and after it one, by 3 ms of notices in 0.2 s of undisturbed time.
Those two builds also differ by other changes.
