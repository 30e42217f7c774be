#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/address.h"
#include "client/client_timing.h"

namespace localemix {

// The addresses of all mixers, which a client probes only while those of its directory are silent.
class ReserveList {
 public:
  void AddAddresses(std::span<const Address> addresses) {
    for (const Address& address : addresses) {
      std::erase(addresses_, address);
      if (addresses_.size() == kMaxSize) addresses_.pop_back();
      addresses_.insert(addresses_.begin(), address);
    }
  }

  bool Contains(const Address& address) const {
    return std::ranges::count(addresses_, address) > 0;
  }

  // The next addresses to probe. Empty between two passes, because the client may be offline.
  std::span<const Address> TakeBatch(TimePoint now) {
    if (now < pass_time_) return {};
    const std::span<const Address> batch =
        std::span(addresses_)
            .subspan(next_index_, std::min(kBatchSize, addresses_.size() - next_index_));
    next_index_ += batch.size();
    if (next_index_ == addresses_.size()) RestartPass(now + kClientTiming.probe_interval);
    return batch;
  }

  void RestartPass(TimePoint time) {
    next_index_ = 0;
    pass_time_ = time;
  }

 private:
  static constexpr size_t kMaxSize = 1024;
  static constexpr size_t kBatchSize = 48;

  std::vector<Address> addresses_;  // The most recently named one first.
  size_t next_index_ = 0;
  TimePoint pass_time_ = kDistantPast;
};

}  // namespace localemix
