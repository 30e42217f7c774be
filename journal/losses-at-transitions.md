# Frames lost at stalls, handovers and new uplinks

All figures are simulated. Seeds are those of the random fault sweeps in [fault schedules](fault-schedules.md).
A seed's outcome changes with any change of timing, so each fix also has a test of its own.

## Host stalls

With each server stalled for up to 22 ms, 4% of the time, `world` with 800 players, 40 s and seed 51 had 33 `pair_gap`
violations. The first guess was the mixer's jitter buffer. The records showed that every missing mix had been sent, in a
burst, and overtaken by its successor. The client played that one at once because its play time was imminent.
A late mix now waits for its predecessor: 0 violations.

With stalls of up to 50 ms (400 players, 20 s, seed 52), 3 remained, because the last mix of a burst is not late.
Its deadline now leaves half of the playout margin, and a later build has 0. Jitter above the client's estimate can still lose a mix.

## Handovers near a delayed mixer

A successor on a route that is 460 ms faster has held the next frames for longer than a frame may wait (faults 10006732).

| Option | Result |
|---|---|
| Backlog of 420 ms instead of 350 | Gaps of 13 and 14 frames become at most 11. Kept |
| Wait for a pause while any pair is that far above its best route | Removes the gap, but a saturated cluster no longer recovers: clients poll two mixers for 10 s |
| The same, except on a congested downlink and in a crowd | Kept. In a crowd those frames are still lost, and reported |
| The same, judged by the oldest frame's age | Removes the gap too. Two attempts at a system test passed without it. Not kept |

Crowd 10000255 looked the same, but its variants lost frames with no handover of the listener. The site matrix has one
delay for each site, so a single delayed mixer's frames looked held, and placement moved speakers back onto it.
Hold time now excludes the link's own delay, which alone did not fix the seed, and a client declines such a successor.

## Failovers to a delayed standby

In crowd 50000549, listeners left a site with 199 ms of added delay, and each pair lost up to 6 frames, or 14 for one listener.
The successor's route was 400 ms shorter, and buffers and the release took another 100 ms, so those frames were too late to play.
I first looked for slack in the backlog limits, and estimated it at 2 frames. But the listeners had failed over to that site
2.6 s after its delay began, although a much nearer one was alive. A plan names another standby only after three probes,
a report and a review. The client now measures the standby's round trip itself, and substitutes a nearer mixer.

| Option | Unexcused loss: that seed when recorded, then its faults with seeds 1-4 | Failover gap p99 |
|---|---|---|
| Before | 0.050, 0.101, 0.054, 0.132, 0.067% | 1,829-2,026 ms |
| Substitute whenever the standby's round trip is too long. A saturated cluster no longer recovers in time | 0, 0.002, 0, 0.003, 0.001% | 671-1,432 ms |
| The same, unless the holder shares the rise. Kept, and measured on a later build | 0.006, 0.003, 0.008, 0.000, 0% | 703-1,291 ms |
| A failover also skips a pending handover's successor that is so distant. Kept; it removes a gap of 11 frames | 0, 0.003, 0.008, 0, 0% | 703-1,163 ms |

A listener who is on such a mixer anyway still loses those frames. Two remedies were not tried. Waiting for a pause in a crowd
would only postpone the loss, at over 500 ms of delay. A release that is sent ahead of the last mix would need predicted cursors.

## Over 10 consecutive frames

A sweep had 23 seeds with `pair_gap/consecutive_frames` outside crowds. I expected errors in the resume cursors, and found none.
A dump of both players' leases, the fired faults and each frame's excuse sorted them. Seven were [errors of the checker](judging-lost-audio.md).

| Cause | Seeds | Change | Frames lost in its test |
|---|---|---|---|
| Two of five sites remain, and one detects its isolation first. It evacuated to the other without a backlog, although both had every frame | faults 50015953, 50019708, and one pair of 50014320; conditions 50004299 | Skip the backlog only across a partition | 5 to 0 |
| A listener at over 500 ms of round trip joins or evacuates, and its mixer discarded the frames that it had buffered meanwhile | conditions 50001019, 50006047, 50008492, 50009246, 50009758, 50009876 | Play them if the downlink alone exceeds the budget | 62 to 41 |
| A holder slowed while the standby was faulty. The client let its lease lapse 2.1 s after the fault, while it was still emitting | faults 50026383 | After one lease, the slow round trip is the new baseline | 21 to 3 |
| A stale pose counted as possibly teleported, because its confirmations were late | conditions 50000290, 50005561, 50008387 | See [stale frames](stale-frames.md) | |
| Two successive failovers at a round trip of 549 to 753 ms took 3.1 to 3.6 s, of which 2 s are excused | conditions 50002551, 50007694, 50009733 | The backlog shortens their gaps from 46, 28 and 44 frames to 25, 23 and 23 | |

A backlog after every failover was not tried again: after evacuations, it [costs 8 points of missed pairs](misses-under-faults.md).
The three changes leave that benchmark as it was, at 4.50% and 4.32% for seeds 1 and 2.

## Notices in a crowd

- Crowd 10000181: a former holder that had missed the client's last packets reported an uplink gap for 3 s, and notices covered
  43% of listener time. The new holder now tells it where the gap ends.
- Crowd 10002398 and 10002588: a second uplink attached after the first frame of a spurt, and overtook it. One such frame
  covered over 2% of listener time. A spurt now gains no uplink in its first 200 ms. Waiting in the jitter buffer
  was not tried, because it would delay every speaker who comes into range.

## A holder that slows down during a join

- Conditions 50005609: the first holder became 182 ms slower just before the grant. The new client counted that as jitter, and for 0.9 s
  renewed leases that had expired on arrival. Deferred grants alone passed the seed once, by timing. Until its first emission, a client
  now leaves a holder whose round trip has grown by 150 ms, if the standby is faster by as much.
- Conditions 50001826, not fixed: the first holder is throttled at its first emission. Its reported backlog lengthens the last lease, so
  the next grant follows 442 ms after the holder became suspect, and the gap is 2.26 s. Not renewing a backlogged holder during a join should
  close it. That was not built, because its effect on a mass join has to be measured first.
