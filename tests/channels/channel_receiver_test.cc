#include "client/channels/channel_receiver.h"

#include <gmock/gmock.h>

#include <map>

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr ChannelId kChannelId{1};
constexpr uint32_t kVoiceTag = 5;

class ChannelReceiverTest : public testing::Test, public ClientObserver {
 protected:
  ChannelReceiverTest() { receiver_.SetMemberships(TimePoint{-1s}, {{kChannelId}}); }

  void PlayMix(const ScheduledMix& /*mix*/) override {}
  void PlayChannelFrame(const ScheduledChannelFrame& frame) override {
    EXPECT_GE(frame.play_time, now_);
    EXPECT_GT(frame.play_time, std::exchange(last_play_time_, frame.play_time));
    indexes_.push_back(frame.sequence - first_sequence_);
    delays_.push_back(frame.play_time + kCodecLookAhead - frame.capture_time);
  }
  void OnChannelNotice(const ChannelNotice& notice) override { notices_.push_back(notice); }

  // The frames form one spurt, which starts at time 0. `route` includes the capture.
  void ScheduleFrame(uint32_t index, Duration route, Duration wait = {}) {
    const TimePoint capture_time{index * kFrameDuration};
    const TimePoint arrival = capture_time + route + wait;
    frames_.emplace(
        arrival, ReceivedChannelFrame{
                     .output = {.capture_time = capture_time, .sequence = first_sequence_ + index},
                     .spurt_index = static_cast<uint8_t>(std::min<uint32_t>(index, UINT8_MAX)),
                     .arrival = arrival,
                     .unqueued_arrival = arrival - wait,
                     .play_deadline = arrival - wait + kMaxMixerWait});
  }

  void RunUntil(Duration end) {
    for (; now_ < TimePoint{end}; now_ += 250us) {
      for (; !frames_.empty() && frames_.begin()->first <= now_; frames_.erase(frames_.begin())) {
        const ReceivedChannelFrame& frame = frames_.begin()->second;
        receiver_.ReceiveFrame(kVoiceTag + (frame.output.capture_time >= login_time_ ? 1 : 0),
                               frame);
      }
      receiver_.Poll(now_);
    }
  }

  void ReceiveFirstRun(Duration clock_error = {}) {
    const TimePoint start{clock_error};
    receiver_.ReceiveEvidence(
        now_, {kChannelId, kVoiceTag, {first_sequence_, 0b1111, {start, start + 60ms}}});
  }

  ChannelReceiver receiver_{*this};
  TimePoint now_{};
  TimePoint last_play_time_ = kDistantPast;
  TimePoint login_time_ = kDistantFuture;     // Later frames are from a second login.
  uint32_t first_sequence_ = UINT32_MAX - 1;  // It wraps around.
  std::multimap<TimePoint, ReceivedChannelFrame> frames_;
  std::vector<uint32_t> indexes_;
  std::vector<Duration> delays_;
  std::vector<ChannelNotice> notices_;
};

TEST_F(ChannelReceiverTest, OrdersFramesAndDropsCopies) {
  for (const uint32_t index : {0, 2, 2, 3}) ScheduleFrame(index, 60ms);
  ScheduleFrame(1, 60ms, 20500us);
  ScheduleFrame(0, 60ms, 100ms);
  RunUntil(1s);
  EXPECT_THAT(indexes_, ElementsAre(0, 1, 2, 3));
}

TEST_F(ChannelReceiverTest, SecondLoginOnAFasterRouteKeepsTheOrder) {
  login_time_ = TimePoint{10 * kFrameDuration};
  for (uint32_t index = 0; index < 10; ++index) ScheduleFrame(index, 160ms);
  for (uint32_t index = 10; index < 20; ++index) ScheduleFrame(index, 40ms);
  RunUntil(1s);
  EXPECT_THAT(indexes_, ElementsAre(0, 1, 2, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19));
}

