# Marginal pairs and host stalls

## Problem

`world` had 0.79 glitches a minute and a marginal overhead of 53 ms in simulation. We split each step of delay in `playout.csv`
by cause. Two thirds were splices that *remove* delay, and 96% of the frames over 40 ms were in a pair's first spurt.

With 10 ms mixes, a marginal pair's worst case is: frame 20, look-ahead 5, playout 0.25, rounding to a slot 2.5, wait for a mix 7.5.
That leaves 4.75 of the 40 ms for the margins of both buffers together.

## Simulated

`localemix-loadtest --simulate --scenario world --players 600 --seconds 60`, with a measured latency matrix, seeds 1 and 2.
Other changes to the product came between the rows. The limit of missed pairs is 1.07 and 1.65%.

| Change | Glitches | Marginal overhead | Missed % |
|---|---|---|---|
| Before (seed 1) | 0.79 | 53.25 | 1.06 |
| 10 ms mixes in advance, a client margin of 3.5 ms, and handovers that wait 4 s for a pause instead of 1 | 0.34, 0.28 | 45.25, 46.25 | 0.98, 1.64 |
| Also the fullest phase | 0.27, 0.30 | 45.5, 46.25 | 0.94, 1.72 |
| The same without urgent changes of length, and with longer waits for handovers (not kept) | 0.19, 0.19 | 45.5, 46.75 | 1.04, 1.85 |
| No margin for an unheard speaker, a gradual allowance beyond 157 ms, `StallMargin`, and a wait of 8 s | 0.26, 0.33 | 40.75, 40.25 | 0.92, 1.72 |
| The same with a client margin of 5.75 ms | 0.38, 0.42 | 41.5, 42.5 | 0.84, 1.68 |
| The same with a wait of 4 s and an allowance of 7 ms instead of 9 (not kept) | 0.36, 0.44 | 41.75, 42.25 | 0.95, 1.75 |
| **Chosen: 5.75 ms, 4 s, 9 ms, and a margin for unheard speakers on short routes** | 0.45, 0.44 | 42.0, 41.75 | 0.92, 1.67 |

- On the new seeds 4 to 6, 9715e34 has 0.27, 0.44 and 0.35 glitches and 41.0, 41.75 and 40.75 ms, and misses at most 0.2 points above the limit.
- The constant excess that [jitter-buffers.md](jitter-buffers.md) could not explain was the full margin of a speaker whom nobody
  heard at the start of its spurt. A marginal listener who arrived later inherited it.
- The margin of 3.5 ms nearly meets both goals, but a packet that is 5 ms late then clicks for nearly every listener. We kept 5.75.

## Real processes

Thin margins alone fail: with 5% of steal time, 800 players on four sites had 8.7 glitches, 6.1 of them late frames at the mixer.
Fixed margins of 5 and 8 ms had 3.7, at 6% of steal time. Hence `StallMargin`, which is 0 on a quiet host. A mixer has one for
all speakers, because half of the spurts meet a new buffer.

`--scenario world --players 1000 --mixers-per-site 1 --threads-per-mixer 1 --capacity 2000 --codec opus --seconds 60`, with 12 mixers
and the bots on 8 cores, run alternately. No run had a violation.

| Seed, version | Steal % | Glitches | Marginal overhead | Missed % (limit) | At 110 ms | Mixer cores |
|---|---|---|---|---|---|---|
| 51, before | 0.1 | 4.0 | 54.5 | 2.86 (2.07) | 6.9 | 1.77 |
| 51, 367581c | 0.2 | 4.2 | 54.5 | 2.86 | 10.1 | 1.99 |
| 52, before | 3.8 | 19.9 | 93 | 10.5 (1.76) | 16.4 | 2.00 |
| 52, 367581c | 7.0 | 20.3 | 108 | 12.6 | 21.6 | 1.89 |
| 53, before | 0.5 | 10.6 | 55.5 | 2.71 (1.82) | 8.4 | 1.82 |
| 53, 367581c | 0.1 | 3.3 | 51.75 | 2.36 | 9.6 | 1.67 |
| 51, 9715e34, run afterwards | 0.6 | 4.8 | 49.5 | 2.95 | 7.2 | 1.79 |
| 53, 9715e34, run afterwards | 0.1 | 2.3 | 45.5 | 2.30 | 6.1 | 1.61 |

The host's noise varies more than the versions do, so these runs prove no gain in glitches or misses. They did show that the stall margin took pairs
with best routes of 103 to 110 ms over the budget. Since 9715e34 it stays within each pair's headroom.

A host that stalls for longer than 4.75 ms cannot have both 40 ms and few glitches. Holding a mix briefly for a late frame would
let both buffers share one margin, but a mix must never wait for a speaker.

## Phases

With 250 players on each mixer, the encoder took half of the program's own time, because a batch costs the same however full it is.
A first mix now joins the phase with the most mixes of its length that the pair's allowance reaches. With 200 players on each mixer,
that saved nothing measurable (1.44 cores without it; 1.41 to 1.55 with it). Marginal pairs have no choice, and probably keep every phase open.
