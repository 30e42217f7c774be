#pragma once

#include <vector>

#include "mixing/listener.h"
#include "mixing/mix_context.h"

namespace localemix {

// The frames that an engine which is far behind has released without mixing them.
class SkippedFrames {
 public:
  // Every listener has had the frames that were due by `passed_slot`.
  SkippedFrames(const MixContext& context, Slot passed_slot);

  // Reports every released frame that has not had its mix for `listener`.
  void ReportFrames(const MixListener& listener) const;

 private:
  // A copy of what every listener reads of one speaker.
  struct Entry {
    const Speaker* speaker = nullptr;
    VerifiedPose pose;
    TimePoint start{};  // Capture times.
    TimePoint end{};
    float travel = 0;  // The farthest from `pose` that it has been since `start`.
    uint8_t spurt_index = 0;
    bool is_performer = false;
  };

  const MixContext& context_;
  std::vector<Entry> entries_;
  TimePoint start_ = kDistantFuture;
  TimePoint end_ = kDistantPast;
};

}  // namespace localemix
