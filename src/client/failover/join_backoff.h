#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/handshake.h"

namespace localemix {

// Limits a client that a full cluster has refused to one packet for each retry. Many times as many
// clients may wait as are served, so their probes and handshakes would take the mixers' time.
class JoinBackoff {
 public:
  // Counts a referral, and returns whether the ordinary join may continue with it.
  bool FollowReferral() {
    return end_time_ == kDistantPast && ++referral_count_ <= kMaxReferralCount;
  }

  // `reply` is a refusal from `source`. The retry goes to its referral after a quarter of
  // `reply.retry_after` at most, or else to `source` after at least half of it. `fraction`, from 0
  // to 1, selects the time.
  void ScheduleRetry(TimePoint now, const Address& source, const HelloReply& reply,
                     double fraction) {
    const Duration interval =
        std::clamp<Duration>(reply.retry_after, reply.referral ? 2s : 500ms, 60s);
    address_ = reply.referral.value_or(source);
    retry_time_ = now + std::chrono::round<Duration>(
                            interval * (reply.referral ? fraction / 4 : (1 + fraction) / 2));
    end_time_ = retry_time_ + std::max<Duration>(interval / 2, 1s);
  }

  // False again if a retry gets no answer.
  bool IsActive(TimePoint now) const { return now < end_time_; }
  std::optional<Address> TakeDueAddress(TimePoint now) {
    return now >= retry_time_ ? std::exchange(address_, std::nullopt) : std::nullopt;
  }
  TimePoint GetNextTime() const { return address_ ? retry_time_ : end_time_; }

 private:
  // Every near mixer can refuse during one handshake with a distant one that has room.
  static constexpr int kMaxReferralCount = kMaxBootstrapAddresses;

  std::optional<Address> address_;
  TimePoint retry_time_ = kDistantPast;
  TimePoint end_time_ = kDistantPast;
  int referral_count_ = 0;
};

}  // namespace localemix
