#pragma once

#include <deque>

#include "map/locale_map.h"
#include "map/map_messages.h"
#include "peer/peer_network.h"

namespace localemix {

struct DeliveryReport {
  bool is_confirmed = false;  // A mixer holds the epoch, or the map has no mixer.
  // They learn of the epoch only once they reach a server that has it.
  std::vector<NodeId> unreachable_mixers;
};
using DeliveryCallback = std::function<void(const DeliveryReport&)>;

// Finds out whether a committed epoch has reached the mixers. One is enough, since its packets cite
// the epoch, which makes the others fetch it.
class DeliveryMonitor {
 public:
  static constexpr Duration kTimeout = 1s;

  DeliveryMonitor(NodeId node_id, PeerNetwork& network, const LocaleMap& map)
      : node_id_(node_id), network_(network), map_(map) {}

  // Calls `callback` from a later Poll, within kTimeout.
  void AwaitEpoch(TimePoint now, Epoch epoch, DeliveryCallback callback);
  void HandleReply(NodeId sender, const EpochReply& reply);
  void Poll(TimePoint now);

 private:
  struct Request {
    Epoch epoch{};
    TimePoint deadline;
    DeliveryCallback callback;
  };

  void RequestEpochs(std::span<const Member* const> mixers);

  const NodeId node_id_;
  PeerNetwork& network_;
  const LocaleMap& map_;
  std::deque<Request> requests_;
  Epoch delivered_epoch_{};
  TimePoint next_request_time_ = kDistantPast;
  size_t request_count_ = 0;
};

}  // namespace localemix
