#include "controller/telemetry/telemetry_service.h"

#include "controller/telemetry/capacity_advice.h"

namespace localemix {

TelemetryService::TelemetryService(PeerNetwork& network, const LocaleMap& map,
                                   const ClockOrigin& clock_origin, uint64_t seed)
    : map_(map), clock_origin_(clock_origin), histories_(network, map, seed) {
  network.SetHandler(PeerChannel::kTelemetry,
                     std::bind_front(&TelemetryService::HandleMessage, this));
}

void TelemetryService::Poll(TimePoint now, const PlacementService* placement) {
  histories_.Poll(now);
  refusals_.Poll(now);
  if (now < update_time_) return;
  update_time_ = now + 1s;
  quality_.EraseExpiredEntries(now);
  full_sites_ = placement == nullptr ? 0 : FindFullSites(map_, placement->ListMixers());
}

void TelemetryService::HandleMessage(TimePoint arrival, NodeId sender, ByteView bytes) {
  const Member* mixer = map_.FindMember(sender);
  TelemetryMessage message;
  if (mixer == nullptr || !Deserialize(bytes, message)) return;
  if (const auto* summary = std::get_if<QualitySummary>(&message)) {
    quality_.AddSummary(arrival, mixer->site, full_sites_, *summary);
  } else if (const auto* joins = std::get_if<RefusedJoins>(&message)) {
    for (const PlayerId player_id : joins->players)
      refusals_.AddRefusal(arrival, player_id, mixer->site);
  } else if (const auto* reply = std::get_if<HistoryReply>(&message)) {
    histories_.HandleReply(sender, *reply);
  }
}

}  // namespace localemix
