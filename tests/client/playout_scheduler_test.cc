#include "client/playout_scheduler.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace localemix {
namespace {

class PlayoutSchedulerTest : public testing::Test {
 protected:
  static constexpr Duration kOneWayDelay = 30ms;

  PlayoutSchedulerTest() { scheduler_.SwitchMixer(kOneWayDelay); }

  // Returns the mix's playout delay.
  Duration ReceiveMix(Duration jitter) {
    start_ += kFrameDuration;
    now_ = std::max(now_, start_ + kOneWayDelay + jitter);
    scheduler_.ObserveDelay(now_, now_ - start_, kOneWayDelay);
    const TimePoint play_time = scheduler_.ScheduleMix(now_, {.fencing_token = 1,
                                                              .mixer_start = start_,
                                                              .local_start = start_,
                                                              .mix = Mix{.slot_count = 8}});
    EXPECT_GE(play_time, now_);
    EXPECT_GT(play_time, std::exchange(last_play_time_, play_time) + kFrameDuration / 2);
    return play_time - start_;
  }

  PlayoutScheduler scheduler_;
  TimePoint start_{};
  TimePoint now_{};
  TimePoint last_play_time_{};
};

TEST_F(PlayoutSchedulerTest, AddsAtMostTwoMillisecondsOnACleanLink) {
  for (int index = 0; index < 100; ++index) EXPECT_LE(ReceiveMix(0us), kOneWayDelay + 2ms);
}

TEST_F(PlayoutSchedulerTest, PlaysAStalledMixLateAndCatchesUp) {
  for (int index = 0; index < 100; ++index) ReceiveMix(0us);
  EXPECT_GE(ReceiveMix(80ms), kOneWayDelay + 80ms);
  for (int index = 0; index < 10; ++index) ReceiveMix(0us);
  EXPECT_LE(ReceiveMix(0us), kOneWayDelay + 4ms);
}

TEST_F(PlayoutSchedulerTest, SteadyJitterGivesAContiguousTimelineNearItsBound) {
  Random random(1);
  Duration previous{};
  int splice_count = 0;
  for (int index = 0; index < 3000; ++index) {
    const Duration delay = ReceiveMix(Duration{random() % 10'000});
    splice_count += index > 100 && delay != previous ? 1 : 0;
    previous = delay;
    EXPECT_LE(delay, kOneWayDelay + 14ms);
  }
  EXPECT_LE(splice_count, 6);
}

}  // namespace
}  // namespace localemix
