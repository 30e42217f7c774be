# Second uplinks and voice repeats

## Who chooses the ingress sites

The lease holder does. It already knows the speaker's delays, the site matrix and the sites that
subscribe at the speaker's position, so the controller needs no per-speaker state, and a pair's route
depends almost only on the listener's site. In `world` a frame has 1.9 copies on average.

## Losing one copy

A second uplink serves only the sites for which it is faster. When the holder's copy was lost, the other
sites never got the frame. Our checker first excused a frame if *any* copy was dropped. Excusing it only
if *all* were is the honest reading, and it moved `pair_miss_percent` from 0.88 to 2.80 (simulated, 600
players), with 21 omissions that no notice covered: last frames of spurts, which no successor reveals.

| Option | Result |
|---|---|
| Every copy goes to every site | Not built: about 1.5 times the traffic between sites, and the frame still comes by a slow route |
| Each packet also carries the previous frame | Not built: the frame is 20 ms late, which turns an excused loss into a miss for marginal pairs |
| Repeat each voice packet after 0.5 ms on a link that lost a packet in the last 30 s, and repeat a spurt's last frame until it is echoed | Frames absent after a partial loss fell from 4,113 to 155 of about 6 million (simulated, 3,000 players). Chosen |

A repeat so close behind helps against independent loss, as the load test injects it. It helps less
against a burst.

That figure was taken with repeats also on for the first 30 s of every session. In a mass join this doubled
the packets of a plaza's first cheer, so a client now waits for evidence of loss.

## Faults that this exposed

- The repeat often overtakes the first packet of a new attachment. The mixer then took the voice from the
  older packet but not its pose, and sent the frame out at the token's position, metres away.
- The mixer compared a frame only with the last one. Under heavy jitter, repeats interleave and would count
  against the rate limit (found by reading; it was not the cause of the loss that we were tracing).
- When a plan moved a second uplink inside a site, frames took the slow route until the new mixer had
  attached, were overtaken, and were dropped. The old ingress now stays in use for 400 ms more.

## When repeats start and stop

Nine sweep seeds had `excess_loss` without a `pair_gap`. In each, a speaker with second uplinks sent no repeats, and lost
the copy that reaches some site in time. One such frame counts once for each of up to 19 listeners.

| Cause | Seeds | Fix |
|---|---|---|
| Throttling stopped the repeats on all links for at least 5 s, long after the backlog or the failures had ended | conditions 50001040, 50002838, 50002972, 50003613, 50003769, 50004032, 50004358, 50008671 | They stop only on a link whose mixer is backlogged, or while a throttled client also sees congestion |
| Only downlink loss started them, so at under 0.5% of loss a speaker lost two frames 540 ms apart. Loss on the uplink alone never did | faults 50009010 | The mixer reports a single uplink packet that stays missing for 200 ms |

The first guess was that no repeats existed, and the second that 50009010 had no injected loss, because the trace had
rounded its rate to 0. With 6% of uplink loss, the two scripted tests lost 15 and 12 of 200 frames before, and now lose
at most 3 (simulated). A link's first loss in 30 s is still unprotected. Carrying the previous frame in every packet would
cover it, and was again not built: the late frame would deepen the jitter buffer for seconds.
