#include "checker/host_stalls.h"

#include <algorithm>

#include "checker/thresholds.h"

namespace localemix {

HostStallIndex::HostStallIndex(std::span<const HostEvidence> hosts) {
  for (const HostEvidence& host : hosts) {
    for (const PlayerId id : host.player_ids) host_index_by_player_[id] = hosts_.size();
    IntervalList stalls;
    std::ranges::copy_if(host.stalls, std::back_inserter(stalls), [](const HostStall& stall) {
      return stall.GetLength() > thresholds::kMaxIgnoredHostStall;
    });
    all_stalls_.insert(all_stalls_.end(), stalls.begin(), stalls.end());
    hosts_.push_back({host.node_ids, UniteIntervals(std::move(stalls))});
  }
  all_stalls_ = UniteIntervals(std::move(all_stalls_));
}

bool HostStallIndex::HasStallOnAnyHost(Interval times) const {
  return OverlapsAny(all_stalls_, times);
}

bool HostStallIndex::HasStallOnRoute(Interval times, std::initializer_list<PlayerId> player_ids,
                                     absl::FunctionRef<bool(NodeId)> is_on_route) const {
  if (!HasStallOnAnyHost(times)) return false;
  if (hosts_.size() == 1) return true;
  const auto has_player_stall = [&](PlayerId id) {
    const auto entry = host_index_by_player_.find(id);
    return entry != host_index_by_player_.end() && OverlapsAny(hosts_[entry->second].stalls, times);
  };
  const auto has_node_stall = [&](const Host& host) {
    return OverlapsAny(host.stalls, times) && std::ranges::any_of(host.node_ids, is_on_route);
  };
  return std::ranges::any_of(player_ids, has_player_stall) ||
         std::ranges::any_of(hosts_, has_node_stall);
}

}  // namespace localemix
