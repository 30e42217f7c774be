#include "server/controller_server.h"

#include <absl/strings/str_split.h>

#include <future>

#include "net/clock.h"
#include "server/cluster/controller_hosts.h"
#include "server/controller_metrics.h"
#include "server/http/static_files.h"

namespace localemix {
namespace {

constexpr size_t kMaxSolverThreadCount = 16;
// A write blocks its thread for one commit, which concurrent sanctions share.
constexpr size_t kHttpThreadCount = 64;
constexpr Duration kStallTimeout = 5s;

constexpr StaticFile kDashboardFiles[] = {
#include "embedded/dashboard.inc"
};

ControllerConfig MakeConfig(const ControllerSettings& settings, const Secrets& secrets,
                            BackupStore& backup_store) {
  // Without these files, the store reports that etcd is unreachable.
  const std::string authority =
      LoadClusterAuthority(settings.server.secrets_directory, kEtcdClientCertificateFile)
          .value_or("");
  return {.node_id = settings.server.node_id,
          .initial_map = {settings.sites, settings.members, settings.policy, settings.world},
          .peer_keys = secrets.peer_keys,
          .authority_digest = ComputeDigest(authority),
          .clock_origin = ClockOrigin(ReadClockOrigin),
          .seed = GenerateSeed(),
          .backup_store = &backup_store};
}

struct PathPattern {
  std::string regular_expression;
  std::vector<std::string> parameter_names;  // Of its capture groups.
};

PathPattern ParsePathTemplate(const std::string& path) {
  PathPattern pattern;
  const std::vector<std::string> segments = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& segment : segments) {
    const bool is_parameter = segment.starts_with('{');
    if (is_parameter) pattern.parameter_names.push_back(segment.substr(1, segment.size() - 2));
    pattern.regular_expression += is_parameter ? "/([^/]+)" : "/" + segment;
  }
  return pattern;
}

AdminRequest MakeAdminRequest(const AdminRoute& route, const PathPattern& pattern,
                              const HttpRequest& http_request) {
  AdminRequest request{.operation = std::string(route.operation),
                       .body = http_request.body,
                       .time = ReadWallClock(),
                       .idempotency_key = http_request.idempotency_key};
  for (size_t index = 0; index < pattern.parameter_names.size(); ++index) {
    request.parameters.push_back(
        {pattern.parameter_names[index], http_request.path_parameters[index]});
  }
  for (const auto& [name, value] : http_request.query) request.parameters.push_back({name, value});
  return request;
}

}  // namespace

ControllerServer::ControllerServer(const ControllerSettings& settings, const Secrets& secrets,
                                   UdpSocket socket)
    : socket_(std::move(socket)),
      sink_(socket_),
      loop_(socket_, sink_),
      store_({settings.etcd_endpoints, settings.server.secrets_directory},
             std::bind_front(&EventLoop::PostTask, &loop_)),
      etcd_monitor_({settings.etcd_endpoints, settings.server.secrets_directory}),
      solver_workers_(std::min(GetCoreCount(), kMaxSolverThreadCount)),
      backup_directory_(settings.backup_directory, backup_runner_),
      controller_(MakeConfig(settings, secrets, backup_directory_), sink_, store_, solver_runner_),
      admin_api_(controller_, scan_runner_),
      progress_time_(ReadClock()),
      loaded_keys_(secrets),
      http_server_(std::in_place, secrets.admin_token, kHttpThreadCount) {
  loop_.SetUtilizationHandler([this](TimePoint now, double /*utilization*/) {
    progress_time_ = now;
    readiness_ = GetControllerReadiness(controller_.GetStatus(), controller_.GetMap());
  });
  loop_thread_ = std::jthread([this] { loop_.Run(controller_); });
}

ControllerServer::~ControllerServer() {
  http_server_.reset();  // Its handlers need the loop to finish.
  loop_.Stop();
}

template <typename T, typename Function>
T ControllerServer::WaitForResult(Function start) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> future = promise->get_future();
  loop_.PostTask([start = std::move(start), promise] {
    start([promise](const T& result) { promise->set_value(result); });
  });
  return future.get();
}

void ControllerServer::AddAdminRoute(const AdminRoute& route) {
  const PathPattern pattern = ParsePathTemplate(std::string(route.path));
  const auto handle_request = [this, route, pattern](const HttpRequest& http_request) {
    std::unique_lock lock(large_request_mutex_, std::defer_lock);
    if (http_request.body.size() > kMaxHttpBodySize && !lock.try_lock()) {
      return MakeHttpError(503, "another restore is in progress");
    }
    return WaitForResult<HttpResponse>(std::bind_front(
        &AdminApi::HandleRequest, &admin_api_, MakeAdminRequest(route, pattern, http_request)));
  };
  http_server_->AddRoute(route.method, pattern.regular_expression, handle_request, route.access,
                         route.max_body_size);
}

std::string ControllerServer::FormatMetrics() {
  return WaitForResult<std::string>([this](const auto& set_result) {
    const auto delays = std::make_shared<std::optional<DelayReport>>();
    const auto build_report = [delays](const LocaleMap& map, const ListenerTable& listeners) {
      *delays = BuildDelayReport(map, listeners.GetInput());
    };
    const auto finish = [this, delays, set_result](Duration /*elapsed*/) {
      set_result(FormatControllerMetrics(controller_.GetStatus(), controller_.GetMap(),
                                         etcd_monitor_.GetHealth(), *delays));
    };
    if (!controller_.IsLeader() || !controller_.QueryListeners(build_report, finish)) finish({});
  });
}

bool ControllerServer::IsHealthy() const {
  return ReadClock() - progress_time_.load() < kStallTimeout;
}

Result<Address> ControllerServer::StartHttp(const ServerSettings& settings) {
  for (const AdminRoute& route : GetAdminRoutes()) AddAdminRoute(route);
  loaded_keys_.AddRoute(*http_server_);
  AddStaticRoutes(*http_server_, kDashboardFiles);
  AddControllerHostsRoute(*http_server_, settings);
  http_server_->AddMonitoringRoutes(
      [this] { return IsHealthy(); },
      [this] { return IsHealthy() ? readiness_.load() : ServerReadiness::kStalled; },
      [this] { return FormatMetrics(); });
  return http_server_->Start(settings.http_listen, settings.secrets_directory);
}

void ControllerServer::SetKeys(const Secrets& secrets) {
  loop_.PostTask([this, peer_keys = secrets.peer_keys] { controller_.SetKeys(peer_keys); });
  loaded_keys_.SetKeys(secrets);
}

ControllerStatus ControllerServer::GetStatus() {
  return WaitForResult<ControllerStatus>(
      [this](const auto& set_result) { set_result(controller_.GetStatus()); });
}

}  // namespace localemix
