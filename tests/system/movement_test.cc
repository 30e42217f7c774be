// A player within its speed limit is mixed where it says it is.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class MovementTest : public ClusterTest {
 protected:
  // Adds a passenger 2 m from `driver`, and expects that each hears all of the other's frames.
  void ExpectMixedAtReportedPosition(TestPlayer& driver) {
    TestPlayer& passenger = AddPlayer({.site = 1,
                                       .position = driver.pose.position + Vector3{0, 0, 2},
                                       .instance = driver.state.instance});
    SetSpeedLimit(passenger, driver.state.max_speed);
    passenger.pose.velocity = driver.pose.velocity;
    RunFor(2s);
    driver.capture_times.clear();
    passenger.is_talking = true;
    TalkFor(driver, 500ms);
    passenger.is_talking = false;
    RunFor(500ms);
    EXPECT_EQ(passenger.CountMissedFrames(driver), 0U);
    EXPECT_EQ(driver.CountMissedFrames(passenger), 0U);
    EXPECT_EQ(driver.clamp_count, 0);
    passenger.GetClient().Disconnect(passenger.GetTime());
  }

  void SetSpeedLimit(TestPlayer& player, float max_speed) {
    RunFor(1ms);
    player.state.max_speed = max_speed;
    TeleportPlayer(player, player.pose.position);
  }

  // The player walks 60 m between the signing and its join, and applies the update after `delay`.
  TestPlayer& JoinWithPendingUpdate(Duration wall_clock_error, Duration delay) {
    ClientConfig config = MakeClientConfig({});
    const UnixTime version = GetUnixTime() + 1ms;
    RunFor(8s);
    config.started_at = GetUnixTime() + wall_clock_error;
    TestPlayer& player = StartPlayer(config);
    player.pose.position = {60, 0, 0};
    RunFor(delay);
    player.state.version = player.state.position_time = version;
    EXPECT_TRUE(player.GetClient().ApplySignedState(
        player.GetTime(), SignPlayerState(token_keys_.keys.back(), player.state)));
    return player;
  }

  // Signs the present position, which the game applies after `delay`.
  void ApplyDelayedUpdate(TestPlayer& player, Duration delay, Vector3 velocity_after_delay) {
    player.state.position = player.pose.position;
    player.state.version = player.state.position_time = GetUnixTime();
    RunFor(delay);
    player.pose.velocity = velocity_after_delay;
    EXPECT_TRUE(player.GetClient().ApplySignedState(
        player.GetTime(), SignPlayerState(token_keys_.keys.back(), player.state)));
  }

  TestPlayer& AddRunner() {
    TestPlayer& runner = AddPlayer({});
    runner.pose.velocity = {runner.state.max_speed, 0, 0};
    WaitUntilSettled();
    return runner;
  }

  // A distant client keeps sending to a paused mixer for over 1 s.
  void LengthenAccessLinks() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.delay += 150ms;
    };
  }

  // The client learns only of its holder's clamps.
  void ExpectNoClampOnAnyMixer() {
    for (const auto& [id, mixer] : mixers_)
      EXPECT_EQ(mixer->GetStatus().clamped_positions, 0U) << "mixer " << ToInteger(id);
  }

  void DisconnectNetwork(const TestPlayer& player, Duration duration) {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == player.GetAddress() || destination == player.GetAddress())
        link.loss_probability = 1;
    };
    RunFor(duration);
    link_override_ = nullptr;
  }
};

TEST_F(MovementTest, FirstPoseAfterTheHandshakeKeepsTheAllowanceOfTheToken) {
  const ClientConfig config = MakeClientConfig({});
  RunFor(15s);
  TestPlayer& driver = StartPlayer(config);
  driver.pose = {{142, 0, 0}, {9.5F, 0, 0}};
  driver.is_setting_pose = false;
  RunFor(1s);
  driver.is_setting_pose = true;
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, LongOutageEarnsItsWholeDistance) {
  TestPlayer& driver = AddPlayer({});
  driver.pose.velocity = {9.5F, 0, 0};
  RunFor(2s);
  DisconnectNetwork(driver, 90s);
  RunFor(2s);
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, PauseOfTheGameEarnsItsWholeDistanceOnEveryMixer) {
  TestPlayer& driver = AddPlayer({});
  driver.pose.velocity = {9.5F, 0, 0};
  RunFor(2s);
  driver.is_setting_pose = false;
  RunFor(25s);
  KillSite(0);
  RunFor(3s);
  driver.is_setting_pose = true;
  ExpectMixedAtReportedPosition(driver);
  KillSite(2);
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, DelayedUpdateDoesNotDetainAPlayerAtItsSpeedLimit) {
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 50);
  driver.pose.velocity = {50, 0, 0};
  RunFor(3s);
  ApplyDelayedUpdate(driver, 300ms, driver.pose.velocity);
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, DelayedUpdateDoesNotDetainAPlayerWhoHasStopped) {
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 50);
  driver.pose.velocity = {50, 0, 0};
  RunFor(3s);
  ApplyDelayedUpdate(driver, 3s, {});
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, CheckpointOfAMixerWithAFastClockDoesNotClamp) {
  for (const NodeId id : GetSiteMixers(0)) wall_clock_errors_[id] = 3s;
  RunFor(2s);
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 50);
  driver.pose.velocity = {48, 0, 0};
  RunFor(3500ms);
  // The client attaches to new mixers with the checkpoint, and no mixer has a record of it.
  KillSite(0);
  for (const int site : {1, 2}) {
    for (const NodeId id : GetSiteMixers(site)) StartMixer(id);
  }
  RunFor(2s);
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, ShortTeleportOutlastsTheOldPoseOfTheGame) {
  TestPlayer& listener = AddPlayer({});
  TestPlayer& speaker = AddPlayer({.position = {35, 0, 0}});
  RunFor(2s);
  StartLoadingScreen(speaker, {44, 0, 0});
  RunFor(1s);
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.CountHeardFrames(speaker), 0U);
}

