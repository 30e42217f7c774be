// Updates that the backend sends to the cluster, with several tokens or wrong clocks.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class DirectUpdateTest : public ClusterTest {
 protected:
  DirectUpdateTest() { RunFor(2s); }

  static PlayerState ReadTokenState(const ClientConfig& config) {
    return ReadPlayerState(config.token.signed_state).value();
  }

  TestPlayer& ConnectClient(ClientConfig& config, std::optional<uint32_t> teleport_id) {
    config.started_at = GetUnixTime();
    ++config.seed;
    TestPlayer& player = StartPlayer(config, {});
    player.pose = {};
    player.pose_teleport_id = teleport_id;
    RunFor(3s);
    EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
    return player;
  }

  void ExpectHeardAtOrigin(TestPlayer& player) {
    listener_.heard.clear();
    player.capture_times.clear();
    TalkFor(player, 1s);
    EXPECT_GE(listener_.CountHeardFrames(player), 45U);
  }

  TestPlayer& listener_ = AddPlayer({.site = 1, .position = {2, 0, 0}});
};

TEST_F(DirectUpdateTest, DirectTeleportLeavesTheNumbersOfAnUnusedTokenAlone) {
  ClientConfig first_config = MakeClientConfig({});
  PlayerState first_state = ReadTokenState(first_config);
  TestPlayer& first = ConnectClient(first_config, 0);
  ClientConfig second_config = MakeClientConfig({.player_id = first_state.player_id});
  RunFor(200ms);
  first_state.teleport->id = 4;
  SendUpdateToCluster(SignNextTeleport(first_state, {500, 0, 0}));
  RunFor(1s);
  first.GetClient().Disconnect(first.GetTime());

  TestPlayer& second = ConnectClient(second_config, 0);
  PlayerState second_state = ReadTokenState(second_config);
  ASSERT_TRUE(
      second.GetClient().ApplySignedState(second.GetTime(), SignNextTeleport(second_state, {})));
  second.pose_teleport_id = 1;
  RunFor(1s);
  ExpectHeardAtOrigin(second);
}

TEST_F(DirectUpdateTest, RepeatedDirectTeleportOfAFastClockSparesTheNextLogin) {
  PlayerState state = ReadTokenState(MakeClientConfig({}));
  backend_clock_error_ = 4s;
  const Bytes update = SignNextTeleport(state, {500, 0, 0});
  SendUpdateToCluster(update);
  RunFor(1s);
  ClientConfig config = MakeClientConfig({.player_id = state.player_id});
  TestPlayer& player = ConnectClient(config, 0);
  TalkFor(player, 1s);
  ASSERT_EQ(listener_.CountMissedFrames(player), 0U);
  SendUpdateToCluster(update);
  RunFor(1s);
  ExpectHeardAtOrigin(player);
}

TEST_F(DirectUpdateTest, DirectMuteBindsAnUnusedTokenIfTheBackendsClockIsAhead) {
  backend_clock_error_ = 2s;
  PlayerOptions options;
  options.issued_at = GetUnixTime() + backend_clock_error_;
  ClientConfig config = MakeClientConfig(options);
  PlayerState state = ReadTokenState(config);
  RunFor(100ms);
  state.is_muted = true;
  SendUpdateToCluster(SignNextRole(state));
  RunFor(1s);
  TestPlayer& player = ConnectClient(config, 0);
  TalkFor(player, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(player), 0U);
}

TEST_F(DirectUpdateTest, HighestDirectTeleportBeforeAJoinHoldsWhateverTheClocks) {
  ClientConfig config = MakeClientConfig({});
  PlayerState state = ReadTokenState(config);
  RunFor(5s);
  SendUpdateToCluster(SignNextTeleport(state, {500, 0, 0}));
  backend_clock_error_ = -2s;
  SendUpdateToCluster(SignNextTeleport(state, {}));
  RunFor(1s);
  ExpectHeardAtOrigin(ConnectClient(config, 2));
}

TEST_F(DirectUpdateTest, UntaggedPosesFollowADirectTeleportThatAnEarlierClientApplied) {
  ClientConfig config = MakeClientConfig({});
  PlayerState state = ReadTokenState(config);
  TestPlayer& first = ConnectClient(config, std::nullopt);
  const Bytes update = SignNextTeleport(state, {50, 0, 0});
  SendUpdateToCluster(update);
  RunFor(1s);
  ASSERT_TRUE(first.GetClient().ApplySignedState(first.GetTime(), update));
  first.pose.position = {50, 0, 0};
  RunFor(1s);
  first.GetClient().Disconnect(first.GetTime());
  RunFor(10s);  // The player walks back.
  ExpectHeardAtOrigin(ConnectClient(config, std::nullopt));
}

}  // namespace
}  // namespace localemix
