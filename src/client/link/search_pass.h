#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/rate_limiter.h"
#include "client/client_timing.h"

namespace localemix {

// Paces the probes of a search: one for each address in a pass, at a fixed interval. So the mixers
// get the same packet rate however many of them are silent, and keep no state for it.
class SearchPass {
 public:
  // The search pauses soon after the last call. Returns true if a new pass is to start.
  bool RequestPass(TimePoint now) {
    if (now > request_time_ + kClientTiming.retry_interval) *this = {};
    request_time_ = now;
    // Mixers that answer, but are of no use, seldom change.
    const Duration period = std::min<Duration>(
        kClientTiming.retry_interval * (1 << std::clamp(answered_pass_count_ - 1, 0, 4)),
        kClientTiming.probe_interval);
    return next_index_ == addresses_.size() && now >= start_time_ + period;
  }

  void StartPass(TimePoint now, std::vector<Address> addresses) {
    is_repeated_ = start_time_ != kDistantPast;
    addresses_ = std::move(addresses);
    target_count_ = addresses_.size();
    next_index_ = 0;
    start_time_ = now;
    has_answer_ = has_reserves_ = false;
  }

  // kDistantFuture between passes.
  TimePoint GetProbeTime(TimePoint now) const {
    return next_index_ < addresses_.size() && now <= request_time_ + kRequestLifetime
               ? limiter_.GetAdmissionTime()
               : kDistantFuture;
  }
  const Address& GetNextAddress() const { return addresses_[next_index_]; }
  void AdvancePass(TimePoint now) {
    if (limiter_.AdmitEvent(now)) ++next_index_;
  }

  // True once in a pass, if its first addresses have all been probed without an answer.
  bool NeedsReserves() const {
    return next_index_ == target_count_ && !has_answer_ && !has_reserves_;
  }
  void AddReserves(std::span<const Address> addresses) {
    addresses_.insert(addresses_.end(), addresses.begin(), addresses.end());
    has_reserves_ = true;
  }

  // Ends the probes of the reserves.
  void RecordAnswer() {
    if (!std::exchange(has_answer_, true)) ++answered_pass_count_;
    if (has_reserves_) next_index_ = addresses_.size();
  }
  // Whether an earlier pass of this search has had no answer.
  bool IsRepeated() const { return is_repeated_ && answered_pass_count_ == 0; }

 private:
  static constexpr int kBurstCount = 3;
  static constexpr Duration kRequestLifetime =
      250ms;  // Exceeds the interval of a client's updates.

  std::vector<Address> addresses_;
  size_t next_index_ = 0;
  size_t target_count_ = 0;  // The addresses before the reserves.
  TimePoint request_time_ = kDistantPast;
  TimePoint start_time_ = kDistantPast;
  RateLimiter limiter_{kClientTiming.search_probe_interval, kBurstCount};
  int answered_pass_count_ = 0;
  bool has_answer_ = false;
  bool has_reserves_ = false;
  bool is_repeated_ = false;
};

}  // namespace localemix
