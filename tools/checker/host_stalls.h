#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "checker/evidence.h"

namespace localemix {

// When each host of a run stalled for longer than thresholds::kMaxIgnoredHostStall.
class HostStallIndex {
 public:
  // A single host needs no lists of its nodes and players.
  explicit HostStallIndex(std::span<const HostEvidence> hosts);

  bool HasStallOnAnyHost(Interval times) const;
  // Considers only the hosts of `player_ids`, and of the nodes that `is_on_route` accepts.
  bool HasStallOnRoute(Interval times, std::initializer_list<PlayerId> player_ids,
                       absl::FunctionRef<bool(NodeId)> is_on_route) const;

 private:
  struct Host {
    std::vector<NodeId> node_ids;
    IntervalList stalls;
  };

  std::vector<Host> hosts_;
  absl::flat_hash_map<PlayerId, size_t> host_index_by_player_;
  IntervalList all_stalls_;
};

}  // namespace localemix
