#include "server/etcd/etcd_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "net/clock.h"

namespace localemix {
namespace {

constexpr Duration kMaxTimeout = 3s;
// During an election every member hangs, and another endpoint would only add a TLS handshake.
constexpr Duration kElectionTimeout = 4s;
constexpr Duration kRemoteConnectionTimeout = 1500ms;  // Allows for an intercontinental handshake.
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 16s;

}  // namespace

EtcdClient::EtcdClient(EtcdClientConfig config)
    : config_(std::move(config)),
      probe_interval_(kMinProbeInterval),
      timeout_(config_.min_timeout) {
  SelectEndpoint(0);
}

void EtcdClient::SelectEndpoint(size_t index) {
  if (endpoint_index_ == 0) next_probe_time_ = ReadClock() + probe_interval_;
  endpoint_index_ = index % config_.endpoints.size();
  failure_deadline_.reset();
  http_client_.CloseConnection();
}

HttpCall EtcdClient::MakeCall(size_t index, const std::string& path,
                              const nlohmann::json& request) const {
  HttpCall call{.server = config_.endpoints[index],
                .method = HttpMethod::kPost,
                .path = path,
                .body = request.dump(),
                .secrets_directory = config_.secrets_directory,
                .connection_timeout = index == 0 ? timeout_ : kRemoteConnectionTimeout};
  call.timeout = timeout_ + 4us * call.body.size();  // Allows for an upload at 2 Mbit/s.
  return call;
}

void EtcdClient::ProbePreferredEndpoint() {
  HttpCall probe = MakeCall(0, "/v3/kv/range", {{"key", "AA=="}});
  // The timeout that the selected endpoint needs may be long, and the call waits for the probe.
  probe.connection_timeout = probe.timeout = config_.min_timeout;
  const Result<HttpResponse> response = SendHttpRequest(probe);
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  next_probe_time_ = ReadClock() + probe_interval_;
  if (response && response->status == 200) SelectEndpoint(0);
}

Result<nlohmann::json> EtcdClient::CallMethod(const std::string& path,
                                              const nlohmann::json& request) {
  if (endpoint_index_ != 0 && ReadClock() > next_probe_time_) ProbePreferredEndpoint();
  const TimePoint start = ReadClock();
  const std::string endpoint = FormatAddress(config_.endpoints[endpoint_index_]);
  const HttpResult response = http_client_.SendRequest(MakeCall(endpoint_index_, path, request));
  const Duration elapsed = ReadClock() - start;
  if (response && response->status == 200) {
    nlohmann::json result = nlohmann::json::parse(response->body, nullptr, false);
    if (result.is_object()) {
      timeout_ = std::clamp(2 * elapsed, config_.min_timeout, kMaxTimeout);
      failure_deadline_.reset();
      if (endpoint_index_ == 0) probe_interval_ = kMinProbeInterval;
      return result;
    }
  }
  if (!failure_deadline_) failure_deadline_ = start + kElectionTimeout;
  const bool is_member_running = response || response.error().may_have_arrived;
  if (!is_member_running || start + elapsed >= *failure_deadline_) AbandonEndpoint(elapsed);
  if (!response) {
    return MakeError(
        fmt::format("etcd failed after {} ms: {}", elapsed / 1ms, response.error().message));
  }
  return MakeError(fmt::format("etcd at {} returned status {}: {}", endpoint, response->status,
                               DescribeHttpError(*response)));
}

void EtcdClient::AbandonEndpoint(Duration elapsed) {
  if (elapsed >= timeout_) timeout_ = std::min(timeout_ * 3 / 2, kMaxTimeout);
  SelectEndpoint(endpoint_index_ + 1);
}

}  // namespace localemix
