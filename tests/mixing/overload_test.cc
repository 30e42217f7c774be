#include <gmock/gmock.h>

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

TEST(OverloadLadderTest, AscendsOnlyWhileTheLagGrows) {
  OverloadLadder ladder;
  for (int step = 0; step < 20; ++step) ladder.SetLag(kStartTime + step * 10ms, 100ms - step * 5ms);
  EXPECT_EQ(ladder.GetLimits().min_mix_length, LoadLimits{}.min_mix_length);
  for (int step = 0; step < 20; ++step) ladder.SetLag(kStartTime + 1s + step * 10ms, step * 2ms);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
}

TEST(OverloadLadderTest, EndsRefusalsWithinTwoSecondsOfTheOverload) {
  OverloadLadder ladder;
  TimePoint now = kStartTime;
  for (int step = 0; step < 20; ++step) ladder.SetUtilization(now += 100ms, 1);
  for (int step = 0; step < 9; ++step) ladder.SetUtilization(now += 100ms, 0.3);
  EXPECT_EQ(ladder.GetLimits().range_share, 0);
  for (int step = 0; step < 6; ++step) ladder.SetUtilization(now += 100ms, 0.3);
  EXPECT_EQ(ladder.GetLimits().range_share, 1);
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

TEST_F(OverloadTest, LengthensMixesBeforeRefusing) {
  RunAtUtilization(0.9, 5s);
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
