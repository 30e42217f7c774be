#include <gmock/gmock.h>

#include "completeness/listener_completeness.h"
#include "protocol/media.h"
#include "routing/watermark_sender.h"

namespace localemix {
namespace {

constexpr TimePoint kStartTime{1000s};
constexpr NodeId kSource{1};
constexpr NodeId kMixer{2};
constexpr Duration kSourceClockOffset = 77s;
constexpr Vector3 kListenerPosition{100, 100, 0};

VerifiedPose MakePose(float distance, TimePoint time) {
  VerifiedPose pose{.pose = {kListenerPosition + Vector3{distance, 0, 0}}};
  pose.time = time;
  pose.max_speed = 10;
  return pose;
}

// One source and one listener's mixer, which exchange watermarks every 12 frames.
class CompletenessTest : public testing::Test {
 protected:
  // Advances by one frame, of which `released_count` of `speaker_count` speakers' are released.
  TimePoint Speak(int speaker_count, int released_count, float distance = 10) {
    const TimePoint capture_time = now_;
    for (int index = 0; index < speaker_count; ++index) {
      const VoiceFrame frame{.speaker_id = static_cast<PlayerId>(index),
                             .sequence = sequence_,
                             .pose = {.pose = {kListenerPosition + Vector3{distance, 0, 0}}}};
      const TimePoint time = capture_time + kSourceClockOffset;
      source_.AddFrame(time, frame, {time, time}, UINT8_MAX,
                       [&](const CellAddress&) { return subscribers_; });
      if (index < released_count) tracker_.AddFrame(now_, frame.speaker_id, 0, sequence_);
    }
    RunFor(kFrameDuration);
    return capture_time;
  }

  TimePoint SpeakDelayedFrame(Duration delay) {
    const uint32_t sequence = sequence_;
    const TimePoint capture_time = Speak(1, 0);
    reaches_mixer_ = false;
    RunFor(delay - kFrameDuration);
    reaches_mixer_ = true;
    tracker_.AddFrame(now_, PlayerId{}, 0, sequence);
    return capture_time;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kFrameDuration;
      if (++sequence_ % 12 == 0) ExchangeWatermarks();
      tracker_.ApplyWatermarks(now_);
      listener_.AddPose(now_, listener_id_, MakePose(0, now_ - pose_age_), 40, max_delay_);
      listener_.CheckWindows(
          now_, is_mixed_ ? now_ : kDistantPast, tracker_, [&](const CellBox&) { return sources_; },
          [&](const CellBox&) { return tile_peers_; });
      if (const auto certificate = listener_.MakeReport(now_, std::nullopt).certificate) {
        certified_.push_back(
            {now_ - certificate->start_age_ms * 1ms, now_ - certificate->end_age_ms * 1ms});
      }
    }
  }

  void ExchangeWatermarks() {
    const auto find_subscribers = [&](const CellAddress&) { return subscribers_; };
    const TimePoint source_time = now_ + kSourceClockOffset;
    mixer_.SendWatermarks(now_ - 2ms, {&kSource, 1}, find_subscribers, [&](NodeId, auto record) {
      if (reaches_source_)
        source_.ReceiveRecord(source_time - 1ms, kMixer, std::move(record), -kSourceClockOffset);
    });
    if (!reaches_mixer_) return;
    source_.SendWatermarks(
        source_time - 1ms, {&kMixer, 1}, find_subscribers, [&](NodeId, auto record) {
          tracker_.AddWatermark(
              now_, mixer_.ReceiveRecord(now_, kSource, std::move(record), kSourceClockOffset));
        });
  }

  bool IsCertified(TimePoint time) const {
    return std::any_of(certified_.begin(), certified_.end(), [&](TimeInterval interval) {
      return interval.start < time && time < interval.end;
    });
  }

