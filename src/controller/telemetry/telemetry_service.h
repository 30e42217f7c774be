#pragma once

#include "base/clock_origin.h"
#include "controller/placement_service.h"
#include "controller/telemetry/history_collector.h"
#include "controller/telemetry/quality_monitor.h"
#include "controller/telemetry/refusal_table.h"

namespace localemix {

// A controller's end of PeerChannel::kTelemetry. Only the leader learns of refusals.
class TelemetryService {
 public:
  TelemetryService(PeerNetwork& network, const LocaleMap& map, const ClockOrigin& clock_origin,
                   uint64_t seed);
  TelemetryService(const TelemetryService&) = delete;

  // `placement` is null unless this controller leads.
  void Poll(TimePoint now, const PlacementService* placement);
  // As in HistoryCollector.
  void CollectHistory(PlayerId player_id, HistoryCallback callback) {
    histories_.CollectHistory(player_id, std::move(callback));
  }

  const QualityMonitor& GetQuality() const { return quality_; }
  const CountsBySite& GetRefusedCounts() const { return refusals_.GetCounts(); }
  UnixTime ToUnixTime(TimePoint time) const { return clock_origin_.ToUnixTime(time); }

 private:
  void HandleMessage(TimePoint arrival, NodeId sender, ByteView bytes);

  const LocaleMap& map_;
  const ClockOrigin& clock_origin_;
  QualityMonitor quality_;
  RefusalTable refusals_;
  HistoryCollector histories_;
  SiteMask full_sites_ = 0;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace localemix
