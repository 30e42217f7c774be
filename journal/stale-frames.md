# Old frames and delayed teleports

## Problem

A simulated sweep of random faults at 28197ad had 85 seeds with `out_of_order/old_frame`, 15 with
`out_of_range/after_teleport` and 1 with `out_of_order/frame`.

- Each hop had its own limit: 250 ms in a forwarding mixer, 180 ms in each jitter buffer, 350 ms of
  backlog after a handover or a pause, and 120 ms for a predecessor's last mixes. Their sum exceeds
  500 ms, and one fault can fill several of them.
- A throttled or paused mixer forwarded frames while their speaker's teleport was still in its
  socket. The listener's mixer extended those poses by the speed limit.
- A resume point judged a speaker by its oldest and newest buffered frames. If one preceded the
  watermark and the other followed a teleport, the speaker had no cursor.

## Options

| Option | Result |
|---|---|
| Lower the limits until their sum is 500 ms | Not built: each is needed in full when it is the only wait |
| The client subtracts `best_route_ms` or uses `wait_slots` | Not built: the first saturates at 255 ms and would silence long routes; the second counts a stall as route |
| One deadline: a mix carries its longest wait, and the client adds its own | Chosen. The mixer also omits single frames near the limit, so that one speaker does not cost a whole mix |
| Mix a stale pose only until the speaker's next packet is due | Not built: no packet follows a spurt between mixers, so every distant pair would lose the end of each spurt |
| A stale pose is invalid if forwarding mixers held it for over a frame | Chosen. Receivers already derive the hold time |
| Forward the client's keepalives as evidence after a spurt | Not built: they are over a frame apart, and each uplink loss or stall would cost a frame that had arrived |
| The speaker's mixer confirms "no teleport" to distant sites about every 10 ms, and a stale pose needs a confirmation or a frame from the last 20 ms | Chosen for markers that a stall delays after the last frames have left on time |

## Remaining faults

- A route that is normally fresh has no confirmations. If a backlog makes its poses stale, only
  the hold time guards them.
- A mixer that loses a client's packets keeps confirming, so a lost teleport does not fail closed.
- `over_budget` estimates use a joining speaker's first clock offset. In conditions 10000688 a delay
  of 135 ms starts 149 ms after the join, and the estimate is low by half of it. In 10003499 the
  first three frames take 152 ms on a link with 32 ms of jitter, and get no notice.

## Result (simulated)

Of 24 replayed seeds that failed in these classes just before the change, 3 still do: conditions
10000577 and 10004441 (`after_teleport`) and 10000688 (`wrong_estimate` for a joining speaker).
The checker changed too: it now counts either of two teleports as in flight, and uses the longer of
the injected delays at the teleport and at the mix.

A review found three cases in which the checker's new excuses were too wide, and closed them: a
delay injected after the teleport had arrived, an earlier teleport that hid a later, known one, and
a position judged stale although later frames had arrived.

With confirmations, conditions 10001430, 10004441, 10005982 and 10006974 pass. Each had failed by
under 3 ms. With confirmations disabled in the same build only 10004441 fails, so changed timing
explains the other three.
`--simulate --scenario world --players 150 --seconds 12 --settle-seconds 3 --seed 7` delivers 100% before
and after, and `inter_site_mbit_s` rises from 15.1 to 15.9. On conditions 20000011 to 20000020,
`delivered_percent` falls by at most 0.13 in nine seeds and by 0.98 in 20000016. The two builds also
differ by unrelated commits, but disabling confirmations restores 100% in 20000016, which has a
`lose` fault on a mixer.

## A margin that made poses stale

In conditions 50007722, a pair stood under 5 cm inside the range and heard nothing for 4.9 s. Its poses arrived just fresh, but the
first mix of a spurt waited 15 ms more as a margin, so the range shrank by 0.1 m. The omitted frame left the listener silent, and every later
frame repeated this. The wait now ends before the pose is stale. While another voice sets the phase of the mixes, such a pair can
still be omitted, with a notice. Shorter mixes for it were not tried: they would cost packets on every route of about 190 ms.

## Confirmations that lapsed without a stall

16 seeds of a simulated sweep dropped a frame that had arrived in time, because its speaker might have teleported.

