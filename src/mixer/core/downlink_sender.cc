#include "mixer/core/downlink_sender.h"

#include <algorithm>

#include "lease/lease_timing.h"
#include "mixing/timeline.h"

namespace localemix {
namespace {

constexpr Duration kControlResendMargin = 80ms;
// A batch fills the lanes of the encoder and one system call, and stays in the cache.
constexpr size_t kMixesPerBatch = 2 * MixEncoder::kBatchSize;
constexpr size_t kPacketsPerBatch = 2 * kMixesPerBatch;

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

ControlSegment MakeSegmentBesideMix(TimePoint now, ClientLink& link, const Mix& mix,
                                    ControlBuffer& buffer) {
  ControlChannel& channel = link.GetControlChannel();
  if (channel.GetBacklogSize() == 0) return channel.MakeAcknowledgement();
  const size_t used_size = GetSerializedSize(mix) + kMaxMixPayloadSize + kMaxDownlinkOverhead;
  const size_t free_size = kMaxPacketBodySize - std::min(used_size, kMaxPacketBodySize);
  return channel.MakeRedundantSegment(now, GetResendTimeout(link),
                                      {buffer.data(), std::min(free_size, buffer.size())});
}

}  // namespace

TimePoint DownlinkSender::GetKeepaliveTime(const ClientLink& link, TimePoint last_send_time) {
  return GetSlotTime(FloorToSlot(link.GetKeepaliveTime(last_send_time)));
}

TimePoint DownlinkSender::GetSendTime(const Attachment& attachment, TimePoint min_control_time) {
  // Nothing goes to an address before an uplink packet has shown that the client is there.
  if (!attachment.link.GetClock().IsSynchronized()) return kDistantFuture;
  const TimePoint time =
      std::min(attachment.reply_time,
               std::max(attachment.link.GetControlChannel().GetSendTime(), min_control_time));
  if (attachment.role != AttachmentRole::kListener) return time;
  const EmissionState& state = attachment.emission;
  const ClientLink& link = attachment.link;
  return std::min({time, link.GetPoseRequestTime(),
                   GetKeepaliveTime(
                       link, state.is_mixing ? state.last_emission_time : link.GetLastSendTime())});
}

void DownlinkSender::QueueDuePackets(Attachment& attachment) {
  const TimePoint now = clock_.now;
  EmissionState& state = attachment.emission;
  if (!state.is_mixing || now >= GetKeepaliveTime(attachment.link, state.last_emission_time))
    ConfirmLastMix(attachment);
  while (GetSendTime(attachment) <= now) {
    ControlBuffer control_buffer;
    const ControlSegment control = attachment.link.GetControlChannel().MakeSegment(
        now, GetResendTimeout(attachment.link), control_buffer);
    PendingDownlink& packet = QueuePacket(attachment, control);
    if (state.is_mixing && now >= GetKeepaliveTime(attachment.link, state.last_emission_time))
      AddEmission(attachment, packet, std::nullopt);
  }
}

void DownlinkSender::QueueMix(Attachment& attachment, const RenderedMix& mix) {
  MixStream& stream = attachment.emission.stream;
  if (stream.is_queued) SendPackets();
  PrefetchObject(stream.encoder);
  ClientLink& link = attachment.link;
  ControlBuffer control_buffer;
  const ControlSegment control =
      MakeSegmentBesideMix(clock_.now, link, mix.description, control_buffer);
  PendingDownlink& packet = QueuePacket(attachment, control);
  Emission& emission = AddEmission(attachment, packet, BoundCaptures(clock_.now, mix));
  packet.deadline = std::min(
      {packet.deadline, mix.range_expiry, reading_.GetMixDeadline(mix.oldest_position_time)});
  has_mixes_ = true;
  emission.mix = mix.description;
  emission.mix->lag += link.GetLastSendTime() - clock_.now;
  packet.stream = &stream;
  stream.is_queued = true;
  packet.samples.assign(mix.samples.begin(), mix.samples.end());
  if (attachment.state.is_audited) {
    emission.manifest.emplace().entry_count = mix.manifest.size();
    packet.manifest.assign(mix.manifest.begin(), mix.manifest.end());
    packet.manifest_sealer = link.GetChannel().ReservePackets(
        PacketType::kManifest, CountManifestParts(mix.manifest.size()));
  }
  if (std::exchange(run_sample_count_, mix.samples.size()) != mix.samples.size()) run_length_ = 0;
  if (++run_length_ == kMixesPerBatch) SendPackets();
}

bool DownlinkSender::ConfirmLastMix(Attachment& attachment) {
  MixStream& stream = attachment.emission.stream;
  if (stream.is_queued) SendPackets();
  stream.crowd_updates.ReleaseUpdates(stream.is_last_mix_withheld,
                                      attachment.link.GetControlChannel());
  return !stream.is_last_mix_withheld;
}

void DownlinkSender::SendPackets() {
  if (packet_count_ == 0) return;
  const std::span packets = std::span(packets_).first(std::exchange(packet_count_, 0));
  run_length_ = 0;
  EncodeMixes(packets);
  sink_.TakeMissedDeadline();
  for (PendingDownlink& packet : packets)
    counters_.sent_client_bytes += SendPendingDownlink(packet, sink_);
  sink_.Flush();
  const std::optional<TimePoint> missed_deadline = sink_.TakeMissedDeadline();
  for (const PendingDownlink& packet : packets) {
    if (packet.stream == nullptr) continue;
    packet.stream->is_queued = false;
    packet.stream->is_last_mix_withheld = missed_deadline && packet.deadline <= *missed_deadline;
  }
}

void DownlinkSender::FinishPoll() {
  SendPackets();
  if (std::exchange(has_mixes_, false))
    send_delay_.AddSample(clock_.now, clock_.ReadSendTime() - clock_.now);
}

void DownlinkSender::EncodeMixes(std::span<PendingDownlink> packets) {
  encode_requests_.clear();
  for (PendingDownlink& packet : packets) {
    if (packet.stream != nullptr)
      encode_requests_.push_back({&packet.stream->encoder, packet.samples, packet.payload});
  }
  if (encode_requests_.empty()) return;
  const MixEngineConfig encoding = engine_.GetEncoding();
  MixEncoder::EncodeMixes(encoding, encode_requests_);
  auto request = encode_requests_.begin();
  for (PendingDownlink& packet : packets) {
    if (packet.stream != nullptr) packet.downlink.emission->mix->payload = request++->payload;
  }
}

Readiness DownlinkSender::GetReadiness(const Attachment& attachment) const {
  const MixerState& state = view_.state;
  const bool is_ready = attachment.IsAdmitted() && !state.is_draining &&
                        attachment.admission.has_reservation && !engine_.IsRefusing() &&
                        clock_.now >= attachment.subscription.acknowledgement_time + kWarmUpTime;
  // Only as many standbys as fit are offered the free capacity: they may all fail over at once.
  const bool has_room = attachment.admission.has_reservation ||
                        attachment.player_index % std::max({view_.standby_count,
                                                            counters_.standby_count, uint64_t{1}}) <
                            ledger_.CountFree();
  const Duration queue_delay = reading_.GetQueueDelay();
  // The view shows a queue up to kStatusInterval later, when a join has renewed a long lease.
  const OverloadLevel level =
      std::max(state.overload_level,
               queue_delay > 0us ? OverloadLevel::kBacklogged : OverloadLevel::kNormal);
  // A stalled control cannot raise the level itself.
  return Readiness::Pack(is_ready, view_.partition_sites,
                         {.level = reading_.IsControlStalled() ? OverloadLevel::kFailing : level,
                          .is_full = !has_room || queue_delay > 0us,
                          .receive_queue_delay = queue_delay});
}

PendingDownlink& DownlinkSender::QueuePacket(Attachment& attachment,
                                             const ControlSegment& control) {
  if (packet_count_ == kPacketsPerBatch) SendPackets();
  ++counters_.sent_client_packets;
  attachment.reply_time = kDistantFuture;

  if (packet_count_ == packets_.size()) packets_.emplace_back();
  PendingDownlink& packet = packets_[packet_count_++];
  packet.control_messages.assign(control.messages.begin(), control.messages.end());
  packet.sealer = attachment.link.GetChannel().ReservePackets(PacketType::kDownlink, 1);
  packet.destination = attachment.link.GetAddress();
  packet.deadline = kDistantFuture;
  packet.stream = nullptr;
  // Field by field, because a whole Downlink is large.
  packet.downlink.timing = attachment.link.MakeTiming(clock_.ReadSendTime());
  packet.downlink.epoch = view_.state.epoch;
  packet.downlink.readiness = GetReadiness(attachment);
  if (attachment.link.TakeUplinkLoss(clock_.now)) packet.downlink.readiness.SetUplinkLoss();
  if (follows_stall_) packet.downlink.readiness.SetStall();
  packet.downlink.emission.reset();
  packet.downlink.control = control;
  return packet;
}

Emission& DownlinkSender::AddEmission(Attachment& attachment, PendingDownlink& packet,
                                      std::optional<TimeInterval> captures) const {
  EmissionState& state = attachment.emission;
  LOCALEMIX_CHECK(state.lease.CanEmit(clock_.now) && state.token == state.lease.GetToken());
  state.last_emission_time = clock_.now;
  packet.deadline = reading_.MayHaveUnreadEviction()
                        ? kDistantPast
                        : std::min(state.lease.GetExpiry(), clock_.now + kMaxEmissionDelay);
  return packet.downlink.emission.emplace(Emission{
      .fencing_token = state.token,
      .mix_sequence = state.next_mix_sequence++,
      .completeness = state.completeness.MakeReport(packet.downlink.timing.stamp, captures)});
}

}  // namespace localemix
