#include <gmock/gmock.h>

#include <set>

#include "mixing/slot_budget.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;

class OverloadTest : public testing::Test {
 protected:
  OverloadTest() {
    for (int index = 0; index < 150; ++index) {
      speakers.push_back(&harness.AddSpeaker({0.25F * static_cast<float>(index), 0, 0}));
    }
  }

  void RunAtUtilization(double utilization, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      engine.SetUtilization(harness.GetTime(), utilization);
      harness.RunFor(100ms);
    }
  }

  EngineHarness harness;
  MixEngine& engine = harness.GetEngine();
  Player& listener = harness.AddListener({}, {.playout_delay = 100ms});
  std::vector<Player*> speakers;
};

TEST_F(OverloadTest, GathersAFewListenersOfACrowdInTwoPhasesWithoutLoss) {
  std::vector<Player*> listeners;
  for (int index = 0; index < kSlotsPerFrame; ++index) {
    const Vector3 position{0, 200.0F * static_cast<float>(index + 1), 0};
    harness.AddSpeaker(position);
    Player& arriving = harness.AddListener(position);
    harness.RunFor(100ms + kSlotDuration);
    arriving.pose.position = {};
    listeners.push_back(&arriving);
  }
  harness.RunFor(200ms);
  std::set<Slot> phases;
  for (Player* arrived : listeners) {
    phases.insert(FloorToSlot(engine.GetLastVoiceTime(arrived->GetIndex())) % kSlotsPerFrame);
    const std::vector<int> heard = arrived->ListHeardFrames(*speakers[0]);
    EXPECT_EQ(heard, MakeRange(heard.front(), heard.back() + 1));
  }
  EXPECT_THAT(phases, testing::ElementsAre(0, 5));
}

TEST_F(OverloadTest, GathersTheListenersOfACrowdBesideManyOthers) {
  for (int index = 0; index < 60; ++index) {
    const Vector3 position{0, -200.0F * static_cast<float>(index + 1), 0};
    harness.AddSpeaker(position);
    harness.AddListener(position);
  }
  for (int index = 0; index < 60; ++index) harness.AddSpeaker({0, 20, 0});
  std::vector<Player*> listeners;
  for (int index = 0; index < 4; ++index) {
    const Vector3 position{0, 200.0F * static_cast<float>(index + 1), 0};
    harness.AddSpeaker(position).phase = index * 2 * kSlotDuration;
    listeners.push_back(&harness.AddListener(position));
  }
  harness.RunFor(100ms);
  for (Player* arriving : listeners) arriving->pose.position = {};
  harness.RunFor(200ms);
  for (const Player* arrived : listeners) {
    EXPECT_THAT(FloorToSlot(engine.GetLastVoiceTime(arrived->GetIndex())) % kSlotsPerFrame,
                testing::AnyOf(0, 5));
  }
}

TEST_F(OverloadTest, CoversManyUnusablePosesWithFewNotices) {
  for (size_t index = 40; index < speakers.size(); ++index)
    speakers[index]->get_delays = MakeConstantDelay(400ms);
  harness.RunFor(1s);
  const int frame_count = speakers[0]->frame_count;
  listener.recording.notices.clear();
  engine.SetSendDelay(100ms);
  harness.RunFor(200ms);
  EXPECT_THAT(listener.recording.notices.size(), testing::AllOf(testing::Ge(10), testing::Le(220)));
  harness.Drain();
  for (size_t index = 40; index < speakers.size(); ++index) {
    EXPECT_LT(listener.ListHeardFrames(*speakers[index]).back(), frame_count);
    EXPECT_THAT(listener.ListUnexplainedFrames(*speakers[index], speakers[index]->frame_count),
                testing::Each(testing::Lt(frame_count - 15)));
  }
}

TEST_F(OverloadTest, SpreadsALargeCrowdOverFourPhasesWhenItsMixesGetLonger) {
  std::vector<Player*> listeners(170);
  for (Player*& other : listeners) other = &harness.AddListener({}, {.playout_delay = 100ms});
  harness.RunFor(60ms);
  EXPECT_EQ(listeners[0]->recording.mixes.back().slot_count, kSlotsPerFrame / 2);
  RunAtUtilization(0.94, 500ms);
  for (Player* other : listeners) {
    EXPECT_EQ(other->recording.mixes.back().slot_count, kSlotsPerFrame);
    EXPECT_THAT(FloorToSlot(engine.GetLastVoiceTime(other->GetIndex())) % kSlotsPerFrame,
                testing::AnyOf(0, 2, 5, 7));
    const std::vector<int> heard = other->ListHeardFrames(*speakers[0]);
    EXPECT_EQ(heard, MakeRange(0, heard.back() + 1));
  }
}

