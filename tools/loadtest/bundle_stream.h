#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

// Numbers the bundles from one load host to another, so that the network between them adds no loss
// to the injected one. Neither end reorders: a repeated bundle only counts as late.

namespace localemix {

// Only this many of the newest bundles can be repeated.
inline constexpr uint64_t kBundleHistorySize = 512;

class BundleSender {
 public:
  uint64_t GetNextNumber() const { return next_number_; }

  void AddBundle(Bytes bundle) {
    ++next_number_;
    history_.push_front(std::move(bundle));
    if (history_.size() > kBundleHistorySize) history_.pop_back();
  }

  // Empty if the bundle is too old.
  ByteView FindBundle(uint64_t number) const {
    const uint64_t age = next_number_ - 1 - number;
    return age < history_.size() ? history_[age] : ByteView{};
  }

 private:
  uint64_t next_number_ = 0;
  std::deque<Bytes> history_;
};

class BundleReceiver {
 public:
  // Returns false for a duplicate.
  bool AcceptBundle(uint64_t number) {
    if (number < next_number_) return missing_.erase(number) > 0;
    const uint64_t oldest = number - std::min(number, kBundleHistorySize);
    lost_count_ += std::erase_if(missing_, [&](const auto& entry) { return entry.first < oldest; });
    lost_count_ += oldest - std::min(oldest, next_number_);
    for (uint64_t missing = std::max(oldest, next_number_); missing < number; ++missing)
      missing_.try_emplace(missing);
    next_number_ = number + 1;
    return true;
  }

  // Returns a missing bundle that is due for a request. The interval between the requests of one
  // bundle doubles, because a congested sender's repeat may already be in a queue.
  std::optional<uint64_t> TakeRequest(Duration now) {
    for (auto& [number, request] : missing_) {
      if (request.time > now) continue;
      request.time = now + request.interval;
      request.interval = std::min(2 * request.interval, kMaxRequestInterval);
      return number;
    }
    return std::nullopt;
  }

  // Those that can no longer be repeated.
  uint64_t GetLostCount() const { return lost_count_; }

 private:
  static constexpr Duration kMaxRequestInterval = 320ms;

  struct Request {
    Duration time = Duration::min();
    Duration interval = 5ms;
  };

  uint64_t next_number_ = 0;
  uint64_t lost_count_ = 0;
  std::map<uint64_t, Request> missing_;
};

}  // namespace localemix
