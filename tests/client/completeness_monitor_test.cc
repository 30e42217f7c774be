#include "client/playout/completeness_monitor.h"

#include <gmock/gmock.h>

#include "tests/support/known_issue.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr TimePoint kStartTime{1000s};
constexpr Duration kRoundTrip = 30ms;
constexpr uint16_t kMinFrameAgeMs = 60;
constexpr uint16_t kMaxFrameAgeMs = 100;

class CompletenessMonitorTest : public testing::Test, public ClientObserver {
 protected:
  void PlayMix(const ScheduledMix& /*mix*/) override {}
  void OnNotice(const Notice& notice) override {
    EXPECT_EQ(notice.speaker_id, std::nullopt);
    notices_.emplace_back(notice.reason, notice.start, notice.end);
  }

  // Each certificate ends 1 s before its emission.
  ReceivedEmission MakeEmission(bool has_mix) {
    now_ += kFrameDuration;
    const auto start_age_ms = static_cast<uint16_t>((now_ - interval_start_) / 1ms);
    const Certificate certificate{interval_number_, start_age_ms,
                                  std::min<uint16_t>(start_age_ms, 1000)};
    return {.fencing_token = token_,
            .mix_sequence = sequence_++,
            .mix = has_mix ? std::optional(Mix{.speakers = {SpeakerSummary{}}}) : std::nullopt,
            .send_time = {now_, now_ + kRoundTrip},
            .completeness = {has_mix ? mix_count_++ : mix_count_, kMinFrameAgeMs, kMaxFrameAgeMs,
                             certificate}};
  }

  void PlayMixes(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      monitor_.ObserveEmission(MakeEmission(true), true);
      monitor_.ReportOverdueTime(now_);
    }
  }

  TimePoint now_ = kStartTime;
  TimePoint interval_start_ = kStartTime - 1s;
  uint8_t interval_number_ = 0;
  uint8_t mix_count_ = 0;
  uint32_t token_ = 1;
  uint32_t sequence_ = 0;
  CompletenessMonitor monitor_{*this};
  std::vector<std::tuple<NoticeReason, TimePoint, TimePoint>> notices_;
};

TEST_F(CompletenessMonitorTest, ReportsPendingTimeOnlyOnRequest) {
  PlayMixes(10s);
  EXPECT_THAT(notices_, IsEmpty());
  monitor_.ReportPendingTime(now_);
  EXPECT_THAT(notices_, ElementsAre(FieldsAre(NoticeReason::kIncomplete, now_ - 1s, now_)));
}

TEST_F(CompletenessMonitorTest, ReportsNothingBeforeTheFirstEmission) {
  monitor_.ReportOverdueTime(now_ + 10s);
  monitor_.ReportPendingTime(now_ + 10s);
  EXPECT_THAT(notices_, IsEmpty());
}

TEST_F(CompletenessMonitorTest, ReportsNothingForAJoinWithinTwoSeconds) {
  monitor_.StartJoin(now_ - 1900ms);
  PlayMixes(5s);
  EXPECT_THAT(notices_, IsEmpty());
}

TEST_F(CompletenessMonitorTest, ReportsJoinTimeBeyondTwoSeconds) {
  monitor_.StartJoin(now_ - 2500ms);
  PlayMixes(5s);
  EXPECT_THAT(notices_, ElementsAre(FieldsAre(NoticeReason::kIncomplete,
                                              kStartTime - 500ms - kNoticeTimeTolerance,
                                              kStartTime + kFrameDuration)));
}

TEST_F(CompletenessMonitorTest, ReportsAnUnfinishedJoinOnLeaving) {
  monitor_.StartJoin(now_);
  monitor_.ReportPendingTime(now_ + 3s);
  EXPECT_THAT(notices_, ElementsAre(FieldsAre(NoticeReason::kIncomplete,
                                              now_ + 2s - kNoticeTimeTolerance, now_ + 3s)));
}

using CompletenessMonitorKnownIssueTest = CompletenessMonitorTest;

TEST_F(CompletenessMonitorKnownIssueTest, ReportsAnUnfinishedJoinWithinThreeSeconds) {
  monitor_.StartJoin(now_ - 2s);
  monitor_.ReportOverdueTime(now_ + 3s);
  ExpectKnownFailure([&] { EXPECT_THAT(notices_, testing::Not(IsEmpty())); });
}

TEST_F(CompletenessMonitorTest, ReportsALostMixButNoLostKeepalive) {
  PlayMixes(2s);
  MakeEmission(false);
  monitor_.ObserveEmission(MakeEmission(true), false);
  EXPECT_THAT(notices_, IsEmpty());
  const TimePoint start = now_ - kMaxFrameAgeMs * 1ms - kFrameDuration;
  MakeEmission(true);
  monitor_.ObserveEmission(MakeEmission(false), false);
  EXPECT_THAT(notices_,
              ElementsAre(FieldsAre(NoticeReason::kIncomplete, start,
                                    now_ + kRoundTrip - kMinFrameAgeMs * 1ms + kFrameDuration)));
}

TEST_F(CompletenessMonitorTest, ReportsTheTimeBetweenTwoIntervalsOnceWithItsReason) {
  PlayMixes(2s);
  const TimePoint start = now_ - 1s;
  interval_start_ = start + 100ms;
  ++interval_number_;
  ReceivedEmission emission = MakeEmission(true);
  emission.completeness.certificate->follows_stale_position = true;
  monitor_.ObserveEmission(emission, true);
  PlayMixes(5s);
  EXPECT_THAT(notices_,
              ElementsAre(FieldsAre(NoticeReason::kStalePosition, start,
                                    interval_start_ + kRoundTrip + kNoticeTimeTolerance)));
}

TEST_F(CompletenessMonitorTest, ReportsAllTimeOfAnOutage) {
  PlayMixes(2s);
  TimePoint expected_start = now_ - 1s;
  for (int index = 0; index < 40; ++index) monitor_.ReportOverdueTime(now_ += 100ms);
  EXPECT_THAT(notices_, testing::SizeIs(4));
  ++token_;
  interval_start_ = now_;
  monitor_.ObserveEmission(MakeEmission(true), false);
  for (const auto& [reason, start, end] : notices_)
    EXPECT_EQ(start, std::exchange(expected_start, end));
  EXPECT_EQ(expected_start, now_ + kRoundTrip);
}

}  // namespace
}  // namespace localemix
