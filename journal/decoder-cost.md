# The codec's cost in `world`

## Problem

The batch codec was the largest user-space cost: 174 us for each player-second in a profile of 12,000 players, three quarters of it the decoder. The target was 90.
That run had collapsed, so it encoded few mixes. In a healthy one of 2,400 players on 4 mixers, the encoder took 145 us and the decoder 105, on a virtual Zen 4 host that was also compiling.
Its speed varied twofold within minutes, so the figures below are ratios within one profile or one run wherever possible.

## Decoder

| Change, by itself | Result |
|---|---|
| **An inverse MDCT of 480 bins at 24 kHz, in place** | The transforms and the de-emphasis were 30% of the decoder in a mixer, and are now about 20%. A batch touches 60 KiB less of long blocks, and 90 KiB less with a transient |
| **Closed forms for a codeword's last three values; fixed bounds for up to 6 and 14 pulses** | `ExpandCodeword` fell from 1.1-1.3 to 0.8-1.0 times the unchanged `DecodePartition` |
| Rejected: clients encode at complexity 0, without short blocks or spreading | A quarter to a third less time, but 2.6 dB more pre-echo |
| Not built: pack the leaves of one size from all bands into full vectors | An estimated 18%. It needs all bands parsed before any is synthesized |

The half-size transform yields samples that are a quarter of a sample late. A filter with 3 past and 3 future taps, fitted like [the encoder's](batch-encoder.md#a-transform-of-half-the-size),
combines that delay with the de-emphasis. Its worst magnitude error is 0.22 dB, and its complex error -44 dB up to 4 kHz and -28 dB up to 7 kHz. With 2 and 2 taps: 1.15, -41 and -18 dB.
The future taps read the aliased tail, so there is no added delay. Tones of 1 to 10 kHz leak at most -107 dB into 2 kHz.

`mixing_benchmark voice-quality`: 160 s of speech through the client's encoder, the decoder and the mix's encoder.

| Client's complexity, decoder | Envelope correlation | Level error (dB) | SNR (dB) | Pre-echo (dB) |
|---|---|---|---|---|
| 5, libopus | 0.9778 | 0.69 | 12.82 | 4.66 |
| **5, half-size transform** | 0.9778 | 0.69 | 12.83 | 4.67 |
| 1 | 0.9773 | 0.70 | 12.76 | 4.77 |
| 0 | 0.9784 | 0.67 | 13.22 | 7.23 |

Complexity 0 looked *better* on the three existing measures. Only the new one, which compares levels in 2.5 ms before an onset, shows what it loses.

**Wrong guess: that the decoder's lanes were empty.** With 1,000 players on a mixer, 62 to 90% of the calls had 16 frames. One in eight had a single frame, probably from backlogs.

## Encoder

A batch of one costs 55% of a batch of 16, and evicting the caches adds under 10%. So the number of batches decides. Simulated with 600 players on each of 4 cores:

| Length | Batches | Mixes in a batch |
|---|---|---|
| 20 ms | 67% | 11.9 |
| 10 ms | 24% | 4.1 |
| 5 ms | 9% | 1.2 |

| Change, by itself | Result |
|---|---|
| **A first mix joins the phase whose last batch is the fullest** | 12.6 mixes of 20 ms in a batch |
| **AVX2 for a remainder of at most 8** | 5 to 25% less for that batch, relative to libopus in the same run. Nothing on hosts without AVX-512 |

## Not built

| Idea | Why not |
|---|---|
| Mix in the MDCT domain, or transcode a lone voice | The ear cues delay one channel by a fraction of a millisecond, and gains ramp within a frame. Neither is a factor for each bin of an MDCT. Short blocks and mixes of 5 or 10 ms would need the samples anyway, and the forward transform is only a third of the encoder |
| One analysis for the listeners of one voice | The same: each has its own delay and shelf filter |
| Mix the pre-emphasized samples, which would remove both filters | About 14 us. The limiter, the levels and libopus need the true samples |
| Let a remainder wait for the next slot | It adds 2.5 ms of jitter to the downlink |

## What stands in the way

On 120 hosts without AVX-512, with 200,000 players, the codec took 19% of a core on each mixer: 116 us for each player-second. No function has over an eighth of that.
A third of the batches hold the few short mixes of marginal pairs. In both directions each symbol's budget depends on the previous one, so latency bounds a batch; only interleaving two batches would hide it.
