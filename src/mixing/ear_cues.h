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

// `near_columns` are at most kMaxCuedVoices heard columns within either cue radius, and
// `gain_changes` the previous mix's gains minus `gains`. Fills `taps`, left ear first.
void ComputeEarTaps(const Scene& scene, std::span<const uint32_t> near_columns, SampleLayout layout,
                    const Perspective& current, const Perspective& previous,
                    const SparseGains& gains, const SparseGains& gain_changes,
                    std::span<EarTaps, 2> taps);

}  // namespace localemix
