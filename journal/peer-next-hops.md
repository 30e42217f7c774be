# Next hops and idle cost of mixers

## Problem

A mixer sent voice and capacity advertisements directly to each of its 119 peers, so a packet held little more than one frame.
Twelve idle mixers used 2.5 to 4% of a core each.

## Idle cost

A wake-up cost about 75 us on these virtual machines, and an idle mixer had 314 a second, nearly all for arriving heartbeats.
The process's other threads used 0.14%. So only fewer packets help.

| Option | Result |
|---|---|
| Read the socket of an idle mixer only every 20 ms | Not built. It would delay first Hellos and relayed voice, and 435 packets a second each way would still cost about 1.2% (estimated) |
| Slower heartbeats for all | Not built. Gateways, relays and isolation need 125 ms, and a mixer with one speaker wakes 400 times a second anyway |
| A mixer without attachments for 5 s asks for heartbeats every 500 ms, on one grid, and uses no relay | Chosen. A link runs at the faster request, so a mixer with players still detects and is detected in 125 ms |
| The periodic capacity advertisement passes the gateways, and rides on other packets | Chosen above 50 members. It had been 240 packets a second with 120 mixers. In a smaller cluster it only replaces heartbeats, and the wait delayed a failover |

| Measured on a busy host, while every cluster broadcast its advertisements, with 2 to 4 cores for all processes | Median of a core | Highest | Datagrams sent a second |
|---|---|---|---|
| 12 mixers before, one player | 2.54% | 3.14% | 435 |
| 12 mixers after, one player | 1.01% | 2.30% | 176 |
| 12 mixers after, no player | 0.64% | 0.69% | 61 |
| 120 mixers after, no player, two runs | 1.53%, 1.69% | 2.59%, 3.15% | 170, 196 |

With 120, half of the time is the kernel's, mostly for wake-ups, and the rest is flat: several loops over all members, ten times a second.

Two mistakes: a busy mixer's monitor in its own site is its predecessor, which it had not asked for fast heartbeats. And the grace for a mixer
that has just left idleness first covered newly monitored links too, which delayed the detection of isolation (`DistantJoinsFirstHolderIsIsolated`).

## Voice through gateways

Sending all voice for a site through its gateway adds a hop of about 1 ms to nine frames in ten. With few frames it also adds packets, since
each frame then takes two. By calculation, it saves packets from about two frames for each packet that the gateway's link may send: 1,600 frames a
second, or fewer on a congested link. `SiteLoadMeter` switches at twice that. So the datagrams are bounded as with 20 next hops, and a lightly loaded mixer keeps the shorter route.

| `routing_benchmark`, 120 mixers, 200,000 players, for each mixer and second (simulated) | Datagrams | Mbit between sites | Mbit in all |
|---|---|---|---|
| No voice through gateways | 31,100 | 86.1 | 88.7 |
| From two frames a packet | 24,800 | 77.3 | 127.2 |
| From four frames a packet (kept) | 27,400 | 79.4 | 119.9 |

The gain is smaller than the prototype's, because the second hop doubles the bytes and full datagrams then set the count. Four was chosen after a run on busy
real hosts, where each hop waits for a core. The hop's effect on missed pairs has not been measured. The first measurement showed a loss, 46,000 against 37,700:
the benchmark's gateways then sent after every arrival, and not twice in a slot as a busy mixer does.

## Lanes (not built)

To steer voice to a speaker shard's socket, the kernel's filter needs one byte at a fixed offset of the datagram, as for uplinks.

- The byte after the first names the lane, also in a coalesced datagram. Lane 0 has today's packets, without voice. A frame's lane derives from its speaker's ID and a lane count that the receiver announces in a record.
- A lane has its own packet numbers, replay window and key, so `PeerKeyContext` gains the lane and two threads share no nonce. It cites the link's two sessions, and reads them and the clock offset from an immutable snapshot.
- Its preamble needs only the stamp. Heartbeats, relays and the rate stay with lane 0, to which the lanes add their packet counts and losses.
- Each lane divides the bundles. Use one until a mixer receives more voice than a core can read.
