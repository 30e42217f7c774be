// A client gains nothing by presenting an older state, or by reconnecting.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class SilentNode : public Node {
  void ReceiveDatagram(TimePoint /*arrival*/, const Address& /*source*/,
                       ByteView /*datagram*/) override {}
  TimePoint Poll(TimePoint /*now*/) override { return kDistantFuture; }
};

class StateReplayTest : public ClusterTest {
 protected:
  StateReplayTest() { RunFor(2s); }

  // Closes `player`, and starts a client with the first token in `site`.
  TestPlayer& Reconnect(TestPlayer& player, int site, Vector3 position = {}) {
    player.GetClient().Disconnect(player.GetTime());
    config_.started_at = GetUnixTime();
    ++config_.seed;
    TestPlayer& next = StartPlayer(config_, {.site = site});
    next.pose.position = position;
    next.pose_teleport_id = player.pose_teleport_id;
    listener_.heard.clear();
    return next;
  }

  void MoveToOtherInstance() {
    player_.state.instance = InstanceId{2};
    TeleportPlayer(player_, {});
  }

  // Reconnects while the game still reports the origin of a teleport, and repeats the update.
  TestPlayer& ReconnectDuringLoadingScreen(Vector3 destination) {
    StartLoadingScreen(player_, destination);
    RunFor(2s);
    TestPlayer& next = Reconnect(player_, 0);
    RunFor(1s);
    EXPECT_TRUE(next.GetClient().ApplySignedState(
        next.GetTime(), SignTeleport(token_keys_.keys.back(), player_.state)));
    RunFor(4s);
    return next;
  }

  TestPlayer& listener_ = AddPlayer({.site = 1, .position = {2, 0, 0}});
  ClientConfig config_ = MakeClientConfig({});
  TestPlayer& player_ = StartPlayer(config_);
};

TEST_F(StateReplayTest, ReconnectKeepsTheUpdate) {
  TestPlayer& host = AddPlayer({.site = 1, .instance = InstanceId{2}});
  MoveToOtherInstance();
  RunFor(100ms);
  TestPlayer& next = Reconnect(player_, 2);
  RunFor(2s);
  listener_.is_talking = true;
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(next) + next.CountHeardFrames(listener_), 0U);
  EXPECT_EQ(host.CountMissedFrames(next), 0U);
  // A game may repeat its updates after a reconnect.
  EXPECT_TRUE(next.GetClient().ApplySignedState(
      next.GetTime(), SignPlayerState(token_keys_.keys.back(), player_.state)));
}

TEST_F(StateReplayTest, UpdateOutlastsARollingRestartAndAppliesToTheFirstFrame) {
  MoveToOtherInstance();
  RunFor(100ms);
  player_.GetClient().Disconnect(player_.GetTime());
  RunFor(2s);
  for (const auto& [id, mixer] : mixers_) {
    StartMixerWithEmptyDisk(id);
    RunFor(2s);
  }
  TestPlayer& next = Reconnect(player_, 2);
  TalkFor(next, 3s);
  EXPECT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, NewTokenReplacesAnUpdateOfABackendWhoseClockWasAhead) {
  player_.state.instance = InstanceId{2};
  player_.state.version = GetUnixTime() + 1h;
  ASSERT_TRUE(player_.GetClient().ApplySignedState(
      player_.GetTime(), SignPlayerState(token_keys_.keys.back(), player_.state)));
  RunFor(2s);
  TestPlayer& next = AddPlayer({.player_id = player_.GetId()});
  RunFor(2s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectEarnsNoDistance) {
  TestPlayer& distant = AddPlayer({.site = 1, .position = {250, 0, 0}});
  distant.is_talking = true;
  RunFor(25s);
  TestPlayer* player = &player_;
  for (const int site : {2, 2, 0, 1}) {
    player = &Reconnect(*player, site, distant.pose.position);
    RunFor(2500ms);
    EXPECT_EQ(player->CountHeardFrames(distant), 0U) << site;
    EXPECT_GT(player->clamp_count, 0) << site;
  }
}

TEST_F(StateReplayTest, FalsePositionDoesNotSpreadFromAMixerWhoseAnswersAreLate) {
  TestPlayer& distant = AddPlayer({.site = 1, .position = {250, 0, 0}});
  distant.is_talking = true;
  const auto is_remote = [&](const Address& address) {
    return std::ranges::count(GetSiteMixers(2), address, GetAddress) > 0;
  };
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) &&
        is_remote(source) != is_remote(destination))
      link.delay += 100ms;
  };
  RunFor(25s);
  TestPlayer& next = Reconnect(player_, 2, distant.pose.position);
  RunFor(1s);
  next.heard.clear();
  for (const int site : {2, 1}) {
    KillSite(site);
    RunFor(3s);
  }
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(next.CountHeardFrames(distant), 0U);
}

