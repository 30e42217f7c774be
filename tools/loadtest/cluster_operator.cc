#include "loadtest/cluster_operator.h"

#include <fmt/format.h>

#include "loadtest/json_response.h"
#include "loadtest/lost_map_restorer.h"
#include "net/clock.h"
#include "server/admin/admin_json.h"

namespace localemix {
namespace {

constexpr Duration kLeaderPollInterval = 250ms;
constexpr Duration kFinalReadTimeout = 60s;

std::vector<Address> GetHttpAddresses(std::span<const ProcessLayout> processes) {
  std::vector<Address> addresses;
  for (const ProcessLayout& process : processes) addresses.push_back(process.http_listen);
  return addresses;
}

// `command` comes from MapWriteLog::StartWrite.
HttpCall ToHttpCall(const AdminCommand& command) {
  if (const auto* mute = std::get_if<UpdateSanction>(&command)) {
    return {.method = HttpMethod::kPut,
            .path = fmt::format("/v1/players/{}/mute", ToInteger(mute->player_id))};
  }
  if (const auto* removal = std::get_if<RemoveMember>(&command)) {
    return {.method = HttpMethod::kDelete,
            .path = fmt::format("/v1/members/{}", ToInteger(removal->id))};
  }
  const auto& addition = std::get<PutMember>(command);
  const Member& member = addition.member;
  const Json body = {{"role", kMemberRoleNames[ToInteger(member.role)]},
                     {"state", kMemberStateNames[ToInteger(member.state)]},
                     {"site", *addition.site_name},
                     {"peer_address", FormatAddress(member.peer_address)},
                     {"client_address", FormatAddress(member.client_address)},
                     {"capacity", member.capacity}};
  return {.method = HttpMethod::kPut,
          .path = fmt::format("/v1/members/{}", ToInteger(member.id)),
          .body = body.dump()};
}

}  // namespace

ClusterOperator::ClusterOperator(const RunPlan& plan, const std::string& admin_token,
                                 const TraceClock& read_time)
    : plan_(plan),
      controllers_(plan.GetLayout().GetProcesses(ProcessRole::kController)),
      admin_token_(admin_token),
      read_time_(read_time),
      client_(GetHttpAddresses(controllers_), admin_token),
      leaders_(plan, admin_token, read_time),
      write_log_(plan.GetSetup().site_cities.front()) {
  threads_.emplace_back([this](const std::stop_token& token) { TrackLeaders(token); });
  if (plan.GetConfig().trace.faults.empty()) return;
  restore_thread_ = std::jthread([this](const std::stop_token& token) { RestoreLostMaps(token); });
  for (size_t index = 0; index < controllers_.size(); ++index) {
    threads_.emplace_back(
        [this, index](const std::stop_token& token) { WriteChanges(token, index); });
  }
}

void ClusterOperator::StopWrites() {
  for (std::jthread& thread : threads_) thread.request_stop();
  // Without a leader, the costs stay unmeasured.
  if (const auto body = client_.SendRequest(HttpMethod::kGet, "/v1/status", {}, 1s)) {
    const Json status = Json::parse(*body);
    solver_costs_.solve_p99_ms = status.at("solve_p99_ms").get<double>();
    solver_costs_.single_owner_locale_percent =
        status.at("single_owner_locale_percent").get<double>();
  }
}

Result<> ClusterOperator::AppendEvidence(RunEvidence& evidence) {
  threads_.clear();
  Result<> final_read;
  if (!WaitUntil([&] { return (final_read = ReadFinalMap()).has_value(); }, kFinalReadTimeout)) {
    return MakeError("the final read of the map failed: " + final_read.error());
  }
  evidence.costs.solve_p99_ms = solver_costs_.solve_p99_ms;
  evidence.costs.single_owner_locale_percent = solver_costs_.single_owner_locale_percent;
  for (const EpochEvent& event : leaders_.GetAppliedEvents())
    evidence.epoch_events.push_back(event);
  write_log_.AppendEvidence(evidence);
  return {};
}

void ClusterOperator::TrackLeaders(const std::stop_token& stop_token) {
  const std::vector<Fault>& faults = plan_.GetConfig().trace.faults;
  const auto has_target = [&](FaultTargetKind kind) {
    return std::any_of(faults.begin(), faults.end(),
                       [&](const Fault& fault) { return fault.target.kind == kind; });
  };
  const bool targets_leader_city = has_target(FaultTargetKind::kLeaderCity);
  const bool targets_etcd_leader =
      targets_leader_city || has_target(FaultTargetKind::kControlLeader);
  while (!stop_token.stop_requested()) {
    leaders_.PollControllers();
    if (targets_etcd_leader) leaders_.PollEtcdMembers();  // Costs a TLS handshake for each.
    if (targets_leader_city && read_time_() < 0s) leaders_.ColocateLeaders();
    SleepUntil(ReadClock() + kLeaderPollInterval);
  }
}

// Each controller has its own writer, so one that hangs does not stop the writes to the others.
void ClusterOperator::WriteChanges(const std::stop_token& stop_token, size_t controller_index) {
  const ProcessLayout& controller = controllers_[controller_index];
  for (Duration write_time = kMapWriteInterval * controller_index;;) {
    WaitUntil([&] { return stop_token.stop_requested(); }, write_time - read_time_());
    if (stop_token.stop_requested()) return;
    write_time = read_time_() + kMapWriteInterval * std::ssize(controllers_);

    const std::shared_lock restore_lock(restore_mutex_);
    std::unique_lock lock(log_mutex_);
    const MapWriteLog::PendingWrite write = write_log_.StartWrite(read_time_());
    lock.unlock();
    HttpCall call = ToHttpCall(write.command);
    call.server = controller.http_listen;
    call.bearer_token = admin_token_;
    const nlohmann::json response = ParseResponse(SendHttpRequest(call));
    if (response.empty()) continue;
    lock.lock();
    write_log_.AcknowledgeWrite(write.index, read_time_(), controller.node_id,
                                ReadMapVersion(response));
  }
}

void ClusterOperator::RestoreLostMaps(const std::stop_token& stop_token) {
  while (!WaitUntil([&] { return stop_token.stop_requested(); }, kLeaderPollInterval)) {
    if (!NeedsRestore(plan_.GetLayout())) continue;
    const std::lock_guard lock(restore_mutex_);
    RestoreNewestMap(plan_.GetLayout());
  }
}

Result<> ClusterOperator::ReadFinalMap() {
  const Result<std::string> map_body =
      client_.SendRequest(HttpMethod::kGet, "/v1/map?linearizable=true");
  if (!map_body) return MakeError(map_body.error());
  const auto map = nlohmann::json::parse(*map_body);
  std::vector<NodeId> members;
  for (const auto& member : map.at("members")) members.push_back(member.at("id"));

  std::vector<PlayerId> muted_players;
  for (std::string first = "0"; !first.empty();) {
    const auto body =
        client_.SendRequest(HttpMethod::kGet, "/v1/sanctions?linearizable=true&first=" + first);
    if (!body) return MakeError(body.error());
    const auto page = nlohmann::json::parse(*body);
    for (const auto& sanction : page.at("sanctions")) {
      const PlayerId id{std::stoull(sanction.at("player_id").get<std::string>())};
      if (sanction.at("is_muted")) muted_players.push_back(id);
    }
    first = page.value("next", "");
  }
  write_log_.RecordFinalRead(read_time_(), map.at("leader"), ReadMapVersion(map), members,
                             muted_players);
  return {};
}

}  // namespace localemix
