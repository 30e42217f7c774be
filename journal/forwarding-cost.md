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

## Datagrams and bytes

Traffic between sites had grown from 180 Mbit/s at 07f085e to 211, in a simulated `world` of 3,000 players on 12 mixers. Temporary counters showed:

- A frame carried 88 bytes beside 80 of audio, and a packet 60 more for its header, timing and tag.
- Pose confirmations were 15% of the voice records and about 5% of the bytes, and watermarks 1%. We had suspected the watermarks.
- A relay passed on 23% of all packets, so 45% belonged to relayed paths, and each was a datagram of its own.

| Change | Its own gain (simulated) | Result |
|---|---|---|
| Coalesce the packets for one next hop | 28% fewer datagrams at 3,000 players, 24% at 8,000, and 13% in `routing_benchmark` with 120 mixers | Kept |
| Omit the yaw, zero fields and unchanged `best_delays` | 211 to 180 Mbit/s, with coalescing's size fields. `routing_benchmark`, whose players have no velocity: 73 to 57, and 89 to 73 | Kept. `best_delays` is about 21 of the 34 bytes, and its cache takes 3% of that benchmark's time |
| Quantize `best_delays` to one byte for each site | 12 bytes, with no state (calculated) | Not built: it would misjudge marginal pairs by up to 1 ms |
| Pad datagrams to one size, for GSO | At most 30% fewer passes through the stack at 8,000 players, a part of which GSO gains without padding | Not built. At $0.02 a GB and $0.04 a core-hour, 150 bytes cost 90 times as much as the 3 us that they save |
| One gateway for each site, but only for frames that no feasible pair needs | About 1% of a full mixer's time at 120 mixers (estimated) | Not built. The source cannot tell that any other frame has no marginal listener |

With both kept changes, `pair_miss_percent` went from 1.69 to 1.63, and `marginal_overhead_p99_ms` from 55.5 to 55.25. With 120 mixers a packet
still carries only 1.4 frames, or 1.3 for each datagram once relays count: a frame has nearly always one subscriber in a site, and each
link gets a frame only every 3 ms. Filling those packets needs a wait or a hop.

`routing_benchmark --mixers-per-site 3 --players 30000 --seconds 6` makes no system calls, so it shows only the cost of these changes: from 73, 81
and 67 ms of CPU time for each mixer-second to 96, 96 and 86 (measured). Its profile showed that every voice packet also polled its link's reliable
streams. Polling them only when they have work gives 76, 80 and 63.

Coalescing changed the random draws of `DegradedGatewayTest`, which then failed. Under 200 other seeds, a gateway that lost 70% of its
packets still cost a frame after 2 s in 45. Its link was judged after 12 received packets, and one window without a gap cleared it. Now gaps
fill the window too, and the verdict lasts 5 s. That leaves 12 of 200, and 2 once a window with twice the limit suffices alone.
Also avoiding each peer whose direct path had just failed made it about 100, probably because the lossy mixer reports its neighbor as failed.
The test's helper also objected in a quarter of the seeds: it took a frame that reached the lossy mixer after its wait of 110 ms for the next one.

## Gateways in a cheer

In a simulated plaza of 4,000 on 120 mixers, 64 of them received every frame. In the busiest second they sent 179,000 frames each
on average, and at most 286,000. The busiest relay passed on 23,000 packets, of its 82,000. So rendezvous hashing concentrates little.

A quarter of the frames were second copies. A gateway could drop them before its fan-out if both copies chose it. That would save a
fifth of the frames, but by our estimate only 8% of the packets, and one failed gateway would lose both copies. Not built.
