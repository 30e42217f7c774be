#include "mixing/slot_budget.h"

#include <gtest/gtest.h>

#include <functional>

namespace localemix {
namespace {

// Runs a SlotBudget against a mixer whose slots take time.
class SlotBudgetTest : public testing::Test {
 protected:
  // Each listener has `voice_count` voices in range. 700 of them take all of the time.
  void RunFor(Duration duration, size_t voice_count) {
    max_lag = max_skip = {};
    for (const TimePoint end = now + duration; now < end; slot_time += kSlotDuration) {
      idle_time += std::max(slot_time - now, 0us);
      now = std::max(now, slot_time);
      if (now - sample_time >= 100ms) {
        const Duration interval = now - std::exchange(sample_time, now);
        budget.SetUtilization(now,
                              1 - ToSeconds(std::exchange(idle_time, {})) / ToSeconds(interval));
      }
      max_lag = std::max(max_lag, now - slot_time);
      const SlotBudget::Plan plan = budget.PlanSlots(now, now - slot_time, work);
      limits = plan.limits;
      slot_time += plan.skip;
      max_skip = std::max(max_skip, plan.skip);
      // A skipping engine pays for the frames, and a listener needs a frame's time for one mix.
      now += plan.skip * skip_cost / 1000;
      if (plan.skip > 0us) {
        gap = plan.skip + (slot_time - plan.skip < skip_end + kFrameDuration ? gap : 0us);
        max_gap = std::max(max_gap, gap);
        skip_end = slot_time;
      }
      const size_t mixed_count = std::min(voice_count, limits.voice_limit);
      work.crowd_pair_slots = work.mixed_pair_slots += mixed_count;
      work.refused_pair_slots += voice_count - mixed_count;
      if (voice_count > kProtectedVoiceCount) ++work.crowd_slots;
      if (limits.uses_half_rate && has_half_rate_mixes) ++work.half_rate_slots;
      now += kSlotDuration * static_cast<int>(get_cost(voice_count, mixed_count)) / 1000;
    }
  }

  // In thousandths of the time.
  std::function<size_t(size_t, size_t)> get_cost = [](size_t /*voice_count*/, size_t mixed_count) {
    return 300 + mixed_count;
  };
  bool has_half_rate_mixes = false;  // Only those of a large crowd can be.
  SlotBudget budget;
  LoadLimits limits;
  MixWork work;
  TimePoint now{1000s};
  TimePoint slot_time = now;
  TimePoint sample_time = now;
  Duration idle_time{};
  Duration max_lag{};
  Duration max_skip{};
  int skip_cost = 0;  // In thousandths of the skipped time.
  TimePoint skip_end = kDistantPast;
  Duration gap{};  // The sum of consecutive skips without a whole frame between them.
  Duration max_gap{};
};

TEST_F(SlotBudgetTest, RefusesNothingForStallsOfABusyMixer) {
  for (const Duration stall : {10ms, 50ms, 50ms, 30ms, 150ms}) {
    now += stall;
    RunFor(1s, 600);
  }
  EXPECT_TRUE(limits.uses_long_mixes);
  EXPECT_EQ(work.refused_pair_slots, 0);
}

TEST_F(SlotBudgetTest, OneStallKeepsShortMixes) {
  for (const size_t cost : {200, 500, 780}) {
    for (int stall_ms = 15; stall_ms < 400; stall_ms += 13) {
      // The lag varies a little, as it does on a real host.
      get_cost = [cost, count = 0](size_t, size_t) mutable {
        return ++count % 7 == 0 ? cost + 600 : cost - 100;
      };
      RunFor(1s + stall_ms * 1ms, 10);
      now += stall_ms * 1ms;
      for (int count = 0; count < 100; ++count) {
        RunFor(10ms, 10);
        ASSERT_FALSE(limits.uses_long_mixes) << cost << " " << stall_ms;
      }
    }
  }
}

TEST_F(SlotBudgetTest, LastingWaitsForTheCoreEndShortMixes) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_TRUE(count > 7 || !limits.uses_long_mixes);
    now += 15ms;
    idle_time += 15ms;
    RunFor(65ms, 10);
  }
  EXPECT_TRUE(limits.uses_long_mixes);
  RunFor(2s, 10);
  EXPECT_FALSE(limits.uses_long_mixes);
}

