# Mixer CPU time outside Opus

**Problem.** In `world`, Opus is under half of a mixer's CPU time, and 120 small mixers need 13 cores
for 3,000 players. The profile is flat: no function of ours exceeds 1%, and the kernel has a third.
Every real run below shared a machine with a load average near 60. None shows a gain in CPU time.

## Discs instead of squares: removed

`routing_benchmark --players 20000 --seconds 1`, per mixer and second, one run each. The discs also had
a margin of 0.5 s instead of 0.75 s. The code is in the commit "Try disc subscriptions on 8 m cells".

| Shape | Frames | Packets | Subscription Mbit | CPU ms without, with voice |
|---|---|---|---|---|
| Squares, 16 m cells | 37,700 | 14,200 | 0.8 | 31, 243 |
| Discs, 16 m cells | 35,000 | 13,800 | 2.0 | 50, 270 |
| Discs, 8 m cells | 32,300 | 13,500 | 5.2 | 74, 275 |

A square has 2.4 times the hearing area, so we expected much more. Probably most frames are spoken in
towns, where every site has a listener in true range. A disc's cells change with almost every step.

## Fewer wake-ups: kept

Keepalives now fall on the 2.5 ms grid of slots, and coalesced reads on half of that grid, instead of
1 ms after the last read. Measured with 400 tagged players on 12 mixers, alternately:

| Version | Wake-ups per mixer and second | CPU ms per mixer and second |
|---|---|---|
| Before | 1,653, 1,101, 1,263 | 158, 198, 175 |
| After | 1,017, 878, 924 | 184, 185, 190 |

The keepalive grid alone showed no gain. An earlier series suggested 80 us per wake-up, but there the
count varied with the machine's load, and this series does not confirm it. Simulated `overhead_p99_ms`
went from 46.5 and 46.5 to 46.2 and 47.2. Measure again on an idle machine.

## Not tried

At 120 mixers a link carries 1.1 frames per packet. Holding frames, or sending all of a site's frames
through one gateway, would fill packets, but each adds 1 to 2 ms to marginal pairs.
