#include "map/map_channel.h"

#include <map>

namespace localemix {
namespace {

// At 2 Mbit/s, a part arrives well within a follower's fetch timeout.
constexpr size_t kMaxPartSize = 512 << 10;
// Several times the size of a map with every table at its limit and the most receipts that the
// commit rate allows.
constexpr size_t kMaxMessageSize = size_t{1} << 30;

class MapMessageReceiver {
 public:
  MapMessageReceiver(const PeerNetwork& network, MapMessageHandler handler)
      : network_(network), handler_(std::move(handler)) {}

  void operator()(TimePoint arrival, NodeId sender, ByteView bytes) {
    MapMessage message;
    if (!Deserialize(bytes, message)) return;
    handler_(arrival, sender, message);
    std::erase_if(partial_messages_, [&](const auto& entry) {
      return entry.first != sender && network_.GetStatus(entry.first) == PeerStatus::kFailed;
    });
    const auto* part = std::get_if<MessagePart>(&message);
    if (part == nullptr) return;
    const Bytes whole_message = AppendPart(sender, *part);
    if (Deserialize(whole_message, message)) handler_(arrival, sender, message);
  }

 private:
  // Returns the message once it is complete, and otherwise no bytes.
  Bytes AppendPart(NodeId sender, const MessagePart& part) {
    Bytes& received = partial_messages_[sender];
    if (part.offset == 0) received.clear();
    if (part.offset != received.size() || part.offset > kMaxMessageSize) {
      partial_messages_.erase(sender);
      return {};
    }
    received.insert(received.end(), part.bytes.begin(), part.bytes.end());
    return part.is_last ? std::move(partial_messages_.extract(sender).mapped()) : Bytes();
  }

  const PeerNetwork& network_;
  MapMessageHandler handler_;
  std::map<NodeId, Bytes> partial_messages_;
};

}  // namespace

void SetMapMessageHandler(PeerNetwork& network, MapMessageHandler handler) {
  network.SetHandler(PeerChannel::kMap, MapMessageReceiver(network, std::move(handler)));
}

void SendMapMessage(PeerNetwork& network, NodeId destination, ByteView message) {
  if (message.size() <= kMaxPartSize) {
    return network.SendReliableMessage(destination, PeerChannel::kMap, message);
  }
  for (size_t offset = 0; offset < message.size(); offset += kMaxPartSize) {
    const size_t size = std::min(kMaxPartSize, message.size() - offset);
    const MapMessage part =
        MessagePart{offset, offset + size == message.size(), message.subspan(offset, size)};
    network.SendReliableMessage(destination, PeerChannel::kMap, Serialize(part));
  }
}

}  // namespace localemix
