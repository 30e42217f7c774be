# The batch encoder

## Problem

In `world` with 3,000 players, libopus took 43% of the mixers' time. Its profile is flat, and no setting or build gained more than a
fifth ([settings](mix-encoder-settings.md)). But a mixer has many mixes due at once, so each SIMD lane can encode one stream.

## Design

- **Vector types.** The compilers' vector extensions, with Highway for dispatch and permutations. Highway 1.0.3 has no operators with
  scalars, and the format is mostly integer arithmetic with constants.
- **No gathers.** Lanes share the band and the partition size, so every table row is short enough for a few permutations.
- **Half a batch.** The transform has one *channel* in each lane, so up to 8 mixes need one pass instead of two.
- **Omitted:** short blocks, the pitch filter, spreading and variable time resolution, like libopus at complexity 0; also dual stereo and
  variable bit rate. The energies always leave 32 bits, so the format's codes for an exhausted packet are never needed.
- **Calibration** still times libopus. The batch encoder's time varies fourfold with the vector width, and the rest of a mixer's does not.

### A transform of half the size

libopus pads 24 kHz input with zeros and runs the 48 kHz MDCT. An MDCT of 480 bins needs a filter that combines the pre-emphasis with an
advance of a quarter sample. Real taps cannot have that phase at 12 kHz, so the fit (iterated weighted least squares) constrains
the magnitude everywhere, and the phase up to 7.2 kHz. The remaining phase error is equal in both ears.

| Past and future taps | Worst magnitude error | Worst complex error up to 4 kHz | Up to 7 kHz |
|---|---|---|---|
| 2, 2 | 1.48 dB | -29 dB | -8 dB |
| 3, 3 | 0.39 dB | -31 dB | -17 dB |
| 4, 3 | 0.48 dB | -40 dB | -23 dB |
| **4, 4** | 0.21 dB | -50 dB | -28 dB |

The full-size transform was not timed at 24 kHz.

## Speed

Microseconds for 16 different five-voice mixes on a virtual Zen 5 core, in three alternating runs. Each row adds to the previous one.

| Change | 20 ms | 5 ms |
|---|---|---|
| First version | 21.2-23.0 | 9.9-10.5 |
| Four accumulators in the pulse search | 20.6-21.3 | 9.9-10.2 |
| Carries resolved in words instead of bytes | 20.8-21.2 | 9.9-10.1 |
| Energies loaded by transposition | 20.2-21.2 | 9.5-9.9 |
| The new trim and boosts, below | 19.1-20.2 | 9.0-11.5 |
| Codebook selected from stored midpoints | 19.0-19.4 | 8.9-9.5 |
| **Fewer branches in the coarse energies** | 18.9-19.4 | 8.7-8.9 |
| Rejected: queue the range coder's terms and add them later | 19.5-20.4 | 8.9-11.1 |
| Rejected instead, as more code for 2-4%: unrolled searches for 12 and 24 bins | 18.4-25.2 | 8.4-12.2 |

The figures in [the manual](../docs/audio.md#encoding) are of other speakers, and of a time when libopus too was a quarter slower. In the first version, the pulse search took
37% of a 20 ms batch, the transform 24%, the band traversal with its range coding 21%, and the energies and allocation most of the rest.

A batch of one takes over half the time of a full one. Each symbol's budget depends on the previous symbol, so latency limits that part, not
throughput. Two interleaved batches might hide it where a slot has 32 mixes of one length; that was not tried. Evicting the core's caches adds only 1 µs.

In one variant, libopus ran at half speed after a silent mix of ours. The likely cause is a return path without `vzeroupper`, so the encoder now issues it itself.

## Quality

`mixing_benchmark quality` gained tones, impulses, music and a signal-to-noise ratio. Each cell is libopus / batch at the default
20 ms setting. The first three are differences from Janus's setting, whose margins are -0.01, +0.5 dB and +0.5 dB.

| Signal | Correlation | Level error (dB) | Interaural error (dB) | SNR (dB) | Within the margin |
|---|---|---|---|---|---|
| 1 voice | -0.007 / -0.007 | +0.39 / +0.38 | +0.27 / +0.24 | 11.9 / 12.3 | Both |
| 5 voices | -0.005 / -0.004 | +0.32 / +0.28 | +0.28 / +0.22 | 12.0 / 13.0 | Both |
| 40 voices | -0.008 / -0.007 | +0.30 / +0.28 | +0.32 / +0.26 | 10.8 / 11.4 | Both |
| Tones | -0.008 / -0.008 | +0.10 / +0.07 | +0.12 / +0.10 | 21.0 / 21.5 | Both |
| Impulses | -0.004 / -0.006 | +0.56 / +0.69 | +0.54 / +0.59 | 7.9 / 6.8 | Neither |
| Music | -0.036 / -0.029 | +0.30 / +0.28 | +0.38 / +0.34 | 11.4 / 11.7 | Neither |

The loss on impulses is the price of a constant bit rate: libopus at a constant rate has +0.70 and +0.62 dB.

Tuning used three other speakers, but the same synthetic signals.

| Variant | Effect |
|---|---|
| No boosts | Tones lose 4 to 12 dB of SNR. Speech is unchanged |
| A fixed trim of 7 | Speech gains up to 1 dB below 500 Hz and loses 1 dB above 6 kHz. Impulses gain 3 and lose 1.6 |
| A lower trim for correlated channels, as in the first version | No gain, so it was removed |
| Intensity stereo from 2.4 instead of 2.8 kHz | Tones there lose 3.6 dB, and speech gains nothing |
| An energy floor 30 dB higher | The correlation of tones falls by 0.1 |

**The measure can be gamed.** An unconstrained search beat libopus by 9 dB of mean SNR by moving the bits to the lowest bands, which third-octave
weights favour. So the search was repeated with a penalty for each frequency region below libopus, and the trim was then set one step below its
optimum. On speech, the SNR is about 1.5 dB above libopus below 500 Hz, equal near 4 kHz, and up to 1.8 dB lower at 6 to 8 kHz. No perceptual model or listener has judged that trade.

Over 87 tones and three interaural delays, the RMS error of the interaural phase is at most 0.030 radians, and that of libopus 0.050. libopus is better at long delays, by up to 0.014.

## Correctness

libopus reached the encoder's final range on about 1.6 million random packets (100 seeds of the unit test) with AVX-512, AVX2 and the portable
target, and on 2,100 packets from NEON under QEMU. Two facts of the format were easy to miss: the trim applies to the caps too, and the cost of 9 pulses in 11 bins is one more than the exact logarithm gives.
