#pragma once

// The cues that a gain cannot give: a voice reaches the far ear later, and a voice behind the
// listener is duller. Both are short filters.

#include <vector>

#include "mixing/scene.h"

namespace localemix {

// In a crowd about half this many of the nearest voices get cues. The others have only their gains.
inline constexpr size_t kMaxCuedVoices = 16;

// The part of one mix that is computed in single precision.
struct MixTaps {
  std::vector<Tap> steady;
  std::vector<Tap> ramp;       // The previous mix's taps minus `steady`. They fade out.
  bool needs_fade_in = false;  // Of the whole mix. As in SceneSegment.
};

// A listener as one of its mixes hears the scene.
struct Perspective {
  Head head;
  float cue_radius = 0;  // Metres. Only nearer voices get cues.
};

float ChooseCueRadius(const WorldSettings& world, size_t voice_count);

// Sets `taps` to those of the columns of `gains`, in that order. `near_columns` are at most
// kMaxCuedVoices of those columns, ascending and within either cue radius.
void ComputeTaps(const Scene& scene, std::span<const ColumnGains> gains,
                 std::span<const uint32_t> near_columns, SampleLayout layout,
                 const Perspective& current, const Perspective& previous, MixTaps& taps);

}  // namespace localemix
