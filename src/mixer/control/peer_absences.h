#pragma once

#include <map>
#include <optional>

#include "peer/peer_types.h"
#include "protocol/interval_set.h"
#include "routing/watermark.h"

namespace localemix {

// Tracks the times in which this mixer certified without the watermarks of a peer, and which
// mixers can no longer tell where their players were.
class PeerAbsences {
 public:
  struct Recovery {
    uint32_t query_number = 0;
    TimeInterval absence;
  };
  struct PeerLoss {  // The peer was reachable until about `time`.
    NodeId peer_id{};
    TimePoint time{};
    LOCALEMIX_FIELDS(peer_id, time)
  };

  explicit PeerAbsences(NodeId node_id) : node_id_(node_id) {}

  // Call several times a second, and then CheckPeer for each mixer of the map.
  void AdvanceTo(TimePoint now, bool is_isolated);
  void ObserveWatermark(TimePoint now, const Watermark& watermark);
  // Returns an absence once, when the peer is to be asked about it.
  std::optional<Recovery> CheckPeer(NodeId peer_id, PeerStatus status, uint32_t session_tag,
                                    bool shares_tile);
  // The peer has been isolated since `time`. If that absence is the first that this process knows,
  // the mixers before it have certified without the peer too. It is then asked about again.
  void ExtendFirstAbsence(NodeId peer_id, TimePoint time);
  // The peer has answered, and its process has run since `start_time`. Returns the time before
  // that start if the absence has outlasted it, so that the crash need not be the absence's cause.
  std::optional<TimeInterval> FinishAbsence(TimePoint now, NodeId peer_id, uint32_t query_number,
                                            TimePoint start_time);

  TimePoint GetStartTime() const { return start_time_; }
  // The parts of `times` in which `mixer_id` was absent.
  std::vector<TimeInterval> ListAbsentParts(NodeId mixer_id, TimeInterval times) const;
  // The parts of `times` in which this mixer was isolated.
  std::vector<TimeInterval> ListIsolatedParts(TimeInterval times) const {
    return isolation_times_.ListCoveredParts(times);
  }
  // Absent if this mixer was not isolated at `time`.
  std::optional<TimePoint> FindIsolationStart(TimePoint time) const;
  std::vector<PeerLoss> ListLossesAfter(TimePoint time) const;
  // Whether `mixer_id` is reachable, and has run since `time`.
  bool HasHistory(NodeId mixer_id, TimePoint time) const;
  // Until the returned time, `holder` may have had listeners for whom it can revoke nothing. With
  // kNoNode, that is any mixer. A holder lacks no frames of its own, so `source` does not count.
  TimePoint FindHistoryLossTime(NodeId holder, NodeId source) const;

 private:
  struct Absence {
    TimePoint start{};
    std::optional<TimePoint> recovery_time;
    std::optional<uint32_t> query_number;  // Once it has been sent.
  };
  struct Peer {
    uint32_t session_tag = 0;
    TimePoint check_time = kDistantFuture;
    TimePoint evidence_end = kDistantPast;  // Where an absence would start.
    TimePoint watermark_arrival = kDistantPast;
    TimePoint settled_time = kDistantPast;
    TimePoint loss_time = kDistantPast;   // When its last absence was noticed.
    TimePoint crash_time = kDistantPast;  // The `loss_time` before its last restart.
    TimePoint start_time = kDistantPast;
    std::optional<Absence> absence;  // Until the peer has answered the query about it.
    IntervalSet past_absences;
    bool has_answered = false;
  };

  NodeId node_id_;
  std::map<NodeId, Peer> peers_;
  IntervalSet isolation_times_;
  uint32_t query_count_ = 0;
  TimePoint time_{};
  TimePoint start_time_ = kDistantFuture;  // This mixer has certified no earlier time.
};

}  // namespace localemix