TEST_F(OverloadTest, IgnoresABriefPeak) {
  RunAtUtilization(1, 200ms);
  RunAtUtilization(0.5, 200ms);
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 4);
}

TEST_F(OverloadTest, LengthensMixesBeforeRefusing) {
  RunAtUtilization(0.94, 5s);
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 8);
  EXPECT_EQ(engine.GetCounters().refused_pair_slots, 0);
}

TEST_F(OverloadTest, KeepsSpeakersWhoMayHaveBeenWithinTheNoticeDistanceAtCapture) {
  RunAtUtilization(1, 2s);
  const float distance = listener.recording.notices.back().beyond_distance +
                         listener.max_speed * ToSeconds(kFrameDuration + 10ms);
  for (const Player* speaker : speakers) {
    if (speaker->pose.position.x > distance) break;
    EXPECT_GE(listener.ListHeardFrames(*speaker).size(), 98);
  }
}

TEST_F(OverloadTest, NamesNoRefusedSpeakerAfterLossesAndAStall) {
  listener.max_speed = 1;
  for (Player* speaker : speakers) {
    speaker->max_speed = 1;
    speaker->get_delays = [](int index) {
      return std::vector<Duration>(index % 10 == 5 ? 0 : 1, 10ms);
    };
  }
  RunAtUtilization(1, 2s);
  const size_t notice_count = listener.recording.notices.size();
  harness.RunFor(500ms, /*is_stalled=*/true);
  RunAtUtilization(1, 600ms);
  for (const Notice& notice : std::span(listener.recording.notices).subspan(notice_count)) {
    EXPECT_LT(notice.speaker_id, speakers[80]->id);
  }
  for (const Player* speaker : speakers) {
    ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, 150), IsEmpty());
  }
}

TEST_F(OverloadTest, CatchesUpOnlyWhilePositionsAreFresh) {
  RunAtUtilization(1, 2s);
  const auto count_dropped_mixes = [&](Duration stall) {
    const size_t initial_count = listener.recording.mixes.size();
    for (int round = 0; round < 5; ++round) {
      harness.RunFor(stall, /*is_stalled=*/true);
      harness.RunFor(440ms - stall);
    }
    return 110 - (listener.recording.mixes.size() - initial_count);
  };
  EXPECT_EQ(count_dropped_mixes(kMaxPositionAge - kFrameDuration), 0);
  EXPECT_GT(count_dropped_mixes(380ms), 0);

  const int frame_count = speakers[0]->frame_count;
  harness.Drain();
  for (const Player* speaker : speakers)
    ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, frame_count), IsEmpty());
}

TEST_F(OverloadTest, ResumesManyLapsedListenersInOnePoll) {
  std::vector<Player*> listeners(120);
  for (Player*& other : listeners) other = &harness.AddListener();
  RunAtUtilization(1, 1600ms);
  for (const Player* other : listeners) engine.PauseMixing(other->GetIndex());
  RunAtUtilization(1, 200ms);
  for (const Player* other : listeners)
    engine.ResumeMixing(harness.GetTime(), other->GetIndex(), 350ms);
  EXPECT_GT(engine.Poll(harness.GetTime()), harness.GetTime());
  RunAtUtilization(1, 300ms);
  for (const Player* speaker : speakers) {
    ASSERT_THAT(listeners.back()->ListUnexplainedFrames(*speaker, 100), IsEmpty());
  }
  EXPECT_GE(listeners.back()->ListHeardFrames(*speakers.front()).back(), 100);
}

TEST_F(OverloadTest, RefusesTheSameSpeakersOfACrowdAtOneDistance) {
  for (Player* speaker : speakers) speaker->pose.position = {5, 0, 0};
  for (int count = 0; count < 200; ++count) harness.AddSpeaker({5, 0, 0});
  RunAtUtilization(1, 2s);
  listener.recording = {};
  RunAtUtilization(1, 200ms);
  const MixRefusal refusal = listener.recording.mixes.back().refusal.value();
  EXPECT_LT(refusal.voice_count, 350);
  EXPECT_EQ(listener.recording.frames.size(), refusal.voice_count);
  EXPECT_LE(refusal.hearing_radius, 5);
}

