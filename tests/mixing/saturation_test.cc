#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;

// Charges virtual time for each mix. The parameter is the load, as a multiple of the capacity.
class SaturationTest : public testing::TestWithParam<double> {
 protected:
  SaturationTest() {
    for (Player*& listener : listeners) listener = &harness.AddListener();
  }

  void RunAtLoad(double load, Duration duration) {
    const Duration mix_cost =
        FromMilliseconds(load * ToMilliseconds(kFrameDuration) / kListenerCount);
    for (const TimePoint end = harness.GetTime() + duration; harness.GetTime() < end;) {
      const TimePoint start = harness.GetTime();
      Duration idle_time{};
      while (harness.GetTime() - start < 100ms) idle_time += RunStep(mix_cost);
      engine.SetUtilization(harness.GetTime(), 1 - ToSeconds(idle_time) / ToSeconds(100ms));
    }
  }

  // Returns the idle time.
  Duration RunStep(Duration mix_cost) {
    constexpr Duration kStep = 500us;
    if (pending_work < kStep) {
      const uint64_t mix_count = engine.GetCounters().encoded_mixes;
      engine.Poll(harness.GetTime());
      pending_work += static_cast<int>(engine.GetCounters().encoded_mixes - mix_count) * mix_cost;
    }
    harness.RunFor(kStep, /*is_stalled=*/true);
    const Duration busy_time = std::min(pending_work, kStep);
    pending_work -= busy_time;
    return kStep - busy_time;
  }

  // Also discards the recorded mixes.
  Duration TakeLagP99() {
    std::vector<Duration> lags;
    for (Player* listener : listeners) {
      for (const Mix& mix : std::exchange(listener->recording.mixes, {})) lags.push_back(mix.lag);
    }
    std::sort(lags.begin(), lags.end());
    return lags[lags.size() * 99 / 100];
  }

  static constexpr int kListenerCount = 200;
  EngineHarness harness;
  MixEngine& engine = harness.GetEngine();
  Player& speaker = harness.AddSpeaker({5, 0, 0});
  std::array<Player*, kListenerCount> listeners{};
  Duration pending_work{};
};

TEST_P(SaturationTest, KeepsTheDelayReportsExactlyAndRecovers) {
  RunAtLoad(GetParam(), 3s);
  EXPECT_LE(ToMilliseconds(TakeLagP99()), 110);
  RunAtLoad(GetParam(), 8s);

  EXPECT_LE(ToMilliseconds(TakeLagP99()), 30);
  EXPECT_TRUE(engine.IsSaturated());

  RunAtLoad(0.5, 2s);
  const uint64_t refused_count = engine.GetCounters().refused_pair_slots;
  RunAtLoad(0.5, 2s);
  EXPECT_EQ(engine.GetCounters().refused_pair_slots, refused_count);
  EXPECT_FALSE(engine.IsSaturated());

  const int frame_count = speaker.frame_count;
  harness.Drain();
  for (Player* listener : listeners) {
    const std::vector<int> heard = listener->ListHeardFrames(speaker);
    ASSERT_THAT(listener->ListUnexplainedFrames(speaker, frame_count), IsEmpty());
    ASSERT_EQ(heard.size() + listener->recording.notices.size(), frame_count);
    for (const Notice& notice : listener->recording.notices)
      ASSERT_EQ(notice.reason, NoticeReason::kRefusedForLoad);
    for (size_t index = 1; index < heard.size(); ++index) {
      ASSERT_LT((heard[index] - heard[index - 1]) * kFrameDuration, 2s);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Loads, SaturationTest, testing::Values(1.1, 2, 3));

class StallTest : public SaturationTest {
 protected:
  // The host runs the engine for `run_time` after each stall, and the stall counts as busy time.
  void RunWithStalls(double load, Duration stall, Duration run_time, int stall_count) {
    const Duration mix_cost =
        FromMilliseconds(load * ToMilliseconds(kFrameDuration) / kListenerCount);
    TimePoint sample_time = harness.GetTime();
    Duration idle_time{};
    for (int index = 0; index < stall_count; ++index) {
      harness.RunFor(stall, /*is_stalled=*/true);
      for (const TimePoint end = harness.GetTime() + run_time; harness.GetTime() < end;) {
        idle_time += RunStep(mix_cost);
        const Duration interval = harness.GetTime() - sample_time;
        if (interval < 100ms) continue;
        sample_time = harness.GetTime();
        engine.SetUtilization(sample_time,
                              1 - ToSeconds(std::exchange(idle_time, {})) / ToSeconds(interval));
      }
    }
  }

  void ExpectNoRefusal() {
    const int frame_count = speaker.frame_count;
    harness.Drain();
    EXPECT_EQ(engine.GetCounters().refused_pair_slots, 0);
    for (Player* listener : listeners)
      ASSERT_THAT(listener->ListUnexplainedFrames(speaker, frame_count), IsEmpty());
  }
};

TEST_F(StallTest, LightlyLoadedMixerRefusesNothingWhileItsHostBarelyRunsIt) {
  RunAtLoad(0.3, 2s);
  RunWithStalls(0.3, 25ms, 4ms, 70);
  ExpectNoRefusal();
}

TEST_F(StallTest, BusyMixerCatchesUpOnRepeatedStallsWithoutLoss) {
  RunAtLoad(0.5, 1s);
  RunAtLoad(0.96, 3s);
  RunWithStalls(0.93, 150ms, 3s, 2);
  ExpectNoRefusal();
  for (const Player* listener : listeners) ASSERT_THAT(listener->recording.notices, IsEmpty());
}

}  // namespace
}  // namespace localemix
