#include "tests/support/control_plane.h"

namespace localemix {
namespace {

// 5 ms from site 3, whose only mixer is kNearMixer, and 120 ms from the others.
ListenerReport MakeListener(uint64_t id) {
  return {.player_id = PlayerId{id},
          .position = {10, 10, 0},
          .cohort = SiteId{3},
          .site_delays = {{1200, 1200, 1200, 50, 1200}}};
}
constexpr NodeId kNearMixer{4};

class PlacementServiceTest : public testing::Test, public ControlPlane {
 protected:
  void SetUp() override {
    mixers[NodeId{5}]->listeners = {MakeListener(1), MakeListener(2)};
    ASSERT_TRUE(network.RunUntil([&] { return FindOwner() == kNearMixer; }, 5s));
  }

  NodeId FindOwner() {
    const ListenerKey key{PlayerId{1}, {}, {10, 10, 0}, SiteId{3}};
    return mixers[NodeId{5}]->follower.GetMap().FindAssignment(key).owner;
  }
  bool WaitForAnotherOwner(Duration timeout) {
    return network.RunUntil([&] { return FindOwner() != kNearMixer && FindOwner() != kNoNode; },
                            timeout);
  }
};

TEST_F(PlacementServiceTest, MovesListenersOffASilentMixerAndBack) {
  KillNode(kNearMixer);
  EXPECT_TRUE(WaitForAnotherOwner(1500ms));
  StartNode(kNearMixer);
  EXPECT_TRUE(network.RunUntil([&] { return FindOwner() == kNearMixer; }, 15s));
}

TEST_F(PlacementServiceTest, MovesListenersOffAnIsolatedMixer) {
  mixers[kNearMixer]->report.is_isolated = true;
  EXPECT_TRUE(WaitForAnotherOwner(1s));
}

TEST_F(PlacementServiceTest, MovesListenersOffAMixerThatDrainsItself) {
  mixers[kNearMixer]->report.is_draining = true;
  EXPECT_TRUE(WaitForAnotherOwner(1s));
}

TEST_F(PlacementServiceTest, MovesListenersOffAMixerThatAnOperatorDrains) {
  ASSERT_TRUE(RunCommand(SetMemberState{kNearMixer, MemberState::kDraining}));
  EXPECT_TRUE(WaitForAnotherOwner(1s));
}

TEST_F(PlacementServiceTest, KeepsThePlacementThroughAPauseAndAnElection) {
  const auto has_moved = [&] { return FindOwner() != kNearMixer; };
  const NodeId leader = FindLeader();
  network.PauseNode(GetAddress(leader));
  EXPECT_FALSE(network.RunUntil(has_moved, 700ms));
  network.ResumeNode(GetAddress(leader));
  EXPECT_FALSE(network.RunUntil(has_moved, 3s));
  KillNode(FindLeader());
  EXPECT_FALSE(network.RunUntil(has_moved, 5s));
  EXPECT_GT(GetLeader().GetStatus().placement.solve_count, 0);
}

TEST_F(PlacementServiceTest, IsWarmingUpUntilItsStatusCoversTheReports) {
  ControlPlane plane;
  plane.mixers[NodeId{5}]->listeners = {MakeListener(1), MakeListener(2)};
  ASSERT_TRUE(plane.network.RunUntil([&] { return plane.FindLeader() != kNoNode; }, 5s));
  ControllerStatus status;
  ASSERT_TRUE(plane.network.RunUntil(
      [&] { return !(status = plane.GetLeader().GetStatus()).placement.is_warming_up; }, 5s));
  EXPECT_EQ(status.placement.listener_count, 2);
  EXPECT_TRUE(std::ranges::all_of(status.mixers, &MixerHealth::is_available));
}

TEST_F(PlacementServiceTest, ForgetsListenersThatAreUnreportedOrHaveAnInvalidPosition) {
  EXPECT_EQ(GetLeader().GetStatus().placement.listener_count, 2);
  std::vector<ListenerReport>& listeners = mixers[NodeId{5}]->listeners;
  listeners = {MakeListener(2), MakeListener(3)};
  listeners[1].position.x = 2 * kMaxCoordinate;
  network.RunFor(ListenerTable::kExpiry + 1s);

  EXPECT_EQ(GetLeader().GetStatus().placement.listener_count, 1);
  GetLeader().QueryListeners(
      [](const LocaleMap& /*map*/, const ListenerTable& table) {
        EXPECT_EQ(table.FindListener(PlayerId{1}), nullptr);
        EXPECT_EQ(table.FindListener(PlayerId{2}), &table.GetInput().listeners.at(0));
      },
      [](Duration /*elapsed*/) {});
}

}  // namespace
}  // namespace localemix
