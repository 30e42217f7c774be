#include <gmock/gmock.h>

#include <set>

#include "mixing/overload_ladder.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class OverloadTest : public testing::Test {
 protected:
  OverloadTest() {
    for (int index = 0; index < 150; ++index) {
      speakers.push_back(&harness.AddSpeaker({0.25F * static_cast<float>(index), 0, 0}));
    }
  }

  void RunAtUtilization(double utilization, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      engine.SetUtilization(harness.GetTime(), utilization);
      harness.RunFor(100ms);
    }
  }

  EngineHarness harness;
  MixEngine& engine = harness.GetEngine();
  Player& listener = harness.AddListener({}, {.playout_delay = 100ms});
  std::vector<Player*> speakers;
};

class OverloadLadderTest : public testing::Test {
 protected:
  void RunAtUtilization(double utilization, Duration duration) {
    for (const TimePoint end = now + duration; now < end;)
      ladder.SetUtilization(now += 100ms, utilization);
  }
  void ChangeLag(Duration from, Duration to, int step_count) {
    for (int step = 0; step <= step_count; ++step)
      ladder.SetLag(now += 10ms, from + (to - from) * step / step_count);
  }

  OverloadLadder ladder;
  TimePoint now = kStartTime;
};

TEST_F(OverloadLadderTest, IgnoresTwoStallsButNotAGrowingLag) {
  ChangeLag(100ms, 50ms, 10);
  ChangeLag(150ms, 0ms, 30);
  EXPECT_EQ(ladder.GetLimits().min_mix_length, LoadLimits{}.min_mix_length);
  ChangeLag(0ms, 50ms, 25);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
}

TEST_F(OverloadLadderTest, DropsMixesOnlyWhileTheyAreLate) {
  RunAtUtilization(1, 10s);
  EXPECT_EQ(ladder.GetLimits().dropped_share, 0);
  ladder.SetLag(now, 20ms);
  EXPECT_FLOAT_EQ(ladder.GetLimits().dropped_share, 0.5F);
}

TEST_F(OverloadLadderTest, DropsNoMixInABriefShortageOfCpu) {
  ChangeLag(0ms, 70ms, 30);
  RunAtUtilization(1, 1s);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
  EXPECT_EQ(ladder.GetLimits().dropped_share, 0);
  ladder.SetLag(now, 0ms);
  ChangeLag(300ms, 200ms, 10);
  EXPECT_EQ(ladder.GetLimits().dropped_share, 0);
}

TEST_F(OverloadLadderTest, EndsRefusalsWithinTwoSecondsOfTheOverload) {
  ChangeLag(0ms, 200ms, 100);
  EXPECT_EQ(ladder.GetLimits().dropped_share, 0.75F);
  RunAtUtilization(0.6, 100ms);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
  RunAtUtilization(0.6, 1400ms);
  EXPECT_EQ(ladder.GetLimits().range_share, 1);
}

TEST_F(OverloadLadderTest, RarelyRetriesAStepThatDoesNotFit) {
  int overloaded_count = 0;
  for (int step = 0; step < 600; ++step) {
    const bool has_short_mixes = ladder.GetLimits().min_mix_length < kSlotsPerFrame;
    overloaded_count += has_short_mixes ? 1 : 0;
    RunAtUtilization(has_short_mixes ? 0.94 : 0.7, 100ms);
  }
  EXPECT_LT(overloaded_count, 60);
  RunAtUtilization(0.3, 300ms);
  EXPECT_EQ(ladder.GetLimits().min_mix_length, LoadLimits{}.min_mix_length);
}

TEST_F(OverloadLadderTest, LengthensMixesForACheerOnlyIfBusy) {
  ladder.SetSpeakerCount(now, 200);
  RunAtUtilization(0.2, 5s);
  ladder.SetSpeakerCount(now, 400);
  EXPECT_LT(ladder.GetLimits().min_mix_length, kSlotsPerFrame);

  RunAtUtilization(0.6, 5s);
  ladder.SetSpeakerCount(now, 800);
  RunAtUtilization(0.6, 3s);
  EXPECT_EQ(ladder.GetLimits().min_mix_length, kSlotsPerFrame);
  RunAtUtilization(0.6, 2s);
  EXPECT_LT(ladder.GetLimits().min_mix_length, kSlotsPerFrame);
}

TEST_F(OverloadLadderTest, ToleratesABriefLagAtTheStartOfACheer) {
  ladder.SetSpeakerCount(now, 200);
  RunAtUtilization(0.6, 1s);
  ladder.SetSpeakerCount(now, 400);
  ChangeLag(0ms, 35ms, 20);
  EXPECT_EQ(ladder.GetLimits().range_share, 1);
  ChangeLag(35ms, 70ms, 20);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
}

