#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// A client that sends single probes to one mixer.
class ProbeTest : public ClusterTest, private Node {
 protected:
  static constexpr NodeId kMixerId{1};

  ProbeTest() {
    interleaving_.migration_interval = 1h;
    StartMixer(kMixerId);
    for (int count = 0; count < 6; ++count) AddPlayer({});  // They activate further cores.
    WaitUntilSettled();
    network_.AddNode(address_, *this);
  }

  std::optional<HelloReply> SendProbe(HelloKind kind) {
    DatagramBuffer buffer;
    network_.GetSink(address_).Send(
        GetAddress(kMixerId),
        SealHello(token_.ticket, token_.session_key, ConnectionId{kProbeConnectionBit}, ++salt_,
                  {.login_started_at = kStartTime, .kind = kind}, buffer));
    reply_.reset();
    RunFor(30ms);
    return reply_;
  }

  const PlayerId player_id_{777};

 private:
  void ReceiveDatagram(TimePoint /*arrival*/, const Address& /*source*/,
                       ByteView datagram) override {
    reply_ = OpenHelloReply(token_.session_key, datagram).value();
  }
  TimePoint Poll(TimePoint /*now*/) override { return kDistantFuture; }

  ConnectToken token_ = MakeClientConfig({.player_id = player_id_}).token;
  Address address_ = AddAddress(0);
  uint64_t salt_ = 0;
  std::optional<HelloReply> reply_;
};

TEST_F(ProbeTest, OnlyAnEvictionProbeWaitsForALockedControl) {
  InterleavedMixer& mixer = GetMixer(kMixerId);
  mixer.StallCore(kFirstCore, 2 * kSlotDuration);  // So another core runs the task.
  bool is_finished = false;
  mixer.PostControlTask([&] {
    for (const HelloKind kind :
         {HelloKind::kDelayProbe, HelloKind::kSearchProbe, HelloKind::kLoginProbe})
      EXPECT_EQ(SendProbe(kind).value_or(HelloReply{}).mixer_id, kMixerId);
    EXPECT_FALSE(SendProbe(HelloKind::kEvictionProbe));
    is_finished = true;
  });
  ASSERT_TRUE(network_.RunUntil([&] { return is_finished; }, 1s));
}

TEST_F(ProbeTest, BannedPlayersProbeIsRefused) {
  EXPECT_EQ(SendProbe(HelloKind::kDelayProbe).value().refusal, DisconnectReason::kNone);
  SubmitCommand(UpdateSanction{.player_id = player_id_, .is_banned = true});
  RunFor(1s);
  EXPECT_EQ(SendProbe(HelloKind::kDelayProbe).value().refusal, DisconnectReason::kBanned);
}

}  // namespace
}  // namespace localemix
