#pragma once

#include <map>
#include <set>

#include "controller/map_log.h"

namespace localemix {

// Asks every server for its epochs: after the start, and while the store is empty or rolled back. A
// server that is merely reachable proves nothing: a restarted mixer cites no epoch until it has
// caught up.
class EpochSurvey {
 public:
  // `initial_members` apply while `map` is empty.
  EpochSurvey(NodeId node_id, std::span<const Member> initial_members, uint64_t seed,
              PeerNetwork& network, const LocaleMap& map, MapLog& log)
      : node_id_(node_id),
        initial_members_(initial_members),
        session_id_(seed),
        network_(network),
        map_(map),
        log_(log) {}

  void Poll(TimePoint now);
  void HandleReply(NodeId sender, const EpochReply& reply);

  // The first member that has not answered, or kNoNode.
  NodeId FindSilentMember() const;
  // The reachable server with the newest map, if that is newer than the local one, or kNoNode.
  // Ignores the maps that are known to conflict with the local one.
  NodeId FindNewerMap() const;
  // True if every reachable server has answered, and none of them has a newer map.
  bool HasNewestReachableMap() const;
  // True once a mixer and every reachable server have answered since the start. Until then, the
  // store may have been rolled back unnoticed, since only mixers keep an epoch through a restart.
  bool HasHeardMixers() const { return has_heard_mixers_; }
  // True if HasHeardMixers() is still false after seconds of requests. The mixers may be gone.
  bool HasTimedOut(TimePoint now) const { return !has_heard_mixers_ && now >= deadline_; }
  // This controller, and the servers that have answered or are reachable.
  std::set<NodeId> ListRunningServers() const;

 private:
  bool HaveReachableServersAnswered() const;
  // Also true if no member is a mixer. While the map is empty, a non-member counts as a mixer.
  bool HasMixerAnswered() const;
  std::span<const Member> GetMembers() const {
    return map_.GetEpoch() == kNoEpoch ? initial_members_ : map_.GetMembers();
  }

  const NodeId node_id_;
  const std::span<const Member> initial_members_;
  uint64_t session_id_;  // Differs for each survey.
  PeerNetwork& network_;
  const LocaleMap& map_;
  MapLog& log_;
  std::map<NodeId, Epoch> map_epochs_;  // Of the servers that have answered.
  bool has_heard_mixers_ = false;
  TimePoint deadline_ = kDistantFuture;
  std::optional<TimePoint> next_request_time_;  // Set during a survey.
};

}  // namespace localemix
