#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/task_runner.h"
#include "map/locale_map.h"
#include "map/map_messages.h"
#include "peer/peer_network.h"

namespace localemix {

// A server's copy of the map, with the recent deltas that it needs to bring other servers up to
// date. Mixers and controllers both hold one.
class MapReplica {
 public:
  // `task_runner` does the work that grows with the size of the map.
  MapReplica(PeerNetwork& network, TaskRunner& task_runner)
      : network_(network), task_runner_(task_runner) {}

  // As LocaleMap::ApplyDelta. `encoded_delta` is the encoding of `delta`.
  [[nodiscard]] bool ApplyDelta(const MapDelta& delta, ByteView encoded_delta);
  // Decodes and applies a snapshot in a task. The map is replaced later, unless it is newer by
  // then.
  void LoadSnapshot(Bytes encoded_snapshot);
  bool IsLoadingSnapshot() const { return is_loading_snapshot_; }
  // Does nothing unless `map` is newer. The old map becomes a conflicting one unless `map`
  // supersedes it.
  void ReplaceMap(LocaleMap map);
  void ClearMap();
  const LocaleMap& GetMap() const { return map_; }

  // A conflicting map has committed changes that the local one lacks. It is kept until a restore,
  // so that an operator can save it.
  void AddConflictingMap(const LocaleMap& map);
  // True if `branch` is the last one of a conflicting map. Several can have the same epoch.
  bool HasConflictingMap(const MapBranch& branch) const;
  const std::multimap<Epoch, LocaleMap>& GetConflictingMaps() const { return conflicting_maps_; }
  // Drops the conflicting maps that `history` supersedes.
  void ResolveConflicts(const MapHistory& history);
  // Returns when it is next needed.
  TimePoint ReportConflicts(TimePoint now);
  void AnswerConflictRequest(NodeId requester, const ConflictRequest& request);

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
  void SendSnapshot(NodeId requester);

  PeerNetwork& network_;
  TaskRunner& task_runner_;
  LocaleMap map_;
  std::deque<LogEntry> log_;              // Consecutive deltas, of which the last leads to `map_`.
  size_t log_size_ = 0;                   // Bytes.
  std::set<NodeId> snapshot_requesters_;  // They wait for the snapshot that is being encoded.
  bool is_loading_snapshot_ = false;
  std::multimap<Epoch, LocaleMap> conflicting_maps_;
  TimePoint next_report_time_ = kDistantPast;
};

}  // namespace localemix
