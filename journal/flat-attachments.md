# What a client's packet costs the mixer

## Problem

The client protocol took about 210 us for each player-second, for about 35 uplink packets, 35 downlink packets and 25 timers. No function had over 15 us,
and the largest ones were those that prefetch or first touch an attachment. It has 4.7 kB, and is cold in every cache between two of its packets.

| Work | Cache lines before | After | Times a second before; after |
|---|---|---|---|
| An uplink packet | 40 | About 22, or 36 with voice | 35 |
| A mix, without the encoder's 20 | 28 | About 15 | 20 |
| A timer that only sends | 74 | About 14 | 25; 10 |
| A review of lease, completeness and plan | In every timer | About 30 | 25; 4 to 6 |

The lines are counted from the layout, and the rates are estimates from the packet counts.

## Options

| Option | Outcome |
|---|---|
| A hot struct in an array, and a cold one behind a pointer | Not built. An attachment moves between cores, and about 20 classes name its members. Ordering the members gives the same lines for each packet |
| Order the members by the work that reads them, and prefetch those ranges | Kept: `attachment_prefetch.h` |
| Prefetch in steps: the datagram, its hash slot, the attachment, the engine's listener | Kept. Groups of 8 had stalled on the hash table and then on 320 lines at once |
| A timer that a mix or a grant postpones | Kept. Before, a hearing listener's timer fired every 40 ms to find that no keepalive was due |
| Review a steady listener every 240 ms, as a quiet one always was | Kept. A new lease, a handover, a fast player and a new map keep 40 ms. With 160 ms and without those exceptions, a listener took over 1 s to return to its site |
| Apply a silent player's delay samples 32 at a time | Kept. The estimate is the same whenever it is read |
| Compare a location's scalars before building it | Kept. It had read both block lists for each pose |

The changes were not measured one by one.

## Result

Measured with `perf` on real processes: `world`, Opus, 3,000 players on 4 mixers of 2 threads, in us for each player-second by symbol name. The later build has other changes too,
and the host was busy. Only the last run is valid. The codec is a control for the host's speed. **The target of 60 is missed.**

| Build | Steal (%) | Client protocol | Codec | The client's links and leases in the bots | All of the bots |
|---|---|---|---|---|---|
| 2367d3b9 | 9 | 195 | 215 | 138 | 498 |
| 2367d3b9 | 2 | 167 | 241 | 116 | 443 |
| After | 40 | 110 | 202 | 87 | 373 |
| After | 0.3 | 115 | 213 | 86 | 356 |

What remains is one stall for each packet, the 7.7 kB of samples that each mix copies into its batch (10 us), and the serialization.

## The client

A bot's visit prefetched the whole client and every link, about 200 lines, and recomputed each link's timers. An idle link now stores when it is next due, and
only the holder's link is prefetched. The rest of the client's time is spread over 40 functions, of which the cipher is the largest.

## What the new timing exposed

- **A frame at a superseded teleport.** A client joined with teleport 14, and its mixer corrected that to 15. When the client then sent 15 itself, a repeated frame counted as
  overtaken by it, and was published at 14. The departure pose now counts only if the client's own update has left it. `TeleportPropertyTest` found it with one timing of seed 4; no directed test exists.
- **Tests that pass by their phase.** Shifting the mixers' starts by up to 40 ms, on the code before these changes, failed these:

| Test | Failures before | After | Cause |
|---|---|---|---|
| `ListenerBehindAQueueLeavesAHolderThatItCannotReach` | 11 of 24 | 0 of 48 | A pause in the losses confirmed a congestion before the next period could accept the longer route. We first blamed renewals that no longer arrive; ending them sooner left 16 of 48 |
| `ListenerLeavesHolderUntilItsJitterEnds`, two cases | 4 of 48 | 0 of 96 | The jitter bound hid a site's risen estimate, so its next probe waited up to 22 s |
| `RepeatsAfterALossCauseNoLongGap`, a queue of 2 s | 7 of 12 | 1 of 12 | A new link's resent control messages bypassed the flight window |
| `LossRestoresTheFullRateWithoutAFailover` | 1 of 24 | 1 of 48 | Not fixed. A keepalive and its only retry are lost before any loss has been measured |
| `RecoversFromSaturation`, 110% | 5 of 12 | 7 of 12 | Not fixed. In a relapse the clients stay at their normal rate, while peer packets double every 6 s |
| `NewUplinkOvertakesNoFirstFrameThatPassesADistantHolder` | 5 of 12 | 5 of 12 | The holder stopped its confirmations for a planned uplink that the client did not use yet. Without that, 2 of 12 |
| `JitterOnALongRouteLosesNoFrame`; `DelayReturnsWithinFiveSecondsAfterHeavyJitter` | 9 and 5 of 24 | 4 and 8 of 24 | Not traced |
