#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "server/etcd/etcd_client.h"

namespace localemix {

// Whether each etcd member, by its client address, serves a linearizable read.
using EtcdHealth = std::map<Address, bool>;

// Probes every etcd member on a thread of its own. The map store uses only one member at a time, so
// it does not notice that another has failed.
class EtcdMonitor {
 public:
  explicit EtcdMonitor(const EtcdClientConfig& config);

  // Lacks the members that have not been probed yet. Thread-safe.
  EtcdHealth GetHealth() const;

 private:
  void ProbeMembers(const EtcdClientConfig& config, const std::stop_token& stop_token);

  mutable std::mutex mutex_;
  EtcdHealth health_;
  std::jthread thread_;
};

}  // namespace localemix
