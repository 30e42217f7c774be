#pragma once

#include "client/playout/completeness_monitor.h"
#include "client/playout/playout_scheduler.h"
#include "client/playout/refusal_reporter.h"
#include "client/playout/reorder_buffer.h"
#include "client/playout/speaker_monitor.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// The client's path from received emissions to scheduled mixes and the events about them.
class MixReceiver {
 public:
  explicit MixReceiver(ClientObserver& observer);

  void StartJoin(TimePoint now) {
    completeness_.StartJoin(now);
    monitor_.StartJoin(now);
  }
  // `downlink` has an emission from a mixer that may be played. `clock` is its link's.
  void ReceiveEmission(TimePoint now, TimePoint arrival, NodeId mixer_id, const ClockSync& clock,
                       const Downlink& downlink);
  void ReceiveCrowdUpdate(TimePoint now, const CrowdUpdate& update) {
    monitor_.ObserveCrowdUpdate(now, update);
  }
  void ApplyRevocation(TimeInterval captures) { completeness_.ApplyRevocation(captures); }
  TimePoint Poll(TimePoint now);
  // Reports the time that still awaits its certificate, and ends the speakers' events. Call before
  // leaving.
  void FlushNotices(TimePoint now) {
    refusals_.ReportDueNotice(kDistantFuture);
    completeness_.ReportPendingTime(now);
    monitor_.EndAllEvents();
  }

  ReorderBuffer& GetReorderBuffer() { return reorder_buffer_; }
  // No frame that was captured after this time has been received.
  TimePoint GetWatermark() const { return newest_start_ + 2 * kFrameDuration; }
  const PlayoutScheduler& GetScheduler() const { return scheduler_; }
  uint32_t GetOverBudgetCount() const { return monitor_.GetOverBudgetCount(); }

 private:
  void UpdateReorderSpan(TimePoint now, TimePoint stamp);
  void PlayEmission(TimePoint now, const ReceivedEmission& emission);

  ClientObserver& observer_;
  ReorderBuffer reorder_buffer_;
  PlayoutScheduler scheduler_;
  SpeakerMonitor monitor_;
  CompletenessMonitor completeness_;
  RefusalReporter refusals_{observer_};
  TimePoint newest_stamp_ = kDistantPast;  // Under `newest_token_`, on its mixer's clock.
  Duration reorder_span_{};  // The most by which an emission has lately been overtaken.
  TimePoint reorder_time_ = kDistantPast;
  TimePoint newest_start_ = kDistantPast;  // Of any emission.
  bool has_skipped_emissions_ = false;     // Since the last one that was played.
  uint32_t newest_token_ = 0;
  TimePoint token_time_{};  // The first arrival under `newest_token_`.
};

}  // namespace localemix
