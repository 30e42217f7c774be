#include "mixer/control/quality_recorder.h"

namespace localemix {
namespace {

constexpr Duration kSendInterval = 1s;
constexpr size_t kMaxUpdateSize = kMaxPeerMessageSize - 8;  // Without the message's header.
// A modified client must not outweigh many others.
constexpr uint32_t kMaxReportedFrames = 32 * (kQualityReportInterval / kFrameDuration);

bool IsConsistent(const PairCounts& pairs) {
  return pairs.overhead_miss_count + pairs.route_miss_count <= pairs.feasible_count &&
         pairs.physics_miss_count <= pairs.infeasible_count;
}

}  // namespace

QualityRecorder::QualityRecorder(const MixerClock& clock, const MixerView& view,
                                 PeerNetwork& network, MixerCounters& counters)
    : clock_(clock), view_(view), network_(network), counters_(counters) {
  network.SetHandler(PeerChannel::kTelemetry, [this](TimePoint, NodeId sender, ByteView bytes) {
    HandleMessage(sender, bytes);
  });
}

void QualityRecorder::RecordReport(const PlayerQualityReport& player) {
  const QualityReport& report = player.report;
  if (!IsConsistent(report.pairs))
    return counters_.dropped_client_packets.CountError(PacketError::kMalformed);
  AddToSummary(player.cohort, report);
  HistoryEntry entry{.player_id = player.player_id, .playout = report.playout};
  if (const std::optional<FailoverReport>& failover = report.failover) {
    counters_.failover_gaps.AddGap(failover->gap);
    entry.failover_count = 1;
    entry.max_failover_gap_ms =
        static_cast<uint16_t>(std::clamp<int64_t>(failover->gap / 1ms, 0, UINT16_MAX));
    entry.failed_mixer_id = failover->failed_mixer_id;
    if (const Member* failed = view_.map.FindMember(failover->failed_mixer_id))
      ++failover_counts_[ToInteger(failed->site)];
  }
  RecordEntry(entry);
}

void QualityRecorder::RecordRefusedJoin(PlayerId player_id) {
  if (refused_joins_.players.full()) SendRefusedJoins();
  refused_joins_.players.push_back(player_id);
  // Without a copy, because an overloaded mixer must spend little on a refusal.
  history_.AddEntry({.player_id = player_id,
                     .minute = GetMinute(),
                     .mixer_id = view_.self.id,
                     .refused_join_count = 1});
}

void QualityRecorder::SendReports() {
  SendRefusedJoins();
  history_.EraseEntriesBefore(GetMinute() - kHistoryDuration / 1min);
  if (clock_.now < send_time_) return;
  send_time_ = clock_.now + kSendInterval;
  replica_ = ChooseReplica();
  SendSummary();
  SendHistoryUpdate();
}

void QualityRecorder::HandleMessage(NodeId sender, ByteView bytes) {
  TelemetryMessage message;
  if (!Deserialize(bytes, message)) return;
  if (const auto* update = std::get_if<HistoryUpdate>(&message)) {
    for (HistoryEntry entry : update->entries) {
      // An entry from a clock that is far ahead would keep its successors from expiring.
      entry.minute = std::min(entry.minute, GetMinute() + 1);
      history_.AddEntry(entry);
    }
  } else if (const auto* request = std::get_if<HistoryRequest>(&message)) {
    const TelemetryMessage reply =
        HistoryReply{request->request_id, history_.ListEntries(request->player_id)};
    network_.SendReliableMessage(sender, PeerChannel::kTelemetry, Serialize(reply));
  }
}

void QualityRecorder::AddToSummary(SiteId cohort, const QualityReport& report) {
  const PairCounts& pairs = report.pairs;
  const auto pair_count = static_cast<float>(pairs.feasible_count + pairs.infeasible_count);
  if (pair_count == 0 && report.playout.frame_count == 0) return;
  std::optional<CohortQuality>& sums = cohorts_[ToInteger(cohort)];
  if (!sums) sums = {.cohort = cohort};
  if (const float feasible_count = pairs.feasible_count; feasible_count > 0) {
    ++sums->feasible_weight;
    sums->overhead_weight += static_cast<float>(pairs.overhead_miss_count) / feasible_count;
    sums->route_weight += static_cast<float>(pairs.route_miss_count) / feasible_count;
  }
  if (pair_count > 0) {
    ++sums->pair_weight;
    sums->physics_weight += static_cast<float>(pairs.physics_miss_count) / pair_count;
  }
  const uint64_t frame_count = std::min(report.playout.frame_count, kMaxReportedFrames);
  sums->frame_count += frame_count;
  sums->glitch_count +=
      std::min(report.playout.glitch_count * frame_count / std::max(report.playout.frame_count, 1U),
               frame_count);
}

void QualityRecorder::RecordEntry(HistoryEntry entry) {
  entry.minute = GetMinute();
  entry.mixer_id = view_.self.id;
  history_.AddEntry(entry);
  const size_t size = GetSerializedSize(entry);
  if (update_.entries.full() || update_size_ + size > kMaxUpdateSize) SendHistoryUpdate();
  update_.entries.push_back(entry);
  update_size_ += size;
}

void QualityRecorder::SendSummary() {
  QualitySummary summary;
  const auto send_summary = [&] {
    if (summary.cohorts.empty() && summary.failovers.empty()) return;
    for (const Member& member : view_.map.GetMembers()) {
      if (member.role == MemberRole::kController) SendMessage(member.id, summary);
    }
    summary = {};
  };
  for (uint8_t site = 0; site < kMaxSites; ++site) {
    if (const uint32_t count = std::exchange(failover_counts_[site], 0); count > 0)
      summary.failovers.push_back({SiteId{site}, count});
    if (const auto sums = std::exchange(cohorts_[site], std::nullopt))
      summary.cohorts.push_back(*sums);
    if (summary.cohorts.full()) send_summary();
  }
  send_summary();
}

void QualityRecorder::SendRefusedJoins() {
  if (!refused_joins_.players.empty())
    SendMessage(view_.map.GetLeader(), std::exchange(refused_joins_, {}));
}

void QualityRecorder::SendHistoryUpdate() {
  if (std::exchange(update_size_, 0) > 0) SendMessage(replica_, std::exchange(update_, {}));
}

void QualityRecorder::SendMessage(NodeId destination, const TelemetryMessage& message) {
  DatagramBuffer buffer;
  network_.SendMessage(destination, PeerChannel::kTelemetry, SerializeTo(message, buffer).value());
}

// The n-th mixer of a site chooses the n-th reachable one of the next site, so copies spread
// evenly. In a cluster of one site it chooses the next mixer.
NodeId QualityRecorder::ChooseReplica() const {
  std::array<std::vector<NodeId>, kMaxSites> mixers;
  for (const Member& member : view_.map.GetMembers()) {
    if (member.role == MemberRole::kMixer && network_.IsReachable(member.id))
      mixers[ToInteger(member.site)].push_back(member.id);
  }
  const size_t own_site = ToInteger(view_.self.site);
  const size_t rank = std::ranges::find(mixers[own_site], view_.self.id) - mixers[own_site].begin();
  for (size_t step = 1; step <= kMaxSites; ++step) {
    const std::vector<NodeId>& site = mixers[(own_site + step) % kMaxSites];
    if (!site.empty()) return site[(rank + step / kMaxSites) % site.size()];
  }
  return kNoNode;
}

uint32_t QualityRecorder::GetMinute() const {
  return static_cast<uint32_t>(clock_.GetUnixTime().time_since_epoch() / 1min);
}

}  // namespace localemix
