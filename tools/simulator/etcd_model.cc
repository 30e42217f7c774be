#include "simulator/etcd_model.h"

namespace localemix {
namespace {

constexpr Duration kElectionTime = 1s;
constexpr double kMaxUsableLossPercent = 30;

}  // namespace

EtcdModel::EtcdModel(const RunPlan& plan, const NetworkConditions& conditions)
    : conditions_(conditions) {
  for (const ProcessLayout& member : plan.GetLayout().GetProcesses(ProcessRole::kEtcd)) {
    members_[member.node_id] = true;
  }
  leader_ = members_.begin()->first;
}

void EtcdModel::UpdateLeader(Duration time) {
  if (FindCommitTime(leader_)) last_quorum_time_ = time;
  if (time < last_quorum_time_ + kElectionTime) return;
  for (const auto& [id, is_running] : members_) {
    if (FindCommitTime(id)) leader_ = id;
  }
}

std::optional<Duration> EtcdModel::FindOperationTime(NodeId controller_id) const {
  const std::optional<Duration> commit_time = FindCommitTime(leader_);
  std::optional<Duration> best_time;
  for (const auto& [id, is_running] : members_) {
    const std::optional<Duration> to_member = FindRoundTrip(controller_id, id);
    const std::optional<Duration> to_leader = FindRoundTrip(id, leader_);
    if (!commit_time || !to_member || !to_leader) continue;
    const Duration time = *to_member + *to_leader + *commit_time;
    best_time = std::min(best_time.value_or(time), time);
  }
  return best_time;
}

std::optional<Duration> EtcdModel::FindRoundTrip(NodeId source, NodeId member_id) const {
  if (!members_.at(member_id)) return std::nullopt;
  if (source == member_id) return Duration{};
  const Link request = conditions_.GetServerLink(source, member_id);
  const Link response = conditions_.GetServerLink(member_id, source);
  if (std::max(request.loss_percent, response.loss_percent) > kMaxUsableLossPercent) {
    return std::nullopt;
  }
  return request.delay + request.jitter + response.delay + response.jitter;
}

std::optional<Duration> EtcdModel::FindCommitTime(NodeId leader) const {
  if (!members_.at(leader)) return std::nullopt;
  std::vector<Duration> round_trips;
  for (const auto& [id, is_running] : members_) {
    if (const auto round_trip = FindRoundTrip(leader, id)) round_trips.push_back(*round_trip);
  }
  if (round_trips.size() <= members_.size() / 2) return std::nullopt;
  std::sort(round_trips.begin(), round_trips.end());
  return round_trips[members_.size() / 2];
}

}  // namespace localemix
