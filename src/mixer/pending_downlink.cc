#include "mixer/pending_downlink.h"

namespace localemix {
namespace {

// Upper bounds of the encoded sizes.
constexpr size_t kMaxEntrySize = 32;
constexpr size_t kManifestPartOverhead = 12;
constexpr size_t kLengthPrefixGrowth = 1;

constexpr size_t kMaxPartEntriesSize = kMaxPacketBodySize - kManifestPartOverhead;

// Encodes a prefix of `entries` that fits into `buffer`, and removes it from `entries`.
ByteView TakeEntries(std::span<const ManifestEntry>& entries, MutableByteView buffer) {
  Writer writer(buffer);
  for (; !entries.empty() && writer.GetSize() + kMaxEntrySize <= buffer.size();
       entries = entries.subspan(1)) {
    writer.Write(entries.front());
  }
  return buffer.first(writer.GetSize());
}

template <typename Body>
ByteView SealBody(PacketSealer& sealer, const Body& body, DatagramBuffer& datagram) {
  DatagramBuffer plaintext;
  return sealer.SealPacket(SerializeTo(body, plaintext).value(), datagram);
}

void SendManifestParts(PendingDownlink& packet, DatagramSink& sink) {
  Emission& emission = *packet.downlink.emission;
  std::span<const ManifestEntry> entries = packet.manifest;
  for (const ManifestEntry& entry : entries)
    emission.manifest->digest += DigestManifestEntry(entry);
  std::array<uint8_t, kMaxPartEntriesSize> entry_buffer;
  DatagramBuffer datagram;
  while (!entries.empty()) {
    const ManifestPart part{emission.fencing_token, emission.mix_sequence,
                            TakeEntries(entries, entry_buffer)};
    sink.SendBefore(packet.destination, SealBody(packet.manifest_sealer, part, datagram),
                    packet.deadline);
  }
}

// Puts the manifest's entries into the packet, using `buffer`, or else sends them ahead of it.
void AttachManifest(PendingDownlink& packet, MutableByteView buffer, DatagramSink& sink) {
  const size_t free_size =
      kMaxPacketBodySize - GetSerializedSize(packet.downlink) - kLengthPrefixGrowth;
  std::span<const ManifestEntry> remaining = packet.manifest;
  const ByteView entries = TakeEntries(remaining, buffer.first(free_size));
  if (!remaining.empty()) return SendManifestParts(packet, sink);
  packet.downlink.emission->manifest->entries = entries;
}

}  // namespace

size_t CountManifestParts(size_t entry_count) {
  return entry_count / (kMaxPartEntriesSize / kMaxEntrySize) + 1;
}

size_t SendPendingDownlink(PendingDownlink& packet, DatagramSink& sink) {
  DatagramBuffer entry_buffer;
  packet.downlink.control.messages = packet.control_messages;
  if (packet.stream != nullptr && packet.downlink.emission->manifest)
    AttachManifest(packet, entry_buffer, sink);
  DatagramBuffer datagram;
  const ByteView sealed = SealBody(packet.sealer, packet.downlink, datagram);
  sink.SendBefore(packet.destination, sealed, packet.deadline);
  return sealed.size();
}

}  // namespace localemix
