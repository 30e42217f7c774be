// A teleport does not name its token, so mixers infer that when the backend sends it to them.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class DirectTeleportKnownIssueTest : public ClusterTest {
 protected:
  DirectTeleportKnownIssueTest() { RunFor(2s); }

  // Mints a token, sends its first teleport to the cluster, and then joins with it.
  void ExpectTeleportBeforeJoin(std::optional<PlayerId> player_id) {
    PlayerOptions options{.position = {-500, 0, 0},
                          .issued_at = GetUnixTime() + backend_clock_error_};
    if (player_id) options.player_id = *player_id;
    const ClientConfig config = MakeClientConfig(options);
    PlayerState state = ReadPlayerState(config.token.signed_state).value();
    RunFor(100ms);
    SendUpdateToCluster(SignNextTeleport(state, {}));
    RunFor(1s);
    TestPlayer& player = StartPlayer(config, {});
    player.pose = {};
    player.pose_teleport_id = 1;
    RunFor(3s);
    ASSERT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
    TalkFor(player, 1s);
    ExpectKnownFailure([&] { EXPECT_GE(listener_.CountHeardFrames(player), 45U); });
  }

  TestPlayer& listener_ = AddPlayer({.site = 1, .position = {2, 0, 0}});
};

TEST_F(DirectTeleportKnownIssueTest, TeleportBeforeAJoinAppliesIfTheBackendsClockIsAhead) {
  backend_clock_error_ = 2s;
  ExpectTeleportBeforeJoin(std::nullopt);
}

TEST_F(DirectTeleportKnownIssueTest, TeleportBeforeAJoinAppliesWhileAnEarlierLoginIsConnected) {
  const TestPlayer& earlier_login = AddPlayer({});
  RunFor(2s);
  ExpectTeleportBeforeJoin(earlier_login.GetId());
}

TEST_F(DirectTeleportKnownIssueTest, TeleportBeforeAJoinAppliesAfterAHigherOneOfAnEarlierToken) {
  PlayerState state = ReadPlayerState(MakeClientConfig({}).token.signed_state).value();
  state.teleport->id = 4;
  SendUpdateToCluster(SignNextTeleport(state, {500, 0, 0}));
  RunFor(1s);
  ExpectTeleportBeforeJoin(state.player_id);
}

}  // namespace
}  // namespace localemix
