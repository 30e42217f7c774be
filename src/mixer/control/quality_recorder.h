#pragma once

#include "map/map_follower.h"
#include "mixer/control/history_store.h"
#include "mixer/mixer_view.h"

namespace localemix {

// Sums what clients report for the controllers, and keeps each player's history. A mixer of another
// site keeps a copy, because the history matters most after a failure.
class QualityRecorder {
 public:
  QualityRecorder(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                  MixerCounters& counters);
  QualityRecorder(const QualityRecorder&) = delete;

  void RecordReport(const PlayerQualityReport& player);
  void RecordRefusedJoin(PlayerId player_id);
  // Call about every 100 ms.
  void SendReports();

 private:
  void HandleMessage(NodeId sender, ByteView bytes);
  void AddToSummary(SiteId cohort, const QualityReport& report);
  void RecordEntry(HistoryEntry entry);
  void SendSummary();
  void SendRefusedJoins();
  void SendHistoryUpdate();
  void SendMessage(NodeId destination, const TelemetryMessage& message);
  NodeId ChooseReplica() const;
  uint32_t GetMinute() const;

  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  MixerCounters& counters_;
  HistoryStore history_;
  TimePoint send_time_ = kDistantPast;
  NodeId replica_ = kNoNode;
  // The rest are not yet sent.
  std::array<std::optional<CohortQuality>, kMaxSites> cohorts_;
  std::array<uint32_t, kMaxSites> failover_counts_{};  // By the site that failed.
  RefusedJoins refused_joins_;
  HistoryUpdate update_;
  size_t update_size_ = 0;  // Encoded bytes.
};

}  // namespace localemix
