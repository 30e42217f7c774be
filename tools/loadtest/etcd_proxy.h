#pragma once

#include <sys/types.h>

#include <memory>

#include "testbed/network_conditions.h"

namespace localemix {

// Applies NetworkConditions to the TCP connections to etcd members. While a link is cut or either
// end is down, nothing crosses it, not even a reset. Thread-safe.
//
// The connections use TLS, and all members dial a peer at one address. So the proxy finds the
// source of such a connection by looking up the process that holds its other end.
class EtcdProxy {
 public:
  explicit EtcdProxy(const RunPlan& plan);
  ~EtcdProxy();

  // Opens a listener for each link to an etcd member, and makes `layout` advertise it.
  Result<> InterposeLinks(ClusterLayout& layout);
  void SetProcessGroup(NodeId node_id, pid_t process_group);
  void SetNetworkConditions(const NetworkConditions& conditions);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
