#pragma once

#include <array>

#include "base/time.h"

namespace localemix {

// Chooses one age at which a microphone's frames are sent, so that the mixer sees an even stream
// whatever the block sizes. Unlike the mixer, it learns them during silence too.
class FramePacer {
 public:
  // Call for each block that completes a frame. `frame_age` lasts from the start of the oldest such
  // frame until the end of the block.
  void AddBlock(Duration block_duration, Duration frame_age);
  Duration GetSendAge() const { return send_age_; }

 private:
  static constexpr size_t kHistorySize = 64;

  // Both are rings.
  std::array<Duration, kHistorySize> block_durations_{};
  std::array<Duration, kHistorySize> frame_ages_{};
  size_t block_count_ = 0;
  Duration send_age_{};
};

}  // namespace localemix
