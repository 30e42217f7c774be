#include "mixer/load_reporter.h"

#include "mixing/playing_pairs.h"

namespace localemix {
namespace {

constexpr size_t kBatchHeaderSize = 3;
constexpr Duration kVoiceHoldTime = 100ms;

}  // namespace

LoadReporter::LoadReporter(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kReport, [this](TimePoint, NodeId, ByteView message) {
    StandbyHints hints;
    if (!Deserialize(message, hints)) return;
    for (const StandbyHint& hint : hints) {
      for (Attachment* attachment : context_.attachments.FindPlayerAttachments(hint.player_id))
        attachment->planning.standby_hint = hint.site;
    }
  });
}

void LoadReporter::ReportListener(Attachment& attachment) {
  if (context_.now < attachment.report_time || attachment.report.site_delays.delays.empty()) return;
  attachment.report_time = context_.now + GetReportInterval(context_.GetMap().GetMembers().size());
  const VerifiedPose& pose = attachment.GetPose();
  ListenerReport report{
      .player_id = attachment.identity.player_id,
      .instance = pose.instance,
      .position = pose.pose.position,
      .velocity = pose.pose.velocity,
      .cohort = attachment.report.cohort,
      .site_delays = attachment.report.site_delays,
      .is_hearing_voice =
          context_.now < context_.engine.GetLastVoiceTime(attachment.index) + kVoiceHoldTime,
      .over_budget_count = attachment.report.over_budget_count,
      .standby_hint = attachment.planning.standby_hint,
      .overhead = ToCompactDelay(context_.engine.GetPlayingPairs(attachment.index).GetOverhead())};
  for (const SecondUplink& uplink : attachment.planning.plan.second_uplinks)
    report.second_uplink_sites |= ToSiteMask(uplink.mixer.site);
  const size_t size = GetSerializedSize(report);
  if (kBatchHeaderSize + batch_size_ + size > kMaxPeerMessageSize) FlushListeners();
  std::get<ListenerReports>(batch_).listeners.push_back(report);
  batch_size_ += size;
}

void LoadReporter::SendReports() {
  const MixerStatus& status = context_.status;
  SendReport(
      MixerReport{.epoch = status.epoch,
                  .listener_count = status.listener_count,
                  .standby_count = status.standby_count,
                  .utilization = context_.utilization,
                  .is_overloaded = status.is_overloaded,
                  .is_draining = status.is_draining,
                  .is_isolated = status.is_isolated,
                  .is_unfit = status.is_unfit,
                  .failover_count = status.failovers,
                  .handover_count = status.handovers,
                  .site_delays = context_.network.GetSiteMatrix()[ToInteger(context_.self->site)],
                  .measured_capacity = status.measured_capacity});
  FlushListeners();
}

void LoadReporter::FlushListeners() {
  if (std::exchange(batch_size_, 0) == 0) return;
  SendReport(batch_);
  std::get<ListenerReports>(batch_).listeners.clear();
}

void LoadReporter::SendReport(const Report& report) {
  DatagramBuffer buffer;
  context_.network.SendMessage(context_.follower.GetLeader(), PeerChannel::kReport,
                               SerializeTo(report, buffer).value());
}

}  // namespace localemix
