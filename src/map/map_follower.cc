#include "map/map_follower.h"

#include "map/map_channel.h"

namespace localemix {
namespace {

// A cited epoch often arrives just before its delta, so a follower first waits for the push.
constexpr Duration kPushTimeout = 150ms;
constexpr Duration kRequestInterval = 100ms;
// After this time it asks other mixers too: they may be the only survivors that hold the epoch.
constexpr Duration kControllerTimeout = 600ms;
constexpr int kMixersPerRequest = 4;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kUnreachableFetchTimeout = 700ms;
constexpr Duration kMaxTimeRoundTrip = 1s;
constexpr Duration kLossReportInterval = 500ms;
constexpr size_t kMaxPendingDeltaCount = 64;

}  // namespace

MapFollower::MapFollower(std::vector<Member> controllers, PeerNetwork& network, EpochStore& store,
                         uint64_t seed, TaskRunner& task_runner)
    : configured_controllers_(std::move(controllers)),
      network_(network),
      store_(store),
      random_(seed),
      session_id_(random_()),
      replica_(network, task_runner),
      highest_epoch_(store.GetStoredEpoch()),
      stored_epoch_(highest_epoch_),
      stored_branches_(store.GetStoredBranches()),
      stored_change_epoch_(store.GetStoredChangeEpoch()) {
  UpdateMembers();
  SetMapMessageHandler(
      network_, [this](TimePoint arrival, NodeId sender, const MapMessage& message) {
        std::visit([&](const auto& body) { this->HandleMessage(arrival, sender, body); }, message);
      });
}

Epoch MapFollower::GetHighestSeenEpoch() const {
  return std::max(highest_epoch_, network_.GetHighestCitedEpoch());
}

TimePoint MapFollower::Poll(TimePoint now) {
  ApplyPendingDeltas();
  if (catch_up_epoch_ && GetMap().GetEpoch() >= *catch_up_epoch_) has_caught_up_ = true;

  const Epoch seen_epoch = GetHighestSeenEpoch();
  if (seen_epoch > stored_epoch_) {
    stored_epoch_ = seen_epoch;
    store_.StoreEpoch(seen_epoch);
  }
  if (has_caught_up_) {
    network_.SetEpoch(seen_epoch);
    previous_cited_epoch_ = std::exchange(cited_epoch_, seen_epoch);
  }

  const TimePoint report_time = std::min(replica_.ReportConflicts(now), ReportLostBranch(now));
  if (IsCurrent()) {
    stalled_since_.reset();
    return report_time;
  }
  if (!stalled_since_) {
    stalled_since_ = now;
    if (has_caught_up_) next_request_time_ = now + kPushTimeout;
  }
  if (now >= next_request_time_) RequestEpochs(now);
  return next_request_time_;
}

void MapFollower::SendToControllers(ByteView message) {
  for (const Member& member : members_) {
    if (member.role == MemberRole::kController) {
      network_.SendMessage(member.id, PeerChannel::kMap, message);
    }
  }
}

void MapFollower::RequestEpochs(TimePoint now) {
  next_request_time_ = now + kRequestInterval;
  const Bytes request = Serialize(MapMessage(EpochRequest{session_id_, GetHighestSeenEpoch()}));
  SendToControllers(request);
  if (!has_caught_up_ || now - *stalled_since_ < kControllerTimeout) return;
  for (int count = 0; count < kMixersPerRequest; ++count) {
    network_.SendMessage(members_[random_() % members_.size()].id, PeerChannel::kMap, request);
  }
}

void MapFollower::HandleMessage(TimePoint /*arrival*/, NodeId sender, const EpochRequest& request) {
  EpochReply reply{.session_id = request.session_id,
                   .epoch = GetMap().GetEpoch(),
                   .highest_seen_epoch = GetHighestSeenEpoch()};
  if (AreStoredBranchesOrphaned()) reply.orphaned_branches = stored_branches_;
  network_.SendMessage(sender, PeerChannel::kMap, Serialize(MapMessage(std::move(reply))));
}

void MapFollower::HandleMessage(TimePoint arrival, NodeId sender, const EpochReply& reply) {
  if (reply.session_id != session_id_ || reply.epoch == kNoEpoch) return;
  highest_epoch_ = std::max(highest_epoch_, reply.epoch);
  if (reply.is_linearizable && !catch_up_epoch_) catch_up_epoch_ = GetHighestSeenEpoch();

  const Duration timeout =
      network_.IsReachable(fetch_source_) ? kFetchTimeout : kUnreachableFetchTimeout;
  if (reply.epoch <= GetMap().GetEpoch() || replica_.IsLoadingSnapshot() ||
      arrival - fetch_time_ < timeout)
    return;
  fetch_source_ = sender;
  fetch_time_ = arrival;
  const MapMessage request = FetchRequest{needs_snapshot_ ? kNoEpoch : GetMap().GetEpoch()};
  network_.SendReliableMessage(sender, PeerChannel::kMap, Serialize(request));
}

void MapFollower::HandleMessage(TimePoint /*arrival*/, NodeId sender, const FetchRequest& request) {
  replica_.AnswerFetch(sender, request);
}

void MapFollower::HandleMessage(TimePoint /*arrival*/, NodeId sender, const FetchReply& reply) {
  if (sender == fetch_source_) fetch_time_ = kDistantPast;
  for (const ByteView delta : reply.deltas) QueueDelta(delta);
}

void MapFollower::HandleMessage(TimePoint /*arrival*/, NodeId /*sender*/, const DeltaPush& push) {
  const std::span<const NodeId> recipients = push.recipients;
  replica_.PushDelta(recipients.first(recipients.size() / 2), push.delta);
  replica_.PushDelta(recipients.subspan(recipients.size() / 2), push.delta);
  QueueDelta(push.delta);
}

void MapFollower::HandleMessage(TimePoint arrival, NodeId sender, const MessagePart& part) {
  if (sender == fetch_source_ && !part.is_last) fetch_time_ = arrival;
}

void MapFollower::HandleMessage(TimePoint arrival, NodeId sender, const TimeReply& reply) {
  if (sender == GetLeader() && arrival - reply.echoed_stamp <= kMaxTimeRoundTrip)
    time_reply_ = reply;
  if (reply.version.epoch == GetMap().GetEpoch() && reply.version != GetMap().GetVersion()) {
    replica_.AddConflictingMap(GetMap());
  }
}

void MapFollower::HandleMessage(TimePoint /*arrival*/, NodeId sender, const UpdatePush& push) {
  if (!update_handler_) return;
  UpdateReply reply{.batch_id = push.batch_id};
  for (uint32_t index = 0; index < push.updates.size(); ++index) {
    if (const Result<> result = update_handler_(push.updates[index]); !result)
      reply.rejections.push_back({index, result.error()});
  }
  SendMapMessage(network_, sender, Serialize(MapMessage(std::move(reply))));
}

std::optional<UnixTime> MapFollower::ToLeaderTime(TimePoint time) const {
  if (!time_reply_) return std::nullopt;
  return time_reply_->time + (time - time_reply_->echoed_stamp);
}

void MapFollower::QueueDelta(ByteView encoded_delta) {
  if (const std::optional<Epoch> epoch = PeekSnapshotEpoch(encoded_delta)) {
    if (*epoch <= GetMap().GetEpoch() ||
        (replica_.IsLoadingSnapshot() && *epoch <= snapshot_epoch_))
      return;
    snapshot_epoch_ = *epoch;
    needs_snapshot_ = false;
    return replica_.LoadSnapshot(Bytes(encoded_delta.begin(), encoded_delta.end()));
  }
  Result<MapDelta> delta = DecodeDelta(encoded_delta);
  if (!delta || delta->epoch <= GetMap().GetEpoch()) return;
  const Epoch epoch = delta->epoch;
  highest_epoch_ = std::max(highest_epoch_, epoch);
  pending_deltas_.try_emplace(
      epoch, PendingDelta{std::move(*delta), Bytes(encoded_delta.begin(), encoded_delta.end())});
}

void MapFollower::ApplyPendingDeltas() {
  // A snapshot does not tell when its contents changed.
  if (GetMap().GetEpoch() != applied_epoch_) change_epoch_ = GetMap().GetEpoch();
  for (const auto& [epoch, pending] : pending_deltas_) {
    if (epoch <= GetMap().GetEpoch() || pending.delta.base_epoch > GetMap().GetEpoch()) continue;
    // A rejected delta means that this copy has diverged from the committed map.
    needs_snapshot_ = !replica_.ApplyDelta(pending.delta, pending.encoded_delta);
    if (!pending.delta.change.IsRecomputable()) change_epoch_ = epoch;
  }
  if (std::exchange(applied_epoch_, GetMap().GetEpoch()) != GetMap().GetEpoch()) {
    stalled_since_.reset();
    UpdateStoredBranches();
  }
  highest_epoch_ = std::max(highest_epoch_, applied_epoch_);
  std::erase_if(pending_deltas_, [&](const auto& entry) {
    return entry.second.delta.base_epoch <= GetMap().GetEpoch();
  });
  while (pending_deltas_.size() > kMaxPendingDeltaCount)
    pending_deltas_.erase(pending_deltas_.begin());
  if (GetMap().GetMembersDigest() != members_digest_) UpdateMembers();
}

bool MapFollower::SupersedesStoredBranches(const MapHistory& history) const {
  if (stored_branches_.empty() || history.SupersedesBranch(stored_branches_.back())) return true;
  // A restore loses nothing by lacking elections and placements. Without one, their absence shows a
  // rollback that nobody has handled.
  const auto changed_branch =
      std::ranges::lower_bound(stored_branches_, stored_change_epoch_, {}, &MapBranch::last_epoch);
  return GetIncarnation(GetMap().GetEpoch()) > GetIncarnation(stored_branches_.back().last_epoch) &&
         changed_branch != stored_branches_.end() &&
         history.SupersedesBranch({changed_branch->id, stored_change_epoch_});
}

void MapFollower::UpdateStoredBranches() {
  const MapHistory history = GetMap().GetHistory();
  if (SupersedesStoredBranches(history)) {
    const auto branches =
        std::span(history.branches).last(std::min(history.branches.size(), kMaxStoredBranchCount));
    stored_branches_.assign(branches.begin(), branches.end());
    stored_change_epoch_ = change_epoch_;
    store_.StoreBranches(stored_branches_, change_epoch_);
    next_loss_report_time_.reset();
  } else if (history.HasLostBranch(stored_branches_.back()) && !next_loss_report_time_) {
    next_loss_report_time_ = kDistantPast;
  }
}

bool MapFollower::AreStoredBranchesOrphaned() const {
  const auto includes_branches = [this](const LocaleMap& map) {
    return map.GetHistory().IncludesBranch(stored_branches_.back());
  };
  return !stored_branches_.empty() && !includes_branches(GetMap()) &&
         std::ranges::none_of(replica_.GetConflictingMaps(),
                              [&](const auto& entry) { return includes_branches(entry.second); });
}

TimePoint MapFollower::ReportLostBranch(TimePoint now) {
  // A conflicting map is reported instead, so that the controllers save it.
  if (!next_loss_report_time_ || !AreStoredBranchesOrphaned()) return kDistantFuture;
  if (now >= *next_loss_report_time_) {
    next_loss_report_time_ = now + kLossReportInterval;
    SendToControllers(Serialize(MapMessage(LostBranchReport{stored_branches_.back()})));
  }
  return *next_loss_report_time_;
}

void MapFollower::SetDepartingMixers(std::vector<NodeId> ids) {
  departing_mixers_ = std::move(ids);
  UpdateMembers();
}

void MapFollower::UpdateMembers() {
  const LocaleMap& map = GetMap();
  members_digest_ = map.GetMembersDigest();
  members_.assign(map.GetMembers().begin(), map.GetMembers().end());
  for (Member& member : members_) {
    if (std::ranges::count(departing_mixers_, member.id) > 0) member.state = MemberState::kDraining;
  }
  for (const Member& controller : configured_controllers_) {
    if (map.FindMember(controller.id) == nullptr) members_.push_back(controller);
  }
  network_.SetMembers(members_);
}

}  // namespace localemix
