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
  return {};
}

bool ClientLink::ReceiveTiming(TimePoint arrival, const Uplink& uplink) {
  const auto distance = static_cast<int64_t>(packet_number_ - newest_packet_number_);
  newest_packet_number_ = std::max(newest_packet_number_, packet_number_);
  // A longer gap is an outage, against which repeats do not help.
  if (distance <= 2) uplink_gaps_.AddPacket(arrival, packet_number_, distance);
  const bool is_newest = uplink.timing.stamp > clock_.GetNewestStamp();
  // After a gap, the client needs a prompt answer, or it fails over.
  const bool is_quiet =
      uplink.is_quiet &&
      arrival < clock_.GetNewestArrival() + kQuietKeepaliveInterval + kKeepaliveInterval;
  if (is_newest) keepalive_interval_ = is_quiet ? kQuietKeepaliveInterval : kKeepaliveInterval;
  clock_.CountPacket(distance);
  clock_.ReceiveTiming(arrival, uplink.timing);
  return is_newest;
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
