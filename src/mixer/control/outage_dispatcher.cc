#include "mixer/control/outage_dispatcher.h"

#include <algorithm>
#include <utility>

#include "completeness/outage_batches.h"
#include "lease/lease_timing.h"

namespace localemix {
namespace {

// For a listener who has no lease holder at the moment.
constexpr Duration kRevocationRetention = 60s;
constexpr Duration kSweepInterval = 2s;  // Of the revocations that await a listener.
// By then, a client has given up a link that delivers nothing, and its attachment has expired.
constexpr Duration kDeliveryTimeout = 6s;
// By then, a holder has delivered or forwarded its revocations, or its failure has been noticed.
constexpr Duration kRematchRetention = kDeliveryTimeout + kEvidenceTimeout;
// A connected mixer applies a change of the map within this time.
constexpr Duration kMaxMapDelay = 1s;
constexpr ptrdiff_t kMaxIntervalCount = 256;
constexpr size_t kMaxPublishedOutageCount = 10'000;
constexpr size_t kMaxForwardedRevocationCount = 10'000;

bool IsValidSegment(const PathSegment& segment) {
  const auto& [min, max] = segment.positions;
  return IsValidPosition(min) && IsValidPosition(max) &&
         GetLength(max - min) <= 2 * LocationHistory::kMaxExtent;
}

template <typename Value>
void RemoveOldEntries(TimePoint now, size_t max_count,
                      std::deque<std::pair<TimePoint, Value>>& entries) {
  while (!entries.empty() &&
         (entries.size() > max_count || entries.front().first < now - OutageReport::kMaxAge))
    entries.pop_front();
}

AttachmentRecord* FindListener(const AttachmentRegistry& attachments, PlayerId player_id) {
  for (AttachmentRecord* record : attachments.FindPlayerRecords(player_id)) {
    if (record->role == AttachmentRole::kListener && !record->is_dismissed) return record;
  }
  return nullptr;
}

}  // namespace

OutageDispatcher::OutageDispatcher(NodeId node_id, const MixerClock& clock, const MixerView& view,
                                   PeerNetwork& network, const Router& router,
                                   AttachmentRegistry& attachments)
    : node_id_(node_id),
      clock_(clock),
      view_(view),
      network_(network),
      router_(router),
      attachments_(attachments),
      absences_(node_id) {
  network.SetHandler(PeerChannel::kOutage, [this](TimePoint, NodeId sender, ByteView bytes) {
    Message message;
    if (!Deserialize(bytes, message)) return;
    std::visit([&](const auto& body) { this->ReceiveMessage(sender, body); }, message);
  });
}

void OutageDispatcher::UpdatePlayer(const AttachmentRecord& record) {
  if (record.role == AttachmentRole::kIngress) RemovePlayer(record);
  if (record.role == AttachmentRole::kListener && !revocations_.empty())
    unchecked_players_.push_back(record.identity.player_id);
}

void OutageDispatcher::UpdateLocation(const LocationUpdate& update) {
  history_.AdvanceTo(clock_.now);
  history_.SetLocation(update.connection_id,
                       attachments_.GetRecord(update.connection_id).identity.player_id,
                       update.location);
}

void OutageDispatcher::RemovePlayer(const AttachmentRecord& record) {
  history_.AdvanceTo(clock_.now);
  history_.RemoveAttachment(clock_.now, record.connection_id);
  if (const auto delivery = deliveries_.extract(record.connection_id)) {
    for (const TimeInterval captures : delivery.mapped().captures.GetIntervals())
      matches_[record.identity.player_id].AddInterval(captures);
  }
}

void OutageDispatcher::PublishOutage(const ClientOutage& request) {
  const Outage& outage = request.outage;
  if (const auto old = old_revocations_.find(outage.speaker_id);
      old != old_revocations_.end() && old->second.add_time >= outage.path.front().times.start) {
    for (const TimeInterval captures : old->second.captures.GetIntervals())
      AddRevocation({outage.speaker_id, captures});
    old_revocations_.erase(old);
  }
  if (outage.source != kNoNode) {
    // The isolated holder then answers the queries of its peers, and sends its own.
    if (absences_.HasHistory(outage.source, outage.path.front().times.start)) return;
    // Otherwise nobody can tell which speech the player has missed as a listener.
    for (const PathSegment& segment : outage.path) {
      for (const TimeInterval part : absences_.ListAbsentParts(outage.source, segment.times))
        AddRevocation({outage.speaker_id, part});
      if (outage.source == node_id_) AddRevocation({outage.speaker_id, segment.times});
    }
  }
  if (request.is_muted) return;
  Outage audible = outage;
  WithholdMutedTime(audible);
  if (!audible.path.empty()) BroadcastOutage(std::move(audible));
}

void OutageDispatcher::PublishHolderLoss(const HolderLoss& loss) {
  // This mixer's answers already list a loss that it has seen itself.
  const TimePoint earlier_time = loss.time - kEvidenceTimeout;
  if (view_.map.FindMember(loss.mixer_id) == nullptr ||
      (earlier_time >= absences_.GetStartTime() &&
       absences_.ListAbsentParts(loss.mixer_id, {earlier_time, earlier_time}).empty()))
    return;
  TimePoint& time = holder_loss_times_.try_emplace(loss.mixer_id, kDistantPast).first->second;
  if (loss.time <= time) return;
  unsent_loss_times_[loss.mixer_id] = time = loss.time;
  AddHolderLoss(loss);
}

void OutageDispatcher::AddHolderLoss(const HolderLoss& loss) {
  const std::vector<TimeInterval> absences =
      absences_.ListAbsentParts(loss.mixer_id, {kDistantPast, loss.time});
  if (absences.empty() || absences.back().end < loss.time) return;
  // A client must not postpone the deadline.
  const WitnessedRun added{absences.back(), clock_.now + kEvidenceTimeout};
  WitnessedRun& run = witnessed_runs_.try_emplace(loss.mixer_id, added).first->second;
  run.times = run.times.Unite(added.times);
}

void OutageDispatcher::BroadcastHolderLosses() {
  LossList list;
  for (const auto& [mixer_id, time] : std::exchange(unsent_loss_times_, {}))
    list.losses.push_back({mixer_id, time});
  if (!list.losses.empty()) BroadcastMessage(list);
}

void OutageDispatcher::BroadcastOutage(Outage outage) {
  AddUnmatchedOutage(outage);
  unsent_outages_.push_back(std::move(outage));
}

void OutageDispatcher::UpdateMuteTimes() {
  const auto previous = std::exchange(sanctions_, view_.map.GetSanctions().GetRecords());
  absl::flat_hash_set<PlayerId> unmuted_players;
  for (size_t index = 0; index < decltype(sanctions_)::kShardCount; ++index) {
    if (&previous.GetShard(index) == &sanctions_.GetShard(index)) continue;  // Copied on write.
    for (const auto& [player_id, record] : previous.GetShard(index)) {
      if (!record.sanction.is_muted) continue;
      const PlayerSanction* current = sanctions_.FindRecord(player_id);
      if (current != nullptr && current->sanction.is_muted) continue;
      mute_times_.erase(player_id);
      unmuted_players.insert(player_id);
    }
    for (const auto& [player_id, record] : sanctions_.GetShard(index)) {
      if (record.sanction.is_muted) mute_times_.try_emplace(player_id, clock_.now);
    }
  }
  if (!unmuted_players.empty()) PublishUnmutedTime(unmuted_players);
  if (view_.is_map_citable && !network_.IsIsolationSuspected()) map_time_ = clock_.now;
  // An isolation starts before it is suspected.
  while (!withheld_outages_.empty() &&
         withheld_outages_.front().first < map_time_ - kEvidenceTimeout)
    withheld_outages_.pop_front();
  RemoveOldEntries(clock_.now, kMaxPublishedOutageCount, withheld_outages_);
}

void OutageDispatcher::PublishUnmutedTime(const absl::flat_hash_set<PlayerId>& players) {
  std::erase_if(withheld_outages_, [&](const auto& entry) {
    const bool is_unmuted = players.contains(entry.second.speaker_id);
    if (is_unmuted) BroadcastOutage(entry.second);
    return is_unmuted;
  });
  if (clock_.now < map_time_ + kMaxMapDelay) return;
  // The cores have discarded their frames meanwhile.
  const auto was_discarded = [&](PlayerId id, const PlayerLocation& location) {
    return location.is_muted && players.contains(id);
  };
  for (Outage& outage : ListPaths(kNoNode, {map_time_ - kMaxMapDelay, clock_.now}, was_discarded))
    BroadcastOutage(std::move(outage));
}

// An ended mute excludes no time, because this mixer may have learned of its end late.
void OutageDispatcher::WithholdMutedTime(Outage& outage) {
  const auto mute = mute_times_.find(outage.speaker_id);
  if (mute == mute_times_.end() || !view_.map.GetSanction(outage.speaker_id).is_muted) return;
  withheld_outages_.emplace_back(clock_.now, outage);
  for (const PathSegment& segment : std::exchange(outage.path, {})) {
    if (const auto times = IntersectIntervals(segment.times, {kDistantPast, mute->second}))
      outage.path.push_back({*times, segment.positions});
  }
}

void OutageDispatcher::Poll() {
  if (clock_.now < poll_time_) return;
  poll_time_ = clock_.now + kStatusInterval;
  absences_.AdvanceTo(clock_.now, network_.IsIsolated());
  history_.AdvanceTo(clock_.now);
  UpdateMuteTimes();
  const std::vector<NodeId> sharing_peers = router_.ListSharingPeers();
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer && member.id != node_id_)
      CheckPeer(member.id, std::ranges::count(sharing_peers, member.id) > 0);
  }
  // Any mixer may have had a listener near the player.
  for (std::vector<Outage>& batch : SplitOutages(unsent_outages_)) {
    if (!batch.empty()) BroadcastMessage(OutageList{std::move(batch)});
  }
  for (Outage& outage : std::exchange(unsent_outages_, {}))
    published_outages_.emplace_back(clock_.now, std::move(outage));
  RemoveOldEntries(clock_.now, kMaxPublishedOutageCount, published_outages_);
  RemoveOldEntries(clock_.now, kMaxForwardedRevocationCount, forwarded_revocations_);
  BroadcastHolderLosses();
  MatchOutages();
  RematchRecentOutages();
  MatchWitnessedRuns();
  RevokeMatches();
  DeliverRevocations();
}

