#include "client/channels/channel_client.h"

#include <algorithm>

#include "client/link/mixer_link.h"

namespace localemix {
namespace {

// A longer pause in the emissions is an outage, in which evidence may be lost.
constexpr Duration kMaxEmissionInterval = 750ms;
constexpr Duration kOutageReportInterval = 500ms;
// A holder's failure is noticed, and a successor has subscribed, within this time.
constexpr Duration kRunRetention = 2 * kMaxRunDelay;

}  // namespace

ChannelClient::ChannelClient(ClientSession& session, ClientObserver& observer)
    : session_(session), receiver_(observer) {}

void ChannelClient::SetTargets(bool is_proximity, std::span<const ChannelId> channel_ids) {
  is_proximity_target_ = is_proximity;
  targets_.assign(channel_ids.begin(), channel_ids.end());
}

std::optional<ChannelAddress> ChannelClient::AddressFrame(TimePoint capture_time, uint32_t sequence,
                                                          bool is_proximity) {
  ChannelAddress address{.is_proximity = is_proximity};
  for (const ChannelMembership& membership : session_.player.GetState().channels) {
    if (membership.may_speak && std::ranges::count(targets_, membership.channel_id) > 0)
      address.channel_ids.push_back(membership.channel_id);
  }
  if (address.channel_ids.empty()) return std::nullopt;
  address.spurt_index = speech_.AddFrame(capture_time, sequence, address.channel_ids);
  return address;
}

void ChannelClient::ObserveEmission(TimePoint now, const MixerLink& holder, uint32_t fencing_token,
                                    uint32_t failover_count) {
  if (holder.IsIsolated()) {
    if (!emission_time_) emission_time_ = now;
    return;
  }
  const bool follows_outage = emission_time_ && (failover_count != failover_count_ ||
                                                 now > *emission_time_ + kMaxEmissionInterval);
  if (follows_outage) {
    receiver_.ReportUncertainTime({*emission_time_ - kMaxRunDelay, now});
    outage_end_ = now;
  }
  if (follows_outage || fencing_token != fencing_token_) speech_.ResendRuns();
  emission_time_ = now;
  connection_id_ = holder.GetConnectionId();
  fencing_token_ = fencing_token;
  failover_count_ = failover_count;
}

void ChannelClient::ReceiveDatagram(TimePoint arrival, MixerLink& link, ByteView datagram,
                                    uint32_t oldest_playable_token, Duration downlink_depth) {
  if (!link.IsAttached() || !link.GetClock().IsSynchronized()) return;
  DatagramBuffer buffer;
  ChannelPacket packet;
  const auto body = link.GetChannel().OpenPacket(datagram, buffer);
  if (!body || !Deserialize(*body, packet))
    return session_.dropped_packets.CountError(body ? PacketError::kMalformed : body.error());
  if (packet.fencing_token < oldest_playable_token) return;
  for (const ChannelFrame& frame : packet.frames) {
    if (frame.payload.size() <= kMaxVoicePayloadSize && std::chrono::abs(frame.age) <= 60s &&
        std::chrono::abs(frame.wait) <= 60s)
      ReceiveFrame(arrival, link, packet, frame, downlink_depth);
  }
}

void ChannelClient::ReceiveFrame(TimePoint arrival, const MixerLink& link,
                                 const ChannelPacket& packet, const ChannelFrame& frame,
                                 Duration downlink_depth) {
  const ClockSync& clock = link.GetClock();
  const std::vector<SpeakerVolume>& volumes = session_.preferences.GetVolumes();
  const auto volume = std::ranges::find(volumes, frame.speaker_id, &SpeakerVolume::speaker_id);
  const TimePoint unqueued_arrival =
      std::min(arrival, clock.GetUnqueuedArrival(packet.stamp)) - frame.wait;
  ReceivedChannelFrame received{
      .output = {.capture_time = std::min(arrival, clock.ToLocalTime(packet.stamp)) - frame.age,
                 .channel_id = frame.channel_id,
                 .speaker_id = frame.speaker_id,
                 .sequence = frame.sequence,
                 .mixer_id = link.GetMixer().id,
                 .fencing_token = packet.fencing_token,
                 .volume = volume != volumes.end() ? volume->volume : 1},
      .spurt_index = frame.spurt_index,
      .arrival = arrival,
      .unqueued_arrival = unqueued_arrival,
      .required_lead = FromCompactDelay(frame.lead.required) + downlink_depth,
      .preferred_lead = FromCompactDelay(frame.lead.preferred) + downlink_depth,
      .play_deadline = unqueued_arrival + kMaxMixerWait};
  // The mixer learns of a mute or a block half a round trip later. A replayed packet is too old.
  if (received.output.volume == 0 || arrival > received.play_deadline ||
      std::ranges::binary_search(session_.preferences.GetBlockedPlayers(), frame.speaker_id))
    return;
  received.payload.assign(frame.payload.begin(), frame.payload.end());
  receiver_.ReceiveFrame(ComputeVoiceTag(frame.speaker_id, frame.stream_id), received);
}

void ChannelClient::ReceiveEvidence(TimePoint now, const MixerLink& link,
                                    ChannelEvidence evidence) {
  const ClockSync& clock = link.GetClock();
  if (!clock.IsSynchronized()) return;
  evidence.frames.ConvertTimes(clock);
  receiver_.ReceiveEvidence(now, evidence);
}

TimePoint ChannelClient::Poll(TimePoint now, MixerLink* holder) {
  const PlayerState& state = session_.player.GetState();
  // A player hears nothing before its join has ended, and is told so by its connection state.
  if (emission_time_ && std::exchange(role_version_, state.role_version) != state.role_version)
    receiver_.SetMemberships(now, state.channels);
  if (emission_time_ && now > std::max(*emission_time_ + kMaxEmissionInterval,
                                       outage_report_time_ + kOutageReportInterval)) {
    outage_report_time_ = now;
    receiver_.ReportUncertainTime({*emission_time_ - kMaxRunDelay, now});
  }
  if (now >= speech_.GetCloseTime()) speech_.CloseRun();
  SendRuns(now, holder);
  return std::min(receiver_.Poll(now), speech_.GetCloseTime());
}

void ChannelClient::Disconnect(TimePoint now, MixerLink* holder) {
  speech_.CloseRun();
  SendRuns(now, holder);
  // Both are still to be checked: what has arrived lately, and what has not.
  if (emission_time_) receiver_.ReportUncertainTime({*emission_time_ - kMaxRunDelay, now});
}

void ChannelClient::SendRuns(TimePoint now, MixerLink* holder) {
  if (holder == nullptr || holder->GetConnectionId() != connection_id_ || !emission_time_) return;
  while (speech_.HasUnsentRun() && run_limiter_.AdmitEvent(now))
    holder->QueueMessage(speech_.TakeUnsentRun());
  if (*emission_time_ >= outage_end_ + kRunRetention)
    speech_.EraseSentRuns(*emission_time_ - kRunRetention);
}

}  // namespace localemix
