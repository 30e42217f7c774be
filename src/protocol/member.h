#pragma once

#include "base/address.h"
#include "base/ids.h"

namespace localemix {

enum class MemberRole : uint8_t { kMixer, kController, kMaxValue = kController };
enum class MemberState : uint8_t { kActive, kDraining, kMaxValue = kDraining };

// A server of the cluster, as the locale map lists it. Both addresses lead to its one UDP socket.
struct Member {
  NodeId id{};
  MemberRole role{};
  MemberState state{};
  SiteId site{};
  Address client_address;  // Where clients reach a mixer.
  Address peer_address;    // Where other servers reach it.
  uint32_t capacity = 0;   // Listeners.
  LOCALEMIX_FIELDS(id, role, state, site, client_address, peer_address, capacity)
  bool operator==(const Member&) const = default;
};

}  // namespace localemix
