#include "server/admin/admin_call.h"

#include <fmt/core.h>

#include "server/admin/admin_telemetry.h"

namespace localemix {
namespace {

HttpResponse ToHttpError(const CommandError& error) {
  switch (error.code) {
    case CommandErrorCode::kInvalid:
      return MakeHttpError(400, error.message);
    case CommandErrorCode::kNotFound:
      return MakeHttpError(404, error.message);
    case CommandErrorCode::kNotLeader:
    case CommandErrorCode::kUnavailable:
      return MakeHttpError(503, error.message);
    case CommandErrorCode::kUnknownOutcome:
      break;
  }
  return MakeHttpError(504, error.message);
}

HttpResponse MakeCommandResponse(const CommandOutcome& outcome, const Controller& controller) {
  Json body = DescribeVersion(outcome);
  if (!outcome.replaced_map_file.empty()) {
    body["replaced_map_controller"] = ToInteger(controller.GetStatus().node_id);
    body["replaced_map_file"] = outcome.replaced_map_file;
  }
  return MakeJsonResponse(body);
}

HttpResponse MakeDeliveryResponse(Json body, const std::vector<NodeId>& unreachable_mixers,
                                  const LocaleMap& map) {
  AddUnreachableMixers(unreachable_mixers, map, body);
  return MakeJsonResponse(body);
}

HttpResponse MakeSanctionResponse(const MapVersion& version, const DeliveryReport& report,
                                  const LocaleMap& map) {
  if (!report.is_confirmed) {
    return MakeHttpError(
        504, fmt::format("the change is committed in epoch {}, but no mixer has confirmed it. It "
                         "takes effect when they reach a controller, and is safe to repeat with "
                         "the same idempotency key",
                         ToInteger(version.epoch)));
  }
  return MakeDeliveryResponse(DescribeVersion(version), report.unreachable_mixers, map);
}

HttpResponse MakeUpdateResponse(size_t update_count, const UpdateReport& report,
                                const LocaleMap& map) {
  if (report.answer_count == 0) {
    return MakeHttpError(504, "no mixer has confirmed the updates. They are safe to repeat");
  }
  if (!report.rejections.empty()) {
    const auto& [index, error] = *report.rejections.begin();
    return MakeHttpError(
        400, fmt::format("a mixer refuses update {}: {}. {} of the {} updates are refused, and "
                         "any others are applied",
                         index + 1, error, report.rejections.size(), update_count));
  }
  return MakeDeliveryResponse({{"update_count", update_count}}, report.silent_mixers, map);
}

std::optional<IdempotencyKey> MakeIdempotencyKey(const AdminRequest& request) {
  if (request.idempotency_key.empty()) return std::nullopt;
  const std::array parts = {ComputeDigest(request.operation), ComputeDigest(request.parameters),
                            HashBytes(ToByteView(request.body))};
  return IdempotencyKey{ComputeDigest(request.idempotency_key), ComputeDigest(parts)};
}

}  // namespace

HttpResponse MakeJsonResponse(const Json& body) {
  return {.body = body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

bool AdminCall::AcceptInput() {
  const Result<> result = CheckInput();
  if (!result) respond_(MakeHttpError(400, result.error()));
  return result && !forward_();
}

bool AdminCall::RequireLeadership() {
  if (controller_.IsLeader()) return true;
  const ControllerStatus status = controller_.GetStatus();
  std::string_view cause = status.store_error;
  if (cause.empty()) {
    cause = status.has_survey_timed_out ? kNoMixerAnswerText : "an election is pending";
  }
  respond_(MakeHttpError(
      503, fmt::format("controller {} reaches no leader: {}", ToInteger(status.node_id), cause)));
  return false;
}

void AdminCall::SubmitCommand(AdminCommand command) {
  if (!AcceptInput()) return;
  const bool is_sanction = std::holds_alternative<UpdateSanction>(command) ||
                           std::holds_alternative<UpdateSanctions>(command);
  controller_.SubmitCommand(
      std::move(command),
      [&controller = controller_, is_sanction, respond = respond_](const CommandResult& result) {
        if (!result) return respond(ToHttpError(result.error()));
        if (!is_sanction) return respond(MakeCommandResponse(*result, controller));
        controller.AwaitDelivery(
            result->epoch, [&controller, respond, result](const DeliveryReport& report) {
              respond(MakeSanctionResponse(*result, report, controller.GetMap()));
            });
      },
      MakeIdempotencyKey(request_));
}

void AdminCall::SubmitUpdates(std::vector<Bytes> updates) {
  if (!AcceptInput()) return;
  const size_t count = updates.size();
  controller_.SubmitUpdates(std::move(updates), [&map = controller_.GetMap(), count,
                                                 respond = respond_](const UpdateReport& report) {
    respond(MakeUpdateResponse(count, report, map));
  });
}

void AdminCall::RunMapQuery(const MapQuery& query, TaskRunner& runner) {
  const bool is_linearizable = ReadFlag("linearizable", "true");
  if (!AcceptInput()) return;
  const LocaleMap& map = controller_.GetMap();
  const auto run_query = [&map, &runner, query, respond = respond_] {
    // An empty store may have lost its data, so its tables are not known to be empty.
    if (map.GetEpoch() == kNoEpoch) {
      return respond(MakeHttpError(503, "the map has no epoch yet: it needs a running mixer"));
    }
    const auto response = std::make_shared<HttpResponse>();
    runner.RunTask([response, query, snapshot = map] { *response = query(snapshot); },
                   [response, respond](Duration /*elapsed*/) { respond(*response); });
  };
  // A controller that has just started catches up before it answers.
  if (!is_linearizable && map.GetEpoch() != kNoEpoch) return run_query();
  controller_.ReadLinearizably([run_query, respond = respond_](const CommandResult& result) {
    result ? run_query() : respond(ToHttpError(result.error()));
  });
}

bool AdminCall::StartListenerQuery(ListenerQuery query, const TaskRunner::Completion& completion) {
  if (!AcceptInput() || !RequireLeadership()) return false;
  if (controller_.QueryListeners(std::move(query), completion)) return true;
  respond_(MakeHttpError(
      429, fmt::format("{} queries of listeners are already pending", kMaxPendingQueryCount)));
  return false;
}

void AdminCall::QueryListeners(const LeaderQuery& query) {
  const auto response = std::make_shared<HttpResponse>();
  StartListenerQuery(
      [response, query](const LocaleMap& map, const ListenerTable& listeners) {
        *response = query(map, listeners);
      },
      [response, respond = respond_](Duration /*elapsed*/) { respond(*response); });
}

void AdminCall::SendCapacityAdvice() {
  QueryListeners(
      [status = controller_.GetStatus(), refused_counts = GetTelemetry().GetRefusedCounts()](
          const LocaleMap& map, const ListenerTable& listeners) {
        // An autoscaler must not act on the reports of only some mixers.
        if (status.placement.is_warming_up)
          return MakeHttpError(503, "the leader is waiting for the mixers' reports");
        return MakeJsonResponse(DescribeCapacity(
            map, AdviseCapacity(map, status.mixers, listeners.GetInput(), refused_counts)));
      });
}

void AdminCall::SendFailovers() {
  if (AcceptInput())
    respond_(MakeJsonResponse(DescribeFailovers(controller_.GetMap(), GetTelemetry())));
}

void AdminCall::SendPlayerHistory(PlayerId player_id) {
  struct Parts {
    std::optional<ReportedListener> connection;
    CollectedHistory history;
    int pending_count = 2;
  };
  const auto parts = std::make_shared<Parts>();
  const auto finish_part = [&map = controller_.GetMap(), player_id, parts, respond = respond_] {
    if (--parts->pending_count > 0) return;
    std::erase_if(parts->history.silent_mixers,
                  [&](NodeId id) { return map.FindMember(id) == nullptr; });
    respond(
        MakeJsonResponse(DescribePlayerHistory(map, player_id, parts->connection, parts->history)));
  };
  const auto find_connection = [player_id, parts](const LocaleMap& /*map*/,
                                                  const ListenerTable& listeners) {
    if (const ReportedListener* listener = listeners.FindListener(player_id))
      parts->connection = *listener;
  };
  if (!StartListenerQuery(find_connection, [finish_part](Duration /*elapsed*/) { finish_part(); }))
    return;
  controller_.GetTelemetry().CollectHistory(player_id,
                                            [parts, finish_part](const CollectedHistory& history) {
                                              parts->history = history;
                                              finish_part();
                                            });
}

void AdminCall::SendControllerStatus() {
  if (AcceptInput()) respond_(MakeJsonResponse(DescribeController(controller_.GetStatus())));
}

void AdminCall::SendClusterStatus() {
  if (!AcceptInput() || !RequireLeadership()) return;
  respond_(MakeJsonResponse(DescribeCluster(controller_.GetStatus(), controller_.GetMap())));
}

}  // namespace localemix