TEST_F(MovementTest, TeleportToAnEarlierPositionOutlastsTheOldPoseOfTheGame) {
  TestPlayer& listener = AddPlayer({});
  TestPlayer& speaker = AddPlayer({});
  RunFor(2s);
  speaker.pose.velocity = {10, 0, 0};
  RunFor(6s);
  speaker.pose.velocity = {};
  StartLoadingScreen(speaker, {20, 0, 0});
  RunFor(1s);
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

TEST_F(MovementTest, DelayedUpdateDoesNotDetainAPlayerWithAWrongClock) {
  TestPlayer& driver = AddPlayer({.wall_clock_error = -3s});
  TestPlayer& passenger = AddPlayer({.site = 1, .position = {0, 0, 2}});
  RunFor(2s);
  for (TestPlayer* player : {&driver, &passenger}) SetSpeedLimit(*player, 50);
  driver.pose.velocity = passenger.pose.velocity = {50, 0, 0};
  TalkFor(driver, 3s);
  ASSERT_EQ(passenger.CountMissedFrames(driver), 0U);
  ApplyDelayedUpdate(driver, 2s, driver.pose.velocity);
  RunFor(10s);
  TalkFor(driver, 1s);
  EXPECT_EQ(passenger.CountMissedFrames(driver), 0U);
}

TEST_F(MovementTest, DelayedUpdateDoesNotDetainAStoppedPlayerWithAWrongClock) {
  const ClientConfig config = MakeClientConfig({.wall_clock_error = -1h});
  RunFor(30s);
  TestPlayer& driver = StartPlayer(config);
  driver.pose.velocity = {10, 0, 0};
  RunFor(3s);
  ApplyDelayedUpdate(driver, 6s, {});
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, UpdateWithAStalePositionDoesNotDetainAPlayerAtItsSpeedLimit) {
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 50);
  driver.pose.velocity = {50, 0, 0};
  RunFor(5s);
  const Pose pose = driver.pose;
  TeleportPlayer(driver, {100, 0, 0});
  driver.pose = pose;
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, SlowPlayerFarFromTheOriginIsNotClamped) {
  const Vector3 start{900'000, 900'000, 0};
  TestPlayer& walker = AddPlayer({.position = start});
  SetSpeedLimit(walker, 2);
  walker.is_talking = true;
  for (int step = 0; step < 6000; ++step) {
    walker.pose.position = start + Vector3{1.84F, 0.78F, 0} * (0.02F * static_cast<float>(step));
    RunFor(20ms);
  }
  EXPECT_EQ(walker.clamp_count, 0);
}

