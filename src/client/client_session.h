#pragma once

#include <algorithm>
#include <map>

#include "base/node.h"
#include "base/random.h"
#include "client/client_timing.h"
#include "client/link/access_estimator.h"
#include "client/link/eviction_probes.h"
#include "client/player/local_player.h"
#include "protocol/attachment_packets.h"
#include "protocol/congestion_detector.h"
#include "protocol/preferences.h"

namespace localemix {

inline constexpr Duration kThrottlePeriod = 5s;

// The state that all parts of one client share.
struct ClientSession {
  DatagramSink& sink;
  const Cipher& cipher;
  ConnectToken token;  // With the latest ticket. `player` has the latest signed state.
  UnixTime started_at;
  Random random;
  TimePoint start_time{};
  Preferences preferences;
  LocalPlayer player{token.signed_state};
  bool is_joining = true;
  bool is_failing_over = false;
  bool is_distant = false;  // Every mixer is beyond kDistantRoundTrip.
  bool was_referred = false;
  // From then on, a mixer has announced this login, and the client has probed those it cannot
  // reach.
  TimePoint announcement_time = kDistantFuture;
  EvictionProbes eviction_probes;
  // From then on, no mixer has emitted for so long that even a draining one is asked to.
  TimePoint stranded_time = kDistantFuture;
  TimePoint loss_time = kDistantPast;  // When a packet was last lost on any link.
  AccessEstimator access;

  // Until then, failures have lasted so long that overload is their likely cause. The client omits
  // the extra packets that speed up recovery, because they would sustain it.
  TimePoint throttle_end = kDistantPast;
  // They outlive the links, because a link that opens during congestion knows no lower round trip.
  std::map<SiteId, CongestionDetector> congestion_detectors;
  std::map<SiteId, TransitFloor> route_round_trips;
  TimePoint congestion_time = kDistantPast;  // When one of them last saw congestion.

  PacketErrorCounts dropped_packets;

  bool IsThrottled(TimePoint now) const { return now < throttle_end; }
  // Jitter buffers stay deep for a while, which makes more pairs marginal than usual.
  bool HasRecentCongestion(TimePoint now) const {
    return now < congestion_time + 6 * kThrottlePeriod;
  }
  // Whether the overload is that of the network, which all links share, and not only of a mixer.
  bool IsNetworkSaturated(TimePoint now) const {
    return IsThrottled(now) && now < congestion_time + kThrottlePeriod;
  }
  void StartThrottling(TimePoint now) { throttle_end = now + kThrottlePeriod; }
  // As CongestionDetector::AddSample, for a mixer in `site`. May start the throttling.
  void ObserveRoundTrip(TimePoint arrival, SiteId site, Duration round_trip, bool follows_loss);
  size_t CountSitesWithQueue() const;

  // Probes that evict an older login precede the first grant, because their routes may be longer.
  void RecordAnnouncement(TimePoint now, bool has_sent_probes) {
    announcement_time =
        std::min(announcement_time, now + (has_sent_probes ? kClientTiming.hello_interval : 0us));
  }

  void SendHello(TimePoint now, const Address& address, ConnectionId connection_id,
                 const std::optional<AttachRequest>& request) {
    const Hello hello{now, started_at, request, address, now >= stranded_time};
    DatagramBuffer buffer;
    sink.Send(address,
              SealHello(token.ticket, token.session_key, connection_id, random(), hello, buffer));
  }
};

}  // namespace localemix
