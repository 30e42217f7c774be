#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "server/http/http_client.h"

namespace localemix {

struct EtcdClientConfig {
  std::vector<Address> endpoints;  // At least one. The preferred one is first.
  std::filesystem::path secrets_directory;
  // A write that a member forwards to a dead leader hangs for seconds, so timeouts are short.
  Duration min_timeout = 500ms;
};

// A blocking client of etcd's JSON gateway, on one persistent TLS connection. It retries nothing,
// but picks the endpoint and the timeout of each call from the outcome of earlier ones. Not
// thread-safe.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdClientConfig config);

  // `path` is such as "/v3/kv/txn". After an error, the outcome of a write is unknown.
  Result<nlohmann::json> CallMethod(const std::string& path, const nlohmann::json& request);

 private:
  void SelectEndpoint(size_t index);
  void AbandonEndpoint(Duration elapsed);

  const EtcdClientConfig config_;
  HttpClient http_client_;
  size_t endpoint_index_ = 0;
  TimePoint selection_time_{};
  std::optional<TimePoint> failure_deadline_;  // Set while the selected endpoint fails.
  Duration probe_interval_;  // Until the preferred endpoint gets one more attempt.
  Duration timeout_;
};

}  // namespace localemix
