#include "server/admin/admin_api.h"

#include <fmt/core.h>

#include "server/admin/admin_call.h"

namespace localemix {
namespace {

struct ForwardedResponse {
  HttpResponse response;
  LOCALEMIX_FIELDS(response.status, response.content_type, response.body)
};

const AdminRoute* FindRoute(std::string_view operation) {
  for (const AdminRoute& route : GetAdminRoutes()) {
    if (route.operation == operation) return &route;
  }
  return nullptr;
}

}  // namespace

AdminApi::AdminApi(Controller& controller, TaskRunner& scan_runner)
    : controller_(controller), scan_runner_(scan_runner) {
  controller_.GetForwarder().SetRequestHandler(
      [this](ByteView bytes, const RequestForwarder::Responder& respond) {
        AdminRequest request;
        if (!Deserialize(bytes, request)) return;
        ExecuteRequest(request, [respond](const HttpResponse& response) {
          respond(Serialize(ForwardedResponse{response}));
        });
      });
}

void AdminApi::HandleRequest(const AdminRequest& request, const Responder& respond) {
  const AdminRoute* route = FindRoute(request.operation);
  if (route == nullptr || route->target == AdminTarget::kReceiver || controller_.IsLeader()) {
    return ExecuteRequest(request, respond);
  }
  // Bad input is refused here, before a large body occupies the link to the leader.
  AdminCall call(controller_, scan_runner_, request, respond);
  call.SetForwarder([&] { return ForwardRequest(request, respond); });
  route->handler(call);
}

void AdminApi::ExecuteRequest(const AdminRequest& request, const Responder& respond) {
  const AdminRoute* route = FindRoute(request.operation);
  if (route == nullptr) {
    return respond(MakeHttpError(404, "operation " + QuoteText(request.operation) + " is unknown"));
  }
  AdminCall call(controller_, scan_runner_, request, respond);
  route->handler(call);
}

bool AdminApi::ForwardRequest(const AdminRequest& request, const Responder& respond) {
  const ControllerStatus status = controller_.GetStatus();
  const auto handle_response = [respond, leader = status.leader](std::optional<ByteView> bytes) {
    ForwardedResponse forwarded;
    if (bytes && Deserialize(*bytes, forwarded)) return respond(forwarded.response);
    respond(MakeHttpError(
        504,
        fmt::format("the leading controller {} did not answer: a change may "
                    "or may not take effect, and is safe to repeat with the same idempotency key",
                    ToInteger(leader))));
  };
  // Without a leader, this controller explains the refusal, or itself restores a backup.
  return status.leader != status.node_id && status.store_fault != StoreFault::kLostData &&
         controller_.GetForwarder().ForwardRequest(status.leader, Serialize(request),
                                                   handle_response);
}

}  // namespace localemix
