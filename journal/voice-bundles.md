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

The last two rows buy little with delay. Relays mix the classes on one next hop.

**Two parts of the third row were wrong,** which only random schedules showed: 80 seeds of each kind, 60 players, compared seed by seed.

| Part | Gain in `world` | Cost | Result |
|---|---|---|---|
| The holder's backup waits up to 5 ms | 3.7 datagrams | 1.3 more glitches a minute with `--random-conditions`, of 23. The plan's second uplink is often not in use | Only a busy mixer does it |
| The backup has no direct copy beside its relay | 7% of the bytes | With `--random-faults`, a fifth more lost frames. The second uplink's site is often that of the relay | Removed |

A busy mixer has given up short mixes, so it also sends all voice once in a slot: at most 400 packets a second on a link, besides full ones.

**Entries have no state.** A handle for the speaker's constant fields would save about 12 more bytes, but a lost packet would then make later frames
unreadable, and only one thread could decode. The delays and the token's issue time follow a rule on the sequence, which replaced a hash table in the sender.

**Direct copies stay.** Sending them only past a suspect relay would lose 125 ms of speech at each failure of a third site, where none is lost now.
A `CopyRecord` names the packets that had the originals, so the receiver skips a copy without reading it. What remains is their bytes.

With all that is kept, the same run has 185.2 Mbit/s and 38.5 peer datagrams; other changes of the product had come between.

## The gateway of voice

It was the mixer with the sender's index in its site, which often needs none of the frames, so nine in ten took a second hop.
Packing orders the territories of all sites along one curve, so one mixer of a site usually needs most of a sender's frames. `GatewaySelector` picks that one.

| `routing_benchmark`, 120 mixers, 200,000 players, for each mixer and second (simulated) | Datagrams | Mbit between sites | Mbit in all |
|---|---|---|---|
| Before, with a random mixer for each region ([peer-next-hops.md](peer-next-hops.md)) | 27,400 | 79.4 | 119.9 |
| Now, with one territory for each mixer | 14,700 | 66.0 | 75.8 |

The rows differ in the benchmark's placement too. The second is 17.6 datagrams in and out for each player-second. Packets that are all full would be 10, and
frames would have to wait for them.

## Confirmations

Most go to distant sites, between the frames of a spurt and for 480 ms after it. Simulated as above; the sweeps have 80 seeds of each kind.

| The holder's confirmations to the sites of second uplinks | Confirmations sent | Random schedules | Result |
|---|---|---|---|
| All | 357,000 | | Before |
| None, by the holder's plan | 207,000 | `pair_gap` in 6 seeds, where the client did not use the plan | Rejected |
| None, where the client states that the second uplink works | 220,000 | No new violation | Rejected: a fault beyond the second uplink is invisible to the client |
| None during the spurt, whose frames count for 50 ms as on any short route; all after it | Not counted. 185.2 Mbit/s between sites instead of 193.4, and 38.5 datagrams instead of 39.8 | No new violation, and as many frames delivered | Chosen |

A teleport on such a route acts up to 30 ms later only if the markers of both ingresses are lost.
One confirmation for a whole link, with a count of its teleport markers, would remove the rest. It was not built: listeners read the evidence by speaker.

## Not built, or rejected

| Option | Gain | Why not |
|---|---|---|
| A second uplink must save 10 ms outside the routes of 70 to 115 ms | 6% of the frames | Missed pairs rose from 2.46 to 2.62%, and `excess_p99_ms` from 48.5 to 58.75 |
| 20 ms, outside 80 to 115 ms | 9% | 2.87% missed |
| Round subscriptions on cells of 16 m, or 8 m | 6% or 11% of the frames, estimated from the distances above | Twice or four times the updates of listeners. The margin for movement, not the shape, is most of the rest |