TEST_F(StateReplayTest, ReconnectWithTheFirstTokenContinuesFromATeleport) {
  TestPlayer& host = AddPlayer({.site = 1, .position = {5000, 0, 0}});
  TeleportPlayer(player_, {4900, 0, 0});
  player_.pose.velocity = {10, 0, 0};
  RunFor(10s);
  TestPlayer& next = Reconnect(player_, 2, player_.pose.position);
  RunFor(2s);
  TalkFor(next, 1s);
  EXPECT_EQ(host.CountMissedFrames(next), 0U);
  EXPECT_EQ(next.clamp_count, 0);
}

TEST_F(StateReplayTest, StateOfAnEarlierTokenIsRefused) {
  ClientConfig config = MakeClientConfig({.player_id = player_.GetId()});
  config.token.signed_state = config_.token.signed_state;
  const TestPlayer& next = StartPlayer(config);
  RunFor(3s);
  EXPECT_EQ(next.reason, DisconnectReason::kInvalidUpdate);
}

TEST_F(StateReplayTest, ReplayedHellosDoNotLockThePlayerOut) {
  std::map<ConnectionId, Bytes> hellos;
  datagram_observer_ = [&](const Address& source, const Address&, ByteView datagram) {
    if (source != player_.GetAddress() || PeekPacketType(datagram) != PacketType::kHello) return;
    const ConnectionId id = PeekPacketHeader(datagram)->connection_id;
    if (!IsProbeConnection(id)) hellos[id].assign(datagram.begin(), datagram.end());
  };
  while (hellos.size() < 20) {
    StartMixer(player_.GetMixerId());
    RunFor(3s);
  }
  datagram_observer_ = nullptr;
  const Address attacker = AddAddress(0);
  SilentNode sender;
  network_.AddNode(attacker, sender);
  for (const auto& [id, mixer] : mixers_) StartMixer(id);
  for (int round = 0; round < 100; ++round) {
    for (const auto& [id, mixer] : mixers_) {
      for (const auto& [connection_id, hello] : hellos)
        network_.GetSink(attacker).Send(GetAddress(id), hello);
    }
    RunFor(50ms);
  }
  EXPECT_EQ(player_.GetClient().GetStatus().state, ConnectionState::kConnected);
  uint64_t attachment_count = 0;
  for (const auto& [id, mixer] : mixers_) attachment_count += mixer->GetStatus().attachment_count;
  EXPECT_LE(attachment_count, 8U);
  network_.RemoveNode(attacker);
}

