#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace localemix {

// Numbers a player's frames within their talk spurts.
class SpurtCounter {
 public:
  // Returns the frame's `spurt_index`.
  uint8_t AddFrame(uint32_t sequence) {
    spurt_index_ = sequence == next_sequence_ ? std::min(spurt_index_ + 1, UINT8_MAX) : 0;
    next_sequence_ = sequence + 1;
    return static_cast<uint8_t>(spurt_index_);
  }

  // Call for a teleport, because listeners at the new position have missed none of the spurt.
  void EndSpurt() { next_sequence_.reset(); }

 private:
  std::optional<uint32_t> next_sequence_;
  int spurt_index_ = 0;
};

}  // namespace localemix
