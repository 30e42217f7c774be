#include "loadtest/leader_tracker.h"

#include "loadtest/json_response.h"

namespace localemix {
namespace {

constexpr Duration kRequestTimeout = 300ms;
constexpr char kEtcdStatusPath[] = "/v3/maintenance/status";

}  // namespace

LeaderTracker::LeaderTracker(const RunPlan& plan, std::string admin_token, TraceClock read_time)
    : plan_(plan),
      controllers_(plan.GetLayout().GetProcesses(ProcessRole::kController)),
      etcd_members_(plan.GetLayout().GetProcesses(ProcessRole::kEtcd)),
      admin_token_(std::move(admin_token)),
      read_time_(std::move(read_time)) {}

void LeaderTracker::PollControllers() {
  for (size_t index = 0; index < controllers_.size(); ++index) {
    const nlohmann::json status =
        ParseResponse(SendHttpRequest({.server = controllers_[index].http_listen,
                                       .path = "/v1/controller",
                                       .bearer_token = admin_token_,
                                       .timeout = kRequestTimeout}));
    if (status.empty()) continue;
    if (status.at("is_leader")) controller_index_ = index;

    const NodeId id = controllers_[index].node_id;
    const MapVersion version = ReadMapVersion(status);
    const std::lock_guard lock(mutex_);
    std::vector<EpochEvent>& events = applied_events_[id];
    if (version.epoch != Epoch{} && (events.empty() || events.back().epoch != version.epoch)) {
      events.push_back(
          {read_time_(), id, EpochEvidenceKind::kApplied, version.epoch, version.digest});
    }
  }
}

void LeaderTracker::PollEtcdMembers() {
  for (size_t index = 0; index < etcd_members_.size(); ++index) {
    nlohmann::json status = ParseResponse(CallEtcd(index, kEtcdStatusPath, "{}"));
    if (status.contains("leader") && status["leader"] == status["header"]["member_id"])
      etcd_index_ = index;
  }
}

void LeaderTracker::ColocateLeaders() {
  if (etcd_index_ == controller_index_) return;
  nlohmann::json status = ParseResponse(CallEtcd(controller_index_, kEtcdStatusPath, "{}"));
  if (status.empty()) return;
  const nlohmann::json request = {{"targetID", status["header"]["member_id"]}};
  // The next PollEtcdMembers shows whether it worked.
  std::ignore = CallEtcd(etcd_index_, "/v3/maintenance/transfer-leadership", request.dump());
}

void LeaderTracker::GetLeaders(ClusterObservation& observation) const {
  observation.leading_controller = controllers_[controller_index_].node_id;
  observation.leading_etcd_member = etcd_members_[etcd_index_].node_id;
}

std::vector<EpochEvent> LeaderTracker::GetAppliedEvents() const {
  const std::lock_guard lock(mutex_);
  std::vector<EpochEvent> all_events;
  for (const auto& [id, events] : applied_events_)
    all_events.insert(all_events.end(), events.begin(), events.end());
  return all_events;
}

Result<HttpResponse> LeaderTracker::CallEtcd(size_t member_index, std::string path,
                                             std::string body) const {
  return SendHttpRequest({.server = etcd_members_[member_index].http_listen,
                          .method = HttpMethod::kPost,
                          .path = std::move(path),
                          .body = std::move(body),
                          .timeout = kRequestTimeout,
                          .secrets_directory = plan_.GetLayout().GetSecretsDirectory()});
}

}  // namespace localemix
