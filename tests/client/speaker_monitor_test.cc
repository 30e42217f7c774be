#include "client/playout/speaker_monitor.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/support/known_issue.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The clocks of the client and of the mixers are equal, and mix `index` starts at `index` * 10 ms.
class SpeakerMonitorTest : public testing::Test, private ClientObserver {
 protected:
  static TimePoint GetStart(int index) { return TimePoint{index * 10ms}; }
  static SpeakerSummary MakeChange(uint64_t id, Duration age) {
    return {PlayerId{id}, ToCompactDelay(age)};
  }
  static SpeakerSummary MakeAbsence(uint64_t id) { return {PlayerId{id}, CrowdUpdate::kAbsentAge}; }

  ReceivedEmission MakeEmission(int index) const {
    return {.fencing_token = token,
            .mixer_start = GetStart(index),
            .local_start = GetStart(index),
            .mix = Mix{
                .slot_count = 4,
                .crowd_update_number = is_crowded ? std::optional<uint32_t>(index) : std::nullopt}};
  }

  void PlayMixes(int count, Duration playout_delay = 20ms) {
    for (const int end = next_index + count; next_index < end; ++next_index) {
      monitor.ObserveMix(MakeEmission(next_index), GetStart(next_index) + playout_delay);
      monitor.ExpireSpeakers(GetStart(next_index));
    }
  }

  void ReceiveUpdate(int index, std::initializer_list<SpeakerSummary> changes,
                     bool is_first = false) {
    monitor.ObserveCrowdUpdate(GetStart(next_index), {token, static_cast<uint32_t>(index),
                                                      GetStart(index), is_first, changes});
  }

  uint32_t token = 1;
  bool is_crowded = true;
  int next_index = 0;
  SpeakerMonitor monitor{*this};
  std::vector<std::pair<uint64_t, Duration>> estimates;
  std::vector<std::pair<uint64_t, TimePoint>> late_captures;
  std::vector<std::optional<DelayCause>> causes;
  std::set<uint64_t> speaking;
  bool needs_all_speakers = true;

 private:
  void PlayMix(const ScheduledMix& /*mix*/) override {}
  void OnSpeakerLevel(PlayerId id, uint8_t /*level*/, Duration /*delay*/) override {
    speaking.insert(ToInteger(id));
  }
  bool NeedsAllCrowdSpeakers() const override { return needs_all_speakers; }
  void OnSpeakerStopped(PlayerId id) override { speaking.erase(ToInteger(id)); }
  void OnNotice(const Notice& notice) override {
    const uint64_t id = ToInteger(notice.speaker_id.value());
    if (notice.reason == NoticeReason::kOverBudget) {
      estimates.emplace_back(id, notice.estimated_delay);
      causes.emplace_back(notice.cause);
    } else {
      late_captures.emplace_back(id, notice.start + kNoticeTimeTolerance);
    }
  }
};

TEST_F(SpeakerMonitorTest, AppliesAPlayoutPeakOnlyToTheRunsThatItAffects) {
  ReceiveUpdate(0, {MakeChange(1, 100ms), MakeChange(2, 50ms), MakeChange(3, 100ms)});
  PlayMixes(10);
  ReceiveUpdate(10, {MakeAbsence(3)});
  ReceiveUpdate(12, {MakeAbsence(1)});
  PlayMixes(1, 60ms);
  EXPECT_THAT(estimates, ElementsAre(Pair(1, 165ms)));
}

TEST_F(SpeakerMonitorTest, AppliesAPastPlayoutPeakToARetransmittedUpdate) {
  PlayMixes(10);
  PlayMixes(1, 60ms);
  PlayMixes(20);
  ReceiveUpdate(8, {MakeChange(1, 100ms)});
  ReceiveUpdate(12, {MakeChange(2, 100ms)});
  EXPECT_THAT(estimates, ElementsAre(Pair(1, 165ms)));
}

