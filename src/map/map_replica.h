#pragma once

#include <deque>

#include "map/locale_map.h"
#include "map/map_messages.h"
#include "peer/peer_network.h"

namespace localemix {

// A server's copy of the map, with the recent deltas that it needs to bring other servers up to
// date. Mixers and controllers both hold one.
class MapReplica {
 public:
  explicit MapReplica(PeerNetwork& network) : network_(network) {}

  // As LocaleMap::ApplyDelta. `encoded_delta` is the encoding of `delta`.
  [[nodiscard]] bool ApplyDelta(const MapDelta& delta, ByteView encoded_delta);
  void ClearMap();
  const LocaleMap& GetMap() const { return map_; }

  // Sends the missing deltas or, if some are no longer retained, a snapshot.
  void AnswerFetch(NodeId requester, const FetchRequest& request);
  // Sends one copy, to the first of `recipients`, which forwards it to the others.
  void PushDelta(std::span<const NodeId> recipients, ByteView encoded_delta);

 private:
  struct LogEntry {
    Epoch base_epoch{};
    Bytes encoded_delta;
  };

  void ClearLog();

  PeerNetwork& network_;
  LocaleMap map_;
  std::deque<LogEntry> log_;  // Consecutive deltas, of which the last leads to `map_`.
  size_t log_size_ = 0;       // Bytes.
  Bytes encoded_snapshot_;    // A cache for the current epoch, or empty.
};

}  // namespace localemix
