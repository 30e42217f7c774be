#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The parameter is the offset of the backend's clock from the servers'.
class KickTest : public ClusterTest, public testing::WithParamInterface<Duration> {
 protected:
  static constexpr PlayerId kPlayer{9};

  UnixTime GetBackendTime() const { return GetUnixTime() + GetParam(); }

  TestPlayer& LogIn(UnixTime issued_at) {
    TestPlayer& player = AddPlayer({.player_id = kPlayer, .issued_at = issued_at});
    RunFor(2s);
    return player;
  }

  void KickPlayer(std::optional<UnixTime> issued_before = std::nullopt) {
    SubmitCommand(UpdateSanction{
        .player_id = kPlayer, .kicked_at = GetUnixTime(), .issued_before = issued_before});
    RunFor(1s);
  }
};

TEST_P(KickTest, EndsTheSessionAndAcceptsTheNextToken) {
  const TestPlayer& player = LogIn(GetBackendTime());
  KickPlayer();
  EXPECT_EQ(player.reason, DisconnectReason::kKicked);
  RunFor(std::max(-GetParam(), 0us));  // Until the backend's clock has passed the kick.
  TestPlayer& next_login = LogIn(GetBackendTime());
  EXPECT_EQ(next_login.GetClient().GetStatus().state, ConnectionState::kConnected);
  KickPlayer();
  EXPECT_EQ(next_login.reason, DisconnectReason::kKicked);
}

TEST_P(KickTest, RefusesTheKickedTokenAfterEveryMixerRestarts) {
  const UnixTime issued_at = GetBackendTime();
  LogIn(issued_at);
  KickPlayer();
  for (int site = 0; site < kSiteCount; ++site) {
    for (const NodeId id : GetSiteMixers(site)) StartMixer(id);
  }
  RunFor(2s);
  EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked);
}

TEST_P(KickTest, AcceptsTheNextTokenAtOnceIfTheBackendStatesItsTime) {
  const TestPlayer& player = LogIn(GetBackendTime());
  KickPlayer(GetBackendTime());
  EXPECT_EQ(player.reason, DisconnectReason::kKicked);
  EXPECT_EQ(LogIn(GetBackendTime()).GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_P(KickTest, RefusesAnUnusedTokenByTheControllersClockByDefault) {
  const UnixTime issued_at = std::min(GetBackendTime(), GetUnixTime());
  RunFor(10ms);
  KickPlayer();
  EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked);
}

TEST_P(KickTest, RefusesAnUnusedTokenIfTheBackendStatesItsTime) {
  const UnixTime issued_at = GetBackendTime();
  RunFor(10ms);
  KickPlayer(GetBackendTime());
  EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked);
  EXPECT_EQ(LogIn(GetBackendTime()).GetClient().GetStatus().state, ConnectionState::kConnected);
}

INSTANTIATE_TEST_SUITE_P(BackendClockOffsets, KickTest, testing::Values(-5s, 5s, 20min));

}  // namespace
}  // namespace localemix
