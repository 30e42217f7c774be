#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Keeps a client that a full cluster has refused silent between its attempts. Many times as many
// clients may wait as are served, so their packets would otherwise take the mixers' time.
class JoinBackoff {
 public:
  // Counts a referral, and returns false if the attempt has had too many.
  bool FollowReferral() { return ++referral_count_ <= kMaxReferralCount; }

  // Waits for at least half of `retry_after`. `fraction`, from 0 to 1, selects how much longer.
  void StartWaiting(TimePoint now, Duration retry_after, double fraction) {
    if (IsWaiting(now)) return;
    const Duration interval = std::clamp<Duration>(retry_after, 500ms, 60s);
    retry_time_ = now + std::chrono::round<Duration>(interval * (1 + fraction) / 2);
    probe_time_ = retry_time_ + interval / 2;
    referral_count_ = 0;
  }

  bool IsWaiting(TimePoint now) const { return now < retry_time_; }
  TimePoint GetRetryTime() const { return retry_time_; }
  // Probes resume only if an attempt gets no answer.
  bool MayProbe(TimePoint now) const { return now >= probe_time_; }
  TimePoint GetProbeTime() const { return probe_time_; }

 private:
  static constexpr int kMaxReferralCount = 8;

  TimePoint retry_time_ = kDistantPast;
  TimePoint probe_time_ = kDistantPast;
  int referral_count_ = 0;
};

}  // namespace localemix