  TimePoint now_ = kStartTime;
  uint32_t sequence_ = UINT32_MAX - 60;
  std::span<const NodeId> subscribers_{&kMixer, 1};
  std::span<const NodeId> sources_{&kSource, 1};
  std::span<const NodeId> tile_peers_;
  bool reaches_source_ = true;
  bool reaches_mixer_ = true;
  bool is_mixed_ = true;
  PlayerId listener_id_{9999};
  Duration pose_age_{};
  Duration max_delay_ = kEvidenceTimeout;
  WatermarkSender source_;
  WatermarkSender mixer_;
  CompletenessTracker tracker_;
  ListenerCompleteness listener_{kStartTime};
  std::vector<TimeInterval> certified_;
};

TEST_F(CompletenessTest, CertifiesSilenceAndReleasedFramesAsOneInterval) {
  RunFor(1s);
  for (int index = 0; index < 100; ++index) Speak(2, 2);
  EXPECT_EQ(certified_.back().start, kStartTime);
  EXPECT_GT(certified_.back().end, now_ - 1500ms);
}

TEST_F(CompletenessTest, ExcludesOnlyTheOneMissingFrameOfACheer) {
  RunFor(1s);
  for (int index = 0; index < 10; ++index) Speak(2800, 2800);
  const TimePoint capture_time = Speak(2800, 2799);
  for (int index = 0; index < 10; ++index) Speak(2800, 2800);
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
  EXPECT_TRUE(IsCertified(capture_time - kFrameDuration));
  EXPECT_TRUE(IsCertified(capture_time + kFrameDuration));
}

TEST_F(CompletenessTest, MergesTheMarksOfACheerThatIsLost) {
  RunFor(1s);
  for (int index = 0; index < 20; ++index) Speak(2800, 0);
  RunFor(1s);
  int mark_count = 0;
  tracker_.VisitMarks(MakeCellBox({}, kListenerPosition, 40),
                      [&](const FrameMark&) { ++mark_count; });
  EXPECT_EQ(mark_count, 1);
}

TEST(CompletenessTrackerTest, MarksARunThatWasNotSelectedForAnEarlierAndALaterListener) {
  const CellBox box = MakeCellBox({}, kListenerPosition, 40);
  const PublishedRun run{
      .frame_count = 1, .position = kListenerPosition, .captures = {kStartTime, kStartTime}};
  for (const bool has_earlier_listener : {false, true}) {
    CompletenessTracker tracker;
    int mark_count = 0;
    const auto count_mark = [&](const MergedMark& mark) { mark_count += std::ssize(mark.parts); };
    if (has_earlier_listener) tracker.VisitMarks(box, count_mark);
    tracker.AddWatermark(
        kStartTime, std::make_shared<const Watermark>(Watermark{.source = kSource, .runs = {run}}),
        [](const PublishedRun&) { return false; });
    for (TimePoint now = kStartTime; now < kStartTime + kEvidenceTimeout; now += kFrameDuration)
      tracker.ApplyWatermarks(now);
    tracker.VisitMarks(MakeCellBox({}, {1000, 0, 0}, 40), count_mark);
    EXPECT_EQ(mark_count, 0);
    for (int count = 1; count <= 2; ++count) {
      tracker.VisitMarks(box, count_mark);
      EXPECT_EQ(mark_count, count);
    }
  }
}

TEST_F(CompletenessTest, WaitsForATilePeerWhoseSubscriptionIsDelayed) {
  sources_ = {&kMixer, 1};
  tracker_.AddWatermark(now_, {kMixer, now_ + 1h, now_ + 1h});
  tile_peers_ = {&kSource, 1};
  RunFor(1s);
  reaches_mixer_ = false;
  const TimePoint capture_time = Speak(1, 0);
  RunFor(1500ms);
  reaches_mixer_ = true;
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
  EXPECT_TRUE(IsCertified(capture_time + kFrameDuration));
}

TEST_F(CompletenessTest, StopsWaitingForAFailedTilePeer) {
  sources_ = {};
  tile_peers_ = {&kSource, 1};
  RunFor(1s);
  reaches_mixer_ = false;
  RunFor(1500ms);
  tile_peers_ = {};
  RunFor(5s);
  EXPECT_EQ(certified_.back().start, kStartTime);
  EXPECT_GT(certified_.back().end, now_ - 1s);
}

TEST_F(CompletenessTest, DatesARunDespiteDelayedRecordsInOneDirection) {
  const auto find_subscribers = [&](const CellAddress&) { return subscribers_; };
  int run_count = 0;
  for (int round = 0; round < 10; ++round, now_ += 500ms) {
    const TimePoint source_time = now_ + kSourceClockOffset;
    mixer_.SendWatermarks(now_ - 1ms, {&kSource, 1}, find_subscribers, [&](NodeId, auto record) {
      source_.ReceiveRecord(source_time, kMixer, std::move(record), -kSourceClockOffset);
    });
    source_.AddUplinkGap(source_time, {MakePose(0, source_time), {source_time, source_time}});
    source_.SendWatermarks(source_time, {&kMixer, 1}, find_subscribers, [&](NodeId, auto record) {
      const Watermark watermark =
          mixer_.ReceiveRecord(now_ + 400ms, kSource, std::move(record), kSourceClockOffset);
      for (const PublishedRun& run : watermark.runs)
        run_count += run.captures.Overlaps({now_, now_});
    });
  }
  EXPECT_EQ(run_count, 10);
}

TEST_F(CompletenessTest, IgnoresALossOutOfReach) {
  RunFor(1s);
  const TimePoint capture_time = Speak(1, 0, 60);
  RunFor(2s);
  EXPECT_TRUE(IsCertified(capture_time));
}

TEST_F(CompletenessTest, IgnoresALossOutOfRangeInACellThatIsPartlyInRange) {
  RunFor(1s);
  const TimePoint outside_time = Speak(1, 0, 41);
  RunFor(2s);
  const TimePoint inside_time = Speak(1, 0, 39.9F);
  RunFor(2s);
  EXPECT_TRUE(IsCertified(outside_time));
  EXPECT_FALSE(IsCertified(inside_time));
}

TEST_F(CompletenessTest, ExcludesALossThatAListenerWithAnOldPoseMayHaveApproached) {
  pose_age_ = 200ms;
  RunFor(1s);
  const TimePoint capture_time = Speak(1, 0, 41);
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
}

TEST_F(CompletenessTest, ExcludesUplinkLossOfASpeakerWhoMayHaveBeenInRange) {
  RunFor(1s);
  TimePoint time = now_ + kSourceClockOffset;
  VoiceFrame frame{.sequence = sequence_, .pose = MakePose(42, time)};
  frame.capture_time = time;
  frame.spurt_index = 20;
  source_.AddFrame(time, frame, {time, time}, UINT8_MAX,
                   [&](const CellAddress&) { return subscribers_; });
  RunFor(2s);
  time = now_ + kSourceClockOffset;
  source_.AddUplinkGap(time, {MakePose(42, time - kUplinkTimeout), {time - kUplinkTimeout, time}});
  RunFor(2s);
  EXPECT_FALSE(IsCertified(kStartTime + 610ms));
  EXPECT_TRUE(IsCertified(kStartTime + 2s));
  EXPECT_FALSE(IsCertified(kStartTime + 2990ms));
}

TEST_F(CompletenessTest, IgnoresALossOfOnlyTheListenersOwnVoice) {
  listener_id_ = PlayerId{0};
  RunFor(1s);
  const TimePoint own_time = Speak(1, 0);
  RunFor(2s);
  const TimePoint shared_time = Speak(2, 0);
  RunFor(2s);
  EXPECT_TRUE(IsCertified(own_time));
  EXPECT_FALSE(IsCertified(shared_time));
}

TEST_F(CompletenessTest, CertifiesNothingWhileASourceIsSilent) {
  RunFor(1s);
  reaches_mixer_ = false;
  RunFor(5s);
  for (TimePoint time = now_ - 5s; time < now_; time += kFrameDuration)
    EXPECT_FALSE(IsCertified(time));
}

TEST_F(CompletenessTest, DelayedWatermarkCostsNoTime) {
  RunFor(1s);
  reaches_mixer_ = false;
  Speak(1, 1);
  RunFor(1s);
  reaches_mixer_ = true;
  RunFor(1s);
  EXPECT_EQ(certified_.back().start, kStartTime);
}

TEST_F(CompletenessTest, ExcludesAFrameThatPrecedesADelayedSubscription) {
  subscribers_ = {};
  RunFor(1s);
  reaches_source_ = false;
  const TimePoint capture_time = Speak(1, 0);
  RunFor(1500ms);
  reaches_source_ = true;
  subscribers_ = {&kMixer, 1};
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
  EXPECT_TRUE(IsCertified(capture_time + kFrameDuration));
}

TEST_F(CompletenessTest, AwaitsTheLastRunsOfASourceThatHasLeft) {
  RunFor(1s);
  reaches_mixer_ = false;
  const TimePoint capture_time = Speak(1, 0);
  RunFor(1500ms);
  reaches_mixer_ = true;
  ExchangeWatermarks();
  sources_ = {};
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
}

TEST_F(CompletenessTest, ExcludesAnUplinkGap) {
  RunFor(1s);
  const TimePoint time = now_ + kSourceClockOffset;
  source_.AddUplinkGap(time, {{.pose = {kListenerPosition}}, {time - kUplinkTimeout, time}});
  RunFor(2s);
  EXPECT_FALSE(IsCertified(kStartTime + 510ms));
  EXPECT_TRUE(IsCertified(kStartTime + 1100ms));
}

TEST_F(CompletenessTest, WaitsForTheMixOfAReleasedFrame) {
  RunFor(1s);
  is_mixed_ = false;
  const TimePoint capture_time = Speak(1, 1);
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
  is_mixed_ = true;
  RunFor(300ms);
  EXPECT_TRUE(IsCertified(capture_time));
}

TEST_F(CompletenessTest, SuccessorCertifiesOnlyWhatItsPredecessorConfirms) {
  listener_.AwaitPredecessor(now_);
  RunFor(2s);
  EXPECT_THAT(certified_, testing::IsEmpty());
  listener_.ApplyFinalDuration(500ms);
  RunFor(kFrameDuration);
  EXPECT_TRUE(IsCertified(kStartTime - 490ms));
  EXPECT_FALSE(IsCertified(kStartTime - 510ms));
}

TEST_F(CompletenessTest, ExcludesADelayedFrameOnlyForAFastListener) {
  RunFor(1s);
  const TimePoint standing_time = SpeakDelayedFrame(700ms);
  RunFor(2s);
  max_delay_ = 240ms;
  const TimePoint moving_time = SpeakDelayedFrame(700ms);
  RunFor(2s);
  const TimePoint satellite_time = SpeakDelayedFrame(400ms);
  RunFor(2s);
  EXPECT_TRUE(IsCertified(standing_time));
  EXPECT_TRUE(IsCertified(satellite_time));
  EXPECT_FALSE(IsCertified(moving_time));
  EXPECT_TRUE(IsCertified(moving_time + kFrameDuration));
}

TEST_F(CompletenessTest, PredecessorExcludesAFrameInFlightThatPrecedesTheOverlap) {
  RunFor(1s);
  const TimePoint capture_time = SpeakDelayedFrame(260ms);
  listener_.FinishMixing(now_ - 10ms, now_ - 210ms);
  RunFor(2s);
  EXPECT_FALSE(IsCertified(capture_time));
  EXPECT_TRUE(IsCertified(capture_time - kFrameDuration));
}

TEST_F(CompletenessTest, RemovedSourceDelaysNoCertificateInAnyWindowPhase) {
  for (int phase = 0; phase < 8; ++phase) {
    sources_ = {&kSource, 1};
    reaches_mixer_ = true;
    RunFor(4s + phase * kFrameDuration);
    tracker_.RemoveSource(now_, kSource, {});
    sources_ = {};
    reaches_mixer_ = false;
    RunFor(1s);
    EXPECT_GT(certified_.back().end, now_ - 500ms) << "phase " << phase;
  }
}

TEST_F(CompletenessTest, RemovedSourceDelaysNoCertificateIfTheViewStillListsIt) {
  RunFor(4s);
  tracker_.RemoveSource(now_, kSource, {});
  reaches_mixer_ = false;
  RunFor(160ms);
  sources_ = {};
  RunFor(1s);
  EXPECT_GT(certified_.back().end, now_ - 500ms);
}

TEST_F(CompletenessTest, SuccessorOutlivesASilentPredecessor) {
  listener_.AwaitPredecessor(now_);
  RunFor(kEvidenceTimeout + kFrameDuration);
  EXPECT_FALSE(IsCertified(kStartTime - kFrameDuration));
  EXPECT_TRUE(IsCertified(kStartTime + 1s));
}

TEST_F(CompletenessTest, ExcludesTheUnlistedFramesOfASourceThatFailsAfterItsSpeakerHasLeft) {
  RunFor(2s);
  reaches_mixer_ = false;
  const TimePoint capture_time = Speak(1, 0);
  sources_ = {};
  RunFor(300ms);
  tracker_.RemoveSource(now_, kSource, {});
  RunFor(3s);
  EXPECT_FALSE(IsCertified(capture_time));
  EXPECT_TRUE(IsCertified(capture_time + 500ms));
}

TEST_F(CompletenessTest, DoesNotCertifyTheTimeOfADroppedWatermark) {
  RunFor(2s);
  const TimePoint drop_time = now_;
  tracker_.SetWatermarkDropTime(drop_time);
  RunFor(3s);
  EXPECT_TRUE(IsCertified(drop_time - 1500ms));
  EXPECT_FALSE(IsCertified(drop_time - kWatermarkInterval));
  EXPECT_FALSE(IsCertified(drop_time));
  EXPECT_TRUE(IsCertified(drop_time + 1s));
}

}  // namespace
}  // namespace localemix
