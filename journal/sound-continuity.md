# Continuous sound in the client library

## Problem

Every frame was delivered, yet the sound crackled, and no test saw the samples that a game pulls.
`tests/sound` now runs the C API, real mixers and Opus in virtual time. A glitch is 5 ms that differ from a
620 Hz tone by more than -15 dB. With the old jitter buffers, 80 of its first 109 cases failed. Even a
perfect link had a glitch within 12 s: the clocks drift, and the mixer stepped by one slot. All figures
here are simulated.

## Decisions

**Two speexdsp stages.** One changes the speed at 48 kHz, for drift and for the schedule; the other
converts to the device's rate. A single stage was rejected after reading the library's source: when
downsampling, its filter length follows the ratio, so a change of speed can reallocate on the audio
thread. It also reduces each ratio and rounds its phase to the new denominator, hence a prime one. Its
`reset_mem` misses the second channel. The added delay at 48 kHz rose from 0.6 to 0.75 ms, and the
microphone's fell from 0.3 ms to none.

**Join, then correct.** A mix within 3 ms of its play time follows its predecessor directly, and the speed
removes the difference. Further behind, whole pitch periods are spliced out. Steps of 3 to 40 ms cause no glitch.

**No priming of the successor's encoder.** We expected a handover to need an overlapping mix. It does
not: 5 ms of the old decoder's concealment and a 10 ms cross-fade hide the new encoder in 20 of 20 changes,
for mixes of 10 and 20 ms. The glitch at every handover came from the timeline, and went with that fix.

**Pace the microphone.** With the new jitter buffers, 3 of 31 microphone formats still failed, all with
random blocks near 1 s: a mixer learns the largest block only by missing frames. The client sees blocks
in silence too, so it sends each frame at one age. Headroom of half the spread of block sizes left one
failure, at 9 s of the recording; raising the age sooner only moved it. Headroom that is larger after
few blocks removed it.

**Date by drift, not only by the earliest callback.** A window of 40 callbacks suits irregular output
blocks. For a microphone with 1 s blocks and 100 ppm of drift it dated audio early, and push-to-talk
leaked sound from after the release at -16 dB. Old callbacks now lose weight at 250 ppm.

**Volume ramps span mixes.** Reusing the 8 ms ramp of movement left 12 of 40 changes as glitches: a
linear fade to zero in 8 ms is itself at -15 dB. A change now takes 40 ms. The voice that starts a mix
after an unmute needs the ramp too.

## Open

On 180 further seeded formats for each device, output had no glitch and 5 microphones had some. Three
have irregular blocks and one or two glitches. Two have blocks near 120 ms and many; we suspect that
the pair then gets 5 ms mixes, whose coding noise alone exceeds the limit on this tone.
