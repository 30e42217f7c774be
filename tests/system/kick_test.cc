#include "tests/support/known_issue.h"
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
    for (const NodeId id : GetSiteMixers(site)) StartMixerWithEmptyDisk(id);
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

TEST_P(KickTest, RefusesATokenThatWasUsedBeforeARollingRestart) {
  const UnixTime issued_at = GetBackendTime() + 1min;
  TestPlayer& player = LogIn(issued_at);
  player.GetClient().Disconnect(player.GetTime());
  for (const auto& [id, mixer] : mixers_) {
    StartMixerWithEmptyDisk(id);
    RunFor(2s);
  }
  KickPlayer();
  EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked);
}

TEST_P(KickTest, KickedTokenDoesNotEvictTheNextLoginOfItsGeneration) {
  const PlayerOptions kicked{
      .player_id = kPlayer, .login_generation = 1, .issued_at = GetBackendTime()};
  AddPlayer(kicked);
  RunFor(2s);
  KickPlayer(GetBackendTime());
  TestPlayer& next_login =
      AddPlayer({.player_id = kPlayer, .login_generation = 1, .issued_at = GetBackendTime()});
  RunFor(2s);
  const TestPlayer& retry = AddPlayer(kicked);
  RunFor(2s);
  EXPECT_EQ(retry.reason, DisconnectReason::kKicked);
  EXPECT_EQ(next_login.GetClient().GetStatus().state, ConnectionState::kConnected);
}

// The mixers of site 0 reach only clients for a while.
class LateKickTest : public KickTest {
 protected:
  void IsolateFirstSite() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      const auto is_isolated = [](const Address& address) {
        return address == GetAddress(NodeId{1}) || address == GetAddress(NodeId{2});
      };
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) &&
          is_isolated(source) != is_isolated(destination))
        link.loss_probability = 1;
    };
    RunFor(2s);
  }
};

TEST_P(LateKickTest, MixerThatLearnsOfAKickLateSparesTheNextLogin) {
  LogIn(GetBackendTime());
  IsolateFirstSite();
  KickPlayer(GetBackendTime());
  TestPlayer& next_login = LogIn(GetBackendTime());
  link_override_ = nullptr;
  WaitUntilSettled();
  EXPECT_EQ(next_login.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_P(LateKickTest, MixerOnASlowLinkEndsOnlyTheLoginFromBeforeTheKick) {
  link_override_ = [this](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) &&
        std::ranges::count(GetSiteMixers(0), destination, GetAddress) > 0)
      link.delay += 100ms;
  };
  for (const Duration clock_error : {0s, -4s, 4s}) {
    SCOPED_TRACE(clock_error.count());
    for (const auto& [id, mixer] : mixers_) wall_clock_errors_[id] = clock_error;
    WaitUntilSettled();
    const TestPlayer& player = LogIn(GetBackendTime());
    SubmitCommand(UpdateSanction{.player_id = kPlayer, .kicked_at = GetUnixTime()});
    TestPlayer& next_login = LogIn(GetBackendTime());
    EXPECT_THAT(player.reason,
                testing::AnyOf(DisconnectReason::kKicked, DisconnectReason::kEvicted));
    EXPECT_EQ(next_login.GetClient().GetStatus().state, ConnectionState::kConnected);
    KickPlayer();
    EXPECT_EQ(next_login.reason, DisconnectReason::kKicked);
  }
}

TEST_P(LateKickTest, KickRefusesTheTokenOfALoginThatTheNextOneEvictsFirst) {
  link_override_ = [this](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) &&
        std::ranges::count(GetSiteMixers(0), destination, GetAddress) > 0)
      link.delay += 100ms;
    // The standby learns of the kick early.
    if (IsPlayerAddress(destination) &&
        std::ranges::count(GetSiteMixers(0), source, GetAddress) == 0)
      link.delay += 100ms;
  };
  WaitUntilSettled();
  for (const bool has_next_login : {false, true}) {
    const UnixTime issued_at = GetBackendTime();
    const TestPlayer& player = LogIn(issued_at);
    SubmitCommand(UpdateSanction{.player_id = kPlayer, .kicked_at = GetUnixTime()});
    if (has_next_login) LogIn(GetBackendTime());
    RunFor(1s);
    EXPECT_EQ(player.reason,
              has_next_login ? DisconnectReason::kEvicted : DisconnectReason::kKicked);
    EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked) << has_next_login;
  }
}

TEST_P(LateKickTest, MixerThatMissedAKickDoesNotEvictTheNextLogin) {
  const PlayerOptions kicked{
      .player_id = kPlayer, .login_generation = 1, .issued_at = GetBackendTime()};
  AddPlayer(kicked);
  RunFor(2s);
  IsolateFirstSite();
  KickPlayer(GetBackendTime());
  TestPlayer& next_login = AddPlayer(
      {.site = 2, .player_id = kPlayer, .login_generation = 1, .issued_at = GetBackendTime()});
  RunFor(2s);
  AddPlayer(kicked);
  RunFor(2s);
  link_override_ = nullptr;
  WaitUntilSettled();
  EXPECT_EQ(next_login.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_P(KickTest, RefusesATokenThatWasUsedBeforeAStopOfAllMixers) {
  const UnixTime issued_at = GetBackendTime();
  TestPlayer& player = LogIn(issued_at);
  player.GetClient().Disconnect(player.GetTime());
  for (const auto& [id, mixer] : mixers_) StartMixer(id);
  RunFor(2s);
  KickPlayer();
  EXPECT_EQ(LogIn(issued_at).reason, DisconnectReason::kKicked);
}

using KickKnownIssueTest = KickTest;

TEST_P(KickKnownIssueTest, RefusesAnUnusedTokenOfABackendWhoseClockIsAhead) {
  const UnixTime issued_at = GetBackendTime();
  KickPlayer();
  const DisconnectReason reason = LogIn(issued_at).reason;
  ExpectKnownFailure([&] { EXPECT_EQ(reason, DisconnectReason::kKicked); });
}

INSTANTIATE_TEST_SUITE_P(BackendClockOffsets, KickKnownIssueTest, testing::Values(1min));
INSTANTIATE_TEST_SUITE_P(BackendClockOffsets, LateKickTest, testing::Values(0s, 20min));
INSTANTIATE_TEST_SUITE_P(BackendClockOffsets, KickTest, testing::Values(-5s, 5s, 20min));

}  // namespace
}  // namespace localemix
