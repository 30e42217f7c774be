#include "testbed/server_link_emulator.h"

#include <gmock/gmock.h>

#include "peer/peer_packet.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using testing::ElementsAre;

class ServerLinkEmulatorTest : public testing::Test, private LinkSink {
 protected:
  // `source` transmits a packet of `sender` to mixer 3.
  void SendPacket(uint32_t source, uint32_t sender, uint64_t epoch) {
    Bytes data = Serialize(PeerHeader{.sender = NodeId{sender},
                                      .destination = NodeId{3},
                                      .epoch = Epoch{epoch},
                                      .sender_session = SessionId{1}});
    data.insert(data.begin(), kPeerFirstByte);
    data.resize(100);
    time_ += 1s;
    emulator_.TransmitDatagram({time_, EndpointId{source}, EndpointId{3}, data},
                               NetworkConditions(*plan_), *this);
  }

  std::vector<uint64_t> ListEpochs(EpochEvidenceKind kind) const {
    std::vector<uint64_t> epochs;
    for (const EpochEvent& event : MergeEpochEvents(emulator_.GetCitations())) {
      if (event.kind == kind) epochs.push_back(ToInteger(event.epoch));
    }
    return epochs;
  }

  void ForwardDatagram(const LinkDatagram& datagram) override {
    delivered_epochs_.push_back(ToInteger(PeekPeerHeader(datagram.data).value().epoch));
    delays_.push_back(datagram.time - time_);
  }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan({Fault{.action = FaultAction::kHeal}});
  ServerLinkEmulator emulator_{*plan_, 1};
  Duration time_{};
  std::vector<uint64_t> delivered_epochs_;
  std::vector<Duration> delays_;
};

TEST_F(ServerLinkEmulatorTest, DelaysByTheMatrixAndCountsBytesBetweenSites) {
  SendPacket(1, 1, 5);
  SendPacket(4, 4, 5);
  EXPECT_THAT(delays_, ElementsAre(30ms, 500us));
  EXPECT_EQ(emulator_.GetInterSiteBytes(), 100U);
}

TEST_F(ServerLinkEmulatorTest, RecordsARegressionButNoRelayedOrEmptyCitation) {
  for (const uint64_t epoch : {5, 5, 0, 4, 6}) SendPacket(1, 1, epoch);
  SendPacket(1, 2, 3);
  EXPECT_THAT(ListEpochs(EpochEvidenceKind::kActed), ElementsAre(5, 4, 6));
  EXPECT_THAT(ListEpochs(EpochEvidenceKind::kSeen), ElementsAre(5, 6));
}

TEST_F(ServerLinkEmulatorTest, ReplaysAControllersStalePackets) {
  for (const uint64_t epoch : {5, 6, 7, 8}) SendPacket(7, 7, epoch);
  EXPECT_THAT(delivered_epochs_, ElementsAre(5, 6, 7, 5, 8, 6));
}

}  // namespace
}  // namespace localemix
