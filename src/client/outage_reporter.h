#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client/client_observer.h"
#include "client/reorder_buffer.h"
#include "protocol/attachment_packets.h"
#include "protocol/clock_sync.h"

namespace localemix {

// Accounts for what a failover costs the listener. The time without a lease holder is incomplete.
// Which earlier frames the failed mixer had yet to play or report, only the new one can tell.
class OutageReporter {
 public:
  explicit OutageReporter(ClientObserver& observer) : observer_(observer) {}

  void ObserveEmission(const ReceivedEmission& emission, const ClockSync& clock);
  void ObservePlayedMix(const ReceivedEmission& emission);
  void ObserveHolderReadiness(TimePoint now, Readiness readiness);
  // Call before the first emission after a failover is observed. It was sent at `end`.
  void ReportOutage(TimePoint now, TimePoint end);
  // Returns a query that is due for the lease holder.
  std::optional<LossQuery> TakeQuery(TimePoint now);
  // No mixer will answer the pending queries, so the speakers in them are reported as incomplete.
  void AbandonQueries();

  // Reports the frames captured from `start` to `end` as late. After an evacuation or a failover to
  // a jittery mixer, new links may date a frame as its neighbor, so both edges are reported as
  // incomplete.
  void ReportLoss(PlayerId speaker_id, TimePoint start, TimePoint end);

  // No frame that was captured after this time has been received, or will be reported as late.
  TimePoint GetWatermark() const { return newest_start_ + 2 * kFrameDuration; }

 private:
  // As in LossQuery, with capture times.
  struct HeardSpeaker {
    PlayerId speaker_id{};
    TimePoint newest{};
    TimePoint mix_start{};  // Of the mix with the newest frame, on its mixer's clock.
    TimePoint after_gap{};
    TimePoint before_gap = kDistantPast;
  };

  void ObserveFrame(PlayerId speaker_id, TimePoint capture_time, TimePoint mix_start);

  ClientObserver& observer_;
  TimePoint newest_start_ = kDistantPast;   // Of any emission.
  TimePoint lease_start_ = kDistantFuture;  // Of the first since the join or the last failover.
  TimePoint crowded_time_ = kDistantPast;   // When `heard_speakers_` last omitted a speaker.
  TimePoint settled_time_ = kDistantPast;   // Of the clock offsets, after a change of holder.
  bool may_misdate_ = false;                // Until then.
  TimePoint unreported_since_ = kDistantFuture;  // The holder may lack frames from then on.
  std::vector<HeardSpeaker> heard_speakers_;
  std::multimap<TimePoint, LossQuery> queries_;  // By due time.
};

}  // namespace localemix