void OutageDispatcher::CheckPeer(NodeId peer_id, bool shares_tile) {
  const auto recovery = absences_.CheckPeer(peer_id, network_.GetStatus(peer_id),
                                            network_.GetSessionTag(peer_id), shares_tile);
  if (!recovery) return;
  SendMessage(peer_id, Query{recovery->query_number, recovery->absence, clock_.now,
                             ListTileVisits(peer_id, {recovery->absence.start, clock_.now})});
}

std::vector<OutageDispatcher::TileVisit> OutageDispatcher::ListTileVisits(
    NodeId source, TimeInterval times) const {
  std::map<TileKey, TimeInterval> times_by_tile;
  VisitListeners(source, times, [&](PlayerId, const PlayerLocation& location, TimeInterval part) {
    VisitTiles(
        MakeCellBoxAround(location.instance, location.segment.positions, location.GetReach()),
        [&](const TileKey& tile) {
          TimeInterval& tile_times = times_by_tile.try_emplace(tile, part).first->second;
          tile_times = tile_times.Unite(part);
        });
  });
  std::vector<TileVisit> visits;
  visits.reserve(times_by_tile.size());
  for (const auto& [tile, tile_times] : times_by_tile) visits.push_back({tile, tile_times});
  return visits;
}

std::vector<Outage> OutageDispatcher::ListPlayerPaths(const Query& query) const {
  if (query.tiles.empty()) return {};
  absl::flat_hash_map<TileKey, TimeInterval> visits;
  for (const auto& [tile, times] : query.tiles) visits[tile] = ToLocalInterval(times);
  const auto is_in_reach = [&](const PlayerLocation& location) {
    bool is_visited = false;
    VisitTiles(MakeCellBoxAround(location.instance, location.segment.positions, 0),
               [&](const TileKey& tile) {
                 const auto visit = visits.find(tile);
                 is_visited |=
                     visit != visits.end() && visit->second.Overlaps(location.segment.times);
               });
    return is_visited;
  };
  // Only players who were here during the absence: a later one has its presence announced in time.
  absl::flat_hash_set<PlayerId> players;
  history_.VisitLocations(ToLocalInterval(query.absence),
                          [&](PlayerId id, const PlayerLocation& location) {
                            if (location.is_holder) players.insert(id);
                          });
  return ListPaths(node_id_, ToLocalInterval({query.absence.start, query.end}),
                   [&](PlayerId id, const PlayerLocation& location) {
                     return !location.is_muted && players.contains(id) && is_in_reach(location);
                   });
}

