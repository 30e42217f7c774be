#pragma once

// A segment is the stretch of one voice frame that one mix holds. It begins at a multiple of
// kPartDuration, its `part_index`, and is as long as the mix.
//
// Parts 0 to 3 are the frame. Parts 4 to 7 are its tail: the frame reversed in time and faded out
// linearly. The tail is played only while no successor is due, so it conceals a late or lost frame
// and ends a talk spurt without a click. Later parts are silent.

#include <cstdint>
#include <span>

#include "protocol/media.h"

namespace localemix {

inline constexpr Duration kPartDuration = 5ms;
inline constexpr int kPartsPerFrame = kFrameDuration / kPartDuration;

// A change of gain or of ear cues is complete after this share of a mix.
inline constexpr float kRampShare = 0.4F;
// Ear cues are filters with a gain of 1 at 0 Hz whose impulse response is shorter than this.
inline constexpr Duration kMaxEarCueDelay = 750us;

// The values of ManifestEntry::blend. Two segments of one speaker that fall into one mix are
// overlap-added with weights that are linear over the whole mix.
enum class Blend : uint8_t { kNone, kFadeOut, kFadeIn };

// `progress` runs from 0 at the start of the mix to 1 at its end.
constexpr float GetBlendWeight(Blend blend, float progress) {
  if (blend == Blend::kNone) return 1;
  return blend == Blend::kFadeIn ? progress : 1 - progress;
}

// Fills `segment` from `frame`, which holds 20 ms of mono samples at any rate.
void RenderSegment(std::span<const float> frame, int part_index, Blend blend,
                   std::span<float> segment);

}  // namespace localemix