TEST_F(OverloadLadderTest, LetsListenersWithFewVoicesLagInACheer) {
  ladder.SetSpeakerCount(now, 200);
  RunAtUtilization(0.6, 1s);
  ladder.SetSpeakerCount(now, 400);
  RunAtUtilization(1, 2s);
  ChangeLag(0ms, 200ms, 100);
  EXPECT_EQ(ladder.GetLimits().dropped_share, 0);
  RunAtUtilization(1, 2s);
  ladder.SetLag(now, 200ms);
  EXPECT_GT(ladder.GetLimits().dropped_share, 0);
}

TEST_F(OverloadLadderTest, IsNotSaturatedByOneCheer) {
  RunAtUtilization(1, 4s);
  EXPECT_FALSE(ladder.IsSaturated());
  RunAtUtilization(1, 2s);
  EXPECT_TRUE(ladder.IsSaturated());
  RunAtUtilization(0.7, 100ms);
  EXPECT_FALSE(ladder.IsSaturated());
}

TEST_F(OverloadLadderTest, RefusesAfterALightLoadOnlyIfTheWorkHasGrown) {
  ladder.SetListenerCount(100);
  RunAtUtilization(0.3, 2s);
  RunAtUtilization(1, 6s);
  EXPECT_EQ(ladder.GetLimits().range_share, 1);
  EXPECT_TRUE(ladder.IsOverloaded());
  EXPECT_TRUE(ladder.IsSaturated());
  ladder.SetListenerCount(400);
  RunAtUtilization(1, 1s);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
}

TEST(NarrowbandTest, PrecedesRefusalsAndKeepsTheDirection) {
  EngineHarness harness({.codec = Codec::kOpus});
  MixEngine& engine = harness.GetEngine();
  const Player& listener = harness.AddListener();
  Player& low_speaker = harness.AddSpeaker({5, 0, 0});
  Player& high_speaker = harness.AddSpeaker({5, 0, 0});
  high_speaker.tone.hertz = 6000;
  const auto measure_level = [&](const Player& speaker, size_t channel) {
    const auto samples = std::span(listener.recording.samples).last(10 * kFrameSamples);
    return std::abs(speaker.tone.MeasureChannel(samples, channel));
  };
  harness.RunFor(300ms);
  const std::array levels{measure_level(low_speaker, 0), measure_level(low_speaker, 1)};
  for (int step = 0; step < 9; ++step) {
    engine.SetUtilization(harness.GetTime(), 1);
    harness.RunFor(100ms);
  }
  harness.RunFor(200ms);
  EXPECT_FALSE(engine.IsRefusing());
  EXPECT_LT(measure_level(high_speaker, 1), 1e-3);
  for (const size_t channel : {0, 1})
    EXPECT_NEAR(measure_level(low_speaker, channel) / levels[channel], 1, 0.15);
}

TEST_F(OverloadTest, GathersAFewListenersOfACrowdInTwoPhasesWithoutLoss) {
  std::vector<Player*> listeners;
  for (int index = 0; index < kSlotsPerFrame; ++index) {
    const Vector3 position{0, 200.0F * static_cast<float>(index + 1), 0};
    harness.AddSpeaker(position);
    Player& arriving = harness.AddListener(position);
    harness.RunFor(100ms + kSlotDuration);
    arriving.pose.position = {};
    listeners.push_back(&arriving);
  }
  harness.RunFor(200ms);
  std::set<Slot> phases;
  for (Player* arrived : listeners) {
    phases.insert(FloorToSlot(engine.GetLastVoiceTime(arrived->GetIndex())) % kSlotsPerFrame);
    const std::vector<int> heard = arrived->ListHeardFrames(*speakers[0]);
    EXPECT_EQ(heard, MakeRange(heard.front(), heard.back() + 1));
  }
  EXPECT_THAT(phases, testing::ElementsAre(0, 5));
}

TEST_F(OverloadTest, IgnoresABriefPeak) {
  RunAtUtilization(1, 200ms);
  RunAtUtilization(0.5, 200ms);
  EXPECT_FALSE(engine.IsOverloaded());
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 4);
}

TEST_F(OverloadTest, ReportsOnlySustainedOverload) {
  RunAtUtilization(0.5, 4s);
  RunAtUtilization(1, 1s);
  EXPECT_FALSE(engine.IsOverloaded());
  RunAtUtilization(1, 2s);
  EXPECT_TRUE(engine.IsOverloaded());
}

TEST_F(OverloadTest, ReportsNoOverloadWhileMixesCanStillLengthen) {
  RunAtUtilization(0.9, 10s);
  EXPECT_FALSE(engine.IsOverloaded());
}

