#pragma once

#include <algorithm>
#include <vector>

#include "base/node.h"
#include "base/random.h"
#include "client/budget/packet_scheduler.h"
#include "client/client_timing.h"
#include "client/failover/failure_evidence.h"
#include "client/link/access_estimator.h"
#include "client/link/eviction_probes.h"
#include "client/player/local_player.h"
#include "protocol/attachment_packets.h"
#include "protocol/preferences.h"

namespace localemix {

// The state that all parts of one client share.
struct ClientSession {
  DatagramSink& sink;  // Only `scheduler` sends to it.
  const Cipher& cipher;
  ConnectToken token;  // With the latest ticket. `player` has the latest signed state.
  UnixTime started_at;
  Random random;
  TimePoint start_time{};
  PacketScheduler scheduler{sink, kClientLimits, 0};
  Preferences preferences;
  LocalPlayer player{token.signed_state};
  bool is_joining = true;
  bool is_failing_over = false;
  bool is_distant = false;       // Every mixer is beyond kDistantRoundTrip.
  SiteMask referring_sites = 0;  // Those whose mixers have referred this client to another.
  // From then on, a mixer has announced this login, and the client has probed those it cannot
  // reach.
  TimePoint announcement_time = kDistantFuture;
  EvictionProbes eviction_probes;
  // From then on, no mixer has emitted for so long that even a draining one is asked to.
  TimePoint emission_timeout_time = kDistantFuture;
  TimePoint loss_time = kDistantPast;  // When a packet was last lost on any link.
  AccessEstimator access;
  FailureEvidence evidence;
  // They outlive the links, because a link that opens during congestion knows no lower round trip.
  std::vector<RoundTripFloor> route_round_trips;  // Indexed by SiteId.

  PacketErrorCounts dropped_packets;

  TransitFloor& GetRouteRoundTrip(SiteId site) {
    if (ToInteger(site) >= route_round_trips.size()) route_round_trips.resize(ToInteger(site) + 1);
    return route_round_trips[ToInteger(site)];
  }

  // Call for each authentic packet that answers one of the client's.
  void ObserveAnswer(const Answer& answer) {
    GetRouteRoundTrip(answer.site).AddSample(answer.arrival, answer.round_trip);
    scheduler.ObserveAnswer(answer);
  }

  // Probes that evict an older login precede the first grant, because their routes may be longer.
  void RecordAnnouncement(TimePoint now, bool has_sent_probes) {
    announcement_time =
        std::min(announcement_time, now + (has_sent_probes ? kClientTiming.hello_interval : 0us));
  }

  void SendHello(TimePoint now, PacketClass packet_class, const Address& address,
                 ConnectionId connection_id, HelloKind kind,
                 const std::optional<AttachRequest>& request) {
    const Hello hello{now, started_at, request, address, now >= emission_timeout_time, kind};
    DatagramBuffer buffer;
    scheduler.SendPacket(
        now, packet_class, address,
        SealHello(token.ticket, token.session_key, connection_id, random(), hello, buffer));
  }
};

}  // namespace localemix
