#pragma once

#include "client/playout_scheduler.h"
#include "client/reorder_buffer.h"
#include "client/speaker_monitor.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// The client's path from received emissions to scheduled mixes and the events about them.
class MixReceiver {
 public:
  explicit MixReceiver(ClientObserver& observer);

  // `downlink` has an emission from a mixer that may be played. `clock` is its link's.
  void ReceiveEmission(TimePoint now, TimePoint arrival, NodeId mixer_id, const ClockSync& clock,
                       const Downlink& downlink, bool follows_failover);
  void ReceiveCrowdUpdate(TimePoint now, const CrowdUpdate& update) {
    monitor_.ObserveCrowdUpdate(now, update);
  }
  TimePoint Poll(TimePoint now);

  ReorderBuffer& GetReorderBuffer() { return reorder_buffer_; }
  const PlayoutScheduler& GetScheduler() const { return scheduler_; }
  uint32_t GetOverBudgetCount() const { return monitor_.GetOverBudgetCount(); }
  // No frame captured after this time has been received in a mix.
  TimePoint GetWatermark() const { return watermark_; }

 private:
  void PlayEmission(TimePoint now, const ReceivedEmission& emission);
  void ReportOutage(TimePoint end);

  ClientObserver& observer_;
  ReorderBuffer reorder_buffer_;
  PlayoutScheduler scheduler_;
  SpeakerMonitor monitor_;
  uint32_t newest_token_ = 0;
  TimePoint accounted_time_ = kDistantPast;  // Of the last emission without a pending loss.
  TimePoint newest_start_ = kDistantPast;    // Of any emission, on the local clock.
  TimePoint token_time_{};                   // The first arrival under `newest_token_`.
  TimePoint watermark_ = kDistantPast;
};

}  // namespace localemix