TEST_F(OverloadTest, KeepsTheNearestVoicesAmongHundredsWithHigherSpeedLimits) {
  for (int count = 0; count < 300; ++count) harness.AddSpeaker({18, 0, 0}).max_speed = 2000;
  RunAtUtilization(1, 2s);
  for (const Player* speaker : std::span(speakers).first(32))
    ASSERT_GE(listener.ListHeardFrames(*speaker).size(), 98);
  EXPECT_GT(listener.recording.mixes.back().refusal.value().hearing_radius,
            speakers[31]->pose.position.x);
}

TEST_F(OverloadTest, BreaksATieRegardlessOfTheSpeedLimits) {
  for (int count = 0; count < 300; ++count) harness.AddSpeaker({5, 0, 0}).max_speed = 2000;
  RunAtUtilization(1, 2s);
  EXPECT_LT(listener.recording.mixes.back().refusal.value().voice_count, 300);
  for (const Player* speaker : std::span(speakers).first(20))
    ASSERT_GE(listener.ListHeardFrames(*speaker).size(), 98);
}

TEST_F(OverloadTest, KeepsTheNearestVoicesWithinTheRadiusIfItsMarginHoldsHundreds) {
  listener.max_speed = 500;
  for (int count = 0; count < 200; ++count) speakers.push_back(&harness.AddSpeaker({}));
  for (size_t index = 0; index < speakers.size(); ++index)
    speakers[index]->pose.position.x = 0.1F * static_cast<float>(index);
  RunAtUtilization(1, 2s);
  EXPECT_GT(listener.recording.mixes.back().refusal.value().hearing_radius,
            speakers[31]->pose.position.x);
}

// The crowd is spread out, or tied at one distance.
TEST(PerformerOverloadTest, MixesEveryFrameOfPerformersWhoStartDuringRefusals) {
  for (const float spacing : {0.1F, 0.0F}) {
    SCOPED_TRACE(spacing);
    EngineHarness harness;
    Player& listener = harness.AddListener({}, {.playout_delay = 100ms});
    const auto run_overloaded = [&](Duration duration) {
      for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
        harness.GetEngine().SetUtilization(harness.GetTime(), 1);
        harness.RunFor(100ms);
      }
    };
    Vector3 position{5, 0, 0};
    for (int count = 0; count < 300; ++count, position.x += spacing) harness.AddSpeaker(position);
    Player& ordinary_speaker = harness.AddSpeaker(position);
    const std::array performers{&harness.AddSpeaker(position), &harness.AddSpeaker({38, 0, 0})};
    for (Player* performer : performers) performer->is_performer = true;
    const std::array late_speakers{&ordinary_speaker, performers[0], performers[1]};
    for (Player* speaker : late_speakers) speaker->is_talking = false;
    run_overloaded(2s);
    for (Player* speaker : late_speakers) speaker->is_talking = true;
    run_overloaded(500ms);
    EXPECT_THAT(listener.ListHeardFrames(ordinary_speaker), IsEmpty());
    const int frame_count = performers[0]->frame_count;
    run_overloaded(100ms);
    for (const Player* performer : performers) {
      EXPECT_THAT(listener.ListHeardFrames(*performer),
                  testing::IsSupersetOf(MakeRange(2s / kFrameDuration, frame_count)));
    }
  }
}

TEST_F(OverloadTest, DecodesNoVoiceThatEveryListenerRefuses) {
  const auto count_decoded_speakers = [&] {
    RunAtUtilization(1, 2s);
    const uint64_t initial_count = engine.GetCounters().decoded_frames;
    RunAtUtilization(1, 5 * kFrameDuration);
    return (engine.GetCounters().decoded_frames - initial_count) / 5;
  };
  EXPECT_LT(count_decoded_speakers(), kProtectedVoiceCount * 3 / 2);
  harness.AddListener(speakers.back()->pose.position);
  EXPECT_EQ(count_decoded_speakers(), speakers.size());
}

