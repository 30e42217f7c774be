#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

struct LoadingScreen {
  std::vector<Vector3> destinations;  // The game applies all, then reports each after 8 s.
  Vector3 velocity;                   // Of the poses that it reports meanwhile.
};

class LoadingScreenTest : public ConversationTest,
                          public testing::WithParamInterface<LoadingScreen> {};

TEST_P(LoadingScreenTest, PlayerIsOnlyAtTheDestination) {
  TestPlayer& host = AddPlayer({.site = 1, .position = GetParam().destinations.back()});
  WaitUntilSettled();
  for (const Vector3 destination : GetParam().destinations) {
    StartLoadingScreen(listener_, destination);
    listener_.pose = {.velocity = GetParam().velocity};
    RunFor(kMaxPositionAge);
  }
  speaker_.is_talking = listener_.is_talking = true;
  for (const Vector3 destination : GetParam().destinations) {
    RunFor(8s);
    listener_.pose = {.position = destination};
    ++*listener_.pose_teleport_id;
  }
  listener_.capture_times.clear();
  host.is_talking = true;
  const size_t earlier_count = host.CountHeardFrames(listener_);
  RunFor(1s);
  listener_.is_talking = host.is_talking = false;
  RunFor(500ms);
  EXPECT_EQ(listener_.CountMissedFrames(host), 0U);
  EXPECT_GE(host.CountHeardFrames(listener_) - earlier_count, listener_.capture_times.size());
  EXPECT_EQ(listener_.CountHeardFrames(speaker_) + speaker_.CountHeardFrames(listener_), 0U);
  EXPECT_EQ(listener_.clamp_count, 0);

  // The way back has no signature, so the speed limit applies.
  listener_.pose = {};
  RunFor(1s);
  EXPECT_GT(listener_.clamp_count, 0);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
}

INSTANTIATE_TEST_SUITE_P(Teleports, LoadingScreenTest,
                         testing::Values(LoadingScreen{{{5000, 0, 0}}, {}},
                                         LoadingScreen{{{90, 0, 0}}, {}},
                                         LoadingScreen{{{5000, 0, 0}}, {0, 8, 0}},
                                         LoadingScreen{{{5000, 0, 0}, {5500, 0, 0}}, {}}));

TEST_F(ConversationTest, UpdateWithAnOutdatedPositionDoesNotDetainAMovingPlayer) {
  TeleportPlayer(listener_, {-60, 0, 0});
  listener_.pose = {.velocity = {0, 2, 0}};
  RunFor(10s);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(ConversationTest, MutedPlayerKnowsItThroughFailoverAndReconnect) {
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = true});
  RunFor(1s);
  EXPECT_TRUE(speaker_.GetClient().GetStatus().is_muted);
  EXPECT_FALSE(listener_.GetClient().GetStatus().is_muted);
  TestPlayer& new_login = AddPlayer({.player_id = speaker_.GetId()});
  WaitUntilSettled();
  EXPECT_TRUE(new_login.GetClient().GetStatus().is_muted);
  KillSite(0);
  RunFor(3s);
  EXPECT_TRUE(new_login.GetClient().GetStatus().is_muted);
  SubmitCommand(UpdateSanction{.player_id = speaker_.GetId(), .is_muted = false});
  RunFor(1s);
  EXPECT_FALSE(new_login.GetClient().GetStatus().is_muted);
}

}  // namespace
}  // namespace localemix
