// Teleports that wait in a client's control channel.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class TeleportBacklogTest : public ClusterTest {
 protected:
  // Applies `teleport_count` teleports at once, and returns the poses that mixers have clamped.
  uint64_t CountClampedPoses(int teleport_count) {
    TestPlayer& player = AddPlayer({});
    RunFor(2s);
    for (int index = 1; index < teleport_count; ++index) StartLoadingScreen(player, {-500, 0, 0});
    StartLoadingScreen(player, {500, 0, 0});
    FinishLoadingScreen(player);
    RunFor(3s);
    uint64_t count = 0;
    for (const auto& [id, mixer] : mixers_) count += mixer->GetStatus().clamped_positions;
    return count;
  }
};

TEST_F(TeleportBacklogTest, PoseWaitsForItsTeleport) { EXPECT_EQ(CountClampedPoses(255), 0U); }

TEST_F(TeleportBacklogTest, PoseWaitsForItsTeleportBehindHundredsOfOthers) {
  EXPECT_EQ(CountClampedPoses(600), 0U);
}

}  // namespace
}  // namespace localemix
