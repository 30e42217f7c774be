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

## Remaining fault

A marker that is lost or delayed after the last frames have left on time still lets a distant mixer
play those frames. Closing that needs a pose message after each spurt, so that silence between
mixers can fail closed.

## Result (simulated)

Of 24 replayed seeds that failed in these classes just before the change, 3 still do: conditions
10000577 and 10004441 (`after_teleport`) and 10000688 (`wrong_estimate` for a joining speaker).
The checker changed too: it now counts either of two teleports as in flight, and uses the longer of
the injected delays at the teleport and at the mix.
