#include "controller/map_publisher.h"

#include "map/map_channel.h"

namespace localemix {
namespace {

// A larger delta crosses to each site once, and spreads from there along a binary tree.
constexpr size_t kMaxDirectDeltaSize = 1000;
constexpr Duration kConflictRequestInterval = 5s;

}  // namespace

MapPublisher::MapPublisher(PeerNetwork& network, MapReplica& replica, MapLog& log,
                           MapMaintainer& maintainer, UpdateRelay& updates,
                           ClockOrigin clock_origin, ReplyHandler reply_handler)
    : network_(network),
      replica_(replica),
      log_(log),
      maintainer_(maintainer),
      updates_(updates),
      clock_origin_(std::move(clock_origin)),
      reply_handler_(std::move(reply_handler)) {
  SetMapMessageHandler(network_, [this](TimePoint arrival, NodeId sender,
                                        const MapMessage& message) {
    if (const auto* request = std::get_if<EpochRequest>(&message)) {
      AnswerEpochRequest(sender, *request);
    } else if (const auto* epoch_reply = std::get_if<EpochReply>(&message)) {
      reply_handler_(sender, *epoch_reply);
    } else if (const auto* fetch = std::get_if<FetchRequest>(&message)) {
      replica_.AnswerFetch(sender, *fetch);
    } else if (const auto* reply = std::get_if<FetchReply>(&message)) {
      for (const ByteView record : reply->deltas) log_.ApplyFetchedSnapshot(record);
    } else if (const auto* report = std::get_if<KickReport>(&message)) {
      maintainer_.HandleKickReport(report->kick);
    } else if (const auto* time_request = std::get_if<TimeRequest>(&message)) {
      const MapMessage time_reply = TimeReply{
          time_request->stamp, clock_origin_.ToUnixTime(arrival), replica_.GetMap().GetVersion()};
      network_.SendMessage(sender, PeerChannel::kMap, Serialize(time_reply));
    } else if (const auto* conflict = std::get_if<ConflictReport>(&message)) {
      HandleConflictReport(arrival, sender, conflict->branch);
    } else if (const auto* conflict_request = std::get_if<ConflictRequest>(&message)) {
      replica_.AnswerConflictRequest(sender, *conflict_request);
    } else if (const auto* loss = std::get_if<LostBranchReport>(&message)) {
      log_.ObserveBranch(loss->branch);
    } else if (const auto* update_reply = std::get_if<UpdateReply>(&message)) {
      updates_.HandleReply(sender, *update_reply);
    }
  });
}

void MapPublisher::HandleConflictReport(TimePoint arrival, NodeId sender, const MapBranch& branch) {
  // An operator must not save an older map while the request for a newer one waits.
  const bool is_due =
      arrival >= next_conflict_request_time_ || branch.last_epoch > requested_conflict_epoch_;
  if (!is_due || replica_.GetMap().GetEpoch() == kNoEpoch || replica_.HasConflictingMap(branch) ||
      replica_.GetMap().GetHistory().SupersedesBranch(branch))
    return;
  requested_conflict_epoch_ = branch.last_epoch;
  next_conflict_request_time_ = arrival + kConflictRequestInterval;
  network_.SendReliableMessage(sender, PeerChannel::kMap,
                               Serialize(MapMessage(ConflictRequest{branch.last_epoch})));
}

void MapPublisher::AnswerEpochRequest(NodeId sender, const EpochRequest& request) {
  log_.ObserveEpoch(request.highest_seen_epoch);
  Session& session = sessions_[sender];
  if (session.id != request.session_id || session.read_number == 0) {
    session = {request.session_id, log_.RequestRead()};
  }
  const MapMessage reply =
      EpochReply{request.session_id, replica_.GetMap().GetEpoch(),
                 log_.HasCompletedRead(session.read_number), log_.GetHighestSeenEpoch()};
  network_.SendMessage(sender, PeerChannel::kMap, Serialize(reply));
}

void MapPublisher::PublishDelta(ByteView encoded_delta) {
  std::array<std::vector<NodeId>, kMaxSites> site_mixers;
  for (const Member& member : replica_.GetMap().GetMembers()) {
    if (member.role != MemberRole::kMixer || !network_.IsReachable(member.id)) continue;
    if (encoded_delta.size() <= kMaxDirectDeltaSize) {
      replica_.PushDelta({&member.id, 1}, encoded_delta);
    } else {
      site_mixers[ToInteger(member.site)].push_back(member.id);
    }
  }
  for (const std::vector<NodeId>& mixers : site_mixers) replica_.PushDelta(mixers, encoded_delta);
}

}  // namespace localemix
