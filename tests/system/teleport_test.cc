// Numbered teleports, tagged poses and changes of role.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class TeleportTest : public ClusterTest {
 protected:
  TeleportTest() {
    WaitUntilSettled();
    player_.notices.clear();
    neighbor_.notices.clear();
  }

  void ApplyUpdate(const Bytes& update) {
    EXPECT_TRUE(player_.GetClient().ApplySignedState(player_.GetTime(), update));
  }

  // Expects that the player and a new one at `position` hear all of each other.
  void ExpectMixedAt(Vector3 position) {
    TestPlayer& witness = AddPlayer({.site = 1, .position = position});
    RunFor(2s);
    player_.capture_times.clear();
    witness.is_talking = true;
    TalkFor(player_, 500ms);
    witness.is_talking = false;
    RunFor(500ms);
    EXPECT_EQ(witness.CountMissedFrames(player_), 0U);
    ASSERT_EQ(player_.CountMissedFrames(witness), 0U);
    EXPECT_GT(player_.heard[witness.GetId()].back().gain, 0.9F);
    witness.GetClient().Disconnect(witness.GetTime());
  }

  void SetOutage(bool is_active) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (is_active && (source == player_.GetAddress() || destination == player_.GetAddress()))
        link.loss_probability = 1;
    };
  }

  TestPlayer& player_ = AddPlayer({.site = 0});
  TestPlayer& neighbor_ = AddPlayer({.site = 2, .position = {2, 0, 0}});
};

TEST_F(TeleportTest, ChangesOfTheSpeedLimitKeepTheAudio) {
  player_.is_talking = neighbor_.is_talking = true;
  for (int index = 0; index < 19; ++index) {
    RunFor(307ms);
    player_.state.max_speed = index % 2 == 0 ? 30 : 5;
    const TimePoint audience_time = player_.GetClient().GetAudienceChangeTime();
    ChangeRole(player_);
    EXPECT_EQ(player_.GetClient().GetAudienceChangeTime(), audience_time);
  }
  neighbor_.is_talking = false;
  TalkFor(player_, 100ms);
  EXPECT_EQ(neighbor_.CountMissedFrames(player_) + player_.CountMissedFrames(neighbor_), 0U);
  EXPECT_THAT(player_.notices, testing::IsEmpty());
  EXPECT_THAT(neighbor_.notices, testing::IsEmpty());
}

TEST_F(TeleportTest, UpdateNearTheReportedPoseDoesNotOverrideIt) {
  TestPlayer& listener = AddPlayer({.position = {42, 0, 0}});
  TeleportPlayer(player_, {6, 0, 0});
  player_.pose = {};
  RunFor(15s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener.CountHeardFrames(player_), 0U);
  EXPECT_EQ(neighbor_.CountMissedFrames(player_), 0U);
}

TEST_F(TeleportTest, ChangeOfRoleDuringALoadingScreenKeepsTheTeleport) {
  StartLoadingScreen(player_, {500, 0, 0});
  RunFor(1s);
  player_.state.is_performer = true;
  ChangeRole(player_);
  ExpectMixedAt({500, 0, 0});
  FinishLoadingScreen(player_);
  ExpectMixedAt({500, 0, 0});
  EXPECT_EQ(player_.clamp_count, 0);
}

TEST_F(TeleportTest, TeleportKeepsTheMuteAndTheBlocks) {
  TestPlayer& bystander = AddPlayer({.position = {-2, 0, 0}});
  PlayerState teleport{.player_id = player_.GetId(), .teleport = player_.state.teleport};
  player_.state.is_muted = true;
  player_.state.blocked = {neighbor_.GetId()};
  ChangeRole(player_);
  RunFor(2s);
  ApplyUpdate(SignNextTeleport(teleport, {1, 0, 0}));
  RunFor(1s);
  neighbor_.is_talking = true;
  TalkFor(player_, 1s);
  EXPECT_EQ(bystander.CountHeardFrames(player_), 0U);
  EXPECT_EQ(player_.CountHeardFrames(neighbor_), 0U);
  EXPECT_GT(bystander.CountHeardFrames(neighbor_), 0U);
}

