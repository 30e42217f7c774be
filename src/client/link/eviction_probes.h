#pragma once

#include <algorithm>
#include <map>

#include "base/address.h"
#include "client/client_timing.h"

namespace localemix {

// Schedules the probes of the mixers that no announcement of this login reaches. Such a probe
// evicts an older login there, so it is repeated until the mixer answers.
class EvictionProbes {
 public:
  void AddMixer(TimePoint now, const Address& address) {
    mixers_[address] = {.start_time = now, .probe_time = now};
  }

  bool ContainsMixer(const Address& address) const { return mixers_.contains(address); }

  // `request_time` is the reply's echo.
  void RecordReply(const Address& source, TimePoint request_time) {
    const auto entry = mixers_.find(source);
    if (entry != mixers_.end() && request_time >= entry->second.start_time) mixers_.erase(entry);
  }

  // Calls `send_probe` with each due address, which stays due unless that returns true. Returns
  // when the next one is due.
  template <typename Function>
  TimePoint Poll(TimePoint now, const Function& send_probe) {
    TimePoint next = kDistantFuture;
    for (auto& [address, mixer] : mixers_) {
      if (now >= mixer.probe_time && send_probe(address)) {
        mixer.probe_time =
            now + std::clamp((now - mixer.start_time) / 2, 2 * kClientTiming.hello_interval,
                             kClientTiming.slow_probe_interval);
      }
      next = std::min(next, mixer.probe_time);
    }
    return next;
  }

 private:
  struct UnansweredMixer {
    TimePoint start_time{};
    TimePoint probe_time{};
  };

  std::map<Address, UnansweredMixer> mixers_;
};

}  // namespace localemix
