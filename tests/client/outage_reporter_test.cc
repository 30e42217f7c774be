#include "client/outage_reporter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class OutageReporterTest : public testing::Test, public ClientObserver {
 protected:
  void PlayMix(const ScheduledMix& /*mix*/) override {}
  void OnNotice(const Notice& notice) override { notices_.push_back(notice); }

  bool IsCovered(TimePoint time, NoticeReason reason) const {
    return std::any_of(notices_.begin(), notices_.end(), [&](const Notice& notice) {
      return notice.reason == reason && notice.start <= time && time <= notice.end;
    });
  }

  void ReceiveEmission(TimePoint arrival, Duration round_trip) {
    clock_.ReceiveTiming(arrival, {arrival - round_trip / 2, arrival - round_trip, 0us});
    reporter_.ObserveEmission({.local_start = arrival}, clock_);
  }

  std::vector<Notice> notices_;
  ClockSync clock_;
  OutageReporter reporter_{*this};
};

TEST_F(OutageReporterTest, QueryKeepsAPauseThatAShortGapFollows) {
  const TimePoint start{10s};
  for (const int index : {0, 1, 20, 21, 25, 26}) {
    const ReceivedEmission emission{.mixer_start = start + index * kFrameDuration,
                                    .local_start = start + index * kFrameDuration,
                                    .mix = Mix{.speakers = {{PlayerId{1}}}}};
    reporter_.ObserveEmission(emission, clock_);
    reporter_.ObservePlayedMix(emission);
  }
  reporter_.ReportOutage(start + 1s, start + 1s);
  const auto speakers = reporter_.TakeQuery(start + 1s).value().heard_speakers;
  EXPECT_TRUE(std::any_of(speakers.begin(), speakers.end(), [](const auto& heard) {
    return heard.age_before_gap == ToCompactDelay(25 * kFrameDuration);
  }));
  EXPECT_EQ(speakers[speakers.size() - 1].newest_age, 0);
}

TEST_F(OutageReporterTest, AbandonedQueryReportsEachSpeakerFromItsLastPlayedFrame) {
  const TimePoint start{10s};
  const ReceivedEmission emission{.local_start = start, .mix = Mix{.speakers = {{PlayerId{1}}}}};
  reporter_.ObserveEmission(emission, clock_);
  reporter_.ObservePlayedMix(emission);
  ReceiveEmission(start + 700ms, 50ms);
  reporter_.ReportOutage(start + 1s, start + 1s);
  EXPECT_FALSE(IsCovered(start + kFrameDuration, NoticeReason::kIncomplete));
  notices_.clear();
  reporter_.AbandonQueries();
  ASSERT_EQ(notices_.size(), 1);
  EXPECT_EQ(notices_[0].speaker_id, PlayerId{1});
  EXPECT_TRUE(IsCovered(start + kFrameDuration, NoticeReason::kIncomplete));
}

TEST_F(OutageReporterTest, OutageInACrowdReachesFurtherBackAfterAPathFailure) {
  TimePoint time{10s};
  for (const bool has_path_failed : {false, true}) {
    for (int index = 0; index < 100; ++index) {
      const ReceivedEmission emission{.local_start = time += kFrameDuration,
                                      .mix = Mix{.crowd_update_number = 1}};
      reporter_.ObserveEmission(emission, clock_);
      reporter_.ObservePlayedMix(emission);
      reporter_.ObserveHolderReadiness(
          time, Readiness::Pack(true, 0, {}, has_path_failed && index >= 75));
    }
    reporter_.ReportOutage(time + 400ms, time + 400ms);
    EXPECT_EQ(IsCovered(time - 800ms, NoticeReason::kIncomplete), has_path_failed);
  }
}

TEST_F(OutageReporterTest, LossIsInexactSoonAfterAnEvacuation) {
  const TimePoint time{10s};
  reporter_.ObserveHolderReadiness(time, Readiness::Pack(false, 0b1));
  for (const TimePoint capture_time : {time, time + kClockSettlingTime})
    reporter_.ReportLoss(PlayerId{1}, capture_time, capture_time);
  EXPECT_TRUE(IsCovered(time, NoticeReason::kIncomplete));
  EXPECT_TRUE(IsCovered(time + kClockSettlingTime, NoticeReason::kLate));
}

TEST_F(OutageReporterTest, LossIsInexactOnlyAroundAFailoverWithJitter) {
  const auto is_reported_as_late = [&](TimePoint capture_time) {
    notices_.clear();
    reporter_.ReportLoss(PlayerId{1}, capture_time, capture_time);
    return IsCovered(capture_time, NoticeReason::kLate);
  };
  const TimePoint time{10s};
  reporter_.ReportOutage(time, time);
  ReceiveEmission(time, 50ms);
  EXPECT_TRUE(is_reported_as_late(time));
  ReceiveEmission(time + 40ms, 80ms);
  EXPECT_FALSE(is_reported_as_late(time));
  EXPECT_TRUE(is_reported_as_late(time + kClockSettlingTime));
}

TEST_F(OutageReporterTest, InexactLossHoldsDespiteAnErrorOfOneFrame) {
  const TimePoint start{10s};
  reporter_.ReportOutage(start, start);
  ReceiveEmission(start, 50ms);
  ReceiveEmission(start + 40ms, 80ms);
  for (int count = 1; count < 10; ++count) {
    notices_.clear();
    reporter_.ReportLoss(PlayerId{1}, start, start + (count - 1) * kFrameDuration);
    for (Duration error = -kFrameDuration; error <= kFrameDuration; error += 1ms) {
      for (int index = -1; index <= count; ++index) {
        const TimePoint time = start + error + index * kFrameDuration;
        const bool is_late = IsCovered(time, NoticeReason::kLate);
        const bool is_lost = index >= 0 && index < count;
        EXPECT_TRUE(is_lost ? is_late || IsCovered(time, NoticeReason::kIncomplete) : !is_late)
            << "frame " << index << " of " << count;
      }
    }
  }
}

}  // namespace
}  // namespace localemix