TEST_F(MovementTest, PlayerAtTheCoordinateLimitWithAnOutwardVelocityIsHeard) {
  const Vector3 position{kMaxCoordinate, 0, 0};
  TestPlayer& listener = AddPlayer({.site = 1, .position = position});
  TestPlayer& speaker = AddPlayer({.position = position});
  RunFor(3s);
  speaker.is_setting_pose = false;
  speaker.is_talking = true;
  for (int step = 0; step < 40; ++step) {
    ASSERT_TRUE(speaker.GetClient().SetPose(speaker.GetTime(), {position, {10, 0, 0}}));
    RunFor(50ms);
  }
  TalkFor(speaker, 0s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

TEST_F(MovementTest, PosesThatWaitedForAFrozenMixerDoNotSetThePlayerBack) {
  TestPlayer& driver = AddPlayer({});
  driver.pose.velocity = {9, 0, 0};
  WaitUntilSettled();
  for (const Duration duration : {20s, 9s, 4s}) {
    const Address frozen = GetAddress(driver.GetMixerId());
    const Duration resume_time = network_.GetElapsedTime() + duration;
    link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
      if (destination == frozen)
        link.delay = std::max(link.delay, resume_time - network_.GetElapsedTime());
    };
    network_.PauseNode(frozen);
    RunFor(duration + 1ms);
    network_.ResumeNode(frozen);
    link_override_ = nullptr;
    RunFor(5s);
    for (const NodeId id : GetSiteMixers(1)) StartMixer(id);
    RunFor(3s);
    ExpectMixedAtReportedPosition(driver);
  }
}

TEST_F(MovementTest, UpdateInTheQueueOfAPausedMixerDoesNotClampTheLaterPoses) {
  LengthenAccessLinks();
  TestPlayer& runner = AddRunner();
  for (const auto& [id, mixer] : mixers_) network_.PauseNode(GetAddress(id));
  TeleportPlayer(runner, runner.pose.position);
  RunFor(2500ms);
  for (const auto& [id, mixer] : mixers_) network_.ResumeNode(GetAddress(id));
  RunFor(2s);
  ExpectMixedAtReportedPosition(runner);
  ExpectNoClampOnAnyMixer();
}

TEST_F(MovementTest, RecordInTheQueueOfAPausedMixerDoesNotClampTheLaterPoses) {
  LengthenAccessLinks();
  ClientConfig config = MakeClientConfig({});
  TestPlayer* runner = &StartPlayer(config);
  runner->pose.velocity = {runner->state.max_speed, 0, 0};
  // Some of the pauses start between a new attachment's query and its answers.
  for (Duration delay = 150ms; delay < 800ms; delay += 50ms) {
    RunFor(4s);
    runner->GetClient().Disconnect(runner->GetTime());
    const Pose pose = runner->pose;
    config.started_at = GetUnixTime();
    ++config.seed;
    runner = &StartPlayer(config);
    runner->pose = pose;
    RunFor(delay);
    for (const NodeId id : GetSiteMixers(0)) network_.PauseNode(GetAddress(id));
    RunFor(2500ms);
    for (const NodeId id : GetSiteMixers(0)) network_.ResumeNode(GetAddress(id));
  }
  ExpectNoClampOnAnyMixer();
}

TEST_F(MovementTest, StoredUpdateOfAMixerThatStartsWithASlowClockDoesNotSetThePlayerBack) {
  TestPlayer& runner = AddRunner();
  TeleportPlayer(runner, runner.pose.position);
  RunFor(20s);
  const NodeId restarted_id = GetSiteMixers(2).back();
  wall_clock_errors_[restarted_id] = -30s;
  StartMixer(restarted_id);
  RunFor(2s);
  wall_clock_errors_[restarted_id] = 0s;
  // Its answer to each query arrives last.
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == GetAddress(restarted_id)) link.delay += 60ms;
  };
  RunFor(4s);
  KillSite(0);
  RunFor(2s);
  ExpectMixedAtReportedPosition(runner);
  ExpectNoClampOnAnyMixer();
}

TEST_F(MovementTest, CheckpointsWithoutAPoseEarnNoDistance) {
  TestPlayer& player = AddPlayer({});
  player.is_setting_pose = false;
  for (int index = 0; index < 10; ++index) {
    RunFor(4s);
    for (const auto& [id, mixer] : mixers_) StartMixer(id);
  }
  RunFor(4s);
  // 44 s and the skew allow 530 m.
  player.pose.position = {600, 0, 0};
  player.is_setting_pose = true;
  RunFor(1s);
  EXPECT_GT(player.clamp_count, 0);
}

TEST_F(MovementTest, RespawnOnThePathOfTheLastSecondWithALowerLimitIsNotUndone) {
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 70);
  driver.pose.velocity = {60, 0, 0};
  RunFor(5s);
  driver.pose.velocity = {};
  driver.state.max_speed = 10;
  ChangeRole(driver);
  StartLoadingScreen(driver, {245, 0, 0});
  RunFor(200ms);
  FinishLoadingScreen(driver);
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, DelayedUpdateWithALowerLimitDoesNotDetainAPlayerWhoHasStopped) {
  TestPlayer& driver = AddPlayer({});
  SetSpeedLimit(driver, 70);
  driver.pose.velocity = {60, 0, 0};
  RunFor(5s);
  driver.state.max_speed = 10;
  ApplyDelayedUpdate(driver, 900ms, {});
  ExpectMixedAtReportedPosition(driver);
}

