#include "mixer/client_link.h"

#include <algorithm>

namespace localemix {
namespace {

// Upper bounds of the encoded sizes.
constexpr size_t kMaxEntrySize = 32;
constexpr size_t kManifestPartOverhead = 12;
constexpr size_t kLengthPrefixGrowth = 1;

// Encodes a prefix of `entries` that fits into `buffer`, and removes it from `entries`.
ByteView TakeEntries(std::span<const ManifestEntry>& entries, MutableByteView buffer) {
  Writer writer(buffer);
  for (; !entries.empty() && writer.GetSize() + kMaxEntrySize <= buffer.size();
       entries = entries.subspan(1)) {
    writer.Write(entries.front());
  }
  return buffer.first(writer.GetSize());
}

}  // namespace

tl::expected<void, PacketError> ClientLink::OpenUplink(ByteView datagram, DatagramBuffer& buffer,
                                                       Uplink& uplink) {
  const auto body = channel_.OpenPacket(datagram, buffer);
  if (!body) return tl::unexpected(body.error());
  if (!Deserialize(*body, uplink) || !IsValidPosition(uplink.pose.position) ||
      !IsValidPosition(uplink.pose.velocity) ||
      (uplink.voice &&
       (uplink.voice->payload.empty() || uplink.voice->payload.size() > kMaxVoicePayloadSize))) {
    return tl::unexpected(PacketError::kMalformed);
  }
  return {};
}

bool ClientLink::ReceiveTiming(TimePoint arrival, const Uplink& uplink) {
  const bool is_newest = uplink.timing.stamp > clock_.GetNewestStamp();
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
  sink.Send(source, SealBody(PacketType::kDownlink, challenge, datagram));
}

void ClientLink::SendDownlink(TimePoint now, Downlink& downlink,
                              std::span<const ManifestEntry> manifest, TimePoint deadline,
                              DatagramSink& sink) {
  downlink.timing = MakeTiming(now);
  if (downlink.emission && downlink.emission->mix) downlink.emission->mix->lag += last_stamp_ - now;

  DatagramBuffer entry_buffer;
  if (downlink.emission && downlink.emission->manifest) {
    downlink.emission->manifest->entry_count = manifest.size();
    const size_t free_size = kMaxPacketBodySize - GetSerializedSize(downlink) - kLengthPrefixGrowth;
    std::span<const ManifestEntry> remaining = manifest;
    const ByteView entries = TakeEntries(remaining, MutableByteView(entry_buffer).first(free_size));
    if (remaining.empty()) {
      downlink.emission->manifest->entries = entries;
    } else {
      SendManifestParts(*downlink.emission, manifest, sink);
    }
  }
  DatagramBuffer datagram;
  sink.SendBefore(address_, SealBody(PacketType::kDownlink, downlink, datagram), deadline);
}

LinkTiming ClientLink::MakeTiming(TimePoint now) {
  last_stamp_ = std::max(now, last_stamp_ + 1us);
  return clock_.MakeTiming(last_stamp_);
}

void ClientLink::SendManifestParts(Emission& emission, std::span<const ManifestEntry> manifest,
                                   DatagramSink& sink) {
  for (const ManifestEntry& entry : manifest)
    emission.manifest->digest += DigestManifestEntry(entry);
  DatagramBuffer entry_buffer;
  DatagramBuffer datagram;
  while (!manifest.empty()) {
    const ManifestPart part{
        emission.fencing_token, emission.mix_sequence,
        TakeEntries(
            manifest,
            MutableByteView(entry_buffer).first(kMaxPacketBodySize - kManifestPartOverhead))};
    sink.Send(address_, SealBody(PacketType::kManifest, part, datagram));
  }
}

template <typename Body>
ByteView ClientLink::SealBody(PacketType type, const Body& body, DatagramBuffer& datagram) {
  DatagramBuffer plaintext;
  return channel_.SealPacket(type, SerializeTo(body, plaintext).value(), datagram);
}

}  // namespace localemix
