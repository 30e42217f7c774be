#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Decides whether a mixer's silence is its own. If all mixers are silent, the cause is the access
// link or a stall that they share, and a move to another mixer would only add to their load.
class FailureEvidence {
 public:
  // Call for each packet from any mixer. It answers one that left at `send_time`. `was_overdue`:
  // that mixer has been silent for too long itself.
  void AddAnswer(TimePoint arrival, TimePoint send_time, bool was_overdue) {
    if (was_overdue && arrival >= newest_arrival_ + kMinSharedSilence) {
      // A loaded mixer first reads the packets that have queued during the silence.
      resume_time_ = arrival + std::min<Duration>((arrival - newest_arrival_) / kCatchUpSpeed,
                                                  kMaxCatchUpTime);
    }
    newest_arrival_ = std::max(newest_arrival_, arrival);
    newest_send_time_ = std::max(newest_send_time_, send_time);
  }

  // After a shared silence, a mixer at `round_trip` has until then to answer as well.
  TimePoint GetResumeDeadline(Duration round_trip) const {
    return resume_time_ + std::min(round_trip, kMaxResumeRoundTrip) + kResumeSpread;
  }

  // True if a mixer at `round_trip` should have answered a packet that left at `send_time`, because
  // another has answered a later one.
  bool ConfirmsFailure(TimePoint now, TimePoint send_time, Duration round_trip) const {
    return newest_send_time_ > send_time && now >= GetResumeDeadline(round_trip);
  }

 private:
  static constexpr Duration kMinSharedSilence = 150ms;
  // Mixers that share a host resume one after another.
  static constexpr Duration kResumeSpread = 100ms;
  static constexpr int kCatchUpSpeed = 4;  // As a multiple of real time.
  static constexpr Duration kMaxCatchUpTime = 300ms;
  static constexpr Duration kMaxResumeRoundTrip = 200ms;

  TimePoint newest_arrival_ = kDistantPast;
  TimePoint newest_send_time_ = kDistantPast;
  TimePoint resume_time_ = kDistantPast;  // After the last silence of all mixers.
};

// What the failure timeout and the lease add after false alarms. Without it, a mixer that is short
// of CPU time would have its clients repeat the work of a failover at each of its stalls.
class FalseAlarmAllowance {
 public:
  static constexpr Duration kMaxAllowance = 400ms;

  void RecordFalseAlarm(TimePoint now) {
    end_time_ =
        std::min(std::max(end_time_, now) + kStep * kDecayRatio, now + kMaxAllowance * kDecayRatio);
  }

  Duration GetAllowance(TimePoint now, int ignored_count) const {
    return std::max((end_time_ - now) / kDecayRatio - ignored_count * kStep, 0us);
  }

 private:
  static constexpr Duration kStep = 100ms;
  static constexpr int kDecayRatio = 50;  // It falls by 1 ms in this many.

  TimePoint end_time_ = kDistantPast;
};

}  // namespace localemix
