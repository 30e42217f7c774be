#include "tests/support/control_plane.h"

namespace localemix {
namespace {

constexpr NodeId kMixer{20};  // In a site without a controller.
constexpr PlayerId kPlayer{7};
const UpdateSanction kMute{.player_id = kPlayer, .is_muted = true};

class ReplicationTest : public testing::Test, public ControlPlane {
 protected:
  ReplicationTest()
      : ControlPlane({.mixers_per_site = 4,
                      .inter_site_link = {.delay = 150ms},
                      .store_round_trip = 300ms}) {}

  void SetUp() override {
    ASSERT_TRUE(WaitForConvergence());
    network.RunFor(2s);
  }

  const MapFollower& GetFollower() { return mixers.at(kMixer)->follower; }

  void SendToMixer(const MapMessage& message) {
    mixers[NodeId{19}]->network.SendReliableMessage(kMixer, PeerChannel::kMap, Serialize(message));
  }
};

TEST_F(ReplicationTest, SanctionReachesEveryMixerWithinOneSecondOfTheRequest) {
  GetLeader().SubmitCommand(kMute, [](const CommandResult&) {});
  network.RunFor(1s);
  for (const auto& [id, mixer] : mixers) {
    EXPECT_TRUE(mixer->follower.GetMap().GetSanction(kPlayer).is_muted);
  }
}

TEST_F(ReplicationTest, NewEpochIsCitableOnlyFromThePollAfterItsArrival) {
  const Epoch epoch = GetFollower().GetMap().GetEpoch();
  GetLeader().SubmitCommand(kMute, [](const CommandResult&) {});
  bool has_cited_new_epoch = false;
  network.SetObserver([&](const Address&, const Address&, ByteView datagram) {
    for (const ByteView packet : SplitPeerDatagram(datagram)) {
      const auto header = PeekPeerHeader(packet);
      if (header && header->sender == kMixer && header->epoch > epoch &&
          !std::exchange(has_cited_new_epoch, true)) {
        EXPECT_TRUE(GetFollower().IsCurrent());
        EXPECT_FALSE(GetFollower().IsCitable());
      }
    }
  });
  network.RunFor(2s);
  EXPECT_TRUE(has_cited_new_epoch);
  EXPECT_TRUE(GetFollower().IsCitable());
}

TEST_F(ReplicationTest, LargeDeltaCrossesToEachSiteOnce) {
  const uint64_t initial_bytes = GetLeader().GetStatus().peers.inter_site_bytes;
  for (uint64_t id = 1; id <= 4000; ++id) {
    GetLeader().SubmitCommand(UpdateSanction{PlayerId{HashInteger(id)}, true},
                              [](const CommandResult&) {});
  }
  ASSERT_TRUE(RunCommand(kMute));
  ASSERT_TRUE(WaitForConvergence(250ms));
  const size_t delta_size = database.records.rbegin()->second.size();
  EXPECT_LT(GetLeader().GetStatus().peers.inter_site_bytes - initial_bytes, 6 * delta_size);
}

TEST_F(ReplicationTest, WipedMixerWaitsForALinearizableRead) {
  database.has_quorum = false;
  disks[kMixer].epoch = kNoEpoch;
  StartNode(kMixer);
  network.RunFor(5s);
  EXPECT_FALSE(GetFollower().HasCaughtUp());

  database.has_quorum = true;
  EXPECT_TRUE(WaitForConvergence(2s));
  EXPECT_EQ(disks[kMixer].epoch, database.epoch);
}

TEST_F(ReplicationTest, WipedMixerDoesNotTrustAStaleController) {
  const NodeId stale_controller = FindFollower();
  controllers[stale_controller]->store.SetReachable(false);
  ASSERT_TRUE(RunCommand(kMute));
  ASSERT_TRUE(WaitForConvergence());
  for (const Member& member : initial_map.members) {
    if (member.id != stale_controller) KillNode(member.id);
  }
  disks[kMixer].epoch = kNoEpoch;
  StartNode(kMixer);
  network.RunFor(5s);
  EXPECT_EQ(GetFollower().GetMap().GetEpoch(), Epoch{1});
  EXPECT_FALSE(GetFollower().HasCaughtUp());
}

TEST_F(ReplicationTest, WipedMixersDoNotServeFromAPeersOldDisk) {
  KillNode(NodeId{1});
  ASSERT_TRUE(RunCommand(kMute));
  network.RunFor(1s);
  ASSERT_TRUE(GetFollower().GetMap().GetSanction(kPlayer).is_muted);
  for (const Member& member : initial_map.members) KillNode(member.id);
  network.RunFor(1s);  // Packets in flight cite the newer epoch.
  for (uint32_t id = 11; id <= 20; ++id) {
    disks[NodeId{id}] = {};
    StartNode(NodeId{id});
  }
  StartNode(NodeId{1});
  network.RunFor(5s);
  EXPECT_FALSE(GetFollower().GetMap().GetSanction(kPlayer).is_muted);
  EXPECT_FALSE(GetFollower().HasCaughtUp());
}

TEST_F(ReplicationTest, MixerIsNotCurrentBelowItsStoredEpoch) {
  disks[kMixer].epoch = Epoch{50};
  StartNode(kMixer);
  network.RunFor(5s);
  EXPECT_FALSE(GetFollower().IsCurrent());
  EXPECT_EQ(disks[kMixer].epoch, Epoch{50});
}

TEST_F(ReplicationTest, FullDiskDoesNotDelayTheMap) {
  disks[kMixer].is_full = true;
  ASSERT_TRUE(RunCommand(kMute));
  EXPECT_TRUE(WaitForConvergence(200ms));
}

TEST_F(ReplicationTest, IgnoresReplayedAndMalformedDeltas) {
  ASSERT_TRUE(RunCommand(kMute));
  const CommandResult unmuted = RunCommand(UpdateSanction{kPlayer, false});
  ASSERT_TRUE(WaitForConvergence());
  for (const auto& [epoch, record] : database.records) SendToMixer(DeltaPush{.delta = record});
  SendToMixer(DeltaPush{.delta = Bytes{kMapFormatVersion, 200}});
  network.RunFor(100ms);
  EXPECT_EQ(GetFollower().GetMap().GetVersion(), unmuted.value());
  EXPECT_TRUE(GetFollower().IsCurrent());
}

TEST_F(ReplicationTest, DivergedMixerReplacesItsMapWithASnapshot) {
  ASSERT_TRUE(RunCommand(kMute));
  const MapDelta wrong_delta = GetFollower().GetMap().MakeDelta({.policy = Policy::kCentral});
  SendToMixer(DeltaPush{.delta = EncodeDelta(wrong_delta)});
  network.RunFor(1s);
  ASSERT_EQ(GetFollower().GetMap().GetPolicy(), Policy::kCentral);

  ASSERT_TRUE(RunCommand(AddSite{"Lima"}));
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(GetFollower().GetMap().GetPolicy(), Policy::kDeadline);
}

TEST_F(ReplicationTest, StopsActingOnceANewerEpochIsCitedAndThenCatchesUp) {
  for (const int missed_epoch_count : {20, 300}) {  // Within and beyond the retained deltas.
    disconnected_nodes = {kMixer};
    for (int count = 0; count < missed_epoch_count; ++count) ASSERT_TRUE(RunCommand(kMute));
    disconnected_nodes.clear();
    EXPECT_TRUE(network.RunUntil([&] { return !GetFollower().IsCurrent(); }, 2s));
    EXPECT_TRUE(WaitForConvergence(2s));
    controllers[FindLeader()]->store.SetRoundTrip(1ms);
  }
}

TEST_F(ReplicationTest, FetchesFromAnotherMixerWhenNoControllerIsLeft) {
  disconnected_nodes = {kMixer};
  ASSERT_TRUE(RunCommand(kMute));
  network.RunFor(1s);
  while (!controllers.empty()) KillNode(controllers.begin()->first);
  disconnected_nodes.clear();
  network.RunFor(3s);
  EXPECT_TRUE(GetFollower().GetMap().GetSanction(kPlayer).is_muted);
  EXPECT_TRUE(GetFollower().IsCurrent());
}

}  // namespace
}  // namespace localemix
