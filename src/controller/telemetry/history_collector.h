#pragma once

#include <map>
#include <set>

#include "map/locale_map.h"
#include "map/telemetry.h"
#include "peer/peer_network.h"

namespace localemix {

struct CollectedHistory {
  std::vector<HistoryEntry> entries;  // By minute, and then by mixer.
  std::vector<NodeId> silent_mixers;
};

using HistoryCallback = std::function<void(const CollectedHistory&)>;

// Asks every mixer for a player's history.
class HistoryCollector {
 public:
  static constexpr Duration kTimeout = 600ms;

  HistoryCollector(PeerNetwork& network, const LocaleMap& map, uint64_t seed)
      : network_(network), map_(map), next_request_id_(seed) {}

  // Calls `callback` from a later Poll, once every reachable mixer has answered, or after kTimeout.
  void CollectHistory(PlayerId player_id, HistoryCallback callback);
  void HandleReply(NodeId sender, const HistoryReply& reply);
  void Poll(TimePoint now);

 private:
  struct Request {
    TimePoint deadline;
    HistoryCallback callback;
    std::set<NodeId> silent_mixers;
    std::map<std::pair<uint32_t, NodeId>, HistoryEntry> entries;  // By minute and mixer.
  };

  PeerNetwork& network_;
  const LocaleMap& map_;
  uint64_t next_request_id_;
  TimePoint now_{};
  std::map<uint64_t, Request> requests_;
};

}  // namespace localemix
