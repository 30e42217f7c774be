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

## Costs of version 0.1.0

`mixing_benchmark engine`, on one worker and without packets, three runs each:

| Workload | Options | µs for 20 ms of one mix | KiB per listener |
|---|---|---|---|
| Rooms, 20 x 10 | `--groups 20 --group-size 10 --talkers 2` | 40-44 | 58 |
| Rooms, 4 x 50 | | 37-55 | 53 |
| Rooms, 1 x 400 | `--groups 1 --group-size 400 --talkers 40` | 49-55 | 53 |
| Countryside | `--groups 200 --group-size 10 --talkers 1 --side 90` | 42-60 | 24 |
| The same without Opus | also `--tagged` | 0.9-1.2 | 3 |
| Half of a plaza | `--groups 1 --group-size 4000 --side 70 --mixers 2 --talkers 400` | 49-71 | 59 |
| The same in a cheer | with `--talkers 2800` | 125-161 | 124 |

Encrypting a packet took 1.5 µs, and sending and receiving it on loopback 5.8 µs. In a room of 400 at the defaults, libopus took
62% of a mixer's time, the operating system 13%, and our own code 16%. At the settings equal to Janus's, the shares were 72%, 9%
and 13%, and the encoder alone limited a core to 280-310 listeners.

At the defaults, listeners per core were 0.92-1.04 times those of the commit `baseline` in nine alternating pairs, with a median of 0.99.
