#pragma once

#include "checker/player_history.h"

namespace localemix {

// Checks that one listener plays each mix at most once and in order.
class MixOrderCheck {
 public:
  void CheckMix(const PlayedMix& mix, ViolationLog& log);

 private:
  std::pair<uint32_t, uint32_t> token_;  // The login and the counter.
  uint32_t mix_sequence_ = 0;
  Duration play_time_ = -kUnboundedTime;
  Duration mix_time_ = -kUnboundedTime;
};

// Checks that one listener plays each part of one speaker's frames at most once and in order.
class FrameOrderCheck {
 public:
  // Returns true if `frame` is in order.
  bool CheckFrame(const PlayedMix& mix, const MixedFrame& frame, ViolationLog& log);

 private:
  std::pair<Duration, uint8_t> position_{-kUnboundedTime, 0};  // Capture time and part index.
};

}  // namespace localemix
