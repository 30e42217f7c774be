#pragma once

// The cues that a gain cannot give: a voice reaches the far ear later, and a voice behind the
// listener is duller. Both are short filters, which are added to the kernel's output as
// corrections.

#include <array>

#include "mixing/voice_selector.h"

namespace localemix {

// In a crowd about half this many of the nearest voices get cues. The others have only their gains.
inline constexpr size_t kMaxCuedVoices = 16;

// The corrections for one ear of one listener.
struct EarTaps {
  static constexpr size_t kTapsPerCue = 3;

  BoundedVector<Tap, kMaxCuedVoices * kTapsPerCue> steady;
  // The previous mix's corrections minus `steady`. They fade out with the gain ramp.
  BoundedVector<Tap, 2 * kMaxCuedVoices * kTapsPerCue> ramp;
};

// A listener as one of its mixes hears the scene.
struct Perspective {
  Head head;
  float cue_radius = 0;  // Metres. Only nearer voices get cues.
};

float ChooseCueRadius(const WorldSettings& world, size_t voice_count);

// Rows 0 and 1 of `gains` are the listener's, and those of `gain_changes` the previous mix's gains
// minus them. Fills `taps`, left ear first.
void ComputeEarTaps(const Scene& scene, const VoiceSelection& selection, SampleLayout layout,
                    const Perspective& current, const Perspective& previous, MatrixView gains,
                    MatrixView gain_changes, std::span<EarTaps, 2> taps);

}  // namespace localemix
