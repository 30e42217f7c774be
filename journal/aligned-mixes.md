# Mixes of 20 ms that can be replaced

## Problem

With 12 sites, every listener got 10 ms mixes at all times: 43 packets for each player-second, each with a system call, a cipher call and an encoder lane,
and 77 kbit/s. [They were short in advance](marginal-pairs.md), because a marginal spurt that starts just after a 20 ms mix has left waits up to 17.5 ms, and the
change to shorter mixes then shifts the other voices. Yet two thirds of the mixed time has one voice.

## Options

The first three rows are earlier ablations (simulated, 3,000 players, limit 0.70%, from 1.09% missed and 0.60 glitches).

| Option | Result |
|---|---|
| Only 20 ms | 2.21% missed |
| Short mixes only once a feasible pair is at risk | 1.45%, 1.10 glitches |
| No short mixes in advance | 1.18%, 0.95 glitches, and only 9.5 fewer datagrams |
| Keep the phase of a remembered marginal speaker | Not built: most spurts of a pair in a minute are its first |
| Frames that start inside a mix | Not built: two columns for each voice, and the first frame still waits |
| One wait for each of the 8 due phases, instead of state for a voice | Not built: a speaker whose due slot moves could start two frames out of order, and voices of one phase would shift together |
| **Send 20 ms, and replace the rest of that mix if an urgent frame falls due** | Chosen |

The replacement needs no field on the wire and no rewind of either codec. The mixer mixes the ongoing voices again from a later part, and encodes that as the next
packet. The client sees the overlap in the start times, and drops it with a cross-fade. The codec's look-ahead helps: the discontinuity of the encoder's input
is 2.5 ms into the decoded packet, exactly where the client cuts. A tone passes the glitch detector for all nine combinations of overlap and length.

The start slots of a listener are a bit mask, and up to four voices have a mask of their own. That history is exact, whereas the earlier formula assumed a uniform
grid and needed "skip ahead" segments, a memory of long waits and a wait for frame boundaries at handovers. Those are gone, and so is the [budget of short mixes](short-mix-budget.md):
a short mix no longer outlasts the spurt that needs it. `SlowdownShortensNoMixAfterItHasEnded` replays its trigger.

## Results

Simulated: `world`, 3,000 players on 12 mixers, 24 s, seed 610207, measured matrix. The limit is 1.29%.

| Build | Mixes | Egress (kbit/s) | Missed (%) | At 110 ms | Glitches | Overhead p50, p99, marginal (ms) |
|---|---|---|---|---|---|---|
| 74e3656a | | | 1.71 | 4.11 | 0.61 | 44.25, 53.5, 42.5 |
| af8b3461 | 43.1 | 76.6 | 2.19 | 4.91 | 1.51 | 44.25, 54.25, 46.25 |
| With the [flight window's fix](flight-window-misses.md) | 42.8 | 76.3 | 1.79 | 4.21 | 0.88 | 44.0, 53.5, 43.25 |
| Also aligned mixes | 22.0 | 51.7 | 1.72 | 4.27 | 0.69 | 48.25, 62.75, 43.5 |

On real processes (3,000 Opus players on 4 sites, 8 cores of a busy host, seed 5, one run each, both with refused joins), af8b3461 and the last row had 687 and 719 players
per core, 56.8 and 38.7 kbit/s, 7.1 and 5.4% missed, and 14.7 and 9.7 glitches. An earlier run of the last row, with a profiler and 3% of steal time, missed 17%.
Four runs on 12 sites had 35 to 47% of steal time and were invalid. So no quiet host has confirmed the misses and glitches.

Seeds 830000 to 830099, on a build without and one with aligned mixes (their other changes differed slightly): `--random-faults` failed 0 and 0, and `--random-conditions` 3 and 1, a seed that both fail.

Pairs with time to spare pay 4 ms at the median, most of which is a larger margin.

## What failed

- Voices were kept aligned by their due frames. A listener that migrated between cores missed two of those, and its voice fell back by 10 ms. Mixed frames now count.
- A successor gave a resumed marginal spurt its usual first wait. With the slower route of its first frames, that exceeded the client's margin at 2 of 12 delays of
  `MoveDuringShortMixesCausesNoGlitch`. A resumed marginal spurt now does not wait, and all 12 pass, including the one that was a known issue.
