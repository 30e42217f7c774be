#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>

#include "peer/peer_network.h"

namespace localemix {

// A mixer to which this one sends frames.
struct VoiceDestination {
  NodeId id{};
  SiteId site{};
  MemberState state{};
  bool is_reachable = true;
  bool has_full_packets = false;  // Its frames alone fill the packets, so a gateway saves none.
  uint32_t frame_count = 0;       // In the GatewaySelector's current interval.
};

// Decides which mixer of a site receives a frame, and passes it on to the others there.
//
// Under load, that is the one which subscribes to most of this mixer's frames, so that the site is
// one next hop and few frames take another. The hop saves packets only if the gateway's packets
// then hold several frames. With less load, one of each frame's own subscribers is its gateway.
class GatewaySelector {
 public:
  GatewaySelector(NodeId local_id, const PeerNetwork& network)
      : local_id_(local_id), network_(network) {}

  void SetMembers(std::span<const Member> members);
  void SetReachable(NodeId mixer, bool is_reachable);
  // Returns null for a mixer that is no member. The result is valid until SetMembers.
  VoiceDestination* FindDestination(NodeId mixer) {
    const auto entry = destinations_.find(mixer);
    return entry == destinations_.end() ? nullptr : &entry->second;
  }
  // Counts a frame for `mixers`, which are reachable and share a site. The result may be none of
  // them.
  const VoiceDestination& SelectGateway(TimePoint now, std::span<VoiceDestination* const> mixers);

 private:
  struct Site {
    std::vector<VoiceDestination*> mixers;
    VoiceDestination* gateway = nullptr;  // Null under a low load.
    TimePoint interval_start = kDistantPast;
    uint32_t frame_count = 0;
  };

  void FinishInterval(TimePoint now, Site& site) const;
  bool CanForward(const VoiceDestination& mixer) const;
  // Lower is better.
  uint64_t GetRank(const VoiceDestination& mixer) const;

  NodeId local_id_;
  const PeerNetwork& network_;
  absl::flat_hash_map<NodeId, VoiceDestination> destinations_;
  std::array<Site, kMaxSites> sites_;
};

}  // namespace localemix
