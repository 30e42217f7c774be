#pragma once

#include "channels/channel_peers.h"

namespace localemix {

// Introduces to each other the mixers that have registered a channel here. It holds only copies.
class ChannelHome {
 public:
  explicit ChannelHome(ChannelPeers& peers) : peers_(peers) {}

  void ApplyRegistration(NodeId mixer, const ChannelRegistration& registration);
  void EraseMixer(NodeId mixer);
  // Call when ChannelPeers::IsAbsent has changed.
  void ReviewAllChannels();

  bool HasChanges() const { return !changed_channels_.empty(); }
  void QueueChangedRosters();
  void RequestWatermarks();

 private:
  struct Registrant {
    NodeId id{};
    ChannelRoles roles = 0;
    std::optional<uint64_t> roster_digest;  // Of the last that it was sent.
  };
  using Registrants = std::vector<Registrant>;  // Ascending.

  void QueueRosters(ChannelId channel_id, Registrants& registrants);

  ChannelPeers& peers_;
  absl::flat_hash_map<ChannelId, Registrants> channels_;
  std::vector<ChannelId> changed_channels_;  // With repeats.
};

}  // namespace localemix
