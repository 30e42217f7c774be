#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>

#include "protocol/voice_reach.h"

namespace localemix {

// Numbers a player's frames within their talk spurts.
class SpurtCounter {
 public:
  // Returns the frame's `spurt_index`. A step of `range` starts a spurt. Listeners whom it leaves
  // out then hear the usual end of one, and learn nothing of the frames that are lost later.
  uint8_t AddFrame(uint32_t sequence, float range = kMaxVoiceRange) {
    has_ended_ |= std::abs(std::exchange(range_, range) - range) > kMaxRangeStep * range;
    const uint32_t distance = next_sequence_ ? sequence - *next_sequence_ : UINT8_MAX;
    const bool starts_spurt = std::exchange(has_ended_, false) || distance > 0;
    if (starts_spurt) pause_length_ = static_cast<uint8_t>(std::min<uint32_t>(distance, UINT8_MAX));
    spurt_index_ = starts_spurt ? 0 : std::min(spurt_index_ + 1, UINT8_MAX);
    next_sequence_ = sequence + 1;
    return static_cast<uint8_t>(spurt_index_);
  }

  // As in UplinkVoice, for the last frame.
  uint8_t GetPauseLength() const { return pause_length_; }

  // Call for a teleport or a new speak mask, because the new listeners have missed none of the
  // spurt.
  void EndSpurt() { has_ended_ = true; }

 private:
  // Relative. A smaller step moves only listeners within the fade at the edge of the range.
  static constexpr float kMaxRangeStep = 0.05F;

  std::optional<uint32_t> next_sequence_;
  int spurt_index_ = 0;
  float range_ = kMaxVoiceRange;
  uint8_t pause_length_ = UINT8_MAX;
  bool has_ended_ = false;
};

}  // namespace localemix