TEST_F(StateReplayTest, ReconnectDuringALoadingScreenStaysAtADistantDestination) {
  TestPlayer& host = AddPlayer({.site = 1, .position = {1002, 0, 0}});
  TestPlayer& bystander = AddPlayer({.site = 1, .position = {880, 0, 0}});
  TestPlayer& next = ReconnectDuringLoadingScreen({1000, 0, 0});
  TalkFor(next, 2s);
  next.pose.position = {1000, 0, 0};
  next.pose_teleport_id = 1;
  TalkFor(next, 2s);
  EXPECT_EQ(host.CountMissedFrames(next), 0U);
  EXPECT_EQ(bystander.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, NewTokenReplacesAnUpdateWithinTheClockSkew) {
  player_.state.instance = InstanceId{2};
  player_.state.version = GetUnixTime() + 4s;
  ASSERT_TRUE(player_.GetClient().ApplySignedState(
      player_.GetTime(), SignPlayerState(token_keys_.keys.back(), player_.state)));
  RunFor(2s);
  player_.GetClient().Disconnect(player_.GetTime());
  TestPlayer& next = AddPlayer({.player_id = player_.GetId()});
  RunFor(6s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateOutlastsALoginWithANewerToken) {
  const uint64_t generation = 2;  // That of `config_`.
  // The second login then attaches to every mixer that has the update.
  for (const int site : {1, 2}) KillSite(site);
  WaitUntilSettled();
  MoveToOtherInstance();
  RunFor(2s);
  player_.GetClient().Disconnect(player_.GetTime());
  TestPlayer& second = AddPlayer(
      {.instance = InstanceId{2}, .player_id = player_.GetId(), .login_generation = generation});
  RunFor(6s);
  TestPlayer& next = Reconnect(second, 0);
  RunFor(2s);
  TalkFor(next, 1s);
  EXPECT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectDuringALoadingScreenStaysAtANearDestination) {
  TestPlayer& next = ReconnectDuringLoadingScreen({80, 0, 0});
  TalkFor(next, 1s);
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateOutlastsARestartOfOneSiteAtATime) {
  MoveToOtherInstance();
  RunFor(2s);
  player_.GetClient().Disconnect(player_.GetTime());
  // The mixers that restart together are each other's nearest peers, so they connect first.
  const std::vector<NodeId> west = GetSiteMixers(0);
  const std::vector<NodeId> middle = GetSiteMixers(1);
  const std::vector<NodeId> east = GetSiteMixers(2);
  const auto is_west = [&](const Address& address) {
    return address == GetAddress(west[0]) || address == GetAddress(west[1]) ||
           address == GetAddress(middle[0]);
  };
  const auto is_east = [&](const Address& address) {
    return address == GetAddress(east[0]) || address == GetAddress(east[1]) ||
           address == GetAddress(middle[1]);
  };
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if ((is_west(source) && is_east(destination)) || (is_east(source) && is_west(destination)))
      link.delay = 60ms;
  };
  for (const NodeId id : {west[0], west[1], middle[0]}) StartMixerWithEmptyDisk(id);
  RunFor(6s);
  for (const NodeId id : {east[0], east[1], middle[1]}) StartMixerWithEmptyDisk(id);
  RunFor(6s);
  TestPlayer& next = Reconnect(player_, 0);
  RunFor(2s);
  TalkFor(next, 1s);
  link_override_ = nullptr;
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateOutlastsACrashOfItsMixersBeforeTheyStoreIt) {
  WaitUntilSettled();
  // The player's packets reach only sites 0 and 1, after at most 25 ms.
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == player_.GetAddress() && link.delay > 25ms) link.loss_probability = 1;
  };
  MoveToOtherInstance();
  player_.GetClient().Poll(player_.GetTime());
  RunFor(10ms);
  player_.GetClient().Disconnect(player_.GetTime());
  for (const int site : {0, 1}) {
    for (const NodeId id : GetSiteMixers(site)) StartMixerWithEmptyDisk(id);
  }
  RunFor(3s);
  TestPlayer& next = Reconnect(player_, 0);
  RunFor(1s);
  TalkFor(next, 1s);
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateOutlastsAStopOfAllMixers) {
  MoveToOtherInstance();
  RunFor(2s);
  player_.GetClient().Disconnect(player_.GetTime());
  for (const auto& [id, mixer] : mixers_) StartMixer(id);
  RunFor(3s);
  TestPlayer& next = Reconnect(player_, 0);
  TalkFor(next, 3s);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateOutlastsARestartOfItsMixersAfterTheTicketWasRenewed) {
  config_ = MakeClientConfig({.token_lifetime = 5s});
  TestPlayer& player = StartPlayer(config_);
  datagram_observer_ = [&](const Address& source, const Address&, ByteView datagram) {
    if (source != player.GetAddress()) return;
    DatagramBuffer buffer;
    if (const auto hello = OpenHello(token_keys_, GetUnixTime(), datagram, buffer))
      config_.token.ticket = SealTicket(token_keys_.keys.back(), hello->identity);
  };
  RunFor(300ms);
  player.state.instance = InstanceId{2};
  TeleportPlayer(player, {});
  RunFor(10s);
  datagram_observer_ = nullptr;
  player.GetClient().Disconnect(player.GetTime());
  for (const auto& [id, mixer] : mixers_) {
    StartMixerWithEmptyDisk(id);
    RunFor(2s);
  }
  TestPlayer& next = Reconnect(player, 2);
  TalkFor(next, 3s);
  EXPECT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateFromBeforeTheHandshakeOutlastsAReconnectWithoutAPose) {
  TestPlayer& second = Reconnect(player_, 0);
  second.is_setting_pose = false;
  second.state.instance = InstanceId{2};
  TeleportPlayer(second, {});
  RunFor(2s);
  TestPlayer& next = Reconnect(second, 2);
  TalkFor(next, 3s);
  EXPECT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(listener_.CountHeardFrames(next), 0U);
}

