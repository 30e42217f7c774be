#include "controller/election.h"

namespace localemix {
namespace {

// Time for running mixers to connect. Their epochs show that an empty store has lost its data.
constexpr Duration kBootstrapDelay = 500ms;
constexpr Duration kUnreachableLeaderTimeout = 1s;
// A leader that still answers packets is given time to recover from an outage of the store.
constexpr Duration kReachableLeaderTimeout = 2500ms;

bool IsController(NodeId node_id, const LocaleMap& map) {
  const Member* member = map.FindMember(node_id);
  return member != nullptr && member->role == MemberRole::kController;
}

// True if `node_id` reaches neither most sites nor any of the other controllers.
bool IsPartitioned(NodeId node_id, const LocaleMap& map, const PeerNetwork& network) {
  if (!network.IsIsolated()) return false;
  bool has_other_controller = false;
  for (const Member& member : map.GetMembers()) {
    if (member.role != MemberRole::kController || member.id == node_id) continue;
    if (network.IsReachable(member.id)) return false;
    has_other_controller = true;
  }
  return has_other_controller;
}

}  // namespace

bool ShouldLead(NodeId node_id, const LocaleMap& map, const MapLog& log, const PeerNetwork& network,
                const EpochSurvey& survey) {
  return log.IsSynchronized() && survey.HasHeardMixers() && map.GetLeader() == node_id &&
         IsController(node_id, map) && !IsPartitioned(node_id, map, network);
}

bool ReachesActiveLeader(const LocaleMap& map, const MapLog& log, const PeerNetwork& network) {
  return network.IsReachable(map.GetLeader()) && log.GetLeaderSilence() < kReachableLeaderTimeout;
}

bool ShouldClaimLeadership(NodeId node_id, const LocaleMap& map, const MapLog& log,
                           const PeerNetwork& network, const EpochSurvey& survey) {
  if (!log.IsSynchronized() || !survey.HasHeardMixers() ||
      log.GetHighestSeenEpoch() > map.GetEpoch())
    return false;
  if (map.GetEpoch() == kNoEpoch) {
    return log.GetLeaderSilence() >= kBootstrapDelay && survey.HasNewestReachableMap();
  }
  if (map.GetLeader() == node_id || !IsController(node_id, map)) return false;
  if (!network.IsReachable(map.GetLeader()) && !network.IsIsolated()) {
    return log.GetLeaderSilence() >= kUnreachableLeaderTimeout;
  }
  return log.GetConfirmedLeaderSilence() >= kReachableLeaderTimeout &&
         !IsPartitioned(node_id, map, network);
}

}  // namespace localemix
