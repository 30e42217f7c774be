#include "testbed/stale_delta_injector.h"

#include <algorithm>

#include "base/serialization.h"
#include "map/map_messages.h"
#include "peer/peer_records.h"

namespace localemix {

ByteView StaleDeltaInjector::RewritePacket(const PeerHeader& header, ByteView datagram) {
  const auto entry = std::ranges::find(peer_keys_.keys, header.key_id, &KeyEntry::id);
  if (entry == peer_keys_.keys.end()) return datagram;
  const PacketKey key = DerivePacketKey(*entry, header);
  const ByteView header_bytes = datagram.first(GetHeaderSize(header));
  const ByteView ciphertext = datagram.subspan(header_bytes.size());
  body_.resize(ciphertext.size() - kAuthenticationTagSize);
  if (!cipher_.Decrypt(key, header.packet_number, header_bytes, ciphertext, body_)) return datagram;

  PushHistory& history = histories_[header.destination];
  // Taken first, so that it arrives after the mixer has applied its successor.
  const Bytes stale_push = std::exchange(history.stale, {});
  RecordPushes(body_, history);
  if (stale_push.empty()) return datagram;
  const Bytes record = Serialize(PeerRecord(MessageRecord{PeerChannel::kMap, stale_push}));
  if (datagram.size() + record.size() > kMaxDatagramSize) return datagram;

  body_.insert(body_.end(), record.begin(), record.end());
  packet_.assign(header_bytes.begin(), header_bytes.end());
  packet_.resize(datagram.size() + record.size());
  cipher_.Encrypt(key, header.packet_number, header_bytes, body_,
                  MutableByteView(packet_).subspan(header_bytes.size()));
  return packet_;
}

void StaleDeltaInjector::RecordPushes(ByteView body, PushHistory& history) {
  Reader reader(body);
  PathState preamble;
  if (!reader.Read(preamble)) return;
  for (PeerRecord record; reader.Read(record);) {
    const auto* segment = std::get_if<SegmentRecord>(std::get_if<StreamRecord>(&record));
    if (segment == nullptr || segment->channel != PeerChannel::kMap || segment->is_retransmission)
      continue;
    Reader messages(segment->data);
    for (ByteView bytes; messages.Read(bytes);) {
      MapMessage message;
      if (Deserialize(bytes, message) && std::holds_alternative<DeltaPush>(message))
        history.stale = std::exchange(history.newest, Bytes(bytes.begin(), bytes.end()));
    }
  }
}

}  // namespace localemix
