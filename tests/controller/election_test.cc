#include <gmock/gmock.h>

#include "tests/support/control_plane.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

const UpdateSanction kMute{.player_id = PlayerId{7}, .is_muted = true};

class ElectionTest : public testing::Test, public ControlPlane {
 protected:
  void SetUp() override {
    ASSERT_TRUE(WaitForConvergence());
    network.RunFor(2s);
    first_leader_ = FindLeader();
  }

  NodeId WaitForNewLeader(Duration timeout) {
    NodeId leader = kNoNode;
    const auto has_new_leader = [&] {
      for (const auto& entry : controllers) {
        if (entry.first != first_leader_ && entry.second->controller.IsLeader())
          leader = entry.first;
      }
      return leader != kNoNode;
    };
    network.RunUntil(has_new_leader, timeout);
    return leader;
  }

  NodeId first_leader_{};
};

TEST_F(ElectionTest, WritesTheInitialMapOnce) {
  network.RunFor(20s);
  EXPECT_EQ(database.epoch, Epoch{1});
  const LocaleMap& map = mixers[NodeId{5}]->follower.GetMap();
  EXPECT_EQ(map.GetLeader(), first_leader_);
  EXPECT_EQ(map.GetSiteName(SiteId{4}), "Site 4");
  EXPECT_EQ(map.GetMembers().size(), initial_map.members.size());
}

TEST_F(ElectionTest, IgnoresTheInitialMapOnceTheStoreHasOne) {
  initial_map.policy = Policy::kCentral;
  for (const Member& member : initial_map.members) StartNode(member.id);
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(GetLeader().GetMap().GetPolicy(), Policy::kDeadline);
}

TEST_F(ElectionTest, ReplacesAKilledLeaderAndKeepsItsChanges) {
  ASSERT_TRUE(RunCommand(kMute));
  KillNode(first_leader_);
  ASSERT_NE(WaitForNewLeader(1500ms), kNoNode);
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kMute.player_id).is_muted);
}

TEST_F(ElectionTest, ElectsAsSoonAsTheStoreRecoversFromLosingTheSameSite) {
  KillNode(first_leader_);
  database.has_quorum = false;
  EXPECT_EQ(WaitForNewLeader(1200ms), kNoNode);
  database.has_quorum = true;
  EXPECT_NE(WaitForNewLeader(MemoryMapStore::kTimeout + 150ms), kNoNode);
}

TEST_F(ElectionTest, KeepsTheLeaderThroughAnOutageOfTheStore) {
  database.has_quorum = false;
  network.RunFor(10s);
  database.has_quorum = true;
  EXPECT_EQ(WaitForNewLeader(10s), kNoNode);
  EXPECT_TRUE(RunCommand(kMute, first_leader_));
}

TEST_F(ElectionTest, KeepsTheLeaderWhenOneLinkFails) {
  const SiteId leader_site = GetSite(first_leader_);
  const SiteId follower_site = GetSite(FindFollower());
  failed_links = {{leader_site, follower_site}, {follower_site, leader_site}};
  EXPECT_EQ(WaitForNewLeader(20s), kNoNode);
}

TEST_F(ElectionTest, ReplacesALeaderThatReachesOnlyTheStore) {
  disconnected_nodes = {first_leader_};
  ASSERT_NE(WaitForNewLeader(3s), kNoNode);
  const Epoch epoch = database.epoch;
  network.RunFor(20s);
  EXPECT_EQ(database.epoch, epoch);
}

TEST_F(ElectionTest, ReplacesALeaderThatReachesEverythingButTheStore) {
  controllers[first_leader_]->store.SetReachable(false);
  EXPECT_NE(WaitForNewLeader(3500ms), kNoNode);
}

TEST_F(ElectionTest, DeposedLeaderCannotCommitAfterAPause) {
  network.PauseNode(GetAddress(first_leader_));
  const NodeId leader = WaitForNewLeader(2s);
  ASSERT_NE(leader, kNoNode);
  network.ResumeNode(GetAddress(first_leader_));
  ASSERT_TRUE(GetController(first_leader_).IsLeader());

  EXPECT_FALSE(RunCommand(kMute, first_leader_));
  network.RunFor(5s);
  EXPECT_EQ(FindLeader(), leader);
  EXPECT_FALSE(GetLeader().GetMap().GetSanction(kMute.player_id).is_muted);
}

using ElectionKnownIssueTest = ElectionTest;

TEST_F(ElectionKnownIssueTest, ARequestThatHangsInEtcdsElectionDoesNotDelayTheNewLeader) {
  KillNode(first_leader_);
  database.has_quorum = false;
  ASSERT_EQ(WaitForNewLeader(1200ms), kNoNode);
  database.has_quorum = true;
  const NodeId leader = WaitForNewLeader(2 * ControlPlaneOptions{}.store_round_trip);
  ExpectKnownFailure([&] { EXPECT_NE(leader, kNoNode); });
}

}  // namespace
}  // namespace localemix
