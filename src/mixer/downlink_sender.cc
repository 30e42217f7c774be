#include "mixer/downlink_sender.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixing/timeline.h"

namespace localemix {
namespace {

constexpr Duration kControlResendMargin = 80ms;
// Either takes about 0.1 ms, for which a worker is not available to the state machine's tasks.
constexpr size_t kMixesPerJob = 2;
constexpr size_t kPacketsPerJob = 12;

Readiness GetReadiness(const MixerContext& context, const Attachment& attachment) {
  const MixerStatus& status = context.status;
  const bool is_ready = attachment.IsAdmitted() && !status.is_draining && !status.is_isolated &&
                        attachment.has_reservation && !context.engine.IsRefusing() &&
                        context.now >= attachment.emission.subscribed_time + kWarmUpTime;
  const bool has_room = context.capacity.HasRoomFor(attachment, status.standby_count);
  // This backlog makes listeners fail over, which unlike a handover takes none of the mixer's time.
  // It makes other clients avoid the mixer as a standby and an ingress.
  const bool is_starved = context.capacity.HasCollapsed() ||
                          (status.is_unfit && attachment.role != AttachmentRole::kListener);
  const Duration backlog =
      std::max<Duration>(context.reading.GetQueueDelay(), is_starved ? kMaxPositionAge : 0us);
  return Readiness::Pack(is_ready, context.network.GetPartitionSites(),
                         {.is_full = !has_room || context.IsBacklogged(), .backlog = backlog});
}

void SendPackets(std::span<PendingDownlink> packets, DatagramSink& sink) {
  sink.TakeMissedDeadline();
  for (PendingDownlink& packet : packets) SendPendingDownlink(packet, sink);
  sink.Flush();
  const std::optional<TimePoint> missed_deadline = sink.TakeMissedDeadline();
  for (const PendingDownlink& packet : packets) {
    if (packet.stream != nullptr)
      packet.stream->is_last_mix_withheld = missed_deadline && packet.deadline <= *missed_deadline;
  }
}

// Bounds the capture times of the frames that start in a mix that was rendered at `now`, if any do.
std::optional<TimeInterval> BoundCaptures(TimePoint now, const RenderedMix& mix) {
  const TimePoint start_time = now - mix.description.lag;
  if (mix.description.IsCrowded())
    return {{mix.oldest_capture_time, start_time - FromCompactDelay(mix.description.newest_age)}};
  if (mix.description.speakers.empty()) return std::nullopt;
  const auto [newest, oldest] =
      std::ranges::minmax(mix.description.speakers, {}, &SpeakerSummary::age);
  return {{start_time - FromCompactDelay(oldest.age), start_time - FromCompactDelay(newest.age)}};
}

Duration GetResendTimeout(const ClientLink& link) {
  return link.GetClock().GetRoundTrip() + kControlResendMargin;
}

}  // namespace

TimePoint DownlinkSender::GetKeepaliveTime(const ClientLink& link, TimePoint last_send_time) {
  return GetSlotTime(FloorToSlot(last_send_time + link.GetKeepaliveInterval()));
}

DownlinkSender::WorkerQueue::WorkerQueue(const MixerContext& context, size_t worker_index)
    : batcher(
          context.workers, worker_index,
          [&context](auto packets, size_t sender_index) {
            SendPackets(packets, *context.sinks[sender_index]);
          },
          JobPriority::kLow) {}

DownlinkSender::DownlinkSender(const MixerContext& context) : context_(context) {
  for (size_t index = 0; index < context.sinks.size(); ++index)
    queues_.emplace_back(context, index);
}

TimePoint DownlinkSender::GetSendTime(const Attachment& attachment) {
  // Nothing goes to an address before an uplink packet has shown that the client is there.
  if (!attachment.link.GetClock().IsSynchronized()) return kDistantFuture;
  const TimePoint time =
      std::min(attachment.reply_time, attachment.link.GetControlChannel().GetSendTime());
  if (attachment.role != AttachmentRole::kListener) return time;
  const EmissionState& state = attachment.emission;
  return std::min(
      time, GetKeepaliveTime(attachment.link, state.is_mixing ? state.last_emission_time
                                                              : attachment.link.GetLastSendTime()));
}

void DownlinkSender::QueueDuePackets(size_t worker_index, Attachment& attachment) {
  const TimePoint now = context_.now;
  EmissionState& state = attachment.emission;
  if (!state.is_mixing || now >= GetKeepaliveTime(attachment.link, state.last_emission_time))
    ConfirmLastMix(worker_index, attachment);
  while (GetSendTime(attachment) <= now) {
    ControlBuffer control_buffer;
    const ControlSegment control = attachment.link.GetControlChannel().MakeSegment(
        now, GetResendTimeout(attachment.link), control_buffer);
    PendingDownlink& packet = QueuePacket(worker_index, attachment, control);
    if (state.is_mixing && now >= GetKeepaliveTime(attachment.link, state.last_emission_time))
      AddEmission(worker_index, attachment, packet, std::nullopt);
  }
}

void DownlinkSender::QueueMix(size_t worker_index, Attachment& attachment, const RenderedMix& mix) {
  ClientLink& link = attachment.link;
  ControlBuffer control_buffer;
  const size_t used_size =
      GetSerializedSize(mix.description) + kMaxMixPayloadSize + kMaxDownlinkOverhead;
  const size_t free_size = kMaxPacketBodySize - std::min(used_size, kMaxPacketBodySize);
  const ControlSegment control = link.GetControlChannel().MakeRedundantSegment(
      context_.now, GetResendTimeout(link),
      {control_buffer.data(), std::min(free_size, control_buffer.size())});
  PendingDownlink& packet = QueuePacket(worker_index, attachment, control);
  Emission& emission =
      AddEmission(worker_index, attachment, packet, BoundCaptures(context_.now, mix));
  packet.deadline =
      std::min(packet.deadline, context_.reading.GetMixDeadline(mix.oldest_position_time));
  emission.mix = mix.description;
  emission.mix->lag += link.GetLastSendTime() - context_.now;
  packet.stream = &attachment.emission.stream;
  packet.encoding = context_.engine.GetEncoding();
  packet.encoding.is_narrowband = mix.is_narrowband;
  packet.samples.assign(mix.samples.begin(), mix.samples.end());
  ++queues_[worker_index].mix_count;
  if (!attachment.state.is_audited) return;
  emission.manifest.emplace().entry_count = mix.manifest.size();
  packet.manifest.assign(mix.manifest.begin(), mix.manifest.end());
  packet.manifest_sealer = link.GetChannel().ReservePackets(
      PacketType::kManifest, CountManifestParts(mix.manifest.size()));
}

bool DownlinkSender::ConfirmLastMix(size_t worker_index, Attachment& attachment) {
  EmissionState& state = attachment.emission;
  if (std::ranges::count(queues_[worker_index].emitters, &state) > 0) PostPackets(worker_index);
  context_.workers.WaitForJob(state.last_job, worker_index);
  state.stream.crowd_updates.ReleaseUpdates(state.stream.is_last_mix_withheld,
                                            attachment.link.GetControlChannel());
  return !state.stream.is_last_mix_withheld;
}

void DownlinkSender::PostPackets(size_t worker_index) {
  WorkerQueue& queue = queues_[worker_index];
  const JobId job = queue.batcher.PostItems();
  for (EmissionState* state : queue.emitters) state->last_job = job;
  queue.emitters.clear();
  queue.mix_count = 0;
}

uint64_t DownlinkSender::GetSentPacketCount() const {
  uint64_t count = 0;
  for (const WorkerQueue& queue : queues_) count += queue.sent_packets;
  return count;
}

PendingDownlink& DownlinkSender::QueuePacket(size_t worker_index, Attachment& attachment,
                                             const ControlSegment& control) {
  WorkerQueue& queue = queues_[worker_index];
  if (queue.mix_count == kMixesPerJob || queue.batcher.GetItemCount() == kPacketsPerJob)
    PostPackets(worker_index);
  ++queue.sent_packets;
  attachment.reply_time = kDistantFuture;

  PendingDownlink& packet = queue.batcher.AddItem();
  packet.control_messages.assign(control.messages.begin(), control.messages.end());
  packet.sealer = attachment.link.GetChannel().ReservePackets(PacketType::kDownlink, 1);
  packet.destination = attachment.link.GetAddress();
  packet.deadline = kDistantFuture;
  packet.stream = nullptr;
  // Field by field, because a whole Downlink is large.
  packet.downlink.timing = attachment.link.MakeTiming(context_.now);
  packet.downlink.epoch = context_.status.epoch;
  packet.downlink.readiness = GetReadiness(context_, attachment);
  if (attachment.link.TakeUplinkLoss(context_.now)) packet.downlink.readiness.SetUplinkLoss();
  packet.downlink.emission.reset();
  packet.downlink.control = control;
  return packet;
}

Emission& DownlinkSender::AddEmission(size_t worker_index, Attachment& attachment,
                                      PendingDownlink& packet,
                                      std::optional<TimeInterval> captures) {
  EmissionState& state = attachment.emission;
  LOCALEMIX_CHECK(state.lease.CanEmit(context_.now) && state.token == state.lease.GetToken());
  // This keeps a listener's emissions in order, and stops the state machine if the workers lag.
  context_.workers.WaitForJob(state.last_job, worker_index);
  queues_[worker_index].emitters.push_back(&state);
  state.last_emission_time = context_.now;
  packet.deadline = state.lease.GetExpiry();
  return packet.downlink.emission.emplace(Emission{
      .fencing_token = state.token,
      .mix_sequence = state.next_mix_sequence++,
      .completeness = state.completeness.MakeReport(packet.downlink.timing.stamp, captures)});
}

}  // namespace localemix
