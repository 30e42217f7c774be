#include "client/playout/playout_scheduler.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace localemix {
namespace {

class PlayoutSchedulerTest : public testing::Test {
 protected:
  static constexpr Duration kOneWayDelay = 30ms;

  // The summary of a pair whose mouth-to-ear delay is `delay` without a playout buffer.
  static SpeakerSummary MakeSpeaker(uint64_t id, Duration delay) {
    return {.speaker_id = PlayerId{id},
            .age = ToCompactDelay(delay - kOneWayDelay - 2 * kCodecLookAhead),
            .best_route_ms = static_cast<uint8_t>(std::min<Duration>(delay - 30ms, 100ms) / 1ms)};
  }

  // Returns the mix's playout delay beyond kOneWayDelay.
  Duration ReceiveMix(Duration jitter = {}) {
    const Duration duration = mix_.slot_count * kSlotDuration;
    now_ = std::max(now_, start_ + kOneWayDelay + jitter);
    scheduler_.ObserveDelay(now_, now_ - start_, kOneWayDelay);
    const TimePoint play_time = scheduler_.ScheduleMix(now_, {.fencing_token = token_,
                                                              .mixer_start = start_ + mixer_offset_,
                                                              .local_start = start_,
                                                              .mix = mix_});
    EXPECT_GE(play_time, now_);
    EXPECT_GT(play_time, play_end_ - duration / 2);
    if (!std::exchange(mix_.starts_spurt, false) &&
        std::chrono::abs(play_time - play_end_) > duration / 200)
      ++step_count_;
    play_end_ = play_time + duration;
    return play_time - std::exchange(start_, start_ + duration) - kOneWayDelay;
  }

  // Returns the result of the last ReceiveMix.
  Duration ReceiveMixes(Duration duration) {
    Duration depth{};
    for (const TimePoint end = start_ + duration; start_ < end;) depth = ReceiveMix();
    return depth;
  }

  void InsertPause(Duration duration) {
    start_ += duration;
    mix_.starts_spurt = true;
  }

  PlayoutScheduler scheduler_;
  Mix mix_{.slot_count = 8, .starts_spurt = true, .speakers = {MakeSpeaker(1, 70ms)}};
  Random random_{1};
  uint32_t token_ = 1;
  Duration mixer_offset_{};
  TimePoint start_{};
  TimePoint now_{};
  TimePoint play_end_{};
  int step_count_ = 0;  // Of mixes that resampling cannot join to their predecessors.
};

TEST_F(PlayoutSchedulerTest, AddsAtMostTwoMillisecondsToAPairAtTheBudget) {
  mix_.speakers.push_back(MakeSpeaker(2, 148ms));
  for (int index = 0; index < 100; ++index) EXPECT_LE(ReceiveMix(), 2ms);
}

TEST_F(PlayoutSchedulerTest, AbsorbsAHostStallWhereNoPairNeedsTheTime) {
  mix_.speakers.push_back(MakeSpeaker(2, 200ms));
  const Duration depth = ReceiveMixes(1s);
  EXPECT_LE(depth, 12ms);
  EXPECT_EQ(ReceiveMix(10ms), depth);
}

TEST_F(PlayoutSchedulerTest, PlaysAStalledMixLateAndCatchesUp) {
  const Duration depth = ReceiveMixes(2s);
  EXPECT_GE(ReceiveMix(80ms), 80ms);
  EXPECT_LE(ReceiveMixes(220ms), depth + 2ms);
}

TEST_F(PlayoutSchedulerTest, SteadyJitterGivesAContiguousTimelineNearItsBound) {
  mix_.speakers = {MakeSpeaker(1, 138ms)};
  for (int index = 0; index < 3000; ++index) {
    if (index == 100) step_count_ = 0;
    ASSERT_LE(ReceiveMix(Duration{random_() % 10'000}), 12ms);
  }
  EXPECT_EQ(step_count_, 0);
}

TEST_F(PlayoutSchedulerTest, DelayReturnsWithinFiveSecondsOfHeavyJitter) {
  const Duration depth = ReceiveMixes(2s);
  for (int index = 0; index < 150; ++index) ReceiveMix(Duration{random_() % 120'000});
  EXPECT_GT(ReceiveMix(), 100ms);
  EXPECT_LE(ReceiveMixes(5s), depth + 500us);
}

TEST_F(PlayoutSchedulerTest, ResamplesTowardsAMarginalPairThatStaysWithinTheBudget) {
  ReceiveMixes(1s);
  mix_.speakers.push_back(MakeSpeaker(2, 135ms));
  EXPECT_LE(ReceiveMixes(2s), 3ms);
  EXPECT_EQ(step_count_, 0);
}

TEST_F(PlayoutSchedulerTest, SplicesOutAMarginThatTakesAPairOverTheBudget) {
  ReceiveMixes(1s);
  mix_.speakers.push_back(MakeSpeaker(2, 146ms));
  EXPECT_LE(ReceiveMixes(40ms), 3ms);
}

TEST_F(PlayoutSchedulerTest, DistantListenerLeavesRoomForAFirstMarginalPair) {
  mix_.expects_marginal_pair = true;
  ReceiveMixes(1s);
  mix_.speakers.push_back(MakeSpeaker(2, 140ms));
  EXPECT_LE(ReceiveMix(), 6ms);
  ReceiveMixes(2s);
  EXPECT_EQ(step_count_, 0);
}

TEST_F(PlayoutSchedulerTest, DistantListenerAbsorbsALatePacket) {
  mix_.expects_marginal_pair = true;
  ReceiveMixes(1s);
  ReceiveMix(5ms);
  EXPECT_EQ(step_count_, 0);
}

TEST_F(PlayoutSchedulerTest, RestoresTheMarginLongAfterATightPair) {
  const Duration depth = ReceiveMixes(1s);
  mix_.speakers = {MakeSpeaker(2, 148ms)};
  ReceiveMixes(1s);
  mix_.speakers = {MakeSpeaker(1, 70ms)};
  InsertPause(10s);
  EXPECT_LE(ReceiveMix(), 2ms);
  InsertPause(80s);
  EXPECT_EQ(ReceiveMix(), depth);
}

TEST_F(PlayoutSchedulerTest, FollowsADriftingClockWithoutAStep) {
  const Duration depth = ReceiveMixes(1s);
  for (const Duration drift : {4us, -4us}) {
    for (int index = 0; index < 20'000; ++index) {
      mixer_offset_ += drift;
      ASSERT_LE(std::chrono::abs(ReceiveMix() - depth), 500us);
    }
  }
  EXPECT_EQ(step_count_, 0);
}

TEST_F(PlayoutSchedulerTest, ContinuesTheTimelineAcrossHandovers) {
  for (const Duration grid_offset : {1700us, -6200us, 4ms + 0us}) {
    ReceiveMixes(2s);
    ++token_;
    mixer_offset_ += 1234s;
    start_ += grid_offset;
    scheduler_.SwitchMixer(kOneWayDelay);
  }
  ReceiveMixes(2s);
  EXPECT_EQ(step_count_, 0);
}

}  // namespace
}  // namespace localemix