TEST_F(MovementTest, TeleportToAnEarlierPositionHoldsAPlayerWhoseClockIsAhead) {
  TestPlayer& listener = AddPlayer({});
  TestPlayer& speaker = AddPlayer({.wall_clock_error = 4s});
  RunFor(2s);
  speaker.pose.velocity = {10, 0, 0};
  RunFor(6s);
  speaker.pose.velocity = {};
  StartLoadingScreen(speaker, {20, 0, 0});
  RunFor(1s);
  TalkFor(speaker, 1s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

TEST_F(MovementTest, RepeatedPosesOfSlowPhysicsAreNotClampedAtTheSpeedLimit) {
  TestPlayer& runner = AddPlayer({});
  RunFor(2s);
  runner.is_setting_pose = false;
  runner.is_talking = true;
  for (Duration time{}; time < 30s; time += 16'667us) {
    const Vector3 position{static_cast<float>(time / 100ms), 0, 0};
    ASSERT_TRUE(runner.GetClient().SetPose(runner.GetTime(), {position, {10, 0, 0}}));
    RunFor(16'667us);
  }
  EXPECT_EQ(runner.clamp_count, 0);
}

TEST_F(MovementTest, VelocityThatSpansATeleportDoesNotMoveThePlayer) {
  TestPlayer& player = AddPlayer({});
  WaitUntilSettled();
  // A game that smooths its velocity reports the jump in later poses too.
  for (const int pose_count : {1, 3}) {
    player.is_setting_pose = false;
    TeleportPlayer(player, player.pose.position + Vector3{60, 0, 0});
    for (int index = 0; index < pose_count; ++index) {
      ASSERT_TRUE(
          player.GetClient().SetPose(player.GetTime(), {player.pose.position, {1200, 0, 0}}));
      RunFor(50ms);
    }
    player.is_setting_pose = true;
    RunFor(2s);
    EXPECT_EQ(std::exchange(player.clamp_count, 0), 0) << "pose_count " << pose_count;
  }
}

TEST_F(MovementTest, UpdateFromBeforeTheJoinDoesNotDetainAPlayerWhoseClockIsBehind) {
  ExpectMixedAtReportedPosition(JoinWithPendingUpdate(-60s, 20ms));
}

TEST_F(MovementTest, TeleportDuringAJoinOutlastsTheOldPoses) {
  TestPlayer& host = AddPlayer({.position = {62, 0, 0}});
  WaitUntilSettled();
  TestPlayer& player = AddPlayer({.wall_clock_error = -60s});
  RunFor(20ms);
  StartLoadingScreen(player, {60, 0, 0});
  RunFor(3s);
  TalkFor(player, 1s);
  EXPECT_EQ(host.CountMissedFrames(player), 0U);
}

TEST_F(MovementTest, LateUpdateFromBeforeTheJoinDoesNotDetainThePlayer) {
  TestPlayer& player = JoinWithPendingUpdate(0s, 4s);
  ExpectMixedAtReportedPosition(player);
}

class JoinTeleportTest : public MovementTest {
 protected:
  // Teleports a player 20 ms into its join, while its game keeps reporting the origin.
  void CheckTeleportDuringJoin(const PlayerOptions& options) {
    TestPlayer& host = AddPlayer({.position = {52, 0, 0}});
    TestPlayer& bystander = AddPlayer({.position = {-2, 0, 0}});
    WaitUntilSettled();
    TestPlayer& player = AddPlayer(options);
    RunFor(20ms);
    StartLoadingScreen(player, {50, 0, 0});
    RunFor(6s);
    TalkFor(player, 1s);
    ASSERT_EQ(host.CountMissedFrames(player), bystander.CountHeardFrames(player));
    EXPECT_EQ(host.CountMissedFrames(player), 0U);
  }
};

TEST_F(JoinTeleportTest, JoinTeleportOutlastsTheOldPosesIfMixerClocksAreAhead) {
  for (const auto& [id, mixer] : mixers_) wall_clock_errors_[id] = 4s;
  CheckTeleportDuringJoin({});
}

TEST_F(JoinTeleportTest, JoinTeleportOutlastsTheOldPosesIfTheClientClockIsAhead) {
  CheckTeleportDuringJoin({.wall_clock_error = 60s});
}

TEST_F(MovementTest, ShortTeleportOutlastsAnAvatarThatMovesOnBehindALoadingScreen) {
  TestPlayer& listener = AddPlayer({});
  TestPlayer& speaker = AddPlayer({});
  RunFor(2s);
  StartLoadingScreen(speaker, {-60, 0, 0});
  speaker.pose = {.velocity = {0, 2, 0}};
  RunFor(1s);
  TalkFor(speaker, 3s);
  ASSERT_EQ(listener.CountHeardFrames(speaker), 0U);
  TalkFor(speaker, 3s);
  EXPECT_EQ(listener.CountHeardFrames(speaker), 0U);
}

}  // namespace
}  // namespace localemix
