# A starved mixer sent voices that had left the range (part of K11)

**Found by** a model's experiment that stamped emissions with their send time ([send-time-stamps.md](send-time-stamps.md)): voices from 23 cm
beyond the range, and from before a teleport. The checker dates a mix by its stamp, which was the start of the poll, so it had seen none of them.

**Cause.** Voices were chosen for the start of the poll, and a mix with a stale position could leave 80 ms later. The late packets also
counted as downlink delay, of which half becomes an error of the clock offset.

## Fix

- Emissions are stamped when they are queued, so the client, the mixer's clock offset and the checker get that time.
- Each core predicts how long its polls take (`SendDelay`), and chooses voices for their end.
- Each mix has a deadline: when its oldest position turns stale or, if that is later, when the speed limits let its farthest voice leave the range.
  The second is at most 20 ms after the start of the poll, because a teleport may be unread. A wrong prediction so costs a mix, with a notice.
- While the predicted bound is over 40 ms, which takes repeated polls of over 20 ms, stale voices are omitted, with a notice. The others then keep their mixes.

**Tests.** `LateSendTest`. Without the fix, its mixes left up to 253 ms after the speaker had left the range, and 57 ms after a teleport had
arrived, and the round trip was 60 ms too long. Two of its tests guard the opposite cases, and pass without the fix.

## What was tried

Real runs of `plaza-dispersal`: 200 Opus players, 10 s, three mixers and the bots on two cores of a busy host. All are invalid, because the bots
fell behind, and they vary widely.

| Build | `out_of_range`, all after a teleport | Delivered | Bots late at p99 |
|---|---|---|---|
| Before | Not visible | 62%, 53% | 9, 17 ms |
| Stamps, prediction and deadline, with 80 ms for unread teleports | 472, 200 | 56%, 78% | 12, 55 ms |
| With 20 ms | 5, 33, 30 | 45%, 38%, 62% | 62, 100, 41 ms |

The nine printed examples of the last row have positions of 200 to 210 ms. Late bots misdate poses, which would explain them, but they were not traced.

With 50 players, four valid runs of each build in turn had no violation, and delivered at least 99.95%.

Not built: a fixed margin for 80 ms, which would shrink the range of every route from 120 ms on, and a prediction that remembers stalls for
seconds, which would do so on every noisy host.

## Costs and limits

- A core whose polls take over 20 ms mixes no speaker without a position of the last 120 to 160 ms.
- A stall inside a poll loses that poll's remaining mixes that have a stale voice: after 20 ms, or sooner with a voice at the edge.
- One more pass over each mix's voices, and a clock reading for each emission. Neither was timed.
- A teleport can still wait unread for 20 ms, as on another core. Packets between servers keep the poll's time, because they leave before its mixing.

## A regression: three times the glitches

That change made `Mix::lag` include the mixer's processing time. `MixReceiver` waited for a lost predecessor until the successor's play
time plus `lag`, so each loss made the next mix late by the processing time: a delay step of about 1 ms. A simulated poll takes no time, so
only real processes showed it (measured, 700 players: 6.45 glitches a minute, and 2.61 without `lag`). The wait now ends before the play time.
Test: `MixReceiverTest.PlaysTheSuccessorOfALostMixOnTimeWhateverTheMixersProcessingTime`, which showed a step of 2.4 ms at a lag of 2 ms.