| Cause | Seeds (conditions, unless marked) | Change |
|---|---|---|
| An overtaken frame postponed the sender's next confirmation, but the receiver counted only the newest frame, and only its ingress | 50000404, 50001461, 50003492, 50003940, 50007117, 50007315, 50009021, 50009622 | Every copy confirms its own route. A frame needs a confirmed route among the first two that delivered it |
| One outage after a lasting delay made a peer link count as congested. It bundled for 40 ms, twice a confirmation's validity | 50000471, 50007408, 50008387; faults 50011633, 50029705 | Congestion needs three separate losses |
| After a teleport, a frame used its own stale pose, although a fresh one from before the teleport was buffered | 50000323, 50003476, 50009355 | The newest pose that the speed limit connects to it |

The bundling was inferred from arrivals 40 ms apart and hold times of up to 34 ms. Rejected on paper:

- Confirmations from any route: a slower one hides a marker that is overdue on the frame's own.
- A validity of 60 ms: a stall would then delay a teleport by as much.
- Exempting confirmations from bundling: a full queue makes every route long, so nothing would be bundled. A long route with
  lasting loss therefore still loses stale frames.

The false congestion had hidden a fault of the reliable channels. An acknowledgement was credited to a second, spurious retransmission, and the
whole window was sent again. The snapshot test failed at 13 of 31 start times. Crediting only the first retransmission fixed that, but slowed the repair
after an outage. Ignoring confirmations within half of the lowest round trip passes both, at 201 of 201 start times.

## Old frames and delay reports in a later sweep

| Seeds | Cause | Change |
|---|---|---|
| conditions 50005072, 50006454, crowd 50002580 | A resent frame's age counted as a microphone block, so the route seemed 120 ms or more too long, and the deadline moved with it | A frame that follows a newer one counts for at most the interval between two blocks, and only the last two blocks count |
| conditions 50004212, 50004836 | The first clock offsets after a join on a jittery link made the peak estimate 24 and 14 ms too low | The client sees the correction as a step in capture times, and reports the peak again. Estimates that were too high stay uncorrected |
| crowd 50001634 | A lost `CrowdUpdate` of 417 bytes did not fit beside its successor, which was repeated instead, and the mixer died before the retransmission | A packet without new messages repeats the oldest first |
| crowd 50002086 | A joining speaker had not measured the best site. The triangle inequality bounded that delay by 96 to 101 ms, but it was 87 | The bound uses three quarters of the measured delay. Of 29,700 triples of a city and two default sites in the latency matrix, 76 instead of 694 are then over 9 ms too high |

My first version bounded every frame's wait by the interval between blocks. Ten sound tests failed, because the client
library paces a large block's frames 20 ms apart.

In conditions 50009355 a teleport overtook two frames. Their pose times were clamped to the time that its marker covers, which made
them stale early. They now keep their times, and a second marker covers them. In 50007117 a gateway that loses 79% of its packets
drops the confirmations after a frame with a 370 ms old pose. That frame is still omitted, with a notice.

## Relayed packets that counted as lost

Crowd 7155 lost every second frame of a speaker, again because a link bundled voice for 40 ms. After a pause, its peer probed through relays
in other sites. Those packets arrived later than the direct ones by over half of the direct round trip of 117 ms, and three counted as losses.
At first, a relayed packet retracted the loss that was reported for it. A longer timeout was rejected on paper, because it would also delay the detection of real congestion.

Retraction missed faults 110000288, where the relay's site was killed and its packets never arrived. Each packet now says whether its
predecessor took a relay, and such a gap is no loss of the direct path. That costs one byte for each peer packet, and replaces the retraction.

## Stale positions at the edge of the range

These two simulated failures are not fixed.

| Seed (conditions) | Cause |
|---|---|
| 110000104 | The listener's access delay is 310 ms, so its position is about 350 ms old, and its range shrinks to 38.39 m. The speaker is 38.42 m away. `arrived_in_time` considers only the age of the speaker's position |
| 110004561 | The players are about 39.9 m apart, and fail over to Tokyo and London. Their notices suggest that the stale margin excludes the pair until both return to Washington |
