#include "client/playout/mix_receiver.h"

#include <gmock/gmock.h>

#include "jitter/jitter_config.h"

namespace localemix {
namespace {

class MixReceiverTest : public testing::Test, public ClientObserver {
 protected:
  MixReceiverTest() { clock_.ReceiveTiming(now_, {now_ - 10ms, now_ - 20ms, 0us}); }

  void PlayMix(const ScheduledMix& mix) override {
    played_sequences_.push_back(mix.mix_sequence);
    last_play_time_ = mix.play_time;
    last_overlap_ = mix.overlap;
  }
  void OnNotice(const Notice& notice) override {
    if (notice.reason != NoticeReason::kOverBudget) notices_.push_back(notice);
  }

  void ReceiveMix(Duration max_wait, Duration lag) {
    now_ += kFrameDuration;
    ReceivePacket(sequence_++, now_ - 10ms, max_wait, lag);
  }

  void ReceivePacket(uint32_t sequence, TimePoint stamp, Duration max_wait, Duration lag) {
    Downlink downlink;
    downlink.timing.stamp = stamp;
    downlink.emission = Emission{.fencing_token = 1, .mix_sequence = sequence};
    downlink.emission->completeness.mix_count = sequence;
    downlink.emission->mix = Mix{.lag = lag,
                                 .slot_count = 8,
                                 .max_wait = ToCompactDelay(max_wait),
                                 .speakers = {SpeakerSummary{}}};
    receiver_.GetReorderBuffer().SkipToToken(now_, 1);
    receiver_.ReceiveEmission(now_, now_, NodeId{1}, clock_, downlink);
  }

  TimePoint now_{1000s};
  uint32_t sequence_ = 0;
  ClockSync clock_;
  MixReceiver receiver_{*this};
  std::vector<uint32_t> played_sequences_;
  TimePoint last_play_time_{};
  Duration last_overlap_{};
  std::vector<Notice> notices_;
};

TEST_F(MixReceiverTest, SkipsAndReportsAMixWhoseTotalWaitExceedsTheLimit) {
  ReceiveMix(200ms, 0ms);
  ReceiveMix(0ms, 300ms);
  EXPECT_THAT(notices_, testing::IsEmpty());
  ReceiveMix(200ms, 300ms);
  ReceiveMix(0ms, 0ms);
  EXPECT_THAT(played_sequences_, testing::ElementsAre(0, 1, 3));
  EXPECT_THAT(notices_,
              testing::ElementsAre(testing::Field(&Notice::reason, NoticeReason::kIncomplete)));
}

TEST_F(MixReceiverTest, MixThatOverlapsItsPredecessorKeepsTheDelayWithoutANotice) {
  for (int count = 0; count < 50; ++count) ReceiveMix(0ms, 0ms);
  for (const Duration overlap : {5ms, 10ms, 15ms}) {
    const TimePoint play_time = last_play_time_ + kFrameDuration - overlap;
    now_ -= overlap;
    ReceiveMix(0ms, 0ms);
    EXPECT_EQ(last_play_time_, play_time);
    EXPECT_EQ(last_overlap_, overlap);
  }
  EXPECT_THAT(notices_, testing::IsEmpty());
}

TEST_F(MixReceiverTest, PlaysTheSuccessorOfALostMixOnTimeWhateverTheMixersProcessingTime) {
  for (const Duration lag : {0us, 500us, 1000us, 2000us}) {
    for (int index = 0; index < 500; ++index) ReceiveMix(0ms, lag);
    const TimePoint expected_play_time = last_play_time_ + 2 * kFrameDuration;
    now_ += kFrameDuration;
    ++sequence_;
    ReceiveMix(0ms, lag);
    receiver_.Poll(receiver_.Poll(now_));
    ASSERT_EQ(played_sequences_.back(), sequence_ - 1);
    EXPECT_LE(std::chrono::abs(last_play_time_ - expected_play_time),
              kFrameDuration / kJitterConfig.resampling_divisor)
        << "lag of " << lag.count() << " us";
  }
}

TEST_F(MixReceiverTest, PlaysAReorderedBurstAfterAMixerStall) {
  for (Duration lag = 1ms; lag <= 30ms; lag += 1ms) {
    for (int index = 0; index < 50; ++index) ReceiveMix(0ms, 0ms);
    const TimePoint steady_arrival = now_ + 2 * kFrameDuration;
    now_ = steady_arrival + lag;
    const TimePoint stamp = now_ - 10ms;
    ReceivePacket(sequence_ + 1, stamp, 0ms, lag);
    now_ += 1ms;
    receiver_.Poll(now_);
    ReceivePacket(sequence_, stamp, 0ms, lag + kFrameDuration);
    sequence_ += 2;
    ASSERT_EQ(played_sequences_.size(), sequence_) << "lag of " << lag / 1ms << " ms";
  }
}

TEST_F(MixReceiverTest, WaitsThroughAStallForAnOvertakenMixOnlyOnALinkThatReorders) {
  // Returns whether a mix is played that arrives `stall` after its successor.
  const auto receive_overtaken_mix = [&](Duration stall) {
    for (int index = 0; index < 50; ++index) ReceiveMix(0ms, 0ms);
    now_ += kFrameDuration + 5ms;
    const TimePoint stamp = now_ - 10ms;
    ReceivePacket(sequence_ + 1, stamp, 0ms, 0ms);
    receiver_.Poll(now_ += stall);
    ReceivePacket(sequence_, stamp - 5ms, 0ms, 0ms);
    sequence_ += 2;
    return std::ranges::count(played_sequences_, sequence_ - 2) == 1;
  };
  EXPECT_FALSE(receive_overtaken_mix(40ms));
  EXPECT_TRUE(receive_overtaken_mix(80ms));
  now_ += 2min;
  EXPECT_FALSE(receive_overtaken_mix(160ms));
}

TEST_F(MixReceiverTest, WaitsForAMixThatAsManySuccessorsOvertakeAsBefore) {
  const auto receive_overtaken_mix = [&](int successor_count, Duration stall) {
    const TimePoint stamp = (now_ += kFrameDuration) - 10ms;
    const uint32_t sequence = sequence_++;
    for (int index = 0; index < successor_count; ++index) ReceiveMix(0ms, 0ms);
    receiver_.Poll(now_ += stall);
    ReceivePacket(sequence, stamp, 0ms, 0ms);
    return std::ranges::count(played_sequences_, sequence) == 1;
  };
  for (const int successor_count : {1, 2, 3}) receive_overtaken_mix(successor_count, 1ms);
  EXPECT_TRUE(receive_overtaken_mix(3, 60ms));
}

}  // namespace
}  // namespace localemix
