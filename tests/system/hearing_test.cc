#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class DeadlineClusterTest : public ClusterTest {
 protected:
  DeadlineClusterTest() : ClusterTest(Policy::kDeadline) {}
};

TEST_F(DeadlineClusterTest, PlayersWhoWalkOverBordersLoseNoFrame) {
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {-140, -2, 0}});
  TestPlayer& listener = AddPlayer({.site = 2, .position = {-150, 2, 0}});
  WaitUntilSettled();
  speaker.pose.velocity = listener.pose.velocity = {10, 0, 0};
  TalkFor(speaker, 30s);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

TEST_F(DeadlineClusterTest, PlayersWhoSpawnOnEitherSideOfACornerHearEachOtherWithoutMoving) {
  TestPlayer& first = AddPlayer({.site = 0, .position = {-1, -1, 0}});
  WaitUntilSettled();
  TestPlayer& second = AddPlayer({.site = 2, .position = {1, 1, 0}});
  RunFor(1500ms);
  TalkFor(first, 1s);
  TalkFor(second, 5s);
  EXPECT_EQ(second.CountMissedFrames(first), 0U);
  EXPECT_EQ(first.CountMissedFrames(second), 0U);
  EXPECT_EQ(first.CountHeardFrames(first), 0U);
}

TEST_F(ConversationTest, BackToBackTeleportsStopOldNeighborsAndStartNewOnes) {
  TestPlayer& neighbor = AddPlayer({.site = 1, .position = {-90'000, 50'003, 0}});
  speaker_.is_talking = neighbor.is_talking = true;
  WaitUntilSettled();
  const Duration teleport_time = network_.GetElapsedTime();
  TeleportPlayer(listener_, {70'000, 0, 0});
  RunFor(10ms);
  TeleportPlayer(listener_, {-90'000, 50'000, 0});
  RunFor(2s);
  ASSERT_GT(listener_.CountHeardFrames(neighbor), 75U);
  EXPECT_LT(listener_.heard[speaker_.GetId()].back().play_time, teleport_time + 50ms);
  EXPECT_EQ(listener_.clamp_count, 0);
}

TEST_F(ConversationTest, InstancesSeparateEqualCoordinatesAndChangeWithoutAReconnect) {
  TestPlayer& other = AddPlayer({.site = 2, .instance = InstanceId{7}});
  WaitUntilSettled();
  TalkFor(speaker_, 1s);
  TalkFor(other, 1s);
  EXPECT_EQ(other.CountHeardFrames(speaker_), 0U);
  EXPECT_EQ(listener_.CountHeardFrames(other), 0U);

  listener_.state.instance = InstanceId{7};
  TeleportPlayer(listener_, {});
  RunFor(500ms);
  TalkFor(other, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(other), 50U);
}

TEST_F(ConversationTest, ClaimingAFarPositionIsClampedAndChangesNoHearing) {
  TestPlayer& cheater = AddPlayer({.site = 1, .position = {5000, 0, 0}});
  WaitUntilSettled();
  cheater.pose.position = {};
  cheater.is_talking = true;
  TalkFor(speaker_, 2s);
  KillSite(1);
  TalkFor(speaker_, 3s);
  EXPECT_EQ(cheater.CountHeardFrames(speaker_), 0U);
  EXPECT_EQ(listener_.CountHeardFrames(cheater), 0U);
  EXPECT_GT(cheater.clamp_count, 0);
  EXPECT_EQ(cheater.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ConversationTest, OnlyTheWorldSettingChangesTheRange) {
  TeleportPlayer(listener_, {3, 0, 41});
  RunFor(1s);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 0U);
  SubmitCommand(UpdateWorldSettings{.hearing_range = 60});
  RunFor(1s);
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 50U);
}

TEST_F(ConversationTest, FirstFrameAfterALongSilenceCrossesTwoMixers) {
  ASSERT_NE(speaker_.GetMixerId(), listener_.GetMixerId());
  TalkFor(speaker_, 20ms);
  RunFor(90s);
  TalkFor(speaker_, 20ms);
  EXPECT_EQ(listener_.CountHeardFrames(speaker_), 2U);
}

TEST_F(ConversationTest, NoEventRevealsASilentPlayer) {
  AddPlayer({.site = 2, .position = {1, 0, 0}});
  TalkFor(speaker_, 6s);
  EXPECT_THAT(listener_.revealed_players, testing::ElementsAre(speaker_.GetId()));
}

TEST_F(ConversationTest, SequencesAndTimestampsWrapWithoutAGap) {
  const Duration wrap_time{int64_t{1} << 32};
  TestPlayer& speaker = AddPlayer({.clock_offset = wrap_time - network_.GetElapsedTime() - 7s});
  WaitUntilSettled();
  speaker.next_sequence = UINT32_MAX - 20;
  TalkFor(speaker, 2s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker), 0U);
}

TEST_F(ConversationTest, NonFiniteInputIsRefusedAndChangesNothing) {
  Client& client = listener_.GetClient();
  EXPECT_THAT(client.SetPose(listener_.GetTime(), {{NAN, 0, 0}}).error(),
              testing::HasSubstr("position nan"));
  EXPECT_FALSE(client.SetPose(listener_.GetTime(), {.velocity = {INFINITY, 0, 0}}));
  EXPECT_FALSE(client.SetPose(listener_.GetTime(), {.yaw = NAN}));
  EXPECT_FALSE(client.SetSpeakerVolume(speaker_.GetId(), NAN));
  TalkFor(speaker_, 1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

}  // namespace
}  // namespace localemix
