#include "controller/store_repairer.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kFetchInterval = 500ms;

}  // namespace

void StoreRepairer::Poll(TimePoint now) {
  // An empty store may be another cluster's, so only an operator writes to it.
  if (!log_.IsRolledBack() || log_.GetStoreEpoch() == kNoEpoch || log_.HasProposal()) return;
  if (map_.GetEpoch() < log_.GetHighestSeenEpoch()) return FetchFromNextMixer(now);
  if (!ReachesEveryServer()) return;  // The missing one may hold a later epoch.
  MapDelta snapshot = map_.MakeSnapshot();
  snapshot.epoch = log_.SelectUnusedEpoch(config_.clock_origin.ToUnixTime(now));
  snapshot.change.leader = config_.node_id;
  log_.ProposeDelta(std::move(snapshot), nullptr);
}

void StoreRepairer::FetchFromNextMixer(TimePoint now) {
  if (now < next_fetch_time_) return;
  std::vector<NodeId> mixers;
  const bool has_map = map_.GetEpoch() != kNoEpoch;
  for (const Member& member : has_map ? map_.GetMembers() : config_.initial_map.members) {
    if (member.role == MemberRole::kMixer && network_.IsReachable(member.id)) {
      mixers.push_back(member.id);
    }
  }
  if (mixers.empty()) return;
  next_fetch_time_ = now + kFetchInterval;
  network_.SendReliableMessage(mixers[fetch_count_++ % mixers.size()], PeerChannel::kMap,
                               Serialize(MapMessage(FetchRequest{map_.GetEpoch()})));
}

bool StoreRepairer::ReachesEveryServer() const {
  const auto& members = map_.GetMembers();
  return std::all_of(members.begin(), members.end(), [&](const Member& member) {
    return member.id == config_.node_id || member.state == MemberState::kDraining ||
           network_.IsReachable(member.id);
  });
}

}  // namespace localemix
