// Tokens that are used long after they were minted, or expire during the login.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using TokenAgeTest = ClusterTest;

TEST_F(TokenAgeTest, PlayerWhoHasMovedForTwoMinutesSinceTheTokenIsHeardAtItsPosition) {
  const ClientConfig config = MakeClientConfig({});
  TestPlayer& listener = AddPlayer({.position = {1000, 0, 0}});
  RunFor(2min);
  TestPlayer& speaker = StartPlayer(config);
  speaker.pose.position = {1002, 0, 0};
  RunFor(2s);
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
  EXPECT_EQ(speaker.clamp_count, 0);
}

using TokenAgeKnownIssueTest = TokenAgeTest;

TEST_F(TokenAgeKnownIssueTest, LoginOutlastsItsTokenOnAHolderWhoseClockIsBehind) {
  for (const NodeId id : GetSiteMixers(0)) wall_clock_errors_[id] = -30min;
  TestPlayer& player = AddPlayer({.site = 0, .token_lifetime = 10s});
  RunFor(20s);
  ASSERT_EQ(GetSite(player.GetMixerId()), 0);
  KillSite(0);
  KillSite(1);
  RunFor(2s);
  ExpectKnownFailure(
      [&] { EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected); });
}

}  // namespace
}  // namespace localemix
