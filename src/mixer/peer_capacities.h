#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "overload/peer_load.h"
#include "peer/peer_network.h"
#include "protocol/overload_level.h"

namespace localemix {

// Other joins and handovers take the last 3% of a mixer's capacity sooner than a new one arrives.
constexpr uint32_t GetContendedRoom(uint32_t capacity) { return capacity / 32; }

// The free capacity that the other mixers have advertised. One that has advertised nothing counts
// as having room.
class PeerCapacityTable {
 public:
  struct Advertisement {
    uint32_t free_count = UINT32_MAX;  // The capacity minus the leases held.
    uint32_t free_join_count = UINT32_MAX;
    OverloadLevel level = OverloadLevel::kNormal;
    float cost_scale = 1;  // See HostSpeedMonitor::GetCostScale.
    // The mixer's own join limit minus its reservations. Negative after failovers and handovers.
    int64_t join_balance = 0;
    UnixTime wall_time{};
    uint32_t listener_count = 0;
    LOCALEMIX_FIELDS(free_count, free_join_count, level, cost_scale, join_balance, wall_time,
                     listener_count)
  };

  void SetAdvertisement(NodeId mixer_id, const Advertisement& advertisement) {
    advertisements_[mixer_id] = advertisement;
  }
  std::optional<Advertisement> FindAdvertisement(NodeId mixer_id) const;

  uint32_t CountFree(NodeId mixer_id) const { return GetAdvertisement(mixer_id).free_count; }
  // Whether it grants a handover. Standbys follow CountFree, which a passing shortage leaves alone.
  bool HasRoom(NodeId mixer_id) const {
    return CountFree(mixer_id) > 0 && GetLevel(mixer_id) < OverloadLevel::kSaturated;
  }
  OverloadLevel GetLevel(NodeId mixer_id) const { return GetAdvertisement(mixer_id).level; }
  bool IsDegraded(NodeId mixer_id) const { return GetLevel(mixer_id) >= OverloadLevel::kDegraded; }
  uint32_t CountFreeForJoins(NodeId mixer_id) const {
    return GetAdvertisement(mixer_id).free_join_count;
  }

 private:
  Advertisement GetAdvertisement(NodeId mixer_id) const {
    return FindAdvertisement(mixer_id).value_or(Advertisement{});
  }

  absl::flat_hash_map<NodeId, Advertisement> advertisements_;
};

struct JoinBalance {
  NodeId mixer_id{};
  int64_t balance = 0;  // As Advertisement::join_balance.
};

// Spreads the negative `balances` evenly over the positive ones, and returns the part that falls
// to `own_id`. Joins within the rest do not change the result, so stale balances are harmless.
uint32_t ComputeWithheldCount(NodeId own_id, std::span<const JoinBalance> balances);

// Exchanges free capacity with the other mixers, so that referrals, standbys and handovers go only
// where they fit.
class PeerCapacities {
 public:
  using Advertisement = PeerCapacityTable::Advertisement;
  // Of the reachable mixers that have advertised.
  struct Summary {
    uint64_t free_count = 0;  // Of the active ones.
    PeerLoad load;            // Without `has_room_for_all_listeners`.
    std::vector<JoinBalance> join_balances;
    UnixTime median_wall_time{};  // The earlier of two.
  };

  explicit PeerCapacities(PeerNetwork& network);

  // Call about every 100 ms. Each call sends to a part of the mixers among `members`, to those
  // with a new session, and to all of them if the room for joins has run out, the level has crossed
  // kSaturated or kDegraded, or a join balance that offsets or holds an excess has fallen.
  void AdvertiseCapacity(NodeId own_id, std::span<const Member> members,
                         const Advertisement& advertisement);
  Summary SummarizePeers(std::span<const Member> members) const;
  const PeerCapacityTable& GetTable() const { return table_; }

 private:
  PeerNetwork& network_;
  PeerCapacityTable table_;
  size_t call_count_ = 0;
  Advertisement last_advertisement_;
  absl::flat_hash_map<NodeId, uint32_t> session_tags_;  // At the last advertisement to each peer.
};

}  // namespace localemix
