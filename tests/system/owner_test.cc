// Listeners reach the mixer of their tile without the controller.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using OwnerTest = ClusterTest;

TEST_F(OwnerTest, NeighborsJoinOneMixerOfEachSiteAndStayThere) {
  RunFor(1s);
  std::vector<TestPlayer*> players;
  for (int index = 0; index < 24; ++index) {
    const int tile_index = index / 6;
    players.push_back(&AddPlayer({.site = index % kSiteCount,
                                  .position = {1024.0F * tile_index + 100 * (index % 6), 0, 0}}));
  }
  WaitUntilSettled();
  std::set<NodeId> mixer_ids;
  for (size_t index = 0; index < players.size(); ++index) {
    mixer_ids.insert(players[index]->GetMixerId());
    EXPECT_EQ(players[index]->GetClient().GetStatus().handovers, 0);
    EXPECT_EQ(players[index]->GetMixerId(),
              players[index / 6 * 6 + index % kSiteCount]->GetMixerId());
  }
  EXPECT_EQ(mixer_ids.size(), kSiteCount * kMixersPerSite);
}

TEST_F(ConversationTest, ListenerOfAFailedMixerIsBackInItsSiteWithinASecond) {
  speaker_.is_talking = true;
  RunFor(1s);
  const NodeId failed_id = speaker_.GetMixerId();
  listener_.is_talking = true;
  network_.RemoveNode(GetAddress(NodeId{kSiteCount * kMixersPerSite + 1}));
  network_.RemoveNode(GetAddress(failed_id));
  ASSERT_TRUE(network_.RunUntil([&] { return speaker_.GetMixerId() != failed_id; }, 1s));
  EXPECT_TRUE(network_.RunUntil([&] { return GetSite(speaker_.GetMixerId()) == 0; }, 1s));
}

}  // namespace
}  // namespace localemix
