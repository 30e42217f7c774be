# Fewer bytes and packets for each frame between mixers

## Problem

On real hosts a mixer's cost followed the voices that it received, and sites exchanged 70 to 90 kbit/s for each player. We counted first, with temporary
counters in a simulated `world` with Opus (seed 1). All figures are for each frame that is spoken.

| | 3,000 players, 12 mixers | 6,000 players, 120 mixers |
|---|---|---|
| Frames received | 6.19 | 6.97 |
| First copies with a listener within 40 m | 3.02 | 2.92 |
| First copies whose nearest listener is 40 to 48 m away, inside the margin for movement | 0.55 | 0.57 |
| First copies beyond that | 0.89 | 1.04 |
| The holder's copy after a second uplink's; of those under 6 ms later | 1.05; 0.24 | 1.16; 0.34 |
| The direct copy after a relayed one; of those under 6 ms later | 0.68; 0.07 | 1.28; 0.43 |
| Pose confirmations | 2.92 | 3.46 |
| Bytes of frames; each has 81 of audio in 154 | 955 | 1,077 |
| Bytes of confirmations | 194 | 230 |
| Bytes of reliable records, on both hops | 105 | 451 |
| Bytes of headers and tags | 305 | 870 |
| Bytes that relays send again | 255 | 551 |
| Datagrams | 4.4 | 14.2 |

The second cluster has only 50 players a mixer, so its heartbeats and watermarks weigh 33 times as much as at full size.

**Wrong guesses.** We expected that most frames reach a mixer without a listener, and that many relays gain only 1 to 2 ms. Two thirds of the first copies
are heard, and four fifths of the relays gain over 10 ms. So neither a tighter subscription nor a higher margin for relays could halve the cost.

## Changes

Simulated, 3,000 players on 12 mixers, 8 s. Each row includes the rows above it.

| Change | Mbit/s between sites | Peer datagrams of a player in each second | Missed (%) | Glitches | Overhead p99 (ms) |
|---|---|---|---|---|---|
| Before | 228.6 | 44.0 | 2.49 | 1.93 | 53.0 |
| One record for all frames of a packet, and compact entries | 197.4 | 43.3 | 2.49 | 1.93 | 53.0 |
| Slower copies wait up to 5 or 10 ms, and a holder's backup has no direct copy | 180.8 | 35.4 | 2.54 | 1.99 | 53.0 |
| Rejected: frames on routes under 45 ms or over 120 ms wait for a grid of 2.5 ms | 177.6 | 33.4 | 2.49 | 2.11 | 53.75 |
| Rejected: the same under 55 ms, with 5 ms | 176.6 | 32.6 | 2.51 | 2.22 | 55.0 |

The last two rows buy little with delay. Relays mix the classes on one next hop, and at 1,667 players a mixer the packets are nearly full anyway.

**Entries have no state.** A handle for the speaker's constant fields would save about 12 more bytes, but a lost packet would then make later frames
unreadable, and only one thread could decode. The delays and the token's issue time follow a rule on the sequence, which replaced a hash table in the sender.

**Direct copies stay.** Sending them only past a suspect relay would lose 125 ms of speech at each failure of a third site, where none is lost now.
A `CopyRecord` names the packets that had the originals, so the receiver skips a copy without reading it. What remains is their bytes.

## The gateway of voice

It was the mixer with the sender's index in its site, which often needs none of the frames, so nine in ten took a second hop.
Packing orders the territories of all sites along one curve, so one mixer of a site usually needs most of a sender's frames. `GatewaySelector` picks that one.
