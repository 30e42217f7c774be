#include "mixer/control/load_reporter.h"

namespace localemix {
namespace {

constexpr size_t kBatchHeaderSize = 3;

}  // namespace

LoadReporter::LoadReporter(PeerNetwork& network, const MapFollower& follower,
                           AttachmentRegistry& attachments, uint32_t thread_count)
    : network_(network), follower_(follower), thread_count_(thread_count) {
  network.SetHandler(PeerChannel::kReport, [&attachments](TimePoint, NodeId, ByteView message) {
    StandbyHints hints;
    if (!Deserialize(message, hints)) return;
    for (const StandbyHint& hint : hints) {
      for (AttachmentRecord* record : attachments.FindPlayerRecords(hint.player_id))
        attachments.SendCommand(*record, StandbyHintChange{hint.site});
    }
  });
}

void LoadReporter::ReportListener(const ListenerReport& report) {
  const size_t size = GetSerializedSize(report);
  if (kBatchHeaderSize + batch_size_ + size > kMaxPeerMessageSize) FlushListeners();
  std::get<ListenerReports>(batch_).listeners.push_back(report);
  batch_size_ += size;
}

void LoadReporter::SendReports(const MixerView& view, const MixerCounters& totals,
                               uint32_t free_join_count) {
  const MixerState& status = view.state;
  capacities_.AddSample(status.measured_capacity);
  SendReport(MixerReport{.epoch = status.epoch,
                         .listener_count = static_cast<uint32_t>(totals.listener_count),
                         .standby_count = static_cast<uint32_t>(totals.standby_count),
                         .utilization = status.utilization,
                         .overload_level = view.advertised_level,
                         .is_draining = status.is_draining,
                         .is_isolated = status.is_isolated,
                         .failover_count = totals.failovers,
                         .handover_count = totals.handovers,
                         .site_delays = view.site_delays,
                         .measured_capacity = capacities_.FindMax(),
                         .thread_count = thread_count_,
                         .crowd_capacity = status.crowd_capacity,
                         .late_share = status.late_share,
                         .free_join_count = free_join_count});
  FlushListeners();
}

void LoadReporter::FlushListeners() {
  if (std::exchange(batch_size_, 0) == 0) return;
  SendReport(batch_);
  std::get<ListenerReports>(batch_).listeners.clear();
}

void LoadReporter::SendReport(const Report& report) {
  DatagramBuffer buffer;
  network_.SendMessage(follower_.GetLeader(), PeerChannel::kReport,
                       SerializeTo(report, buffer).value());
}

}  // namespace localemix