std::vector<Outage> OutageDispatcher::ListPaths(
    NodeId source, TimeInterval captures,
    absl::FunctionRef<bool(PlayerId, const PlayerLocation&)> is_selected) const {
  std::vector<Outage> outages;
  SharedBlockList last_list;
  history_.VisitLocations(captures, [&](PlayerId id, const PlayerLocation& location) {
    const std::optional<TimeInterval> times = IntersectIntervals(captures, location.segment.times);
    if (!times || !location.is_holder || !is_selected(id, location)) return;
    if (std::exchange(last_list, location.blocked) != location.blocked || outages.empty() ||
        outages.back().speaker_id != id || outages.back().instance != location.instance ||
        outages.back().speak_mask != location.speak_mask) {
      outages.push_back({id, source, location.instance});
      outages.back().speak_mask = location.speak_mask;
      if (location.blocked) outages.back().blocked = location.blocked->players;
    }
    outages.back().path.push_back({*times, location.segment.positions});
  });
  return outages;
}

void OutageDispatcher::ReceiveMessage(NodeId sender, const Query& query) {
  const TimePoint start = ToLocalInterval(query.absence).start;
  history_.AdvanceTo(clock_.now);
  std::vector<Outage> outages = ListPlayerPaths(query);
  // The end of a session drops the broadcasts of outages and revocations.
  for (const auto& [time, outage] : published_outages_) {
    if (time >= start - kEvidenceTimeout) outages.push_back(outage);
  }
  for (std::vector<Outage>& batch : SplitOutages(std::move(outages)))
    SendMessage(sender, OutageList{std::move(batch)});
  RevocationList repeated;
  for (const auto& [time, revocation] : forwarded_revocations_) {
    if (time >= start - kEvidenceTimeout) repeated.revocations.push_back(revocation);
  }
  if (!repeated.revocations.empty()) SendMessage(sender, repeated);
  LossList loss_list;
  for (const auto& [mixer_id, time] : holder_loss_times_) {
    if (time > start) loss_list.losses.push_back({mixer_id, time});
  }
  if (!loss_list.losses.empty()) SendMessage(sender, loss_list);
  SendMessage(sender,
              AnswerEnd{query.number, std::min(absences_.GetStartTime(), clock_.now), start,
                        absences_.ListLossesAfter(start), absences_.FindIsolationStart(start)});
}

