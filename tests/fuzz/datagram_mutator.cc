#include "tests/fuzz/datagram_mutator.h"

#include "base/node.h"
#include "channels/channel_records.h"
#include "map/map_messages.h"
#include "map/reports.h"
#include "peer/peer_records.h"
#include "protocol/attachment_packets.h"
#include "protocol/control_messages.h"
#include "routing/subscription_records.h"
#include "tests/fuzz/field_mutator.h"

namespace localemix {
namespace {

// A step's target, modulo kTargetCount, is the packet, the alternative of a control message or a
// peer record, or the channel of a peer message.
constexpr size_t kTargetCount = 16;
constexpr size_t kPacketTarget = 0;
constexpr size_t kRawBytesTarget = 1;
constexpr size_t kFirstAlternativeTarget = 2;
constexpr size_t kFirstChannelTarget = 8;

template <typename T>
void AppendValue(Bytes& output, const T& value) {
  const Bytes bytes = Serialize(value);
  output.insert(output.end(), bytes.begin(), bytes.end());
}

class PacketEditor {
 public:
  explicit PacketEditor(std::span<DatagramMutator::Edit> edits) : edits_(edits) {}

  ByteView EditBody(PacketType type, ByteView body) {
    if (type == PacketType::kUplink) EditAttachmentPacket<Uplink, ClientMessage>(body);
    if (type == PacketType::kDownlink) EditAttachmentPacket<Downlink, MixerMessage>(body);
    if (type == PacketType::kChannelFrame)
      EditValues<ChannelPacket>(body, [&](auto& packet) { ApplyEdits(kPacketTarget, packet); });
    if (type == PacketType::kPeer) EditPeerPacket(body);
    ApplyEdits(kRawBytesTarget, body);
    return body;
  }

 private:
  template <typename T>
  void ApplyEdits(size_t target, T& message) {
    for (DatagramMutator::Edit& edit : edits_) {
      if (edit.remaining_count == 0 || edit.step.target % kTargetCount != target % kTargetCount) {
        continue;
      }
      --edit.remaining_count;
      mutator_.MutateMessage(message, edit.step);
    }
  }

  // Calls `edit` on each value that is encoded in `bytes`.
  template <typename T, typename Function>
  void EditValues(ByteView& bytes, const Function& edit) {
    Bytes output;
    for (Reader reader(bytes); !reader.GetRemainder().empty();) {
      T value{};
      if (!reader.Read(value)) return;  // A segment of a longer message.
      edit(value);
      AppendValue(output, value);
    }
    bytes = mutator_.StoreBytes(std::move(output));
  }

  template <typename Packet, typename Message>
  void EditAttachmentPacket(ByteView& body) {
    EditValues<Packet>(body, [&](Packet& packet) {
      EditValues<Message>(packet.control.messages, [&](Message& message) {
        ApplyEdits(kFirstAlternativeTarget + message.index(), message);
      });
      // The packet has the most fields, so it takes the remaining targets too.
      constexpr size_t kFirstFreeTarget = kFirstAlternativeTarget + std::variant_size_v<Message>;
      for (size_t target = kFirstFreeTarget; target <= kTargetCount; ++target) {
        ApplyEdits(target, packet);
      }
    });
  }

  void EditPeerPacket(ByteView& body) {
    Reader reader(body);
    PathState path;
    if (!reader.Read(path)) return;
    ApplyEdits(kPacketTarget, path);
    ByteView records = reader.GetRemainder();
    EditValues<PeerRecord>(records, [&](PeerRecord& record) {
      if (auto* message = std::get_if<MessageRecord>(&record)) {
        EditPeerMessage(message->channel, message->message);
      } else if (auto* stream_record = std::get_if<StreamRecord>(&record)) {
        EditStreamRecord(*stream_record);
      } else if (auto* routed = std::get_if<RoutedRecord>(&record)) {
        EditStreamRecord(routed->record);
      }
      ApplyEdits(kFirstAlternativeTarget + record.index(), record);
    });
    Bytes output = Serialize(path);
    output.insert(output.end(), records.begin(), records.end());
    body = mutator_.StoreBytes(std::move(output));
  }

  void EditStreamRecord(StreamRecord& record) {
    auto* segment = std::get_if<SegmentRecord>(&record);
    if (segment == nullptr) return;
    EditValues<ByteView>(segment->data,
                         [&](ByteView& message) { EditPeerMessage(segment->channel, message); });
  }

  void EditPeerMessage(PeerChannel channel, ByteView& bytes) {
    const auto edit = [&](auto& message) {
      this->ApplyEdits(kFirstChannelTarget + ToInteger(channel), message);
    };
    if (channel == PeerChannel::kSubscription) return EditValues<SubscriptionRecord>(bytes, edit);
    if (channel == PeerChannel::kLease) return EditValues<Release>(bytes, edit);
    if (channel == PeerChannel::kMap) return EditValues<MapMessage>(bytes, edit);
    if (channel == PeerChannel::kReport) return EditValues<Report>(bytes, edit);
    if (channel == PeerChannel::kChannelVoice) return EditValues<ChannelVoice>(bytes, edit);
    if (channel == PeerChannel::kChannelControl) return EditValues<ChannelRecord>(bytes, edit);
    edit(bytes);
  }

  std::span<DatagramMutator::Edit> edits_;
  FieldMutator mutator_;
};

}  // namespace

Bytes DatagramMutator::MutateDatagram(ByteView datagram) {
  const std::optional<PacketType> type = PeekPacketType(datagram);
  LOCALEMIX_CHECK(type);
  const std::optional<PeerHeader> peer_header = PeekPeerHeader(datagram);
  const size_t header_size = peer_header ? 1 + GetSerializedSize(*peer_header) : kPacketHeaderSize;
  PacketEditor editor(edits_);
  const ByteView body = editor.EditBody(
      *type, datagram.first(datagram.size() - kAuthenticationTagSize).subspan(header_size));
  Bytes bytes(datagram.begin(), datagram.begin() + header_size);
  bytes.insert(bytes.end(), body.begin(), body.end());
  bytes.resize(std::min(bytes.size() + kAuthenticationTagSize, kMaxDatagramSize));
  return bytes;
}

}  // namespace localemix
