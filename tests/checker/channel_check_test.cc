#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

constexpr uint64_t kRadioId = 7;
constexpr uint64_t kStageId = 8;

// kSpeaker is far away, and talks to kListener on the radio.
class ChannelCheckTest : public SyntheticRun {
 protected:
  ChannelCheckTest() {
    GetPlayer(kListener).roles = {
        {.channels = {{kRadioId}, {.channel_id = kStageId, .is_stage = true}}}};
    GetPlayer(kSpeaker).waypoints[0].position = {900, 0, 0};
    AddRadioVoice(GetPlayer(kSpeaker), kRadioId);
  }

  void AddRadioVoice(TracePlayer& speaker, uint64_t channel_id) {
    speaker.roles = {{.channels = {{.channel_id = channel_id, .may_speak = true}}}};
    speaker.targets = {{0s, 0, {channel_id}}};
    GenerateEvidence();
    for (Duration time = 0s; time < kEndTime; time += kFrameDuration) {
      sent_channel_frames.push_back({time + 30ms, kListener, speaker.id, channel_id, time});
      played_channel_frames.push_back({time + 50ms, kListener, speaker.id, time});
    }
  }

  void RemoveChannelFrames(Interval capture_times) {
    const auto is_removed = [&](const auto& frame) {
      return frame.speaker_id == kSpeaker && capture_times.Contains(frame.capture_time);
    };
    std::erase_if(sent_channel_frames, is_removed);
    std::erase_if(played_channel_frames, is_removed);
  }

  void AddChannelNotice(Interval capture_times, bool is_full, uint64_t channel_id = kRadioId) {
    channel_notices.push_back(
        {capture_times.end + 1s, kListener, channel_id, capture_times, is_full});
  }
};

TEST_F(ChannelCheckTest, PassesAFaultlessChannelAndMeasuresItsDelay) {
  EXPECT_EQ(FindViolations(), Clauses{});
  EXPECT_EQ(GetMetric("channel_delivered_percent"), 100);
  EXPECT_EQ(GetMetric("channel_pair_miss_percent"), 0);
  for (PlayedChannelFrame& frame : played_channel_frames) frame.play_time += 101ms;
  EXPECT_EQ(GetMetric("channel_pair_miss_percent"), 100);
}

TEST_F(ChannelCheckTest, CatchesAFrameOneSecondAfterTheListenerHasLeft) {
  GetPlayer(kListener).roles.push_back({4s});
  RemoveChannelFrames({5040ms, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_leak/non_member", 2}}));
}

TEST_F(ChannelCheckTest, CatchesASpeakerWithoutTheRight) {
  GetPlayer(kSpeaker).roles.push_back({.time = 4s, .channels = {{kRadioId}}});
  RemoveChannelFrames({5040ms, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_leak/may_not_speak", 2}}));
}

TEST_F(ChannelCheckTest, CatchesTheFirstFrameThatAddressesOnlyProximity) {
  GetPlayer(kSpeaker).targets.push_back({4s});
  RemoveChannelFrames({4020ms, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_leak/not_addressed", 1}}));
}

TEST_F(ChannelCheckTest, CatchesAMutedSpeakerButIgnoresMasksAndInstances) {
  setup.instances[kSpeaker] = InstanceId{1};
  GetPlayer(kSpeaker).roles[0].speak_mask = 2;
  setup.AddAudibilityChange({4s, kListener, kSpeaker, false});
  RemoveChannelFrames({5040ms, kEndTime});
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_leak/muted_speaker", 1}}));
  RemoveChannelFrames({2500ms, 2500ms});
  EXPECT_EQ(FindViolations()["channel_omission/steady_state"], 1U);
}

TEST_F(ChannelCheckTest, CatchesAChannelsFrameInAMix) {
  GetPlayer(kSpeaker).waypoints[0].position = {10, 0, 0};
  dropped_mixes.push_back({kListener, 4s, {{{kSpeaker}, 3960ms}}});
  EXPECT_EQ(FindViolations(), (Clauses{{"out_of_range/channel_only_frame", 1}}));
}

TEST_F(ChannelCheckTest, CatchesARepeatedAChangedAndAnOldFrame) {
  played_channel_frames.push_back(played_channel_frames.back());
  sent_channel_frames[9].has_original_payload = false;
  EXPECT_EQ(FindViolations(),
            (Clauses{{"out_of_order/channel_frame", 1}, {"wrong_samples/channel_payload", 1}}));
  played_channel_frames.pop_back();
  played_channel_frames.back().play_time += 500ms;
  EXPECT_EQ(FindViolations()["out_of_order/old_frame"], 1U);
}

TEST_F(ChannelCheckTest, AnAbsentFrameNeedsInjectedLossOrANoticeOfItsChannel) {
  RemoveChannelFrames({4s, 4s});
  AddChannelNotice({4s, 4s}, false, kStageId);
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_omission/steady_state", 1}}));
  AddChannelNotice({4s, 4s}, false);
  EXPECT_EQ(FindViolations(), Clauses{});
  channel_notices.clear();
  sent_channel_frames.push_back({4030ms, kListener, kSpeaker, kRadioId, 4s, true});
  EXPECT_EQ(FindViolations(), Clauses{});
}

TEST_F(ChannelCheckTest, ANoticeExcusesNoGapAndMustBeRare) {
  AddChannelNotice({4s, 6s}, false);
  EXPECT_EQ(FindViolations(), (Clauses{{"unjustified_notice/covered_share", 1}}));
  RemoveChannelFrames({4s, 6s});
  EXPECT_EQ(FindViolations(), (Clauses{{"pair_gap/consecutive_channel_frames", 1},
                                       {"excess_loss/unexcused_frames", 1}}));
}

TEST_F(ChannelCheckTest, ChannelFullNeedsFourOtherVoices) {
  RemoveChannelFrames(kWholeRun);
  AddChannelNotice(kWholeRun, true);
  for (int count = 0; count < 3; ++count) AddRadioVoice(AddPlayer({900, 0, 0}), kRadioId);
  EXPECT_EQ(FindViolations()["unjustified_notice/channel_not_full"], 1U);
  AddRadioVoice(AddPlayer({900, 0, 0}), kRadioId);
  EXPECT_EQ(FindViolations(), Clauses{});
  AddRadioVoice(AddPlayer({900, 0, 0}), kRadioId);
  EXPECT_EQ(FindViolations(), (Clauses{{"channel_leak/too_many_voices", 1}}));
}

TEST_F(ChannelCheckTest, RadioVoicesDisplaceNoVoiceOfAStage) {
  RemoveChannelFrames(kWholeRun);
  AddRadioVoice(GetPlayer(kSpeaker), kStageId);
  RemoveChannelFrames(kWholeRun);
  AddChannelNotice(kWholeRun, true, kStageId);
  for (int count = 0; count < 4; ++count) AddRadioVoice(AddPlayer({900, 0, 0}), kRadioId);
  EXPECT_EQ(FindViolations()["unjustified_notice/channel_not_full"], 1U);
}

}  // namespace
}  // namespace localemix