TEST_F(SlotBudgetTest, FindsTheLargestLimitThatFitsAndRecovers) {
  for (const size_t voice_count : {800, 1500, 2800}) {
    RunFor(1s, 100);
    EXPECT_FALSE(limits.uses_long_mixes);
    EXPECT_FALSE(limits.IsRefusing());
    RunFor(3s, voice_count);
    EXPECT_LT(max_lag, kMaxPositionAge) << voice_count;
    RunFor(2s, voice_count);
    EXPECT_LE(max_lag, kFrameDuration);
    EXPECT_NEAR(static_cast<double>(limits.voice_limit), 600, 60);
  }
}

TEST_F(SlotBudgetTest, KeepsUpWithACheerWhoseCostIsMostlyFixed) {
  get_cost = [](size_t voice_count, size_t mixed_count) {
    return 520 + voice_count * 6 / 10 + mixed_count * 3 / 10;
  };
  RunFor(2s, 100);
  for (size_t voice_count = 100; voice_count <= 700; voice_count += 40) {
    RunFor(voice_count < 700 ? kFrameDuration : 3s, voice_count);
    EXPECT_LE(max_lag, kMaxLosslessStall) << voice_count;
  }
  EXPECT_TRUE(limits.IsRefusing());
  RunFor(2s, 100);
  EXPECT_FALSE(limits.IsRefusing());
}

TEST_F(SlotBudgetTest, HalvesTheRateOfFarVoicesInsteadOfRefusingThem) {
  get_cost = [this](size_t, size_t mixed_count) {
    return 400 + mixed_count * (limits.uses_half_rate ? 2 : 3) / 10;
  };
  for (const size_t voice_count : {1000, 2400, 1000}) {
    RunFor(2s, voice_count);
    EXPECT_EQ(limits.uses_half_rate, voice_count == 2400);
  }
  EXPECT_EQ(work.refused_pair_slots, 0);
}

TEST_F(SlotBudgetTest, OutlastsTheStartOfALargeCheerButNotALastingShortage) {
  has_half_rate_mixes = true;
  size_t fixed_cost = 700;
  get_cost = [&](size_t, size_t mixed_count) { return fixed_cost + mixed_count / 10; };
  RunFor(2s, 200);
  fixed_cost = 950;
  RunFor(500ms, 2000);
  EXPECT_GT(max_lag, kMaxLosslessStall);
  fixed_cost = 700;
  RunFor(1s, 2000);
  EXPECT_EQ(work.refused_pair_slots, 0);
  EXPECT_LT(now - slot_time, kSlotDuration);

  fixed_cost = 880;
  RunFor(4s, 2000);
  EXPECT_TRUE(limits.IsRefusing());
  EXPECT_LT(max_lag, 120ms);
  EXPECT_EQ(max_skip, 0us);
}

TEST_F(SlotBudgetTest, UsesMostOfTheIdleTimeWithinASecondOfAShortage) {
  get_cost = [](size_t voice_count, size_t mixed_count) {
    return 200 + voice_count / 4 + mixed_count / 4;
  };
  RunFor(2s, 100);
  RunFor(1200ms, 2000);
  EXPECT_NEAR(static_cast<double>(limits.voice_limit), 1000, 100);  // They take 95% of the time.
}

TEST_F(SlotBudgetTest, EndsRefusalsSoonAfterEachSlowdownOfTheHost) {
  size_t slowdown = 1;
  get_cost = [&](size_t, size_t mixed_count) { return slowdown * (780 + mixed_count / 8); };
  RunFor(2s, 1000);
  for (int count = 0; count < 3; ++count) {
    slowdown = 2;
    RunFor(140ms, 1000);
    EXPECT_EQ(limits.voice_limit, kProtectedVoiceCount);
    slowdown = 1;
    RunFor(1100ms, 1000);
    EXPECT_FALSE(limits.IsRefusing()) << limits.voice_limit;
  }
}