TEST_F(ChannelReceiverTest, MarginYieldsToTheBudget) {
  for (uint32_t index = 0; index < 100; ++index) ScheduleFrame(index, 144ms);
  RunUntil(3s);
  EXPECT_THAT(delays_, testing::AllOf(testing::SizeIs(100), testing::Each(testing::Le(150ms))));
}

TEST_F(ChannelReceiverTest, DelayReturnsAfterAStallWithoutLosingAFrame) {
  for (uint32_t index = 0; index < 400; ++index) {
    const bool is_stalled = index >= 200 && index < 210;
    ScheduleFrame(index, 60ms, is_stalled ? (210 - index) * kFrameDuration : 0us);
  }
  RunUntil(9s);
  ASSERT_EQ(delays_.size(), 400U);
  EXPECT_GT(delays_[200], 250ms);
  EXPECT_LT(delays_[230], 150ms);
  EXPECT_LT(delays_.back(), 85ms);
}

TEST_F(ChannelReceiverTest, FrameThatHasWaitedTooLongIsReportedInstead) {
  ScheduleFrame(0, 60ms, 450ms);
  for (const uint32_t index : {1, 2, 3}) ScheduleFrame(index, 60ms, 430ms);
  RunUntil(600ms);
  ReceiveFirstRun();
  RunUntil(2s);
  EXPECT_THAT(indexes_, ElementsAre(1, 2, 3));
  EXPECT_THAT(notices_, ElementsAre(FieldsAre(ChannelNoticeReason::kIncomplete, kChannelId,
                                              TimePoint{-9ms}, TimePoint{9ms})));
}

// A speaker repeats its runs after a failover, and again after a handover that follows.
TEST_F(ChannelReceiverTest, RepeatedOldRunCausesNoSecondNotice) {
  for (uint32_t index = 0; index < 500; ++index) {
    if (index != 2) ScheduleFrame(index, 60ms);
  }
  RunUntil(600ms);
  ReceiveFirstRun();
  RunUntil(9s);
  ReceiveFirstRun(300us);
  RunUntil(11s);
  EXPECT_EQ(notices_.size(), 1U);
}

TEST_F(ChannelReceiverTest, RefusalIsReportedInsideUncertainTimeAndExplainsARun) {
  receiver_.ReportUncertainTime({TimePoint{-500ms}, TimePoint{30ms}});
  receiver_.ReceiveEvidence(now_, {kChannelId, 0, {0, 0, {{}, TimePoint{60ms}}}, true});
  ReceiveFirstRun();
  RunUntil(1s);
  ASSERT_EQ(notices_.size(), 2U);
  EXPECT_THAT(notices_[1], FieldsAre(ChannelNoticeReason::kChannelFull, kChannelId,
                                     testing::Le(TimePoint{}), testing::Ge(TimePoint{60ms})));
}

TEST_F(ChannelReceiverTest, DistantLossesOfOneRunAreReportedApart) {
  receiver_.ReceiveEvidence(now_,
                            {kChannelId, kVoiceTag, {0, 0b1000'0000'0011, {{}, TimePoint{220ms}}}});
  RunUntil(1s);
  ASSERT_EQ(notices_.size(), 2U);
  EXPECT_EQ(notices_[0].end, TimePoint{29ms});
  EXPECT_EQ(notices_[1].start, TimePoint{211ms});
}

TEST_F(ChannelReceiverTest, NoticeIncludesTheErrorOfTheClocks) {
  receiver_.ReceiveEvidence(now_, {kChannelId, kVoiceTag, {0, 1, {}, 30ms}});
  RunUntil(1s);
  EXPECT_THAT(notices_, ElementsAre(FieldsAre(ChannelNoticeReason::kIncomplete, kChannelId,
                                              TimePoint{-39ms}, TimePoint{39ms})));
}

TEST_F(ChannelReceiverTest, NoNoticeCoversTimeBeforeTheMembership) {
  receiver_.SetMemberships(now_, {});
  receiver_.SetMemberships(TimePoint{100ms}, {{kChannelId}});
  ReceiveFirstRun();
  RunUntil(1s);
  EXPECT_THAT(notices_, IsEmpty());
}

}  // namespace
}  // namespace localemix
