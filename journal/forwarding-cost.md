# The cost of forwarding voice

## Problem

`world` with 3,000 Opus players gives 210-250 players per core in 12 sites, and 480 in one. We blamed the packets between mixers:
1.27 for each forwarded frame.

That was mostly wrong. In a profile of 24 real mixers (256 players per core), libopus took 46% of their time: each frame is decoded
on about 3.4 mixers, and marginal pairs get shorter mixes. Peer packets are 40% of all packets, which puts them at about 17% of the time.
Without any, a core would carry about 310 players.

## Options

Simulated on 24 mixers, with the cost model's CPU time.

| Option | Packets per forwarded frame | `pair_miss_percent`, seeds 31-33 | Result |
|---|---|---|---|
| Before | 1.27 | | 45,600 wake-ups a second |
| Round every timer up to a mixing slot | 0.85-1.05 | 1.65, 1.40, 1.51 | Kept. 19,000-22,000 wake-ups. Each extra one had also forwarded whatever had arrived |
| Also let a holder's copy wait up to 5 ms where a second uplink serves the site | 0.67-0.84 | 1.66, 1.52, 1.55 | 2% less CPU time. Rejected |
| The same for up to 10 ms | 0.67-0.83 | 1.68, 1.52, 1.54 | Rejected |
| Drop that copy | 1.0-1.16, of 32% fewer frames | 1.84, 1.84, 1.80 | 3% less CPU time, and one violation. Rejected |
| Send all voice for a site through one gateway | About half at 120 mixers (calculated) | | Not built. It adds a hop of about 1 ms to most frames, and marginal overhead is at its limit |

The slower copy looks redundant, but replaces a lost uplink packet. The commit "Try delaying or dropping a lease holder's
redundant frames" has both experiments.

## Gateways in a cheer

In a simulated plaza of 4,000 on 120 mixers, 64 of them received every frame. In the busiest second they sent 179,000 frames each
on average, and at most 286,000. The busiest relay passed on 23,000 packets, of its 82,000. So rendezvous hashing concentrates little.

A quarter of the frames were second copies. A gateway could drop them before its fan-out if both copies chose it. That would save a
fifth of the frames, but by our estimate only 8% of the packets, and one failed gateway would lose both copies. Not built.