TEST_F(OverloadTest, SkipsMixesWithoutChangingADelayOrListingTheVoicesAgain) {
  for (int index = 0; index < kSlotsPerFrame; ++index)
    speakers[index]->phase = index * kSlotDuration;
  // Every slot has a frame, so each Poll mixes 4 slots.
  const auto run_too_slowly = [&] {
    for (int count = 0; count < 160; ++count) {
      if (count % 8 == 0) engine.SetUtilization(harness.GetTime(), 1);
      harness.RunFor(5 * kSlotDuration, /*is_stalled=*/true);
      engine.Poll(harness.GetTime());
    }
  };
  run_too_slowly();
  for (const Player* speaker : speakers)
    ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, 85), IsEmpty());

  listener.recording = {};
  run_too_slowly();
  const std::vector<Duration> delays = listener.ListDelays(*speakers[0]);
  ASSERT_NEAR(static_cast<double>(delays.size()), 80, 3);
  EXPECT_THAT(delays, testing::Each(delays.front()));
  EXPECT_THAT(listener.recording.crowd_updates,
              testing::Each(testing::Field(&CrowdUpdate::is_first, false)));
}

TEST_F(OverloadTest, KeepsFarVoicesUndecodedAfterASkip) {
  RunAtUtilization(1, 2s);
  harness.RunFor(300ms, /*is_stalled=*/true);
  const uint64_t initial_count = engine.GetCounters().decoded_frames;
  harness.RunFor(2 * kFrameDuration);  // The skip leaves one more frame.
  EXPECT_TRUE(engine.IsRefusing());
  EXPECT_LT((engine.GetCounters().decoded_frames - initial_count) / 3,
            kProtectedVoiceCount * 3 / 2);
}

TEST_F(OverloadTest, ReportsUndecodedVoicesAndResumesThemOnceTheNearOnesStop) {
  // In the second round no decoded voice remains, and so no mix can carry a refusal.
  for (const size_t silent_count : {70, 100}) {
    for (Player* speaker : speakers) speaker->is_talking = true;
    RunAtUtilization(1, 2s);
    for (Player* speaker : std::span(speakers).first(silent_count)) speaker->is_talking = false;
    RunAtUtilization(1, 100ms);
    const Player& nearest = *speakers[silent_count + 30];
    EXPECT_GE(listener.ListHeardFrames(nearest).back(), nearest.frame_count - 3);
    for (const Player* speaker : speakers)
      ASSERT_THAT(listener.ListUnexplainedFrames(*speaker, speaker->frame_count - 3), IsEmpty());
  }
}

TEST(OpusOverloadTest, DecodesNoSkippedFrames) {
  constexpr int kSpeakerCount = 70;
  EngineHarness harness({.codec = Codec::kOpus});
  for (int index = 0; index < kSpeakerCount; ++index)
    harness.AddSpeaker({0.5F * static_cast<float>(index), 0, 0});
  harness.AddListener();
  MixEngine& engine = harness.GetEngine();
  for (int count = 0; count < 20 && !engine.IsRefusing(); ++count) {
    engine.SetUtilization(harness.GetTime(), 1);
    harness.RunFor(100ms);
  }
  ASSERT_TRUE(engine.IsRefusing());
  harness.RunFor(300ms, /*is_stalled=*/true);
  const uint64_t initial_count = engine.GetCounters().decoded_frames;
  harness.RunFor(kFrameDuration);
  EXPECT_THAT(engine.GetCounters().decoded_frames - initial_count,
              testing::AllOf(testing::Ge(kSpeakerCount), testing::Le(3 * kSpeakerCount)));
}

TEST_F(OverloadTest, RefusesOnlyFarSpeakersWithANoticeAndRecovers) {
  listener.max_speed = 0;
  speakers.back()->is_performer = true;
  RunAtUtilization(1, 2s);
  EXPECT_GT(engine.GetCounters().refused_pair_slots, 0);
  const Notice notice = listener.recording.notices.back();
  EXPECT_EQ(notice.reason, NoticeReason::kRefusedForLoad);
  EXPECT_GT(notice.beyond_distance, speakers[31]->pose.position.x);
  for (const Player* speaker : speakers) {
    const bool is_kept =
        speaker->is_performer || speaker->pose.position.x <= notice.beyond_distance;
    EXPECT_EQ(listener.ListHeardFrames(*speaker).size() >= 98, is_kept);
    EXPECT_THAT(listener.ListUnexplainedFrames(*speaker, 98), IsEmpty());
  }

  RunAtUtilization(0.3, 5s);
  listener.recording = {};
  RunAtUtilization(0.3, 100ms);
  EXPECT_EQ(listener.recording.frames.size(), speakers.size());
  EXPECT_THAT(listener.recording.notices, IsEmpty());
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 4);
}

}  // namespace
}  // namespace localemix
