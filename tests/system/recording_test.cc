#include "controller/recording_collector.h"
#include "controller/recording_timeline.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class RecordingTest : public ClusterTest {
 protected:
  RecordingTest() { WaitUntilSettled(); }

  // The result points into `recording_`.
  std::vector<RecordingSegment> FetchTimeline(const TestPlayer& player) {
    bool is_finished = false;
    EXPECT_TRUE(GetController().GetRecordings().RequestRecording(
        player.GetId(), [&](const CollectedRecording& recording) {
          recording_ = recording;
          is_finished = true;
        }));
    EXPECT_TRUE(network_.RunUntil([&] { return is_finished; }, 6s));
    return BuildRecordingTimeline(recording_.frames);
  }

  TestPlayer& speaker_ = AddPlayer({.position = {3, 0, 0}, .is_recorded = true});
  TestPlayer& other_ = AddPlayer({.site = 2});
  CollectedRecording recording_;
};

TEST_F(RecordingTest, HasEveryFrameOnceAcrossAHandoverAndAfterTheDisconnect) {
  const NodeId first_mixer = speaker_.GetMixerId();
  speaker_.is_talking = true;
  RunFor(1s);
  SubmitCommand(SetMemberState{first_mixer, MemberState::kDraining});
  TalkFor(speaker_, 5s);
  ASSERT_NE(speaker_.GetMixerId(), first_mixer);
  speaker_.GetClient().Disconnect(speaker_.GetTime());
  RunFor(10s);
  const std::vector<RecordingSegment> timeline = FetchTimeline(speaker_);
  ASSERT_EQ(timeline.size(), 1U);
  EXPECT_EQ(timeline[0].frames.size(), speaker_.capture_times.size());
  EXPECT_EQ(timeline[0].frames.back()->position, (Vector3{3, 0, 0}));
  const Duration age = recording_.request_time - timeline[0].frames[0]->capture_time;
  EXPECT_NEAR(ToSeconds(age),
              ToSeconds(network_.GetElapsedTime() - speaker_.capture_times.begin()->second), 0.3);
}

TEST_F(RecordingTest, FollowsTheRole) {
  TalkFor(other_, 1s);
  EXPECT_TRUE(FetchTimeline(other_).empty());
  other_.state.is_recorded = true;
  SendUpdateToCluster(SignNextRole(other_.state));
  RunFor(1s);
  TalkFor(other_, 1s);
  other_.state.is_recorded = false;
  ChangeRole(other_);
  RunFor(1s);
  TalkFor(other_, 1s);
  const std::vector<RecordingSegment> timeline = FetchTimeline(other_);
  ASSERT_EQ(timeline.size(), 1U);
  EXPECT_EQ(timeline[0].frames.size(), 50U);
}

TEST_F(RecordingTest, ExpiresAndNamesAMixerThatHasLostItsPart) {
  TalkFor(speaker_, 1s);
  RunFor(kRecordingDuration);
  EXPECT_TRUE(FetchTimeline(speaker_).empty());
  EXPECT_TRUE(recording_.incomplete_mixers.empty());

  const NodeId first_mixer = speaker_.GetMixerId();
  speaker_.is_talking = true;
  RunFor(1s);
  StartMixer(first_mixer);
  TalkFor(speaker_, 3s);
  const std::vector<RecordingSegment> timeline = FetchTimeline(speaker_);
  EXPECT_THAT(recording_.incomplete_mixers, testing::ElementsAre(first_mixer));
  ASSERT_EQ(timeline.size(), 1U);
  EXPECT_GE(timeline[0].missing_count, 45);
  EXPECT_EQ(timeline[0].missing_count + timeline[0].frames.size(), 200U);
}

}  // namespace
}  // namespace localemix
