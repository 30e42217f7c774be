#include "server/controller_server.h"

#include <absl/strings/str_split.h>

#include <future>

#include "controller/telemetry/telemetry_service.h"
#include "net/clock.h"
#include "server/admin/audit_log.h"
#include "server/cluster/controller_hosts.h"
#include "server/cluster/scrape_targets.h"
#include "server/controller_metrics.h"
#include "server/http/static_files.h"
#include "server/telemetry_metrics.h"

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
    if (http_request.body.size() > kMaxBulkBodySize && !lock.try_lock()) {
      return MakeHttpError(503, "another restore is in progress");
    }
    const auto request =
        std::make_shared<const AdminRequest>(MakeAdminRequest(route, pattern, http_request));
    auto response = WaitForResult<HttpResponse>([this, request](const auto& set_result) {
      admin_api_.HandleRequest(*request, set_result);
    });
    if (route.method != HttpMethod::kGet)
      LogAdminRequest(*request, http_request.role, response.status);
    return response;
  };
  http_server_->AddRoute(route.method, pattern.regular_expression, handle_request, route.access,
                         route.max_body_size);
}

std::string ControllerServer::FormatMetrics() {
  struct Reports {
    std::optional<DelayReport> delays;
    std::vector<SiteAdvice> sites;
  };
  return WaitForResult<std::string>([this](const auto& set_result) {
    const TelemetryService& telemetry = controller_.GetTelemetry();
    const auto reports = std::make_shared<Reports>();
    const auto build_reports = [reports, status = controller_.GetStatus(),
                                refused_counts = telemetry.GetRefusedCounts()](
                                   const LocaleMap& map, const ListenerTable& listeners) {
      reports->delays = BuildDelayReport(map, listeners.GetInput());
      if (!status.placement.is_warming_up)
        reports->sites = AdviseCapacity(map, status.mixers, listeners.GetInput(), refused_counts);
    };
    const auto finish = [this, &telemetry, reports, set_result](Duration /*elapsed*/) {
      const LocaleMap& map = controller_.GetMap();
      std::string text = FormatControllerMetrics(controller_.GetStatus(), map,
                                                 etcd_monitor_.GetHealth(), reports->delays);
      if (controller_.IsLeader())
        text += FormatTelemetryMetrics(map, telemetry.GetQuality().GetSnapshot(), reports->sites);
      set_result(text);
    };
    if (!controller_.IsLeader() || !controller_.QueryListeners(build_reports, finish)) finish({});
  });
}

HttpResponse ControllerServer::ListScrapeTargets(const ServerSettings& settings) {
  const auto map = WaitForResult<LocaleMap>(
      [this](const auto& set_result) { set_result(controller_.GetMap()); });
  // After an error, Prometheus keeps the targets that it has.
  if (map.GetEpoch() == kNoEpoch) return MakeHttpError(503, "the map has no epoch yet");
  return {.body = FormatScrapeTargets(map, settings)};
}

bool ControllerServer::IsHealthy() const {
  return ReadClock() - progress_time_.load() < kStallTimeout;
}

Result<Address> ControllerServer::StartHttp(const ServerSettings& settings) {
  for (const AdminRoute& route : GetAdminRoutes()) AddAdminRoute(route);
  loaded_keys_.AddRoute(*http_server_);
  AddStaticRoutes(*http_server_, kDashboardFiles);
  AddControllerHostsRoute(*http_server_, settings);
  http_server_->AddRoute(
      HttpMethod::kGet, "/targets",
      [this, settings](const HttpRequest& /*request*/) { return ListScrapeTargets(settings); },
      HttpAccess::kMonitoring);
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
