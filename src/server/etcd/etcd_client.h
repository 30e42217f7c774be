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
  HttpCall MakeCall(size_t index, const std::string& path, const nlohmann::json& request) const;
  // Selects the preferred endpoint if it serves a read of its own, so that a dead one fails no
  // call.
  void ProbePreferredEndpoint();
  void AbandonEndpoint(Duration elapsed);

  const EtcdClientConfig config_;
  HttpClient http_client_;
  size_t endpoint_index_ = 0;
  TimePoint next_probe_time_{};
  std::optional<TimePoint> failure_deadline_;  // Set while the selected endpoint fails.
  Duration probe_interval_;
  Duration timeout_;
};

}  // namespace localemix
