#pragma once

#include <algorithm>
#include <array>

#include "protocol/media.h"

namespace localemix {

// A lower bound on the part of a speaker's delay that its microphone block and the network cause.
// It is negative if a queue has dated the frames too late. The rest of a frame's age is waiting
// time, which kMaxFrameWait limits.
class RouteDelay {
 public:
  void AddFrame(TimePoint arrival, const VoiceFrame& frame) {
    AddTransit(arrival, arrival - frame.hold_time - FromCompactDelay(frame.queue_time) -
                            frame.GetSendTime());
    AddSendWait(frame);
  }

  Duration GetDelay() const {
    return std::ranges::min(min_transits_) + std::max(blocks_[0].max_wait, blocks_[1].max_wait);
  }

 private:
  // The frames that the client has sent together.
  struct Block {
    TimePoint send_time = kDistantPast;
    Duration interval{};  // Since the previous block.
    Duration max_wait{};
  };

  void AddTransit(TimePoint arrival, Duration transit) {
    if (arrival >= period_end_) {
      min_transits_ = {transit, arrival < period_end_ + kMaxFrameWait ? min_transits_[0] : transit};
      period_end_ = arrival + kMaxFrameWait;
    }
    min_transits_[0] = std::min(min_transits_[0], transit);
  }

  // A frame that follows a newer one was either reordered inside its block, whose interval then
  // bounds its wait, or has been repeated. One long interval may be a change of route.
  void AddSendWait(const VoiceFrame& frame) {
    const TimePoint send_time = frame.GetSendTime();
    const Duration interval = send_time - blocks_[0].send_time;
    if (interval > kFrameDuration / 2) blocks_ = {Block{send_time, interval}, blocks_[0]};
    Duration wait = send_time - frame.capture_time - kFrameDuration;
    if (frame.capture_time < newest_capture_time_)
      wait = std::min(wait, std::min(blocks_[0].interval, blocks_[1].interval) - kFrameDuration);
    newest_capture_time_ = std::max(newest_capture_time_, frame.capture_time);
    blocks_[0].max_wait = std::max(blocks_[0].max_wait, wait);
  }

  std::array<Duration, 2> min_transits_{};  // Of the current period and the previous one.
  TimePoint period_end_ = kDistantPast;
  std::array<Block, 2> blocks_;  // Newest first.
  TimePoint newest_capture_time_ = kDistantPast;
};

}  // namespace localemix
