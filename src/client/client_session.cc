#include "client/client_session.h"

namespace localemix {

void ClientSession::ObserveRoundTrip(TimePoint arrival, SiteId site, Duration round_trip,
                                     bool follows_loss) {
  route_round_trips[site].AddSample(arrival, round_trip);
  CongestionDetector& detector = congestion_detectors[site];
  const bool had_queue = detector.HasQueue();
  detector.AddSample(arrival, round_trip, follows_loss);
  // Waiting for losses again would leave the clients time to fail over, and to refill the queue.
  const bool is_relapse = !had_queue && detector.HasQueue() && HasRecentCongestion(arrival) &&
                          !IsThrottled(arrival) && CountSitesWithQueue() > 1;
  if (!detector.IsCongested(arrival) && !is_relapse) return;
  congestion_time = arrival;
  // A queue towards one site only is that site's fault, and calls for a quick failover.
  if (CountSitesWithQueue() > 1 || IsThrottled(arrival)) StartThrottling(arrival);
}

size_t ClientSession::CountSitesWithQueue() const {
  return std::ranges::count_if(congestion_detectors,
                               [](const auto& entry) { return entry.second.HasQueue(); });
}

}  // namespace localemix
