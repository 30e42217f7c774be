# Default encoder settings for mixes

## Problem

Encoding is most of a mixer's work, so the default must be the cheapest setting that loses nothing
meaningful on speech against the reference: complexity 4 at 99 kbit/s, fullband, which is the default
of Janus AudioBridge.

## Margin, fixed before the first measurement

Each decoded mix is compared with the unencoded fullband mix, in third-octave bands and 20 ms frames,
for 1, 5 and 40 voices. A setting has equal quality if, for every voice count:

| Measure | Bands | Margin against the reference |
|---|---|---|
| Envelope correlation over 400 ms, as in STOI | 160 Hz to 8 kHz | At most 0.01 lower |
| Mean level error, weighted by loudness, capped at 20 dB | 160 Hz to 16 kHz | At most 0.5 dB higher |
| Mean error of the level difference between the ears, same weights | 160 Hz to 8 kHz | At most 0.5 dB higher |

0.5 dB is about half of a just noticeable difference. The level error includes the bands that a
super-wideband mix discards, so that setting can fail.

## Results

`mixing_benchmark quality`, on eight speakers of `ktuberling-data`. Each cell is the worst difference
from the reference over the three voice counts. Cost is encode time relative to the reference, for 5
voices.

| Mixing rate, complexity, kbit/s, length | Cost | Correlation | Level (dB) | Interaural (dB) | Equal |
|---|---|---|---|---|---|
| 48 kHz, 1, 64, 20 ms | 0.78 | -0.005 | +0.15 | +0.21 | yes |
| 48 kHz, 0, 64, 20 ms | 0.57 | -0.004 | +0.14 | +0.19 | yes |
| 48 kHz, 0, 40, 20 ms | 0.49 | -0.009 | +0.29 | +0.33 | yes |
| 24 kHz, 0, 64, 20 ms | 0.51 | -0.003 | +0.28 | +0.16 | yes |
| **24 kHz, 0, 40, 20 ms** | 0.43 | -0.008 | +0.40 | +0.31 | yes |
| 24 kHz, 0, 32, 20 ms | 0.42 | -0.012 | +0.54 | +0.46 | no |
| 24 kHz, 0, 48, 10 ms | | -0.011 | +0.44 | +0.34 | no |
| **24 kHz, 0, 56, 10 ms** | | -0.007 | +0.39 | +0.29 | yes |
| 24 kHz, 0, 48, 5 ms | | -0.016 | +0.54 | +0.50 | no |
| **24 kHz, 0, 72, 5 ms** | | -0.008 | +0.32 | +0.19 | yes |

The bold rows are the default. They also pass on three speakers who played no part in the choice
(`--speech` with the directories `nn`, `sl` and `wa`).

- Complexity buys nothing on these measures: 0 and 1 score alike at 64 kbit/s, and 0 at 96 kbit/s
  matches the reference. The measures cannot see pre-echo within a frame, which complexity 1 reduces.
  Nobody has run a listening test.
- Wrong guess: that 24 kHz input would make encoding much cheaper. It saves 10%. Its real gain is
  that it halves the kernel's work and the decoded samples' memory.
- One bitrate for all mix lengths fails either on cost or on quality, so each halving adds 16 kbit/s.

## Further savings that were tried

The default reaches about 2.4 times Janus's listeners per core, not the goal of 3, and libopus is 70% of
the mixer. Interleaved timings of one 48 kHz mix at complexity 0 and 40 kbit/s found nothing large:

| Variant | µs |
|---|---|
| Constrained variable bitrate (the default) | 50.4 |
| Constant bitrate | 51.9 |
| No inter-frame prediction | 50.1 |
| Unconstrained variable bitrate | 49.5 |
| `opus_custom_encode_float`, which is an optional API and would need mixing at 48 kHz | 45.3 |
