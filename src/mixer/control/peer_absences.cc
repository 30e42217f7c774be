#include "mixer/control/peer_absences.h"

#include <utility>

#include "protocol/completeness.h"
#include "routing/subscriber_table.h"

namespace localemix {
namespace {

constexpr ptrdiff_t kMaxAbsenceCount = 256;
// A mixer that has started reaches its peers within this time, unless a link is cut.
constexpr Duration kMaxConnectTime = kEvidenceTimeout;

}  // namespace

void PeerAbsences::AdvanceTo(TimePoint now, bool is_isolated) {
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.check_time < time_)  // It has been removed from the map.
      CheckPeer(peer_id, PeerStatus::kFailed, peer.session_tag, false);
  }
  time_ = now;
  start_time_ = std::min(start_time_, now);
  if (!is_isolated) return;
  // An absence starts before the isolation is noticed, and ends after it.
  isolation_times_.AddInterval({now - kEvidenceTimeout, now + kMaxSubscriptionDelay});
  isolation_times_.KeepLatest(kMaxAbsenceCount);
}

void PeerAbsences::ObserveWatermark(TimePoint now, const Watermark& watermark) {
  Peer& peer = peers_[watermark.source];
  peer.watermark_arrival = now;
  peer.settled_time = watermark.GetSettledTime();
}

std::optional<PeerAbsences::Recovery> PeerAbsences::CheckPeer(NodeId peer_id, PeerStatus status,
                                                              uint32_t session_tag,
                                                              bool shares_tile) {
  const TimePoint now = time_;
  Peer& peer = peers_[peer_id];
  peer.check_time = now;
  if (std::exchange(peer.session_tag, session_tag) != session_tag ||
      status == PeerStatus::kFailed || status == PeerStatus::kConnecting) {
    if (!peer.absence && peer.evidence_end != kDistantPast) peer.loss_time = now;
    peer.absence =
        Absence{peer.absence ? peer.absence->start
                             : std::max({peer.evidence_end, now - kEvidenceTimeout, start_time_})};
  }
  // The open windows stop waiting for a peer in their tile. Any other may just have entered it.
  // A peer with which a tile has just become shared has sent no watermark yet.
  if (status == PeerStatus::kReachable) {
    peer.evidence_end =
        shares_tile ? std::max(peer.evidence_end, peer.settled_time) : now - kMaxSubscriptionDelay;
  }
  if (!peer.absence || peer.absence->query_number || status != PeerStatus::kReachable)
    return std::nullopt;
  Absence& absence = *peer.absence;
  const TimePoint recovery_time = absence.recovery_time.value_or(now);
  absence.recovery_time = recovery_time;
  // A watermark follows the peer's tiles. None comes if the two mixers share no tile.
  if (peer.watermark_arrival <= recovery_time && now < recovery_time + kMaxSubscriptionDelay)
    return std::nullopt;
  absence.query_number = ++query_count_;
  return Recovery{query_count_, {absence.start, recovery_time}};
}

void PeerAbsences::ExtendFirstAbsence(NodeId peer_id, TimePoint time) {
  Peer& peer = peers_[peer_id];
  if (std::exchange(peer.has_answered, true) || !peer.absence || time >= peer.absence->start)
    return;
  peer.absence->start = time;
  peer.absence->query_number.reset();
}

std::optional<TimeInterval> PeerAbsences::FinishAbsence(TimePoint now, NodeId peer_id,
                                                        uint32_t query_number,
                                                        TimePoint start_time) {
  Peer& peer = peers_[peer_id];
  if (!peer.absence || peer.absence->query_number != query_number) return std::nullopt;
  if (start_time > peer.absence->start) peer.crash_time = peer.loss_time;
  peer.start_time = start_time;
  peer.has_answered = true;
  peer.past_absences.AddInterval({peer.absence->start, now});
  peer.past_absences.KeepLatest(kMaxAbsenceCount);
  const Absence absence = *std::exchange(peer.absence, std::nullopt);
  if (absence.recovery_time < start_time + kMaxConnectTime) return std::nullopt;
  return IntersectIntervals({absence.start, now}, {kDistantPast, start_time});
}

std::optional<TimePoint> PeerAbsences::FindIsolationStart(TimePoint time) const {
  for (const TimeInterval times : isolation_times_.GetIntervals()) {
    if (times.Overlaps({time, time})) return times.start;
  }
  return std::nullopt;
}

std::vector<TimeInterval> PeerAbsences::ListAbsentParts(NodeId mixer_id, TimeInterval times) const {
  const auto peer = peers_.find(mixer_id);
  if (peer == peers_.end()) return {};
  IntervalSet absences = peer->second.past_absences;
  if (const auto& absence = peer->second.absence)
    absences.AddInterval({absence->start, kDistantFuture});
  return absences.ListCoveredParts(times);
}

std::vector<PeerAbsences::PeerLoss> PeerAbsences::ListLossesAfter(TimePoint time) const {
  std::vector<PeerLoss> losses;
  for (const auto& [peer_id, peer] : peers_) {
    if (peer.loss_time > time) losses.push_back({peer_id, peer.loss_time});
  }
  return losses;
}

bool PeerAbsences::HasHistory(NodeId mixer_id, TimePoint time) const {
  if (mixer_id == node_id_) return start_time_ <= time;
  const auto peer = peers_.find(mixer_id);
  return peer != peers_.end() && !peer->second.absence && peer->second.start_time <= time;
}

TimePoint PeerAbsences::FindHistoryLossTime(NodeId holder, NodeId source) const {
  const auto get_loss_time = [&](const auto& entry) {
    const auto& [peer_id, peer] = entry;
    if (peer_id == source) return kDistantPast;
    return peer.absence ? peer.loss_time : peer.crash_time;
  };
  if (holder != kNoNode) {
    const auto peer = peers_.find(holder);
    return peer != peers_.end() ? get_loss_time(*peer) : kDistantPast;
  }
  TimePoint time = start_time_;
  for (const auto& entry : peers_) time = std::max(time, get_loss_time(entry));
  return time;
}

}  // namespace localemix
