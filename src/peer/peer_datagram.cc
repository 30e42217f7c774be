#include "peer/peer_datagram.h"

#include "base/serialization.h"

namespace localemix {

PeerPackets SplitPeerDatagram(ByteView datagram) {
  Reader reader(datagram);
  if (auto prefix = kCoalescedPrefix; !reader.Read(prefix) || prefix != kCoalescedPrefix)
    return {datagram};
  PeerPackets packets;
  for (ByteView packet; !reader.GetRemainder().empty(); packets.push_back(packet)) {
    if (packets.full() || !reader.Read(packet)) return {};
  }
  return packets;
}

ByteView TakePeerDatagram(std::span<const ByteView>& packets, DatagramBuffer& buffer) {
  size_t count = 1;
  size_t size = kCoalescedPrefix.size() + GetSerializedSize(packets.front());
  for (; count < std::min(packets.size(), PeerPackets::max_size()); ++count) {
    size += GetSerializedSize(packets[count]);
    if (size > buffer.size()) break;
  }
  const std::span<const ByteView> taken = packets.first(count);
  packets = packets.subspan(count);
  if (count == 1) return taken.front();
  Writer writer(buffer);
  writer.Write(kCoalescedPrefix);
  for (const ByteView packet : taken) writer.Write(packet);
  return ByteView(buffer).first(writer.GetSize());
}

}  // namespace localemix
