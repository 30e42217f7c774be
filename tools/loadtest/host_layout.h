#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cipher.h"
#include "testbed/run_plan.h"

namespace localemix {

struct HostConfig {
  // Each host's UDP port for bundles. The first host's is also the TCP port for barriers.
  std::vector<Address> addresses = {Address{}};
  size_t index = 0;         // Of this host.
  uint16_t relay_port = 0;  // The same on every host. 0 picks a free one.
  Key secret{};
  std::string run_description;        // Equal on every host.
  bool pins_threads = false;          // See CorePinner.
  bool uses_xdp = false;              // See RingPort.
  std::optional<size_t> relay_count;  // Of threads. The default depends on the load.
  int bundle_rate = 5000;  // Per second, of bundles that are not full. See journal/bundle-rate.md.
};

// Returns how many of the hosts run bots.
size_t CountBotHosts(size_t host_count, size_t mixer_count);

// Which load host runs each server and bot group. The first runs the controllers and etcd and,
// among more than three hosts, nothing else. Mixers fill the others in the order of their IDs, and
// so do bot groups, unless a third of those hosts is left for them alone.
class HostLayout {
 public:
  HostLayout(const RunPlan& plan, HostConfig config);

  const HostConfig& GetConfig() const { return config_; }
  size_t GetHostIndex(EndpointId endpoint) const { return host_indices_[ToInteger(endpoint)]; }
  bool IsLocal(EndpointId endpoint) const { return GetHostIndex(endpoint) == config_.index; }
  bool IsSingleHost() const { return config_.addresses.size() == 1; }
  size_t GetLocalGroupCount() const { return local_group_count_; }
  size_t GetRelayCount() const { return relay_count_; }
  // The relay thread that exchanges bundles with a host.
  size_t GetRelayIndex(size_t host_index) const { return host_index % relay_count_; }
  // Numbers this host's relay threads, and then its bot threads.
  size_t GetThreadCount() const { return relay_count_ + local_group_count_; }
  // The thread of this host that handles the datagrams of a link.
  size_t GetThreadIndex(EndpointId source, EndpointId destination) const {
    if (!IsLocal(destination)) return GetRelayIndex(GetHostIndex(destination));
    if (destination >= first_local_group_)
      return relay_count_ + ToInteger(destination) - ToInteger(first_local_group_);
    return (ToInteger(source) + ToInteger(destination)) % relay_count_;
  }
  bool IsEndpoint(EndpointId endpoint) const {
    return endpoint != EndpointId{} && ToInteger(endpoint) < host_indices_.size();
  }
  // Returns the mixer or controller whose socket has `address`, or endpoint 0.
  EndpointId FindServer(const Address& address) const;

 private:
  HostConfig config_;
  EndpointId first_local_group_{UINT32_MAX};
  size_t local_group_count_ = 0;
  size_t relay_count_ = 0;
  std::vector<size_t> host_indices_;  // Indexed by EndpointId.
  absl::flat_hash_map<uint16_t, EndpointId> servers_by_port_;
};

}  // namespace localemix