TEST_F(StateReplayTest, OldUpdateThatIsRepeatedBeforeTheHandshakeDoesNotDetainThePlayer) {
  TeleportPlayer(player_, {300, 0, 0});
  player_.pose.velocity = {-10, 0, 0};
  RunFor(25s);
  TestPlayer& next = Reconnect(player_, 2);
  next.pose = player_.pose;
  ASSERT_TRUE(next.GetClient().ApplySignedState(
      next.GetTime(), SignPlayerState(token_keys_.keys.back(), player_.state)));
  RunFor(2s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectAtTheOriginOfAFinishedTeleportIsNotDetained) {
  StartLoadingScreen(player_, {80, 0, 0});
  RunFor(3s);
  FinishLoadingScreen(player_);
  player_.pose.velocity = {-10, 0, 0};
  RunFor(8s);
  for (const int site : {0, 1}) KillSite(site);
  TestPlayer& next = Reconnect(player_, 2);
  RunFor(4s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectOnTheWayBackFromAnUnreportedArrivalIsNotDetained) {
  StartLoadingScreen(player_, {80, 0, 0});
  RunFor(500ms);
  player_.GetClient().Disconnect(player_.GetTime());
  FinishLoadingScreen(player_);
  RunFor(12s);
  TestPlayer& next = Reconnect(player_, 2, {30, 0, 0});
  RunFor(4s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectAtTheOriginAfterAnUnreportedArrivalIsNotDetained) {
  StartLoadingScreen(player_, {80, 0, 0});
  RunFor(500ms);
  player_.GetClient().Disconnect(player_.GetTime());
  FinishLoadingScreen(player_);
  RunFor(12s);
  TestPlayer& next = Reconnect(player_, 2, {5, 0, 0});
  RunFor(4s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

// The outage outlasts the player's attachments, so the new ones start with the update.
TEST_F(StateReplayTest, ReconnectResumesATeleportThatWasAppliedDuringAnOutage) {
  TestPlayer& host = AddPlayer({.site = 1, .position = {82, 0, 0}});
  WaitUntilSettled();
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == player_.GetAddress() || destination == player_.GetAddress())
      link.loss_probability = 1;
  };
  RunFor(2200ms);
  StartLoadingScreen(player_, {80, 0, 0});
  link_override_ = nullptr;
  RunFor(3s);
  TalkFor(player_, 1s);
  ASSERT_EQ(host.CountMissedFrames(player_), 0U);
  host.heard.clear();
  TestPlayer& next = Reconnect(player_, 0);
  RunFor(3s);
  TalkFor(next, 1s);
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  ASSERT_EQ(host.CountMissedFrames(next), listener_.CountHeardFrames(next));
  EXPECT_EQ(host.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, ReconnectResumesATeleportOutOfAFastVehicle) {
  WaitUntilSettled();
  const float default_max_speed = std::exchange(player_.state.max_speed, 120.0F);
  ChangeRole(player_);
  RunFor(1s);
  player_.pose.velocity = {120.0F, 0, 0};
  RunFor(2450ms);  // The teleport occurs long after the last pose to the standby in site 2.
  const Vector3 origin = player_.pose.position;
  const Vector3 destination = origin + Vector3{80, 0, 0};
  player_.state.max_speed = default_max_speed;
  ChangeRole(player_);
  StartLoadingScreen(player_, destination);
  player_.pose = {.position = origin};
  TestPlayer& host = AddPlayer({.site = 1, .position = destination});
  TestPlayer& bystander = AddPlayer({.site = 1, .position = origin});
  RunFor(3s);
  TalkFor(player_, 1s);
  ASSERT_EQ(host.CountMissedFrames(player_), 0U);
  host.heard.clear();
  TestPlayer& next = Reconnect(player_, 2, origin);
  RunFor(3s);
  TalkFor(next, 1s);
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  ASSERT_EQ(host.CountMissedFrames(next), bystander.CountHeardFrames(next));
  EXPECT_EQ(host.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, UpdateAppliesAlthoughTheClientWithholdsIt) {
  player_.state.is_muted = true;
  player_.state.version = player_.state.position_time = GetUnixTime();
  SendUpdateToCluster(SignPlayerState(token_keys_.keys.back(), player_.state));
  RunFor(2s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(player_), 0U);
}

TEST_F(StateReplayTest, DirectUpdatesBindAClientThatWasAwayThroughAStopOfAllMixers) {
  TestPlayer& host = AddPlayer({.site = 1, .position = {50, 0, 0}});
  player_.GetClient().Disconnect(player_.GetTime());
  RunFor(5s);
  player_.state.is_muted = true;
  SendUpdateToCluster(SignNextRole(player_.state));
  SendUpdateToCluster(SignNextTeleport(player_.state, host.pose.position));
  RunFor(1s);
  for (const auto& [id, mixer] : mixers_) StartMixer(id);
  RunFor(3s);
  TestPlayer& next = Reconnect(player_, 2);
  host.is_talking = listener_.is_talking = true;
  TalkFor(next, 3s);
  EXPECT_EQ(listener_.CountHeardFrames(next) + host.CountHeardFrames(next), 0U);
  EXPECT_EQ(next.CountHeardFrames(listener_), 0U);
  EXPECT_GT(next.CountHeardFrames(host), 100U);
}

TEST_F(StateReplayTest, DirectTeleportOfABackendWhoseClockIsAheadSparesTheNextToken) {
  backend_clock_error_ = 1h;
  SendUpdateToCluster(SignNextTeleport(player_.state, {500, 0, 0}));
  RunFor(1s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(player_), 0U);
  TestPlayer& next = AddPlayer({.player_id = player_.GetId()});
  next.pose_teleport_id = 0;
  RunFor(3s);
  TalkFor(next, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(next), 0U);
}

TEST_F(StateReplayTest, UntaggedPosesFollowADirectTeleportOnlyOnceTheGameHasAppliedIt) {
  const Bytes update = SignNextTeleport(player_.state, {50, 0, 0});
  SendUpdateToCluster(update);
  RunFor(3s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(player_), 0U);
  EXPECT_GT(player_.clamp_count, 0);
  ASSERT_TRUE(player_.GetClient().ApplySignedState(player_.GetTime(), update));
  player_.capture_times.clear();
  RunFor(1s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(player_), 0U);
}

TEST_F(StateReplayTest, DirectRoleKeepsTheAudio) {
  player_.is_talking = true;
  for (int count = 0; count < 10; ++count) {
    player_.state.max_speed += 1;
    SendUpdateToCluster(SignNextRole(player_.state));
    RunFor(307ms);
  }
  TalkFor(player_, 0s);
  EXPECT_EQ(listener_.CountMissedFrames(player_), 0U);
}

TEST_F(StateReplayTest, ForgedDirectUpdateChangesNothing) {
  player_.state.is_muted = true;
  Bytes update = SignNextRole(player_.state);
  update.back() ^= 1;
  SendUpdateToCluster(update);
  RunFor(1s);
  TalkFor(player_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(player_), 0U);
}

using StateReplayKnownIssueTest = StateReplayTest;

// Mixers apply an update before any copy of it is durable.
TEST_F(StateReplayKnownIssueTest, UpdateOutlastsACrashOfAllMixersBeforeTheyStoreIt) {
  MoveToOtherInstance();
  RunFor(50ms);
  player_.GetClient().Disconnect(player_.GetTime());
  for (const auto& [id, mixer] : mixers_) StartMixerWithEmptyDisk(id);
  RunFor(3s);
  TestPlayer& next = Reconnect(player_, 0);
  TalkFor(next, 3s);
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountHeardFrames(next), 0U); });
}

// The mixers with empty disks do not wait for a site that may never return.
TEST_F(StateReplayKnownIssueTest, UpdateBindsWhileItsOnlyDisksAreDown) {
  MoveToOtherInstance();
  RunFor(2s);
  player_.GetClient().Disconnect(player_.GetTime());
  KillSite(2);
  for (const int site : {0, 1}) {
    for (const NodeId id : GetSiteMixers(site)) StartMixerWithEmptyDisk(id);
  }
  RunFor(3s);
  TestPlayer& next = Reconnect(player_, 0);
  TalkFor(next, 5s);
  ExpectKnownFailure([&] { EXPECT_EQ(listener_.CountHeardFrames(next), 0U); });
}

// MakeClientConfig mints with the same KeyRing that each mixer gets.
TEST_F(StateReplayKnownIssueTest, KeysOfAMixerCannotMintAToken) {
  TestPlayer& impostor = AddPlayer({.player_id = player_.GetId()});
  RunFor(2s);
  ExpectKnownFailure(
      [&] { EXPECT_NE(impostor.GetClient().GetStatus().state, ConnectionState::kConnected); });
}

}  // namespace
}  // namespace localemix
