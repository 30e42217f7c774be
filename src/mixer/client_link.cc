#include "mixer/client_link.h"

#include <algorithm>

namespace localemix {

tl::expected<void, PacketError> ClientLink::ReadUplink(ByteView datagram, Uplink& uplink) {
  const auto body = channel_.AcceptPacket(datagram);
  if (!body) return tl::unexpected(body.error());
  packet_number_ = PeekPacketHeader(datagram)->packet_number;
  if (!Deserialize(*body, uplink) || !IsValidPosition(uplink.pose.position) ||
      !IsValidPosition(uplink.pose.velocity) ||
      (uplink.voice && uplink.voice->payload.size() + uplink.voice->previous_payload.size() >
                           kMaxVoicePayloadSize)) {
    return tl::unexpected(PacketError::kMalformed);
  }
  if (uplink.voice) uplink.voice->range = uplink.voice_range.value_or(kMaxVoiceRange);
  if (uplink.voice) uplink.voice->address = uplink.voice_address;
  return {};
}

bool ClientLink::ReceiveTiming(TimePoint arrival, const Uplink& uplink) {
  const auto distance = static_cast<int64_t>(packet_number_ - newest_packet_number_);
  newest_packet_number_ = std::max(newest_packet_number_, packet_number_);
  // A longer gap is an outage, against which repeats do not help.
  if (distance <= 2) uplink_gaps_.AddPacket(arrival, packet_number_, distance);
  const bool is_newest = uplink.timing.stamp > clock_.GetNewestStamp();
  if (is_newest) SetIntervals(arrival, uplink, distance);
  clock_.CountPacket(distance);
  clock_.ReceiveTiming(arrival, uplink.timing);
  return is_newest;
}

void ClientLink::SetIntervals(TimePoint arrival, const Uplink& uplink, int64_t distance) {
  const Duration interval = std::clamp<Duration>(uplink.keepalive_slots * kSlotDuration,
                                                 kKeepaliveInterval, kMaxKeepaliveInterval);
  // After a gap in either direction, the client needs a prompt answer, or it fails over.
  const bool follows_gap =
      distance > 2 || arrival >= clock_.GetNewestArrival() + interval + kKeepaliveInterval ||
      (uplink.timing.echoed_stamp < last_stamp_ &&
       arrival > last_stamp_ + clock_.GetLatestRoundTrip() + 2 * kSlotDuration);
  if (follows_gap) gap_arrival_ = arrival;
  keepalive_interval_ = interval;
  pose_deadline_ = uplink.pose_timeout_slots == 0
                       ? kDistantFuture
                       : arrival + std::max<Duration>(uplink.pose_timeout_slots * kSlotDuration,
                                                      kKeepaliveInterval);
}

TimePoint ClientLink::GetKeepaliveTime(TimePoint last_send_time) const {
  constexpr Duration kPoseRequestPeriod = 3 * kKeepaliveInterval;
  const TimePoint earliest_time = last_send_time + kKeepaliveInterval;
  if (last_send_time < gap_arrival_) return earliest_time;
  const TimePoint latest_time = last_send_time + keepalive_interval_;
  return last_send_time < pose_deadline_ + kPoseRequestPeriod
             ? std::clamp(pose_deadline_, earliest_time, latest_time)
             : latest_time;
}

void ClientLink::VerifyAddress(TimePoint now, const Address& source, uint32_t response,
                               uint64_t secret, DatagramSink& sink) {
  if (source != challenged_address_) {
    challenged_address_ = source;
    challenge_ = static_cast<uint32_t>(secret) | 1;
  } else if (response == challenge_) {
    address_ = source;
    return;
  }
  DatagramBuffer datagram;
  const Downlink challenge{.timing = MakeTiming(now),
                           .path_challenge = challenge_,
                           .control = control_.MakeAcknowledgement()};
  sink.Send(source, channel_.SealPacket(PacketType::kDownlink, Serialize(challenge), datagram));
}

LinkTiming ClientLink::MakeTiming(TimePoint now) {
  last_stamp_ = std::max(now, last_stamp_ + 1us);
  return clock_.MakeTiming(last_stamp_);
}

}  // namespace localemix
