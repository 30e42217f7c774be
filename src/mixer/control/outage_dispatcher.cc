#include "mixer/control/outage_dispatcher.h"

#include <algorithm>
#include <utility>

#include "completeness/outage_batches.h"
#include "lease/lease_timing.h"
#include "routing/subscriber_table.h"

namespace localemix {
namespace {

// For a listener who has no lease holder at the moment.
constexpr Duration kRevocationRetention = 60s;
constexpr size_t kMaxPublishedOutageCount = 10'000;

std::optional<TimeInterval> Intersect(TimeInterval left, TimeInterval right) {
  if (!left.Overlaps(right)) return std::nullopt;
  return {{std::max(left.start, right.start), std::min(left.end, right.end)}};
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
      attachments_(attachments) {
  network.SetHandler(PeerChannel::kOutage, [this](TimePoint, NodeId sender, ByteView bytes) {
    Message message;
    if (!Deserialize(bytes, message)) return;
    std::visit([&](const auto& body) { this->ReceiveMessage(sender, body); }, message);
  });
}

void OutageDispatcher::UpdatePlayer(const AttachmentRecord& record) {
  if (record.role == AttachmentRole::kIngress) return RemovePlayer(record);
  // The control learns of a movement only when the subscription changes.
  const CellBox& reach = record.selected_cells;
  const int32_t margin = ToCellCoordinate(view_.GetHearingRange());
  // The core may have used another hearing range.
  const int32_t margin_x = std::min(margin, (reach.max_x - reach.min_x) / 2);
  const int32_t margin_y = std::min(margin, (reach.max_y - reach.min_y) / 2);
  history_.AdvanceTo(clock_.now);
  history_.SetLocation(record.connection_id, record.identity.player_id,
                       {.times = {clock_.now},
                        .cells = {reach.instance, reach.min_x + margin_x, reach.min_y + margin_y,
                                  reach.max_x - margin_x, reach.max_y - margin_y},
                        .reach = reach,
                        .is_holder = record.role == AttachmentRole::kListener});
}

void OutageDispatcher::RemovePlayer(const AttachmentRecord& record) {
  history_.AdvanceTo(clock_.now);
  history_.RemoveAttachment(clock_.now, record.connection_id);
}

void OutageDispatcher::PublishOutage(const Outage& outage) {
  unmatched_outages_.AddOutage(outage);
  unsent_outages_.push_back(outage);
}

void OutageDispatcher::ObserveWatermark(const Watermark& watermark) {
  Peer& peer = peers_[watermark.source];
  peer.watermark_arrival = clock_.now;
  peer.settled_time = watermark.GetSettledTime();
}

void OutageDispatcher::Poll() {
  if (clock_.now < poll_time_) return;
  poll_time_ = clock_.now + kStatusInterval;
  start_time_ = std::min(start_time_, clock_.now);
  history_.AdvanceTo(clock_.now);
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
  while (!published_outages_.empty() &&
         (published_outages_.size() > kMaxPublishedOutageCount ||
          published_outages_.front().first < clock_.now - kLocationRetention))
    published_outages_.pop_front();
  MatchOutages();
  DeliverRevocations();
}

void OutageDispatcher::CheckPeer(NodeId peer_id, bool shares_tile) {
  const TimePoint now = clock_.now;
  Peer& peer = peers_[peer_id];
  const PeerStatus status = network_.GetStatus(peer_id);
  const uint32_t tag = network_.GetSessionTag(peer_id);
  if (std::exchange(peer.session_tag, tag) != tag || status == PeerStatus::kFailed ||
      status == PeerStatus::kConnecting) {
    peer.absence =
        Absence{peer.absence ? peer.absence->start
                             : std::max({peer.evidence_end, now - kEvidenceTimeout, start_time_})};
  }
  // The open windows stop waiting for a peer in their tile. Any other may just have entered it.
  if (status == PeerStatus::kReachable)
    peer.evidence_end = shares_tile ? peer.settled_time : now - kMaxSubscriptionDelay;
  if (!peer.absence || peer.absence->query_number || status != PeerStatus::kReachable) return;
  Absence& absence = *peer.absence;
  const TimePoint recovery_time = absence.recovery_time.value_or(now);
  absence.recovery_time = recovery_time;
  // A watermark follows the peer's tiles. None comes if the two mixers share no tile.
  if (peer.watermark_arrival <= recovery_time && now < recovery_time + kMaxSubscriptionDelay)
    return;
  absence.query_number = ++query_count_;
  network_.SendReliableMessage(
      peer_id, PeerChannel::kOutage,
      Serialize(Message(Query{query_count_, {absence.start, recovery_time}, now})));
}

void OutageDispatcher::ReceiveMessage(NodeId sender, const Query& query) {
  const TimeInterval absence = ToLocalInterval(query.absence);
  const TimeInterval captures = ToLocalInterval({query.absence.start, query.end});
  // Only players who were here during the absence: a later one has its presence announced in time.
  absl::flat_hash_set<PlayerId> players;
  history_.AdvanceTo(clock_.now);
  history_.VisitLocations(absence, [&](PlayerId id, const LocationHistory::Location& location) {
    if (location.is_holder) players.insert(id);
  });
  std::map<CellBox, IntervalSet> times_by_cells;
  history_.VisitLocations(captures, [&](PlayerId id, const LocationHistory::Location& location) {
    const std::optional<TimeInterval> times = Intersect(captures, location.times);
    if (times && location.is_holder && players.contains(id))
      times_by_cells[location.cells].AddInterval(*times);
  });
  std::vector<Outage> outages;
  for (const auto& [cells, times] : times_by_cells) {
    for (const TimeInterval interval : times.GetIntervals()) outages.push_back({cells, interval});
  }
  // The end of a session drops their broadcasts.
  for (const auto& [time, outage] : published_outages_) {
    if (time >= absence.start - kEvidenceTimeout) outages.push_back(outage);
  }
  std::vector<std::vector<Outage>> batches = SplitOutages(std::move(outages));
  for (size_t index = 0; index < batches.size(); ++index) {
    OutageList answer{std::move(batches[index])};
    if (index + 1 == batches.size()) answer.query_number = query.number;
    network_.SendReliableMessage(sender, PeerChannel::kOutage, Serialize(Message(answer)));
  }
}

void OutageDispatcher::ReceiveMessage(NodeId sender, const OutageList& list) {
  std::optional<Absence>& absence = peers_[sender].absence;
  if (absence && list.query_number && absence->query_number == list.query_number) absence.reset();
  for (Outage outage : list.outages) {
    outage.captures = ToLocalInterval(outage.captures);
    unmatched_outages_.AddOutage(outage);
  }
}

void OutageDispatcher::ReceiveMessage(NodeId /*sender*/, const RevocationList& list) {
  for (const auto& [player_id, captures] : list.revocations)
    AddRevocation({player_id, ToLocalInterval(captures)});
}

TimeInterval OutageDispatcher::ToLocalInterval(TimeInterval remote) const {
  const PeerPacketInfo& packet = network_.GetCurrentPacket();
  const Duration max_error = std::max<Duration>(packet.direct_delay, kFrameDuration);
  return {remote.start - packet.clock_offset - max_error,
          remote.end - packet.clock_offset + max_error};
}

void OutageDispatcher::BroadcastMessage(const Message& message) {
  const Bytes bytes = Serialize(message);
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer)
      network_.SendReliableMessage(member.id, PeerChannel::kOutage, bytes);
  }
}

void OutageDispatcher::MatchOutages() {
  const std::optional<TimeInterval> all_captures = unmatched_outages_.GetCaptures();
  if (!all_captures) return;
  const OutageIndex outages = std::exchange(unmatched_outages_, {});
  std::map<PlayerId, IntervalSet> matches;
  history_.VisitLocations(*all_captures,
                          [&](PlayerId id, const LocationHistory::Location& location) {
                            outages.VisitOutages(id, location.reach, [&](TimeInterval captures) {
                              if (const auto times = Intersect(captures, location.times))
                                matches[id].AddInterval(*times);
                            });
                          });
  RevocationList forwarded;
  for (const auto& [player_id, times] : matches) {
    for (const TimeInterval captures : times.GetIntervals()) {
      AddRevocation({player_id, captures});
      if (FindListener(attachments_, player_id) == nullptr)
        forwarded.revocations.push_back({player_id, captures});
    }
  }
  if (!forwarded.revocations.empty()) BroadcastMessage(forwarded);
}

void OutageDispatcher::AddRevocation(const PlayerRevocation& revocation) {
  PendingRevocation& pending = revocations_[revocation.player_id];
  pending.captures.AddInterval(revocation.captures);
  pending.expiry_time = clock_.now + kRevocationRetention;
}

void OutageDispatcher::DeliverRevocations() {
  const TimePoint now = clock_.now;
  std::erase_if(revocations_, [&](const auto& entry) {
    const auto& [player_id, pending] = entry;
    AttachmentRecord* record = FindListener(attachments_, player_id);
    if (record == nullptr) return now > pending.expiry_time;
    for (const auto [start, end] : pending.captures.GetIntervals()) {
      // Each conversion has used the present offset between two clocks, whose rates differ.
      const Duration drift = AddMaxDrift(now - start) - (now - start);
      attachments_.SendCommand(*record, Revocation{{start - drift, std::min(end + drift, now)}});
    }
    return true;
  });
}

}  // namespace localemix
