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

A second series used 200 encoders in turn, as a mixer does, on a five-voice mix of recorded speech. Each
figure is the median of 100 interleaved ratios to the current calls, on a quiet virtual machine (Zen 5).
Two identical variants differed by 0.8%.

| Variant | 48 kHz, complexity 1, 64 kbit/s (71 µs) | The default (36 µs) |
|---|---|---|
| Flush denormals to zero | 1.00 | 0.99 |
| The 16-bit API | 1.01 | 0.99 |
| Constant bitrate | 1.01 | 1.00 |
| Unconstrained variable bitrate | 1.00 | 0.95, but it spends only 36 kbit/s |
| No prediction | 1.00 | 0.99 |
| Channels not forced | 1.00 | 0.99 |
| No `opus_encoder_ctl` before each mix | 1.00 | 0.99 |
| No phase inversion; a depth of 16 bits; the voice hint | 1.01; 1.01; 1.00 | 0.98; 0.99; 0.99 |
| States in one block with `MADV_HUGEPAGE` | 1.00 | 0.97 |
| Prefetch the 14 KiB of the state that CELT mode touches | 0.99 | 0.97 |
| One state for all mixes, which bounds any gain from the cache | 0.96 | 0.91 |
| A send and a receive for each mix, after every 2 or every 16 | 1.00 | 0.99-1.00 |
| Consecutive mixes of the same voices, as the spatial order already gives | 0.93 | 0.90 |
| `opus_custom_encode_float` | 0.94 | Needs 48 kHz |
| Super-wideband | 0.93 | Already |

None was adopted. The prefetch depends on libopus's private layout, and showed no gain in the real mixer:
258-291 listeners per core against 255-288, in five alternating runs of `rooms` at 1 x 400. Jobs of 12
mixes instead of 2 gave 266-279.

At equal settings the encoder alone allows 280-310 listeners per core. Janus reached 159 at 1 x 400 on
the same machine, so twice Janus is out of reach there with this libopus. The FFT and the MDCT are 28% of
the default encoder, and scalar on x86. Replacing them at link time was not built, because it needs
libopus's private structures.

## Why `baseline` looked 15% faster at equal settings

It did not run those settings. Its overload ladder lowered the complexity to 0 above 70% utilization or
at any growing lag, and restored it only below 45%. Its profile at 1 x 400 has no hot spot in the code that only
complexity 1 runs, where the current mixer spends a fifth of its time. Complexity 0 encodes 28% faster.

| Listeners per core, alternating runs | `baseline` | d6b67c3 |
|---|---|---|
| 20 x 10, `--complexity 1` | 220, 209, 213 | 188, 197, 201 |
| 4 x 50, `--complexity 1` | 213, 222, 216 | 210, 215, 208 |
| 1 x 400, `--complexity 1` | 249, 254, 228 | 193, 208, 188 |
| 1 x 400, `--complexity 0` | 252, 230, 233 | 219, 218, 223 |

At the same complexity, 4-13% remains at 1 x 400, and no single cause was found. The baseline was not profiled
in the other layouts. A wrong guess was the background jobs, since workers spin and encode a mix on another core
than the one that rendered it. Six alternating runs at the defaults:

| Listeners per core | Unchanged | Every job inline | Spinning for 3 µs instead of 25 |
|---|---|---|---|
| 4 x 50 | 258-269 | 254-275 | 256-271 |
| 1 x 400 | 258-275 | 242-257 | 247-273 |

## Bit rates of short mixes

5 ms mixes at 72 kbit/s made a plain 620 Hz tone glitch after both codec stages. The worst 5 ms residual of one stage, with libopus at
24 kHz and complexity 0:

| Mix length | 40 kbit/s | 56 | 72 | 88 | 104 |
|---|---|---|---|---|---|
| 20 ms | **-33 dB** | -30 | -34 | -33 | -37 |
| 10 ms | -20 | **-25** | -26 | -29 | -31 |
| 5 ms | -14 | -16 | -18 | **-25** | -28 |

So each further packet in 20 ms gets 16 kbit/s, where each halving of the length did before. Complexity 5 would give -25 dB at
72 kbit/s, but costs CPU time.
