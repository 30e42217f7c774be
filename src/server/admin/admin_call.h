#pragma once

#include "server/admin/admin_json.h"
#include "server/admin/admin_request.h"

namespace localemix {

// One execution of an admin request. Its handler reads the input, and then calls exactly one of
// the methods below. Each of them answers with status 400 instead if the input was bad.
class AdminCall : public RequestReader {
 public:
  using MapQuery = std::function<HttpResponse(const LocaleMap&)>;
  using LeaderQuery = std::function<HttpResponse(const LocaleMap&, const ListenerTable&)>;

  AdminCall(Controller& controller, TaskRunner& scan_runner, const AdminRequest& request,
            AdminApi::Responder respond)
      : RequestReader(request),
        controller_(controller),
        scan_runner_(scan_runner),
        request_(request),
        respond_(std::move(respond)) {}

  UnixTime GetTime() const { return request_.time; }
  // The highest committed epoch while the store has lost data, and otherwise kNoEpoch.
  Epoch GetLostEpoch() const { return controller_.GetStatus().lost_epoch; }
  Epoch GetLostBranchEpoch() const { return controller_.GetStatus().lost_branch_epoch; }
  Digest GetDeploymentId() const { return controller_.GetStatus().deployment_id; }
  std::optional<LocaleMap> FindConflictingMap() const { return controller_.FindConflictingMap(); }
  const TelemetryService& GetTelemetry() const { return controller_.GetTelemetry(); }
  // Makes the methods below call `forward` instead of executing a valid request, unless it returns
  // false.
  void SetForwarder(std::function<bool()> forward) { forward_ = std::move(forward); }

  // A sanction succeeds only once a mixer has it.
  void SubmitCommand(AdminCommand command);
  // Sends signed updates to every mixer, and waits for their answers.
  void SubmitUpdates(std::vector<Bytes> updates);
  // Honours the parameter "linearizable".
  void QueryMap(const MapQuery& query) { RunMapQuery(query, GetInlineTaskRunner()); }
  // The same on another thread, for a query whose time grows with the number of sanctions.
  void ScanMap(const MapQuery& query) { RunMapQuery(query, scan_runner_); }
  // Runs `query` on the solver's thread.
  void QueryListeners(const LeaderQuery& query);
  // Defined in admin_recording.cc.
  void SendRecording(PlayerId player_id);
  void SendControllerStatus();
  void SendClusterStatus();
  void SendCapacityAdvice();
  void SendFailovers();
  void SendPlayerHistory(PlayerId player_id);

 private:
  // If either returns false, it has answered or forwarded the request.
  bool AcceptInput();
  bool RequireLeadership();
  // As Controller::QueryListeners. If it returns false, it has answered the request.
  bool StartListenerQuery(ListenerQuery query, const TaskRunner::Completion& completion);
  void RunMapQuery(const MapQuery& query, TaskRunner& runner);

  Controller& controller_;
  TaskRunner& scan_runner_;
  const AdminRequest& request_;
  AdminApi::Responder respond_;
  std::function<bool()> forward_ = [] { return false; };
};

HttpResponse MakeJsonResponse(const Json& body);

}  // namespace localemix
