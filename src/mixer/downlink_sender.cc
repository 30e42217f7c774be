#include "mixer/downlink_sender.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixing/timeline.h"

namespace localemix {
namespace {

// Frames that a peer forwarded just before the subscription may still be on their way to the
// predecessor, which must mix them before it releases.
constexpr Duration kWarmUpTime = 200ms;
constexpr Duration kControlResendMargin = 80ms;

ControlSegment MakeControlSegment(TimePoint now, ClientLink& link, MutableByteView buffer) {
  return link.GetControlChannel().MakeSegment(
      now, link.GetClock().GetRoundTrip() + kControlResendMargin, buffer);
}

}  // namespace

TimePoint DownlinkSender::GetKeepaliveTime(TimePoint last_send_time) {
  return GetSlotTime(FloorToSlot(last_send_time + kKeepaliveInterval));
}

TimePoint DownlinkSender::GetSendTime(const Attachment& attachment) {
  // Nothing goes to an address before an uplink packet has shown that the client is there.
  if (!attachment.link.GetClock().IsSynchronized()) return kDistantFuture;
  const TimePoint time =
      std::min(attachment.reply_time, attachment.link.GetControlChannel().GetSendTime());
  if (attachment.role != AttachmentRole::kListener) return time;
  const EmissionState& state = attachment.emission;
  return std::min(time, GetKeepaliveTime(state.is_mixing ? state.last_emission_time
                                                         : attachment.link.GetLastSendTime()));
}

void DownlinkSender::SendDuePackets(size_t worker_index, Attachment& attachment) {
  const TimePoint now = context_.now;
  while (GetSendTime(attachment) <= now) {
    Downlink downlink;
    if (attachment.emission.is_mixing &&
        now >= GetKeepaliveTime(attachment.emission.last_emission_time)) {
      AddEmission(attachment, downlink);
    }
    ControlBuffer control_buffer;
    downlink.control = MakeControlSegment(now, attachment.link, control_buffer);
    SendDownlink(worker_index, attachment, downlink, {});
  }
}

void DownlinkSender::SendMix(size_t worker_index, Attachment& attachment, const Mix& mix,
                             std::span<const ManifestEntry> manifest) {
  Downlink downlink;
  Emission& emission = AddEmission(attachment, downlink);
  emission.mix = mix;
  if (attachment.state.is_audited) emission.manifest.emplace();
  ControlBuffer control_buffer;
  const size_t free_size =
      kMaxPacketBodySize -
      std::min(GetSerializedSize(mix) + kMaxDownlinkOverhead, kMaxPacketBodySize);
  downlink.control =
      MakeControlSegment(context_.now, attachment.link,
                         {control_buffer.data(), std::min(free_size, control_buffer.size())});
  SendDownlink(worker_index, attachment, downlink, manifest);
}

uint64_t DownlinkSender::GetSentPacketCount() const {
  uint64_t count = 0;
  for (const WorkerCounter& counter : counters_) count += counter.sent_packets;
  return count;
}

Emission& DownlinkSender::AddEmission(Attachment& attachment, Downlink& downlink) const {
  EmissionState& state = attachment.emission;
  LOCALEMIX_CHECK(state.lease.CanEmit(context_.now) && state.token == state.lease.GetToken());
  state.last_emission_time = context_.now;
  return downlink.emission.emplace(Emission{state.token, state.next_mix_sequence++});
}

void DownlinkSender::SendDownlink(size_t worker_index, Attachment& attachment, Downlink& downlink,
                                  std::span<const ManifestEntry> manifest) {
  const MixerStatus& status = context_.status;
  downlink.epoch = context_.cited_epoch;
  const bool is_ready = attachment.IsAdmitted() && !status.is_draining && !status.is_isolated &&
                        context_.now >= attachment.emission.subscribed_time + kWarmUpTime;
  downlink.readiness = Readiness::Pack(is_ready, context_.roster.HasRecentFailure(context_.now),
                                       context_.network.GetPartitionSiteCount());
  const TimePoint deadline =
      downlink.emission ? attachment.emission.lease.GetExpiry() : kDistantFuture;
  attachment.link.SendDownlink(context_.now, downlink, manifest, deadline,
                               *context_.sinks[worker_index]);
  attachment.reply_time = kDistantFuture;
  ++counters_[worker_index].sent_packets;
}

}  // namespace localemix
