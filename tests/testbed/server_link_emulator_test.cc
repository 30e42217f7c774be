#include "testbed/server_link_emulator.h"

#include <gmock/gmock.h>

#include "map/map_messages.h"
#include "peer/peer_records.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ServerLinkEmulatorTest : public testing::Test, private LinkSink {
 protected:
  // `source` transmits a packet of `sender` to mixer 3. It pushes a delta of one byte, the epoch.
  void SendPacket(uint32_t source, uint32_t sender, uint64_t epoch) {
    const PeerHeader header{.sender = NodeId{sender},
                            .destination = NodeId{3},
                            .epoch = Epoch{epoch},
                            .key_id = 1,
                            .sender_session = SessionId{1},
                            .packet_number = epoch};
    Bytes header_bytes = Serialize(header);
    header_bytes.insert(header_bytes.begin(), kPeerFirstByte);
    const Bytes delta = {static_cast<uint8_t>(epoch)};
    const Bytes stream = Serialize(Serialize(MapMessage(DeltaPush{.delta = delta})));
    Bytes body = Serialize(PathState{});
    std::ranges::copy(Serialize(PeerRecord(StreamRecord(
                          SegmentRecord{.channel = PeerChannel::kMap, .data = stream}))),
                      std::back_inserter(body));
    Bytes data = header_bytes;
    data.resize(data.size() + body.size() + kAuthenticationTagSize);
    GetDefaultCipher().Encrypt(DerivePacketKey(keys_.keys[0], header), header.packet_number,
                               header_bytes, body,
                               MutableByteView(data).subspan(header_bytes.size()));
    packet_size_ = data.size();
    time_ += 1s;
    emulator_.TransmitDatagram({time_, EndpointId{source}, EndpointId{3}, data}, conditions_,
                               *this);
  }

  std::vector<uint64_t> ListEpochs(EpochEvidenceKind kind) const {
    std::vector<uint64_t> epochs;
    for (const EpochEvent& event : MergeEpochEvents(emulator_.GetCitations())) {
      if (event.kind == kind) epochs.push_back(ToInteger(event.epoch));
    }
    return epochs;
  }

  void ForwardDatagram(const LinkDatagram& datagram) override {
    const PeerHeader header = PeekPeerHeader(datagram.data).value();
    const size_t header_size = GetHeaderSize(header);
    Bytes body(datagram.data.size() - header_size - kAuthenticationTagSize);
    ASSERT_TRUE(GetDefaultCipher().Decrypt(DerivePacketKey(keys_.keys[0], header),
                                           header.packet_number, datagram.data.first(header_size),
                                           datagram.data.subspan(header_size), body));
    Reader reader(body);
    PathState preamble;
    ASSERT_TRUE(reader.Read(preamble));
    for (PeerRecord record; reader.Read(record);) {
      MapMessage message;
      const auto* injected = std::get_if<MessageRecord>(&record);
      if (injected != nullptr && Deserialize(injected->message, message)) {
        stale_epochs_by_packet_[header.packet_number] = std::get<DeltaPush>(message).delta[0];
      }
    }
    delays_.push_back(datagram.time - time_);
  }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan({Fault{.action = FaultAction::kHeal}});
  NetworkConditions conditions_{*plan_};
  KeyRing keys_{{KeyEntry{.id = 1}}};
  ServerLinkEmulator emulator_{*plan_, keys_, GetDefaultCipher(), 1};
  Duration time_{};
  size_t packet_size_ = 0;
  std::map<uint64_t, int> stale_epochs_by_packet_;
  std::vector<Duration> delays_;
};

TEST_F(ServerLinkEmulatorTest, DelaysByTheMatrixAndCountsBytesBetweenSites) {
  SendPacket(1, 1, 5);
  SendPacket(4, 4, 5);
  EXPECT_THAT(delays_, ElementsAre(30ms, 500us));
  EXPECT_EQ(emulator_.GetInterSiteBytes(), packet_size_);
}

TEST_F(ServerLinkEmulatorTest, RecordsARegressionButNoRelayedOrEmptyCitation) {
  for (const uint64_t epoch : {5, 5, 0, 4, 6}) SendPacket(1, 1, epoch);
  SendPacket(1, 2, 3);
  EXPECT_THAT(ListEpochs(EpochEvidenceKind::kActed), ElementsAre(4));
  EXPECT_THAT(ListEpochs(EpochEvidenceKind::kSeen), ElementsAre(5, 6));
}

TEST_F(ServerLinkEmulatorTest, DeliversStaleDeltasInFreshPackets) {
  for (const uint64_t epoch : {5, 6, 7, 8}) SendPacket(7, 7, epoch);
  EXPECT_THAT(stale_epochs_by_packet_, ElementsAre(Pair(7, 5), Pair(8, 6)));
  EXPECT_EQ(delays_.size(), 4U);
}

TEST_F(ServerLinkEmulatorTest, RecordsTheDropsOfLoseButNotOfIsolate) {
  for (const FaultAction action : {FaultAction::kIsolate, FaultAction::kLose, FaultAction::kHeal}) {
    conditions_.ApplyNodeFault(NodeId{3}, {.action = action, .percent = 100});
    SendPacket(1, 1, 5);
  }
  ASSERT_EQ(emulator_.GetDrops().size(), 1U);
  EXPECT_EQ(emulator_.GetDrops()[0].time, 2s);
}

}  // namespace
}  // namespace localemix
