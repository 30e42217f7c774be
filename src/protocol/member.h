#pragma once

#include "base/address.h"
#include "base/bounded_vector.h"
#include "base/ids.h"

namespace localemix {

enum class MemberRole : uint8_t { kMixer, kController, kMaxValue = kController };
enum class MemberState : uint8_t { kActive, kDraining, kMaxValue = kDraining };
// kUnknown if the member was stored before format version 4 of the map.
enum class CapacitySource : uint8_t { kUnknown, kOperator, kDefault, kMaxValue = kDefault };

inline constexpr size_t kMaxExtraClientAddresses = 3;
using ExtraClientAddresses = BoundedVector<Address, kMaxExtraClientAddresses>;

// A server of the cluster, as the locale map lists it. All addresses lead to its one UDP socket.
struct Member {
  NodeId id{};
  MemberRole role{};
  MemberState state{};
  SiteId site{};
  Address client_address;  // Where clients reach a mixer.
  Address peer_address;    // Where other servers reach it.
  uint32_t capacity = 0;   // Listeners.
  // Where other clients reach it, such as those that have only IPv6.
  ExtraClientAddresses extra_client_addresses;
  LOCALEMIX_FIELDS(id, role, state, site, client_address, peer_address, capacity,
                   extra_client_addresses)
  CapacitySource capacity_source{};  // Format version 4 appends it to the MapDelta.
  bool operator==(const Member&) const = default;
};

}  // namespace localemix