TEST_F(SlotBudgetTest, ReturnsToAllVoicesOnceItHasCaughtUpWithASlowdown) {
  has_half_rate_mixes = true;
  size_t slowdown = 1;
  get_cost = [&](size_t, size_t mixed_count) { return slowdown * (550 + mixed_count / 10); };
  RunFor(2s, 2000);
  slowdown = 3;
  RunFor(260ms, 2000);
  ASSERT_EQ(limits.voice_limit, kProtectedVoiceCount);
  slowdown = 1;
  while (now - slot_time > kSlotDuration) RunFor(kSlotDuration, 2000);
  RunFor(2 * kFrameDuration, 2000);
  EXPECT_FALSE(limits.IsRefusing()) << limits.voice_limit;
}

TEST_F(SlotBudgetTest, TriesAllVoicesOnlyOnceInALastingSlowdown) {
  size_t slowdown = 1;
  get_cost = [&](size_t, size_t mixed_count) { return slowdown * (200 + mixed_count / 4); };
  RunFor(2s, 2000);
  slowdown = 2;
  RunFor(1s, 2000);
  RunFor(3s, 2000);
  EXPECT_LE(max_lag, kFrameDuration);
  EXPECT_NEAR(static_cast<double>(limits.voice_limit), 1100, 110);
}

TEST_F(SlotBudgetTest, EndsShortMixesAtTheStartOfACheerOnlyIfBusy) {
  for (const size_t cost : {200, 400}) {
    get_cost = [cost](size_t, size_t) { return cost; };
    RunFor(10s, 100);
    EXPECT_FALSE(limits.uses_long_mixes);
    RunFor(100ms, 300);
    EXPECT_EQ(limits.uses_long_mixes, cost == 400);
    EXPECT_FALSE(limits.IsRefusing());
  }
}

TEST_F(SlotBudgetTest, SkipsOnlyTwoFramesOfACheerAndKeepsTheLowestLimit) {
  get_cost = [](size_t voice_count, size_t mixed_count) { return 350 + voice_count + mixed_count; };
  RunFor(2s, 100);
  RunFor(1s, 700);
  Duration skipped_time{};
  for (int count = 0; count < 100; ++count) {
    RunFor(kFrameDuration, 700);
    EXPECT_EQ(limits.voice_limit, kProtectedVoiceCount);
    EXPECT_EQ(max_skip, max_lag > kMaxPositionAge - kFrameDuration ? 2 * kFrameDuration : 0us);
    skipped_time += max_skip;
  }
  EXPECT_GT(skipped_time, 0us);
}

TEST_F(SlotBudgetTest, LeavesTheLagThatMakesALargeCheerDearer) {
  has_half_rate_mixes = true;
  get_cost = [&](size_t, size_t mixed_count) {
    return (now - slot_time > 100ms ? 1150 : 700) + mixed_count / 10;
  };
  RunFor(2s, 2000);
  now += 150ms;
  RunFor(1500ms, 2000);
  EXPECT_LE(max_skip, kMaxCrowdSkip);
  RunFor(1s, 2000);
  EXPECT_LT(max_lag, kFrameDuration);
  EXPECT_FALSE(limits.IsRefusing());
}

TEST_F(SlotBudgetTest, MixesEachListenerBetweenTheLongSkipsOfALargeCheer) {
  has_half_rate_mixes = true;
  skip_cost = 600;
  get_cost = [](size_t, size_t mixed_count) { return 1400 + mixed_count / 10; };
  RunFor(3s, 2000);
  EXPECT_GT(max_gap, 2 * kFrameDuration);
  EXPECT_LE(max_gap, kMaxCrowdSkip);
}

TEST_F(SlotBudgetTest, LetsTheEngineCatchUpAfterAStall) {
  RunFor(1s, 10);
  now += 180ms;
  RunFor(1s, 10);
  EXPECT_EQ(max_skip, 0us);
}

TEST_F(SlotBudgetTest, KeepsTheLagShortUntilALastingShortageEnds) {
  get_cost = [](size_t, size_t) { return 1250; };
  RunFor(1s, 10);
  EXPECT_LE(max_lag, 160ms);
  EXPECT_EQ(max_skip, max_lag);
  RunFor(3s, 10);
  EXPECT_LE(max_lag, 50ms);
  get_cost = [](size_t, size_t) { return 500; };
  RunFor(3s, 10);
  now += 50ms;
  RunFor(1s, 10);
  EXPECT_EQ(max_skip, 0us);
}

}  // namespace
}  // namespace localemix