void OutageDispatcher::ReceiveMessage(NodeId /*sender*/, const OutageList& list) {
  for (Outage outage : list.outages) {
    if (!std::ranges::all_of(outage.path, IsValidSegment)) continue;
    for (PathSegment& segment : outage.path) segment.times = ToLocalInterval(segment.times);
    AddUnmatchedOutage(std::move(outage));
  }
}

void OutageDispatcher::ReceiveMessage(NodeId sender, const AnswerEnd& answer) {
  const auto add_run = [&](NodeId peer_id, TimeInterval times) {
    WitnessedRun& run = witnessed_runs_.try_emplace(peer_id, WitnessedRun{times}).first->second;
    run = {run.times.Unite(times), clock_.now + kEvidenceTimeout};
  };
  if (const std::optional<TimePoint> time = answer.isolation_start)
    absences_.ExtendFirstAbsence(sender, ToLocalInterval({*time, *time}).start);
  if (const auto times =
          absences_.FinishAbsence(clock_.now, sender, answer.query_number,
                                  ToLocalInterval({answer.start_time, answer.start_time}).end))
    add_run(sender, *times);
  for (const auto& [peer_id, time] : answer.losses)
    add_run(peer_id, ToLocalInterval({answer.absence_start, time}));
}

void OutageDispatcher::ReceiveMessage(NodeId /*sender*/, const RevocationList& list) {
  for (const auto& [player_id, captures] : list.revocations)
    AddRevocation({player_id, ToLocalInterval(captures)});
}