TEST_F(TeleportTest, RespawnOnTheLastSecondsPathOutlastsTheOldPoses) {
  player_.state.max_speed = 70;
  ChangeRole(player_);
  player_.pose.velocity = {60, 0, 0};
  RunFor(3s);
  player_.pose.velocity = {};
  player_.state.max_speed = 10;
  ChangeRole(player_);
  StartLoadingScreen(player_, {125, 0, 0});
  RunFor(2s);
  ExpectMixedAt({125, 0, 0});
}

TEST_F(TeleportTest, RespawnOnTheRecentPathOutlastsARunningAvatar) {
  player_.pose.velocity = {7, 0, 0};
  RunFor(10s);
  StartLoadingScreen(player_, {49, 0, 0});
  RunFor(2s);
  ExpectMixedAt({49, 0, 0});
}

TEST_F(TeleportTest, ImmediateTeleportOfABackendWithASlowClockOutlastsTheOldPoses) {
  backend_clock_error_ = -30s;
  TestPlayer& host = AddPlayer({.position = {200, 0, 0}});
  TestPlayer& player = AddPlayer({.issued_at = GetUnixTime() + backend_clock_error_});
  RunFor(1s);
  StartLoadingScreen(player, {200, 0, 0});
  RunFor(1s);
  TalkFor(player, 5s);
  EXPECT_EQ(host.CountMissedFrames(player), 0U);
}

TEST_F(TeleportTest, PlayerNeitherHearsNorIsHeardBetweenAnEarlyPoseAndItsUpdate) {
  TestPlayer& host = AddPlayer({.site = 1, .position = {50, 0, 0}});
  RunFor(2s);
  const Bytes update = SignNextTeleport(player_.state, {50, 0, 0});
  FinishLoadingScreen(player_);
  RunFor(100ms);
  player_.is_talking = neighbor_.is_talking = host.is_talking = true;
  RunFor(1800ms);
  EXPECT_EQ(player_.clamp_count, 0);
  RunFor(3s);
  EXPECT_THAT(player_.heard, testing::IsEmpty());
  EXPECT_EQ(neighbor_.CountHeardFrames(player_) + host.CountHeardFrames(player_), 0U);
  EXPECT_GT(player_.clamp_count, 0) << "the game is told of the missing update";

  player_.capture_times.clear();
  ApplyUpdate(update);
  TalkFor(player_, 1s);
  EXPECT_EQ(host.CountMissedFrames(player_), 0U);
  EXPECT_GT(player_.CountHeardFrames(host), 50U);
  EXPECT_EQ(neighbor_.CountHeardFrames(player_) + player_.CountHeardFrames(neighbor_), 0U);
}

TEST_F(TeleportTest, HighestNumberHoldsWhateverTheOrderOfSigningAndArrival) {
  backend_clock_error_ = 1h;
  const Bytes first = SignNextTeleport(player_.state, {100, 0, 0});
  backend_clock_error_ = -3s;
  ApplyUpdate(SignNextTeleport(player_.state, {200, 0, 0}));
  const Result<> result = player_.GetClient().ApplySignedState(player_.GetTime(), first);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error(), "teleport_id 1: expected more than the current 2");
  FinishLoadingScreen(player_);
  ExpectMixedAt({200, 0, 0});
}

TEST_F(TeleportTest, RoleThatOvertakesATeleportDoesNotReplaceIt) {
  const Bytes teleport = SignNextTeleport(player_.state, {200, 0, 0});
  RunFor(1s);
  ChangeRole(player_);
  RunFor(6s);
  ApplyUpdate(teleport);
  FinishLoadingScreen(player_);
  ExpectMixedAt({200, 0, 0});
}

TEST_F(TeleportTest, FullUpdateKeepsTheNumber) {
  StartLoadingScreen(player_, {200, 0, 0});
  FinishLoadingScreen(player_);
  RunFor(1s);
  TeleportPlayer(player_, {900, 0, 0});
  player_.pose.position = {930, 0, 0};
  ExpectMixedAt({930, 0, 0});
}

