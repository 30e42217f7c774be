#include "mixer/core/pose_propagator.h"

#include "routing/interest_table.h"

namespace localemix {
namespace {

constexpr Duration kStateReportInterval = 5s;

}  // namespace

void PosePropagator::PropagatePose(Attachment& attachment) {
  if (attachment.role == AttachmentRole::kListener)
    engine_.SetListenerPose(attachment.index, attachment.GetPose(),
                            attachment.state.voice.LimitEarOffset(attachment.uplink.ear_offset));
  outages_.ReportLocation(attachment);
  SubscriptionState& state = attachment.subscription;
  const CellBox cells = MakeSubscriptionBox(attachment.GetPose(), view_.GetHearingRange());
  const bool is_distant = attachment.link.GetClock().GetRoundTrip() / 2 > kDelayBudget;
  state.is_changed |= std::exchange(state.is_distant, is_distant) != is_distant;
  if (!std::exchange(state.is_changed, false) && cells == state.cells) return;
  state.cells = cells;
  frames_.SelectCells(attachment);
  requests_.AddRequest(PlayerUpdate{attachment.connection_id, attachment.GetPose(), attachment.role,
                                    attachment.lease_holder, state.number, is_distant});
}

void PosePropagator::ReportState(Attachment& attachment) {
  attachment.uplink.record_time = clock_.now + kStateReportInterval;
  const bool is_passive = !std::exchange(attachment.admission.has_unreported_voice, false) &&
                          attachment.role != AttachmentRole::kListener;
  requests_.AddRequest(StateReport{attachment.MakeStateRecord(clock_.GetUnixTime()),
                                   attachment.uplink.hello_arrival, is_passive});
}

}  // namespace localemix
