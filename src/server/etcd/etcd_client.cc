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
  endpoint_index_ = index % config_.endpoints.size();
  selection_time_ = ReadClock();
  failure_deadline_.reset();
  http_client_.CloseConnection();
}

Result<nlohmann::json> EtcdClient::CallMethod(const std::string& path,
                                              const nlohmann::json& request) {
  const TimePoint start = ReadClock();
  if (endpoint_index_ != 0 && start - selection_time_ > probe_interval_) {
    SelectEndpoint(0);
    failure_deadline_ = start;
    probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  }
  const std::string endpoint = FormatAddress(config_.endpoints[endpoint_index_]);
  HttpCall call{.server = config_.endpoints[endpoint_index_],
                .method = HttpMethod::kPost,
                .path = path,
                .body = request.dump(),
                .secrets_directory = config_.secrets_directory,
                .connection_timeout = endpoint_index_ == 0 ? timeout_ : kRemoteConnectionTimeout};
  call.timeout = timeout_ + 4us * call.body.size();  // Allows for an upload at 2 Mbit/s.
  const HttpResult response = http_client_.SendRequest(call);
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
