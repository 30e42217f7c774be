#include "server/etcd/etcd_monitor.h"

#include <condition_variable>

#include "server/etcd/etcd_membership.h"

namespace localemix {
namespace {

constexpr Duration kProbeInterval = 2s;

}  // namespace

EtcdMonitor::EtcdMonitor(const EtcdClientConfig& config)
    : thread_(std::bind_front(&EtcdMonitor::ProbeMembers, this, config)) {}

EtcdHealth EtcdMonitor::GetHealth() const {
  const std::lock_guard lock(mutex_);
  return health_;
}

void EtcdMonitor::ProbeMembers(const EtcdClientConfig& config, const std::stop_token& stop_token) {
  std::map<Address, EtcdMembership> members;
  for (const Address& address : config.endpoints)
    members.try_emplace(address, address, config.secrets_directory);
  std::condition_variable_any condition;
  while (true) {
    for (auto& [address, member] : members) {
      if (stop_token.stop_requested()) return;
      const bool is_up = member.HasQuorum();
      const std::lock_guard lock(mutex_);
      health_[address] = is_up;
    }
    std::unique_lock lock(mutex_);
    condition.wait_for(lock, stop_token, kProbeInterval, [] { return false; });
  }
}

}  // namespace localemix
