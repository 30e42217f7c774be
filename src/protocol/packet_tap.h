#pragma once

#include <variant>
#include <vector>

#include "protocol/attachment_packets.h"
#include "protocol/control_messages.h"
#include "protocol/handshake.h"

namespace localemix {

struct TappedPacket {
  PacketHeader header;
  NodeId mixer_id{};  // The sender of the packet, or for an Uplink its destination.
  SiteId site{};
  std::variant<HelloReply, Uplink, Downlink, ManifestPart, ChannelPacket> body;
};

// Returns every player ID in a mixer's packet, its control messages included. It leaves out the
// manifest, which belongs to the mix, and what is signed or sealed.
std::vector<PlayerId> ListNamedPlayers(const TappedPacket& packet);

// Returns the control messages of `downlink`, repeated ones included.
std::vector<MixerMessage> DecodeControlMessages(const Downlink& downlink);

// A passive decoder of one client's datagrams in both directions. It learns each attachment from
// its HelloReply, so it must see every kHelloReply; it may skip any other datagram. It has no
// replay check: duplicates and any order are decoded.
class PacketTap {
 public:
  PacketTap(const Cipher& cipher, const Key& session_key)
      : cipher_(&cipher), session_key_(session_key) {}

  // The views in the result point into `buffer`. Returns nullopt for a kHello, and for a datagram
  // that is malformed, forged or from an unknown attachment.
  std::optional<TappedPacket> DecodeDatagram(ByteView datagram, DatagramBuffer& buffer);
  // Starts loading the keys of the attachments that are in use.
  void PrefetchState() const;

 private:
  // Above this, the least recently used one is forgotten.
  static constexpr size_t kMaxAttachments = 64;

  struct Attachment {
    ConnectionId connection_id{};
    AttachmentId attachment_id{};
    NodeId mixer_id{};
    SiteId site{};
    PacketKey uplink_key;
    PacketKey downlink_key;
  };

  void AddAttachment(ConnectionId connection_id, const HelloReply& reply);

  const Cipher* cipher_;
  Key session_key_;
  std::vector<Attachment> attachments_;  // The most recently used is first.
};

}  // namespace localemix
