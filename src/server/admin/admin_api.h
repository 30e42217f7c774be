#pragma once

#include <span>

#include "controller/controller.h"
#include "server/http/http_server.h"

namespace localemix {

// Ends the refusal to back up a map that lacks a committed epoch.
inline constexpr char kAllowIncompleteText[] = "allow_incomplete=true (--allow-incomplete)";

inline constexpr size_t kMaxBackupSize = size_t{32} << 20;
// Of one request with sanctions or signed updates.
inline constexpr size_t kMaxBulkPlayerCount = 5000;
inline constexpr size_t kMaxBulkBodySize = size_t{1} << 20;

struct AdminParameter {
  std::string name;
  std::string value;
  LOCALEMIX_FIELDS(name, value)
};

struct AdminRequest {
  std::string operation;                   // An AdminRoute's.
  std::vector<AdminParameter> parameters;  // From the path and the query.
  std::string body;
  UnixTime time{};              // When the first controller received it.
  std::string idempotency_key;  // Empty if the request has none.
  LOCALEMIX_FIELDS(operation, parameters, body, time, idempotency_key)
};

class AdminCall;

// Which controller executes a request.
enum class AdminTarget : uint8_t { kReceiver, kLeader };

struct AdminRoute {
  std::string_view operation;  // The operationId in docs/openapi.json.
  HttpMethod method{};
  std::string_view path;  // With parameters in braces.
  AdminTarget target{};
  void (*handler)(AdminCall& call) = nullptr;
  HttpAccess access = HttpAccess::kAuthenticated;
  size_t max_body_size = kMaxHttpBodySize;
};

std::span<const AdminRoute> GetAdminRoutes();

// The admin API without its HTTP server. It runs on the controller's thread.
class AdminApi {
 public:
  using Responder = std::function<void(const HttpResponse&)>;

  // `scan_runner` executes the requests that read every sanction.
  explicit AdminApi(Controller& controller, TaskRunner& scan_runner = GetInlineTaskRunner());
  AdminApi(const AdminApi&) = delete;

  // Calls `respond` exactly once: now, or from a later Controller::Poll or task completion.
  void HandleRequest(const AdminRequest& request, const Responder& respond);

 private:
  void ExecuteRequest(const AdminRequest& request, const Responder& respond);
  // Returns false, and sends nothing, if there is no leader to execute `request`.
  bool ForwardRequest(const AdminRequest& request, const Responder& respond);

  Controller& controller_;
  TaskRunner& scan_runner_;
};

}  // namespace localemix
