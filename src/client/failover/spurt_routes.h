#pragma once

#include "client/link/link_pool.h"

namespace localemix {

struct VoiceTarget {
  MixerLink* link = nullptr;
  SiteMask destinations = kAllSites;
  PacketClass packet_class = PacketClass::kCopy;  // One target of a frame is essential.
};
inline constexpr size_t kMaxPlannedTargets = 1 + kMaxSecondUplinks;
using VoiceTargets = BoundedVector<VoiceTarget, kMaxPlannedTargets + kMaxSecondUplinks>;

// Keeps every route of a talk spurt until the spurt ends. A change to a slower route would be a gap
// for its listeners, whereas they discard a slower copy unnoticed.
class SpurtRoutes {
 public:
  explicit SpurtRoutes(LinkPool& links) : links_(links) {}

  void ClearRoutes() { routes_.clear(); }
  // Removes from `targets` the second uplinks that a young spurt has not started with. Their frames
  // would overtake its first ones, which no jitter buffer knows to wait for.
  void DeferNewUplinks(uint8_t spurt_index, VoiceTargets& targets);
  // Records `targets`, the planned ones of a frame, and adds the spurt's earlier routes to them.
  void ExtendTargets(TimePoint now, SiteId holder_site, VoiceTargets& targets);
  // Call before each LinkPool::ApplyRoles.
  void RequestRoles(TimePoint now);

 private:
  struct Route {
    ConnectionId connection_id{};
    SiteMask destinations = 0;
    TimePoint expiry_time{};  // An open microphone's spurt never ends.
  };

  LinkPool& links_;
  std::vector<Route> routes_;
  SiteMask first_frame_sites_ = 0;     // Of the mixers that got the spurt's first frame.
  Duration first_frame_round_trip_{};  // To the mixer that forwarded it to all sites.
  TimePoint frame_time_ = kDistantPast;
};

}  // namespace localemix