TEST_F(TeleportTest, UntaggedPosesBehindALoadingScreenAreClamped) {
  ApplyUpdate(SignNextTeleport(player_.state, {500, 0, 0}));
  ExpectMixedAt({500, 0, 0});
  EXPECT_GT(player_.clamp_count, 0);
}

TEST_F(TeleportTest, LateRiseOfTheSpeedLimitCoversTheWaySinceItsSigning) {
  player_.state.max_speed = 100;
  const Bytes update = SignNextRole(player_.state);
  player_.pose.velocity = {100, 0, 0};
  RunFor(8s);
  player_.pose.velocity = {};
  ApplyUpdate(update);
  ExpectMixedAt(player_.pose.position);
}

TEST_F(TeleportTest, FastRideDuringAnOutageKeepsItsDistance) {
  SetOutage(true);
  for (const float speed : {100.0F, 10.0F}) {
    player_.state.max_speed = speed;
    ChangeRole(player_);
    player_.pose.velocity = {speed, 0, 0};
    RunFor(20s);
  }
  player_.pose.velocity = {};
  SetOutage(false);
  RunFor(3s);
  ExpectMixedAt(player_.pose.position);
  EXPECT_EQ(player_.clamp_count, 0);
}

TEST_F(TeleportTest, LowerSpeedLimitApplies) {
  player_.state.max_speed = 100;
  ChangeRole(player_);
  RunFor(1s);
  player_.state.max_speed = 2;
  ChangeRole(player_);
  RunFor(1s);
  player_.pose.position = {60, 0, 0};
  TalkFor(player_, 2s);
  EXPECT_GT(player_.clamp_count, 0);
  EXPECT_EQ(neighbor_.CountMissedFrames(player_), 0U);
}

TEST_F(TeleportTest, NewTokenCountsFromZeroAndRefusesTheTeleportsOfTheOldOne) {
  player_.state.teleport->id = 56;
  const Bytes old_teleport = SignNextTeleport(player_.state, {500, 0, 0});
  ApplyUpdate(old_teleport);
  RunFor(100ms);
  TestPlayer& next = AddPlayer({.position = {300, 0, 0}, .player_id = player_.GetId()});
  RunFor(2s);
  EXPECT_FALSE(next.GetClient().ApplySignedState(next.GetTime(), old_teleport));
  StartLoadingScreen(next, {});
  RunFor(1s);
  TalkFor(next, 1s);
  EXPECT_EQ(neighbor_.CountMissedFrames(next), 0U);

  // A modified client adds it to its token.
  ClientConfig config = MakeClientConfig({.player_id = player_.GetId()});
  config.token.signed_state.clear();
  next.state.role_version = GetUnixTime();
  for (const Bytes& part : {old_teleport, SignRole(token_keys_.keys.back(), next.state)})
    std::ranges::copy(part, std::back_inserter(config.token.signed_state));
  const TestPlayer& modified = StartPlayer(config);
  RunFor(3s);
  EXPECT_EQ(modified.reason, DisconnectReason::kInvalidUpdate);
}

TEST_F(TeleportTest, TwoLongestBlockListsBeforeTheHandshakeApply) {
  std::vector<PlayerId> blocked;
  for (uint64_t index = 0; index < kMaxSignedListSize; ++index)
    blocked.push_back(PlayerId{UINT64_MAX - index});
  TestPlayer& player = AddPlayer({.blocked = blocked});
  backend_clock_error_ = 1ms;
  player.state.blocked.back() = neighbor_.GetId();
  ChangeRole(player);
  ASSERT_GT(2 * SignNextRole(player.state).size(), kMaxSignedStateSize);
  TalkFor(player, 3s);
  EXPECT_GT(player_.CountHeardFrames(player), 100U);
  EXPECT_EQ(neighbor_.CountHeardFrames(player), 0U);
}

}  // namespace
}  // namespace localemix
