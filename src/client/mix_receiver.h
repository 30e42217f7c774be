#pragma once

#include "client/outage_reporter.h"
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
  // Reports what is still waiting for a clock offset or for the lease holder. Call before leaving.
  void FlushNotices();

  ReorderBuffer& GetReorderBuffer() { return reorder_buffer_; }
  OutageReporter& GetOutageReporter() { return outage_reporter_; }
  const PlayoutScheduler& GetScheduler() const { return scheduler_; }
  uint32_t GetOverBudgetCount() const { return monitor_.GetOverBudgetCount(); }

 private:
  struct UndatedFrame {
    SpeakerSummary summary;
    TimePoint mixer_start{};
    TimePoint local_start{};             // By the clock offset at its arrival.
    std::optional<TimePoint> play_time;  // nullopt if it was dropped.
  };

  void AddUndatedFrames(const ReceivedEmission& emission, std::optional<TimePoint> play_time);
  void FlushUndatedFrames();
  void ReportDroppedMix(TimePoint now, const ReceivedEmission& emission);
  void PlayEmission(TimePoint now, const ReceivedEmission& emission);

  ClientObserver& observer_;
  ReorderBuffer reorder_buffer_;
  PlayoutScheduler scheduler_;
  SpeakerMonitor monitor_;
  OutageReporter outage_reporter_;
  std::vector<UndatedFrame> undated_frames_;  // They wait until `holder_offset_` has settled.
  Duration holder_offset_{};                  // The holder's clock minus the local one.
  bool is_offset_settled_ = false;
  uint32_t newest_token_ = 0;
  TimePoint token_time_{};  // The first arrival under `newest_token_`.
};

}  // namespace localemix
