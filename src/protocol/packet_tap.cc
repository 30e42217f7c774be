#include "protocol/packet_tap.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/serialization.h"

namespace localemix {
namespace {

bool DecodeBody(ByteView body, TappedPacket& packet) {
  switch (packet.header.type) {
    case PacketType::kUplink:
      return Deserialize(body, packet.body.emplace<Uplink>());
    case PacketType::kDownlink:
      return Deserialize(body, packet.body.emplace<Downlink>());
    case PacketType::kChannelFrame:
      return Deserialize(body, packet.body.emplace<ChannelPacket>());
    default:
      return Deserialize(body, packet.body.emplace<ManifestPart>());
  }
}

// Follows the serialized fields, so that it covers any field that a message gains.
template <typename T>
void AppendPlayerIds(const T& value, std::vector<PlayerId>& ids) {
  if constexpr (std::is_same_v<T, PlayerId>) {
    ids.push_back(value);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) AppendPlayerIds(element, ids);
  } else if constexpr (requires { value.TieFields(); }) {
    std::apply([&](const auto&... fields) { (AppendPlayerIds(fields, ids), ...); },
               value.TieFields());
    if constexpr (requires { value.TieOptionalFields(); }) {
      std::apply([&](const auto&... fields) { (AppendPlayerIds(fields, ids), ...); },
                 value.TieOptionalFields());
    }
  } else if constexpr (requires { value.has_value(); }) {
    if (value) AppendPlayerIds(*value, ids);
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    std::visit([&](const auto& alternative) { AppendPlayerIds(alternative, ids); }, value);
  }
}

}  // namespace

std::vector<MixerMessage> DecodeControlMessages(const Downlink& downlink) {
  std::vector<MixerMessage> messages;
  Reader reader(downlink.control.messages);
  while (!reader.GetRemainder().empty()) {
    MixerMessage message;
    if (!reader.Read(message)) break;
    messages.push_back(std::move(message));
  }
  return messages;
}

std::vector<PlayerId> ListNamedPlayers(const TappedPacket& packet) {
  std::vector<PlayerId> ids;
  AppendPlayerIds(packet.body, ids);
  if (const auto* downlink = std::get_if<Downlink>(&packet.body))
    AppendPlayerIds(DecodeControlMessages(*downlink), ids);
  return ids;
}

std::optional<TappedPacket> PacketTap::DecodeDatagram(ByteView datagram, DatagramBuffer& buffer) {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  if (!header || header->type == PacketType::kHello) return std::nullopt;
  if (header->type == PacketType::kHelloReply) {
    const auto reply = OpenHelloReply(session_key_, datagram);
    if (!reply) return std::nullopt;
    if (reply->attachment_id) AddAttachment(header->connection_id, *reply);
    return TappedPacket{*header, reply->mixer_id, reply->site, *reply};
  }

  // A repeated Hello can create several attachments with one connection ID.
  for (auto position = attachments_.begin(); position != attachments_.end(); ++position) {
    const Attachment& attachment = *position;
    if (attachment.connection_id != header->connection_id) continue;
    const PacketKey& key =
        header->type == PacketType::kUplink ? attachment.uplink_key : attachment.downlink_key;
    const auto body = DecryptPacket(*cipher_, key, *header, datagram, buffer);
    if (!body) continue;
    TappedPacket packet{*header, attachment.mixer_id, attachment.site};
    if (!DecodeBody(*body, packet)) continue;
    std::rotate(attachments_.begin(), position, position + 1);
    return packet;
  }
  return std::nullopt;
}

void PacketTap::PrefetchState() const {
  constexpr size_t kUsualCount = 3;
  PrefetchBytes(attachments_.data(),
                std::min(attachments_.size(), kUsualCount) * sizeof(Attachment));
}

void PacketTap::AddAttachment(ConnectionId connection_id, const HelloReply& reply) {
  const AttachmentId attachment_id = *reply.attachment_id;
  std::erase_if(attachments_, [&](const Attachment& attachment) {
    return attachment.connection_id == connection_id && attachment.attachment_id == attachment_id;
  });
  if (attachments_.size() == kMaxAttachments) attachments_.pop_back();
  const auto derive_key = [&](Endpoint sender) {
    return DeriveAttachmentKey(session_key_, sender, connection_id, attachment_id, reply.suite);
  };
  attachments_.insert(attachments_.begin(),
                      {connection_id, attachment_id, reply.mixer_id, reply.site,
                       derive_key(Endpoint::kClient), derive_key(Endpoint::kMixer)});
}

}  // namespace localemix