void OutageDispatcher::ReceiveMessage(NodeId /*sender*/, const LossList& list) {
  for (const auto& [mixer_id, time] : list.losses)
    AddHolderLoss({mixer_id, ToLocalInterval({time, time}).end});
}

TimeInterval OutageDispatcher::ToLocalInterval(TimeInterval remote) const {
  const PeerPacketInfo& packet = network_.GetCurrentPacket();
  const Duration max_error = std::max<Duration>(packet.direct_delay, kFrameDuration);
  return {remote.start - packet.clock_offset - max_error,
          remote.end - packet.clock_offset + max_error};
}

void OutageDispatcher::SendMessage(NodeId peer_id, const Message& message) {
  network_.SendReliableMessage(peer_id, PeerChannel::kOutage, Serialize(message));
}

void OutageDispatcher::BroadcastMessage(const Message& message) {
  const Bytes bytes = Serialize(message);
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer)
      network_.SendReliableMessage(member.id, PeerChannel::kOutage, bytes);
  }
}

void OutageDispatcher::AddUnmatchedOutage(Outage outage) {
  if (outage.source != kNoNode) {
    for (const PathSegment& segment : std::exchange(outage.path, {})) {
      for (const TimeInterval part : absences_.ListAbsentParts(outage.source, segment.times))
        outage.path.push_back({part, segment.positions});
    }
  }
  recent_outages_.emplace_back(clock_.now, outage);
  OutageIndex& index = unmatched_outages_[outage.source];
  index.AddOutage(std::move(outage));
}

void OutageDispatcher::VisitListeners(
    NodeId source, TimeInterval times,
    absl::FunctionRef<void(PlayerId, const PlayerLocation&, TimeInterval)> visitor,
    const OutageIndex* outages) const {
  const TimePoint any_loss_time = absences_.FindHistoryLossTime(kNoNode, source);
  history_.VisitLocations(times, [&](PlayerId id, const PlayerLocation& location) {
    if (outages != nullptr && !outages->HasOutageNear(location)) return;
    TimeInterval part = times;
    // Another mixer has certified that time. It revokes it too, unless it has failed since.
    if (!location.is_holder) {
      part.end =
          std::min(part.end, location.lease_holder == kNoNode
                                 ? any_loss_time
                                 : absences_.FindHistoryLossTime(location.lease_holder, source));
    }
    if (const auto common = IntersectIntervals(part, location.segment.times))
      visitor(id, location, *common);
  });
}

void OutageDispatcher::MatchOutages() {
  for (const auto& entry : std::exchange(unmatched_outages_, {})) {
    const std::optional<TimeInterval> captures = entry.second.GetCaptures();
    if (!captures) continue;
    VisitListeners(
        entry.first, *captures,
        [&](PlayerId id, const PlayerLocation& location, TimeInterval times) {
          entry.second.MatchLocation(id, location, times, matches_[id]);
        },
        &entry.second);
  }
}

// A holder whose failure this poll has noticed may not have revoked the recent outages.
void OutageDispatcher::RematchRecentOutages() {
  const auto is_newly_lost = [&](NodeId holder, NodeId source) {
    return absences_.FindHistoryLossTime(holder, source) == clock_.now;
  };
  std::map<NodeId, OutageIndex> indexes;  // By source.
  if (is_newly_lost(kNoNode, kNoNode)) {
    for (const auto& [time, outage] : recent_outages_) indexes[outage.source].AddOutage(outage);
  }
  for (const auto& entry : indexes) {
    const std::optional<TimeInterval> captures = entry.second.GetCaptures();
    if (!captures) continue;
    VisitListeners(
        entry.first, *captures,
        [&](PlayerId id, const PlayerLocation& location, TimeInterval times) {
          if (!location.is_holder && is_newly_lost(location.lease_holder, entry.first))
            entry.second.MatchLocation(id, location, times, matches_[id]);
        },
        &entry.second);
  }
  while (!recent_outages_.empty() && recent_outages_.front().first < clock_.now - kRematchRetention)
    recent_outages_.pop_front();
}

