# The client library's audio path

[sound-continuity.md](sound-continuity.md) and [voice-detection.md](voice-detection.md) revise parts of this.

## Problem

Push and pull must be wait-free, take any block size, and absorb device drift. Every millisecond that
they add comes on top of the 150 ms budget. Being wait-free, they cannot wake the network thread.

## One clock model for both devices

`DeviceClock` places each block as late as possible such that none ends after its callback: the lower
envelope of the callback times over 0.5 to 1 s. For a microphone that is the capture time. For output
it is the lowest delay at which each mix of the block is due. The usual alternative, steering a ring
buffer's fill level, was not built: silence has no mixes, so there is no level to steer.

Simulated for an hour each at +200 and -200 ppm, in blocks of 512 with 3 ms of callback jitter, the
error stays under 0.5 ms with no jump (`DeviceClockTest`).

## Decisions

**Decode on the audio thread.** A mix is then concealed only if it is absent at the very sample where
it is needed, and no timer of the network thread needs a margin. It costs 128 µs at p99 per 10 ms pull.
Measured over loopback, PCM in to PCM out exceeds the client's scheduled delay by the output block plus
0.6 ms, at blocks of 128, 480, 512 and 960. That 0.6 ms is the resampler and a 0.25 ms margin.

**Do not resample the microphone to the host's clock.** The host's clock drifts against the mixer's
too, so that gains nothing, and it makes frame boundaries slide through the blocks. Blocks of 512 show
the price of such sliding: a scheduled delay of 43.3 ms, against 34.6 ms for blocks of 480 (measured).
Frames follow the device, and the drift appears in their capture times.

**A long cross-fade to a new mixer's encoder.** The first version held the old signal for the 2.5 ms
look-ahead and faded for 2.5 ms. That was a wrong guess: a fresh Opus encoder is noisy for longer. On a
tone in 10 ms mixes, the largest sample step of each 2.5 ms, relative to the tone's own, is 8.8, 8.2,
4.2, 2.5, 1.8, 1.0. The click test saw the 4.2. With a 10 ms fade it stays under 2.5.

**Encode and receive outside the game thread's mutex.** The slowest of 1,000 `set_pose` calls fell from
1.3 and 1.4 ms in two runs to 0.04 ms in one (measured).

## Voice activity detection

Sending earlier frames at an onset would make them late, or deepen the mixer's jitter buffer for the
whole spurt. So the detector has no look-ahead, and has to be sensitive instead.

Simulated with the eight spoken channel names of Debian's alsa-utils, at ten frame offsets each, in
low-frequency noise. The cut runs from the first 5 ms above -45 dBFS to the first frame sent.

| Variant | Cut at noise -60 dBFS, mean / max (ms) | At -46 dBFS | Noise frames sent |
|---|---|---|---|
| Two bands, 5 ms blocks, 8 dB margin, threshold at least -55 dBFS | 1.6 / 22 | 10.1 / 90 | 0% |
| The same with one band | 1.6 / 22 | 13.4 / 94 | 0% |
| The same with whole frames | 3.2 / 34 | 13.2 / 96 | 0% |
| **Threshold at least -65 dBFS** | 0.3 / 10 | 10.1 / 90 | 0% |
| That, with a 6 dB margin | 0.1 / 4 | 7.0 / 62 | 3.9% |

At -46 dBFS, the lead-in that is cut is about as loud as the noise. The chosen variant loses 0.003% of
the speech's energy there. It detects level, not speech: a keyboard opens it too.

### Pre-roll, tried and rejected

The first paragraph's guess was half wrong. In the system tests' virtual cluster, with earlier frames
sent in a burst at each onset, the jitter buffer does return to its steady delay quickly. But it
returns by cross-fading over every second frame, and those frames are the loud start of the syllable.
A pre-roll trades them for a lead-in at the level of the noise.

The energy columns cover the first 200 ms of the eight recordings at four alignments, in noise at
-46 dBFS, through Opus and the engine, relative to push-to-talk. All figures are simulated. The bold
row is what `FirstSyllableTest` checks; the others came from temporary variants of it.

| Variant | Delay of the first frame (ms) | Frames above the steady 83 ms | Mean energy | Lowest |
|---|---|---|---|---|
| Push-to-talk against itself, for the scatter | | | 0.995 | 0.90 |
| **No pre-roll** | 83 | 0 | 0.995 | 0.85 |
| Pre-roll of 20 ms | 103 | 2 | 0.974 | 0.77 |
| 40 ms | 123 | 4 | 0.935 | 0.69 |
| 60 ms | 138 | 6 | 0.874 | 0.55 |
| 80 ms | 163, with `over_budget` notices | 8 | Not measured | |
| A detector that opens 60 ms late | | | 0.888 | 0.46 |

A speaker's first spurt takes 15 to 18 frames to recover, because the burst is all that the transit
estimator has seen. With 80 ms and a run of short spurts, the delay stayed at 137 ms. A useful pre-roll
needs a jitter buffer that shrinks by pitch-synchronous time compression.

### A bug that this measurement found

The first energy ratios ranged from 0.83 to 1.40. CELT predicts each band's energy from the previous
frame. The client's encoder kept that state through a pause, while the mixer had restarted its decoder,
so a spurt's first frames had the wrong level by up to 3 dB. The first frame of a spurt is now encoded
without prediction, and the range is 0.85 to 1.05.

## A mistake

The first shared library exported nothing. GCC ignores the header's visibility attribute on an
`extern "C"` definition inside a namespace. The tests linked the static library and passed. A process
test now runs the examples, which link the shared one.
