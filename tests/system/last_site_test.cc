#include "lease/lease_timing.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// Site 0 outlives the other mixers, so its own count as isolated.
class LastSiteTest : public ClusterTest {
 protected:
  LastSiteTest() { WaitUntilSettled(); }

  void KillOtherSites() {
    KillSite(1);
    KillSite(2);
  }

  // Returns the longest time without an emission to `player` during `duration`.
  Duration MeasureLongestGap(const TestPlayer& player, Duration duration) {
    Duration longest_gap{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      RunFor(10ms);
      longest_gap = std::max(longest_gap, network_.GetElapsedTime() - player.GetLastEmissionTime());
    }
    return longest_gap;
  }
};

TEST_F(LastSiteTest, PlayerWhoJoinsItFailsOverToAMixerOutsideItsToken) {
  KillOtherSites();
  WaitUntilSettled();
  TestPlayer& player = AddPlayer({.site = 0});
  WaitUntilSettled();
  ASSERT_EQ(GetSite(player.GetMixerId()), 0);
  network_.RemoveNode(GetAddress(player.GetMixerId()));
  EXPECT_LT(MeasureLongestGap(player, 5s), 2s);
}

// The controller still runs, but places nobody on an isolated mixer.
TEST_F(LastSiteTest, PlayersOnItsTwoMixersHearEachOtherWithoutPlacement) {
  KillSite(0);
  KillSite(2);
  WaitUntilSettled();
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  WaitUntilSettled();
  ASSERT_NE(speaker.GetMixerId(), listener.GetMixerId());
  TalkFor(speaker, 2s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
  EXPECT_LE(listener.GetLastDelay(speaker), kDelayBudget);
}

TEST_F(LastSiteTest, DrainingMixerHandsOverToItsNeighbor) {
  TestPlayer& player = AddPlayer({.site = 0});
  WaitUntilSettled();
  KillOtherSites();
  WaitUntilSettled();
  const NodeId holder = player.GetMixerId();
  GetMixer(holder).StartDrain();
  EXPECT_LT(MeasureLongestGap(player, 8s), 200ms);
  EXPECT_NE(player.GetMixerId(), holder);
  EXPECT_TRUE(GetMixer(holder).GetStatus().is_drained);
}

TEST_F(LastSiteTest, TwoDrainingMixersDoNotTradeAListener) {
  TestPlayer& player = AddPlayer({.site = 0});
  WaitUntilSettled();
  KillOtherSites();
  WaitUntilSettled();
  const auto handover_count = player.GetClient().GetStatus().handovers;
  for (const NodeId id : GetSiteMixers(0)) GetMixer(id).StartDrain();
  EXPECT_LT(MeasureLongestGap(player, 10s), 200ms);
  EXPECT_LE(player.GetClient().GetStatus().handovers, handover_count + 1);
}

TEST_F(LastSiteTest, DrainedSiteAdmitsFailoversAndReturnsThemLater) {
  SubmitCommand(SetSiteState{"West", MemberState::kDraining});
  WaitUntilSettled();
  TestPlayer& speaker = AddPlayer({.site = 1, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  WaitUntilSettled();
  KillOtherSites();
  EXPECT_LT(MeasureLongestGap(listener, 10s), 2s);
  TalkFor(speaker, 2s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);

  for (const NodeId id : GetSiteMixers(1)) StartMixer(id);
  const auto failover_count = listener.GetClient().GetStatus().failovers;
  EXPECT_LT(MeasureLongestGap(listener, 10s), kMaxKeepaliveInterval + 20ms);
  EXPECT_EQ(listener.GetClient().GetStatus().failovers, failover_count);
  EXPECT_EQ(GetSite(listener.GetMixerId()), 1);
}

}  // namespace
}  // namespace localemix
