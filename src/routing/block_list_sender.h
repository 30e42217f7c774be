#pragma once

#include <absl/container/flat_hash_map.h>

#include "peer/peer_network.h"
#include "routing/block_list_message.h"

namespace localemix {

// Sends the block lists of local speakers to the mixers that get their frames: first the whole
// list, then its changes.
class BlockListSender {
 public:
  explicit BlockListSender(PeerNetwork& network) : network_(network) {}

  // Call before sending `frame`, which has a block list, to `mixer`. A speaker who changes blocks
  // faster than the limit is inaudible there until the list may follow.
  void SendBlockList(TimePoint now, const VoiceFrame& frame, NodeId mixer);
  // Call when a session with `peer` starts, because earlier messages may be lost.
  void ResetPeer(NodeId peer) { peers_.erase(peer); }
  void EraseExpiredLists(TimePoint now);

 private:
  struct SentList {
    SharedBlockList list;
    TimePoint refresh_time = kDistantPast;
    TimePoint change_time = kDistantPast;  // When the next change may be sent.
  };

  PeerNetwork& network_;
  absl::flat_hash_map<NodeId, absl::flat_hash_map<PlayerId, SentList>> peers_;
};

}  // namespace localemix