TEST_F(SpeakerMonitorTest, DoesNotApplyASuccessorsPlayoutDelayToItsPredecessorsAges) {
  ReceiveUpdate(0, {MakeChange(1, 100ms)});
  PlayMixes(10);
  ++token;
  PlayMixes(2, 90ms);
  ReceiveUpdate(10, {MakeChange(2, 60ms)}, /*is_first=*/true);
  PlayMixes(100, 90ms);
  EXPECT_THAT(estimates, ElementsAre(Pair(2, 155ms)));
  EXPECT_THAT(speaking, ElementsAre(2));
}

TEST_F(SpeakerMonitorTest, RepeatsANoticeWithTheNewestBestRoute) {
  SpeakerSummary summary = MakeChange(1, 200ms);
  summary.best_route_ms = 150;
  ReceiveUpdate(0, {summary});
  PlayMixes(10);
  summary.best_route_ms = 70;
  ReceivedEmission emission = MakeEmission(next_index);
  emission.mix->speakers.push_back(summary);
  monitor.ObserveMix(emission, GetStart(next_index++) + 20ms);
  PlayMixes(300);
  EXPECT_THAT(causes, ElementsAre(DelayCause::kPhysics, DelayCause::kPlacement));
}

TEST_F(SpeakerMonitorTest, DoesNotReportPhysicsSoonAfterAJoin) {
  monitor.StartJoin(GetStart(0));
  SpeakerSummary summary = MakeChange(1, 200ms);
  summary.best_route_ms = kMaxAchievableRouteMs + 1;
  ReceiveUpdate(0, {summary});
  PlayMixes(450);
  EXPECT_THAT(causes, ElementsAre(DelayCause::kPlacement, DelayCause::kPlacement));
  PlayMixes(800);
  EXPECT_EQ(causes.back(), DelayCause::kPhysics);
}

TEST_F(SpeakerMonitorTest, ReportsPhysicsSoonAfterAJoinIfTheRouteIsClearlyTooLong) {
  monitor.StartJoin(GetStart(0));
  SpeakerSummary summary = MakeChange(1, 200ms);
  summary.best_route_ms = 145;
  ReceiveUpdate(0, {summary});
  PlayMixes(10);
  EXPECT_THAT(causes, ElementsAre(DelayCause::kPhysics));
}

using SpeakerMonitorKnownIssueTest = SpeakerMonitorTest;

TEST_F(SpeakerMonitorKnownIssueTest, ReportsPhysicsSoonAfterAJoinIfTheRouteIsSlightlyTooLong) {
  monitor.StartJoin(GetStart(0));
  SpeakerSummary summary = MakeChange(1, 200ms);
  summary.best_route_ms = 130;
  ReceiveUpdate(0, {summary});
  PlayMixes(10);
  ASSERT_EQ(causes.size(), 1U);
  ExpectKnownFailure([&] { EXPECT_EQ(causes[0], DelayCause::kPhysics); });
}

TEST_F(SpeakerMonitorKnownIssueTest, ReportsAPeakThatAFailedHolderHasNotDescribed) {
  ReceiveUpdate(0, {MakeChange(1, 30ms), MakeChange(2, 30ms)}, true);
  PlayMixes(10);
  // The frames of speaker 1 are now 200 ms old. The update that says so never arrives.
  for (const int end = next_index + 4; next_index < end; ++next_index) {
    ReceivedEmission emission = MakeEmission(next_index);
    emission.mix->newest_age = ToCompactDelay(30ms);
    emission.mix->max_wait = ToCompactDelay(200ms);
    monitor.ObserveMix(emission, GetStart(next_index) + 20ms);
  }
  ++token;
  ReceiveUpdate(next_index, {MakeChange(1, 30ms), MakeChange(2, 30ms)}, true);
  PlayMixes(500);
  ExpectKnownFailure([&] { EXPECT_THAT(estimates, ElementsAre(testing::Key(1))); });
}

TEST_F(SpeakerMonitorTest, KeepsThousandsOfSpeakersUntilTheCrowdEnds) {
  for (uint64_t id = 0; id < 3000; ++id)
    ReceiveUpdate(0, {MakeChange(id, id % 3 == 0 ? 200ms : 30ms)});
  PlayMixes(1000);
  EXPECT_EQ(speaking.size(), 3000);
  EXPECT_EQ(monitor.GetOverBudgetCount(), 1000);
  EXPECT_EQ(estimates.size(), 5 * 1000);
  is_crowded = false;
  ReceiveUpdate(next_index, {}, /*is_first=*/true);
  PlayMixes(400);
  EXPECT_THAT(speaking, IsEmpty());
  EXPECT_EQ(monitor.GetOverBudgetCount(), 0);
}