// A peer that has crashed while this mixer was isolated may have had speakers anywhere.
void OutageDispatcher::MatchWitnessedRuns() {
  IntervalSet unproven;
  std::erase_if(witnessed_runs_, [&](const auto& entry) {
    const auto& [peer_id, run] = entry;
    if (clock_.now < run.deadline) return false;
    if (absences_.HasHistory(peer_id, run.times.start)) return true;
    for (const TimeInterval absence : absences_.ListAbsentParts(peer_id, run.times)) {
      // The marks of a failed source cover a peer that has crashed at the start of its absence.
      if (absence.end - absence.start < kEvidenceTimeout) continue;
      for (const TimeInterval part : absences_.ListIsolatedParts(absence))
        unproven.AddInterval(part);
    }
    return true;
  });
  for (const TimeInterval times : unproven.GetIntervals()) {
    VisitListeners(kNoNode, times, [&](PlayerId id, const PlayerLocation&, TimeInterval part) {
      matches_[id].AddInterval(part);
    });
  }
}

void OutageDispatcher::RevokeMatches() {
  RevocationList forwarded;
  for (const auto& [player_id, times] : std::exchange(matches_, {})) {
    for (const TimeInterval captures : times.GetIntervals()) {
      AddRevocation({player_id, captures});
      if (FindListener(attachments_, player_id) != nullptr) continue;
      forwarded.revocations.push_back({player_id, captures});
      forwarded_revocations_.emplace_back(clock_.now, forwarded.revocations.back());
    }
  }
  if (!forwarded.revocations.empty()) BroadcastMessage(forwarded);
}

void OutageDispatcher::AddRevocation(const PlayerRevocation& revocation) {
  PendingRevocation& pending = revocations_[revocation.player_id];
  pending.captures.AddInterval(revocation.captures);
  pending.add_time = clock_.now;
  unchecked_players_.push_back(revocation.player_id);
}

void OutageDispatcher::DeliverRevocations() {
  const TimePoint now = clock_.now;
  const auto try_deliver = [&](const auto& entry) {
    const auto& [player_id, pending] = entry;
    AttachmentRecord* record = FindListener(attachments_, player_id);
    if (record == nullptr) {
      if (now <= pending.add_time + kRevocationRetention) return false;
      PendingRevocation& old = old_revocations_[player_id];
      old.add_time = pending.add_time;
      for (const TimeInterval captures : pending.captures.GetIntervals())
        old.captures.AddInterval(captures);
      old.captures.KeepLatest(kMaxIntervalCount);
      return true;
    }
    Delivery& delivery = deliveries_[record->connection_id];
    delivery.time = now;
    for (const auto [start, end] : pending.captures.GetIntervals()) {
      delivery.captures.AddInterval({start, end});
      // Each conversion has used the present offset between two clocks, whose rates differ.
      const Duration drift = AddMaxDrift(now - start) - (now - start);
      attachments_.SendCommand(*record, Revocation{{start - drift, std::min(end + drift, now)}});
    }
    delivery.captures.KeepLatest(kMaxIntervalCount);
    return true;
  };
  // Every mixer holds the revocations of all players who have left theirs.
  for (const PlayerId player_id : std::exchange(unchecked_players_, {})) {
    const auto entry = revocations_.find(player_id);
    if (entry != revocations_.end() && try_deliver(*entry)) revocations_.erase(entry);
  }
  if (now >= sweep_time_) {
    sweep_time_ = now + kSweepInterval;
    std::erase_if(revocations_, try_deliver);
  }
  std::erase_if(deliveries_,
                [&](const auto& entry) { return now > entry.second.time + kDeliveryTimeout; });
  if (now < expiry_check_time_) return;
  expiry_check_time_ = now + kRevocationRetention;
  std::erase_if(old_revocations_, [&](const auto& entry) {
    return entry.second.add_time < now - OutageReport::kMaxAge;
  });
}

}  // namespace localemix
