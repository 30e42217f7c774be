#pragma once

// Synthetic signals that are harder to encode than speech. Each function returns 20 s of
// interleaved stereo below 10 kHz, so a `sample_rate` of 24000 or 48000 gives the same sound.

#include <vector>

namespace localemix {

// Pure tones from 150 Hz to 7.5 kHz, one after the other.
std::vector<float> SynthesizeTones(int sample_rate);
// Clicks that decay within a few milliseconds, with silence between them.
std::vector<float> SynthesizeImpulses(int sample_rate);
// A bass, chords and a melody of plucked notes, with percussion.
std::vector<float> SynthesizeMusic(int sample_rate);

}  // namespace localemix
