#pragma once

#include <array>
#include <utility>

#include "base/random.h"
#include "mixer/region.h"

namespace localemix {

// Tells from the number of frames in each region which speakers stand in a crowd. Regions may share
// a counter, so it errs towards a crowd. Not thread-safe.
class CrowdFrameCounter {
 public:
  // Returns whether `region` had a crowd in the last period with frames.
  bool CountFrame(const CoreRegion& region) {
    const uint64_t key =
        uint64_t{static_cast<uint32_t>(region.x)} << 32 | static_cast<uint32_t>(region.y);
    Counter& counter =
        counters_[HashInteger(key + HashInteger(ToInteger(region.instance))) % counters_.size()];
    ++counter.frame_count;
    ++frame_count_;
    return counter.had_crowd;
  }

  // Call about every 100 ms. Returns whether crowds have had most of the period's frames.
  bool FinishPeriod() {
    if (frame_count_ == 0) return false;
    uint32_t crowd_frame_count = 0;
    for (Counter& counter : counters_) {
      counter.had_crowd = counter.frame_count >= kMinCrowdFrameCount;
      crowd_frame_count += counter.had_crowd ? counter.frame_count : 0;
      counter.frame_count = 0;
    }
    return 2 * crowd_frame_count > std::exchange(frame_count_, 0);
  }

 private:
  static constexpr uint32_t kMinCrowdFrameCount = 100;  // 20 speakers.

  struct Counter {
    uint32_t frame_count = 0;
    bool had_crowd = false;
  };

  std::array<Counter, 1024> counters_{};
  uint32_t frame_count_ = 0;
};

}  // namespace localemix
