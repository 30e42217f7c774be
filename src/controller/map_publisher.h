#pragma once

#include <map>

#include "base/clock_origin.h"
#include "controller/map_log.h"
#include "controller/map_maintainer.h"
#include "controller/update_relay.h"

namespace localemix {

// The controller's end of PeerChannel::kMap: it lets mixers catch up, and pushes new deltas.
class MapPublisher {
 public:
  using ReplyHandler = std::function<void(NodeId sender, const EpochReply& reply)>;

  MapPublisher(PeerNetwork& network, MapReplica& replica, MapLog& log, MapMaintainer& maintainer,
               UpdateRelay& updates, ClockOrigin clock_origin, ReplyHandler reply_handler);
  MapPublisher(const MapPublisher&) = delete;

  // Sends a committed delta to every reachable mixer.
  void PublishDelta(ByteView encoded_delta);

 private:
  struct Session {
    uint64_t id = 0;
    uint64_t read_number = 0;  // Of the first read that started after the session's first request.
  };

  void HandleConflictReport(TimePoint arrival, NodeId sender, const MapBranch& branch);
  void AnswerEpochRequest(NodeId sender, const EpochRequest& request);

  PeerNetwork& network_;
  MapReplica& replica_;
  MapLog& log_;
  MapMaintainer& maintainer_;
  UpdateRelay& updates_;
  ClockOrigin clock_origin_;
  ReplyHandler reply_handler_;
  std::map<NodeId, Session> sessions_;
  TimePoint next_conflict_request_time_ = kDistantPast;
  Epoch requested_conflict_epoch_{};
};

}  // namespace localemix