TEST_F(OverloadTest, LengthensMixesBeforeRefusing) {
  RunAtUtilization(0.94, 5s);
  EXPECT_TRUE(engine.IsOverloaded());
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 8);
  EXPECT_EQ(engine.GetCounters().refused_pair_slots, 0);
}

TEST_F(OverloadTest, KeepsSpeakersWhoMayHaveBeenWithinTheNoticeDistanceAtCapture) {
  RunAtUtilization(1, 2s);
  const float distance = listener.recording.notices.back().beyond_distance +
                         listener.max_speed * ToSeconds(kFrameDuration + 10ms);
  for (const Player* speaker : speakers) {
    if (speaker->pose.position.x > distance) break;
    EXPECT_GE(listener.ListHeardFrames(*speaker).size(), 98);
  }
}

TEST_F(OverloadTest, NamesNoRefusedSpeakerAfterLossesAndAStall) {
  listener.max_speed = 1;
  for (Player* speaker : speakers) {
    speaker->max_speed = 1;
    speaker->get_delays = [](int index) {
      return std::vector<Duration>(index % 10 == 5 ? 0 : 1, 10ms);
    };
  }
  RunAtUtilization(1, 2s);
  const size_t notice_count = listener.recording.notices.size();
  harness.RunFor(500ms, /*is_stalled=*/true);
  RunAtUtilization(1, 600ms);
  for (const Notice& notice : std::span(listener.recording.notices).subspan(notice_count)) {
    EXPECT_LT(notice.speaker_id, speakers[80]->id);
  }
  for (const Player* speaker : speakers) {
    ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, 150), IsEmpty());
  }
}

TEST_F(OverloadTest, DropsAndReportsCrowdMixesOnlyFarBehind) {
  RunAtUtilization(1, 2s);
  const auto count_dropped_mixes = [&](Duration stall) {
    const size_t initial_count = listener.recording.mixes.size();
    for (int round = 0; round < 5; ++round) {
      harness.RunFor(stall, /*is_stalled=*/true);
      harness.RunFor(440ms - stall);
    }
    return 110 - (listener.recording.mixes.size() - initial_count);
  };
  EXPECT_EQ(count_dropped_mixes(200ms), 0);
  EXPECT_GT(count_dropped_mixes(380ms), 0);

  const int frame_count = speakers[0]->frame_count;
  harness.Drain();
  for (const Player* speaker : speakers)
    ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, frame_count), IsEmpty());
}

TEST_F(OverloadTest, ResumesManyLapsedListenersInOnePoll) {
  std::vector<Player*> listeners(120);
  for (Player*& other : listeners) other = &harness.AddListener();
  RunAtUtilization(1, 1600ms);
  for (const Player* other : listeners) engine.PauseMixing(other->GetIndex());
  RunAtUtilization(1, 200ms);
  for (const Player* other : listeners)
    engine.ResumeMixing(harness.GetTime(), other->GetIndex(), 350ms);
  EXPECT_GT(engine.Poll(harness.GetTime()), harness.GetTime());
  RunAtUtilization(1, 300ms);
  for (const Player* speaker : speakers) {
    ASSERT_THAT(listeners.back()->ListUnexplainedFrames(*speaker, 100), IsEmpty());
  }
  EXPECT_GE(listeners.back()->ListHeardFrames(*speakers.front()).back(), 100);
}

TEST_F(OverloadTest, RefusesOnlyFarSpeakersWithANoticeAndRecovers) {
  listener.max_speed = 0;
  speakers.back()->is_performer = true;
  RunAtUtilization(1, 2s);
  EXPECT_GT(engine.GetCounters().refused_pair_slots, 0);
  const Notice notice = listener.recording.notices.back();
  EXPECT_EQ(notice.reason, NoticeReason::kRefusedForLoad);
  EXPECT_GT(notice.beyond_distance, speakers[31]->pose.position.x);
  for (const Player* speaker : speakers) {
    const bool is_kept =
        speaker->is_performer || speaker->pose.position.x <= notice.beyond_distance;
    EXPECT_EQ(listener.ListHeardFrames(*speaker).size() >= 98, is_kept);
    EXPECT_THAT(listener.ListUnexplainedFrames(*speaker, 98), IsEmpty());
  }

  RunAtUtilization(0.3, 5s);
  listener.recording = {};
  RunAtUtilization(0.3, 100ms);
  EXPECT_FALSE(engine.IsOverloaded());
  EXPECT_EQ(listener.recording.frames.size(), speakers.size());
  EXPECT_THAT(listener.recording.notices, IsEmpty());
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 4);
}

}  // namespace
}  // namespace localemix