TEST_F(SpeakerMonitorTest, ReportsOnlyTheSampleOfACrowdIfTheObserverNeedsNoMore) {
  needs_all_speakers = false;
  ReceiveUpdate(0, {MakeChange(1, 200ms), MakeChange(2, 200ms)});
  ReceivedEmission emission = MakeEmission(0);
  emission.mix->speakers.push_back(MakeChange(2, 200ms));
  monitor.ObserveMix(emission, GetStart(0) + 20ms);
  EXPECT_THAT(estimates, ElementsAre(Pair(2, 225ms)));
  EXPECT_THAT(speaking, ElementsAre(2));
}

TEST_F(SpeakerMonitorTest, KeepsItsIntervalsWhenItsNarrowTimesWrapAround) {
  next_index = static_cast<int>((int64_t{1} << 32) * kCompactDelayUnit / 10ms) - 250;
  ReceiveUpdate(next_index, {MakeChange(1, 200ms)});
  PlayMixes(500);
  EXPECT_EQ(estimates.size(), 3);
  EXPECT_THAT(speaking, ElementsAre(1));
  ReceiveUpdate(next_index, {MakeAbsence(1)});
  PlayMixes(400);
  EXPECT_THAT(speaking, IsEmpty());
  EXPECT_EQ(monitor.GetOverBudgetCount(), 0);
}

TEST_F(SpeakerMonitorTest, ChecksTheDelayInAnUpdateThatASuccessorHasOvertaken) {
  PlayMixes(12);
  ++token;
  ReceiveUpdate(12, {MakeChange(4, 30ms)}, /*is_first=*/true);
  --token;
  ReceiveUpdate(10, {MakeChange(3, 150ms)});
  ++token;
  PlayMixes(100);
  EXPECT_THAT(estimates, ElementsAre(Pair(3, 175ms)));
  EXPECT_THAT(speaking, ElementsAre(4));
}

TEST_F(SpeakerMonitorTest, ReportsMissingFramesOnlyBetweenTwoPlayedFrames) {
  is_crowded = false;
  for (const int index : {10, 16, 18}) {
    ReceivedEmission emission = MakeEmission(index);
    emission.mix->speakers = {{.speaker_id = PlayerId{1}, .missing_count = 2}};
    monitor.ObserveMix(emission, GetStart(index));
  }
  EXPECT_THAT(late_captures, ElementsAre(Pair(1, GetStart(12))));
}

TEST_F(SpeakerMonitorTest, ReportsThePeakAgainAfterAClockCorrectionButNotAfterAPause) {
  is_crowded = false;
  const auto play_frame = [&](int index, Duration age, Duration playout_delay) {
    ReceivedEmission emission = MakeEmission(index);
    emission.mix->speakers = {MakeChange(1, age)};
    monitor.ObserveMix(emission, GetStart(index) + playout_delay);
  };
  play_frame(0, 200ms, 35ms);
  play_frame(2, 200ms, 25ms);
  play_frame(6, 200ms, 25ms);
  EXPECT_THAT(estimates, ElementsAre(Pair(1, 240ms), Pair(1, 230ms)));
  estimates.clear();
  play_frame(8, 225ms, 25ms);
  EXPECT_THAT(estimates, ElementsAre(Pair(1, 265ms), Pair(1, 255ms)));
}

TEST_F(SpeakerMonitorTest, LowersThePeakAfterAClockCorrection) {
  is_crowded = false;
  for (const auto& [index, age, playout_delay] : {std::tuple(0, 150ms, 35ms), {2, 138ms, 0ms}}) {
    ReceivedEmission emission = MakeEmission(index);
    emission.mix->speakers = {MakeChange(1, age)};
    monitor.ObserveMix(emission, GetStart(index) + playout_delay);
  }
  EXPECT_THAT(estimates, ElementsAre(Pair(1, 190ms), Pair(1, 178ms)));
}

}  // namespace
}  // namespace localemix
