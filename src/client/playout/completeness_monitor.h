#pragma once

#include <optional>

#include "client/client_observer.h"
#include "client/playout/reorder_buffer.h"
#include "protocol/interval_set.h"

namespace localemix {

// Reports each capture time since the first emission as incomplete, unless a certificate covers it
// and each mix that may hold its frames was played. Time that still awaits its certificate is
// reported only after kEvidenceTimeout.
class CompletenessMonitor {
 public:
  explicit CompletenessMonitor(ClientObserver& observer) : observer_(observer) {}

  // Call at the start, and after each refusal. The time by which the join is late is incomplete.
  void StartJoin(TimePoint now);
  // Call for each emission that is played, in order. `follows_predecessor` is true if the previous
  // call was for the last emission that was sent before this one, under any token.
  void ObserveEmission(const ReceivedEmission& emission, bool follows_predecessor);
  // Call for a mix that follows cuts of kMinReportedCut or more. Successive ones share a notice.
  void ObserveCut(TimePoint now, const ReceivedEmission& emission);
  // Reports the parts of `captures` that follow the first emission and have had no notice.
  void ApplyRevocation(TimeInterval captures);
  void ReportOverdueTime(TimePoint now);
  // No further certificate will arrive.
  void ReportPendingTime(TimePoint now);

 private:
  struct PlayedEmission {
    uint32_t fencing_token = 0;
    uint32_t mix_sequence = 0;
    uint8_t mix_count = 0;  // Its own mix included.
    TimePoint send_time{};  // A lower bound.
  };

  void ReportSkippedMixes(const PlayedEmission& previous, const ReceivedEmission& emission);
  void ApplyCertificate(const ReceivedEmission& emission, const Certificate& certificate);
  void ReportCuts();
  void ReportUntil(TimePoint end, NoticeReason reason);
  void ReportTime(TimeInterval captures, NoticeReason reason);

  ClientObserver& observer_;
  std::optional<PlayedEmission> previous_;
  std::optional<std::pair<uint32_t, uint8_t>> interval_id_;  // Fencing token and interval number.
  IntervalSet reported_times_;  // As incomplete. Several mixers can revoke the same time.
  std::optional<TimeInterval> cut_captures_;  // Not yet reported.
  TimePoint cut_report_time_{};
  TimePoint first_send_time_ = kDistantFuture;
  TimePoint join_deadline_ = kDistantFuture;
  TimePoint pending_start_ = kDistantFuture;  // Each earlier time is certified or reported.
};

}  // namespace localemix
