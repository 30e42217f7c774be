#include "controller/epoch_survey.h"

namespace localemix {
namespace {

constexpr Duration kSurveyInterval = 100ms;
constexpr Duration kSurveyTimeout = 3s;

}  // namespace

void EpochSurvey::Poll(TimePoint now) {
  // The members are unknown until the store has been read.
  if (!log_.IsSynchronized() && !log_.IsRolledBack()) return;
  if (!has_heard_mixers_) has_heard_mixers_ = HasMixerAnswered() && HaveReachableServersAnswered();
  if (has_heard_mixers_ && !log_.IsRolledBack() && map_.GetEpoch() != kNoEpoch) {
    if (std::exchange(next_request_time_, std::nullopt)) ++session_id_;
    return map_epochs_.clear();
  }
  if (now < next_request_time_) return;
  deadline_ = std::min(deadline_, now + kSurveyTimeout);
  next_request_time_ = now + kSurveyInterval;
  // A mixer that was added later may be missing from the configuration and from an old map.
  const std::vector<NodeId> peers = network_.ListReachablePeers();
  std::set<NodeId> servers(peers.begin(), peers.end());
  for (const Member& member : GetMembers()) servers.insert(member.id);
  const Bytes request =
      Serialize(MapMessage(EpochRequest{session_id_, log_.GetHighestSeenEpoch()}));
  for (const NodeId id : servers) network_.SendMessage(id, PeerChannel::kMap, request);
}

void EpochSurvey::HandleReply(NodeId sender, const EpochReply& reply) {
  if (reply.session_id != session_id_) return;
  log_.ObserveEpoch(std::max(reply.epoch, reply.highest_seen_epoch));
  log_.ObserveOrphanedBranches(reply.orphaned_branches);
  map_epochs_[sender] = reply.epoch;
}

std::set<NodeId> EpochSurvey::ListRunningServers() const {
  std::set<NodeId> servers = {node_id_};
  for (const auto& [id, epoch] : map_epochs_) servers.insert(id);
  for (const NodeId id : network_.ListReachablePeers()) servers.insert(id);
  return servers;
}

NodeId EpochSurvey::FindSilentMember() const {
  for (const Member& member : GetMembers()) {
    if (member.id != node_id_ && !map_epochs_.contains(member.id)) return member.id;
  }
  return kNoNode;
}

NodeId EpochSurvey::FindNewerMap() const {
  NodeId holder = kNoNode;
  Epoch newest_epoch = map_.GetEpoch();
  for (const auto& [id, epoch] : map_epochs_) {
    if (epoch <= newest_epoch || !network_.IsReachable(id) ||
        log_.GetConflictingMaps().contains(epoch))
      continue;
    holder = id;
    newest_epoch = epoch;
  }
  return holder;
}

bool EpochSurvey::HasNewestReachableMap() const {
  return FindNewerMap() == kNoNode && HaveReachableServersAnswered();
}

bool EpochSurvey::HaveReachableServersAnswered() const {
  return std::ranges::all_of(network_.ListReachablePeers(),
                             [this](NodeId id) { return map_epochs_.contains(id); });
}

bool EpochSurvey::HasMixerAnswered() const {
  bool has_mixer = false;
  size_t controller_answer_count = 0;
  for (const Member& member : GetMembers()) {
    if (member.role == MemberRole::kController) {
      controller_answer_count += map_epochs_.count(member.id);
    } else if (map_epochs_.contains(member.id)) {
      return true;
    } else {
      has_mixer = true;
    }
  }
  return !has_mixer ||
         (map_.GetEpoch() == kNoEpoch && map_epochs_.size() > controller_answer_count);
}

}  // namespace localemix
