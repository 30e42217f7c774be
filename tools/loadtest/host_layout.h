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
  std::string run_description;  // Equal on every host.
  bool pins_threads = false;    // See CorePinner.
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
  size_t GetLocalMixerCount() const { return local_mixer_count_; }
  size_t GetLocalGroupCount() const { return local_group_count_; }
  size_t GetRelayThreadCount() const { return relay_thread_count_; }
  bool IsEndpoint(EndpointId endpoint) const {
    return endpoint != EndpointId{} && ToInteger(endpoint) < host_indices_.size();
  }
  // Returns the mixer or controller whose socket has `address`, or endpoint 0.
  EndpointId FindServer(const Address& address) const;

 private:
  HostConfig config_;
  size_t local_mixer_count_ = 0;
  size_t local_group_count_ = 0;
  size_t relay_thread_count_ = 0;
  std::vector<size_t> host_indices_;  // Indexed by EndpointId.
  absl::flat_hash_map<uint16_t, EndpointId> servers_by_port_;
};

}  // namespace localemix
