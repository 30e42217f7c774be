#pragma once

#include <utility>

#include "jitter/jitter_config.h"
#include "net/event_loop.h"
#include "protocol/media.h"

namespace localemix {

// Chooses how often a mixer reads its sockets. A read in the middle of a slot costs a wake-up, and
// speeds up only the frames that pass on to another mixer or core: no other is due before the slot
// ends. See journal/data-plane-tuning.md.
class ReadIntervalPolicy {
 public:
  // `sent_frame_count` is the total of the frames sent to other mixers.
  Duration ChooseInterval(TimePoint now, uint64_t sent_frame_count, size_t active_core_count) {
    if (std::exchange(sent_frame_count_, sent_frame_count) != sent_frame_count) send_time_ = now;
    // The receivers' buffers expect the delay of the previous talk spurt.
    const bool is_forwarding = now < send_time_ + kJitterConfig.pair_timeout;
    return is_forwarding || active_core_count > 1 ? EventLoop::kCoalescingInterval : kSlotDuration;
  }

 private:
  uint64_t sent_frame_count_ = 0;
  TimePoint send_time_ = kDistantPast;
};

}  // namespace localemix
