// Teleports that reach the mixers before their token does.

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class DirectTeleportTest : public ClusterTest {
 protected:
  DirectTeleportTest() { RunFor(2s); }

  // Mints a token, sends its first teleport to the cluster, and then joins with it.
  void ExpectTeleportBeforeJoin(std::optional<PlayerId> player_id, Duration clock_step = {}) {
    PlayerOptions options{.position = {-500, 0, 0},
                          .issued_at = GetUnixTime() + backend_clock_error_};
    if (player_id) options.player_id = *player_id;
    const ClientConfig config = MakeClientConfig(options);
    PlayerState state = ReadPlayerState(config.token.signed_state).value();
    RunFor(100ms);
    backend_clock_error_ += clock_step;
    SendUpdateToCluster(SignNextTeleport(state, {}));
    RunFor(1s);
    TestPlayer& player = StartPlayer(config, {});
    player.pose = {};
    player.pose_teleport_id = 1;
    RunFor(3s);
    ASSERT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
    TalkFor(player, 1s);
    EXPECT_GE(listener_.CountHeardFrames(player), 45U);
  }

  TestPlayer& listener_ = AddPlayer({.site = 1, .position = {2, 0, 0}});
};

TEST_F(DirectTeleportTest, TeleportBeforeAJoinAppliesIfTheBackendsClockIsAhead) {
  backend_clock_error_ = 2s;
  ExpectTeleportBeforeJoin(std::nullopt);
}

TEST_F(DirectTeleportTest, TeleportBeforeAJoinAppliesIfItsSignersClockIsBehindTheTokens) {
  ExpectTeleportBeforeJoin(std::nullopt, -30s);
}

TEST_F(DirectTeleportTest, TeleportBeforeAJoinAppliesWhileAnEarlierLoginIsConnected) {
  const TestPlayer& earlier_login = AddPlayer({});
  RunFor(2s);
  ExpectTeleportBeforeJoin(earlier_login.GetId());
}

TEST_F(DirectTeleportTest, TeleportBeforeAJoinAppliesAfterAHigherOneOfAnEarlierToken) {
  PlayerState state = ReadPlayerState(MakeClientConfig({}).token.signed_state).value();
  state.teleport->id = 4;
  SendUpdateToCluster(SignNextTeleport(state, {500, 0, 0}));
  RunFor(1s);
  ExpectTeleportBeforeJoin(state.player_id);
}

}  // namespace
}  // namespace localemix
