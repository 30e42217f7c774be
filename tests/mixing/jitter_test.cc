#include <gmock/gmock.h>

#include "base/random.h"
#include "speakers/jitter_buffer.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;

// What the buffer adds for a listener with spare delay, beyond its minimum.
constexpr Duration kMargin = 10ms;

class JitterTest : public testing::Test {
 protected:
  // Plays `duration` of speech, expects all of it to be heard, and returns the delays.
  std::vector<Duration> PlayWithoutLoss(Duration duration) {
    harness.RunFor(duration);
    const int frame_count = speaker.frame_count;
    harness.Drain();
    EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, frame_count));
    EXPECT_THAT(listener.recording.notices, IsEmpty());
    return listener.ListDelays(speaker);
  }

  Duration DrawJitter(Duration bound) { return Duration{random() % bound.count()}; }

  Random random{1};
  EngineHarness harness;
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({3, 4, 0});
};

TEST_F(JitterTest, PlaysASteadyLinkWithConstantDelay) {
  speaker.get_delays = [&](int) { return std::vector{10ms + DrawJitter(3ms)}; };
  const std::vector<Duration> delays = PlayWithoutLoss(10s);
  EXPECT_THAT(delays, Each(delays.front()));
  EXPECT_LE(delays.front(), kFrameDuration + 13ms + 9ms + kMargin);
}

TEST_F(JitterTest, AbsorbsStallsOfTenMillisecondsInAnyPhase) {
  harness.RunFor(100ms);
  std::vector<Player*> speakers;
  for (Duration phase{}; phase < kFrameDuration; phase += 1ms) {
    Player& other = *speakers.emplace_back(&harness.AddSpeaker({}));
    other.phase = 100ms + phase;
    other.get_delays = [](int index) {
      return std::vector<Duration>{index % 50 == 9 ? 20ms : 10ms};
    };
  }
  harness.RunFor(3s);
  for (const Player* other : speakers) {
    const std::vector<Duration> delays = listener.ListDelays(*other);
    EXPECT_THAT(delays, Each(delays.front()));
  }
}

TEST_F(JitterTest, AddsNoMarginIfAnyListenerNeedsTheTime) {
  Player& marginal = harness.AddListener({}, {.playout_delay = 111ms});
  harness.RunFor(1s);
  EXPECT_THAT(marginal.ListDelays(speaker), Each(kFrameDuration + 10ms + kSlotDuration));
}

TEST(StallDepthTest, LeavesTheDepthOfAListenersStallsUnspent) {
  const auto measure_delay = [](Duration stall_depth) {
    EngineHarness harness;
    Player& listener = harness.AddListener({}, {.playout_delay = 70ms, .stall_depth = stall_depth});
    Player& speaker = harness.AddSpeaker({3, 4, 0});
    harness.RunFor(1s);
    return listener.ListDelays(speaker).back();
  };
  constexpr Duration kMinDelay = kFrameDuration + 10ms + kSlotDuration;
  EXPECT_GE(measure_delay(0ms), kMinDelay + kMargin);
  EXPECT_GE(measure_delay(10ms), kMinDelay + kMargin);
  EXPECT_EQ(measure_delay(40ms), kMinDelay);
}

TEST_F(JitterTest, RemovesItsMarginForAListenerWhoArrivesDuringASpurt) {
  harness.RunFor(1s);
  Player& marginal = harness.AddListener({}, {.playout_delay = 111ms});
  harness.RunFor(500ms);
  EXPECT_LE(marginal.ListDelays(speaker).back(), kFrameDuration + 10ms + 2 * kSlotDuration);
}

class CaptureBlockTest : public JitterTest, public testing::WithParamInterface<int> {};

TEST_P(CaptureBlockTest, PlaysEveryFrameWithAConstantDelay) {
  const Duration block = GetParam() * Duration{1s} / kSampleRate;
  const auto get_wait = [&](int index) {
    return block - 1us - ((index + 1) * kFrameDuration - 1us) % block;
  };
  speaker.get_delays = [&](int index) { return std::vector{10ms + get_wait(index)}; };
  speaker.confirmation_delay = 10ms;
  speaker.corrupt_frame = [&](VoiceFrame& frame) {
    frame.pose.time += get_wait(static_cast<int>(frame.sequence));
  };
  harness.RunFor(8s);
  speaker.is_talking = false;
  harness.RunFor(2s);
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 400));
  const std::vector<Duration> delays = listener.ListDelays(speaker);
  EXPECT_THAT(std::vector(delays.begin() + 50, delays.end()), Each(delays.back()));
}

INSTANTIATE_TEST_SUITE_P(SampleCounts, CaptureBlockTest,
                         testing::Values(64, 512, 1024, 2400, 4096, 9600, 30'000, 48'000));

TEST_F(JitterTest, HasNoGapWhenSequenceNumbersWrap) {
  speaker.first_sequence = UINT32_MAX - 20;
  const std::vector<Duration> delays = PlayWithoutLoss(1s);
  EXPECT_THAT(delays, Each(delays.front()));
  EXPECT_EQ(listener.recording.blended_segment_count, 0);
}

TEST_F(JitterTest, ReordersFramesUnderHeavyJitter) {
  speaker.get_delays = [&](int) { return std::vector{10ms + DrawJitter(40ms)}; };
  harness.RunFor(1s);
  listener.recording = {};
  harness.RunFor(20s);
  const std::vector<int> heard = listener.ListHeardFrames(speaker);
  EXPECT_EQ(heard, MakeRange(heard.front(), heard.back() + 1));
  EXPECT_LT(listener.recording.blended_segment_count, heard.size() / 25);
}

TEST_F(JitterTest, DelayReturnsWithinThreeSecondsOfHeavyJitter) {
  speaker.get_delays = [&](int index) {
    return std::vector{10ms + DrawJitter(index >= 50 && index < 200 ? 120ms : 1us)};
  };
  harness.RunFor(4s);
  EXPECT_GT(listener.ListDelays(speaker).back(), 100ms);
  harness.RunFor(3s);
  EXPECT_LE(listener.ListDelays(speaker).back(), listener.ListDelays(speaker).front());
}

TEST_F(JitterTest, PlaysStalledFramesAndCatchesUpInContinuousSpeech) {
  speaker.get_delays = [](int index) {
    return std::vector{10ms + (index >= 50 && index < 55 ? 55 - index : 0) * kFrameDuration};
  };
  const std::vector<Duration> delays = PlayWithoutLoss(2s);
  EXPECT_GT(delays[50], kFrameDuration + 110ms);
  EXPECT_THAT(std::vector(delays.begin() + 61, delays.end()), Each(Le(delays.front())));
}

TEST_F(JitterTest, LossOfOneFastCopyDelaysOnlyTheNextFrames) {
  speaker.get_delays = [](int index) {
    return index == 50 ? std::vector<Duration>{28ms} : std::vector<Duration>{10ms, 28ms};
  };
  const std::vector<Duration> delays = PlayWithoutLoss(2s);
  EXPECT_GE(std::count(delays.begin(), delays.end(), delays.front()), 98);
  EXPECT_EQ(harness.GetEngine().GetCounters().duplicate_frames, 99);
}

TEST_F(JitterTest, FollowsRouteChanges) {
  speaker.get_delays = [&](int index) {
    return std::vector{(index >= 50 && index < 100 ? 28ms : 10ms) + DrawJitter(1ms)};
  };
  const std::vector<Duration> delays = PlayWithoutLoss(7s);
  EXPECT_THAT(std::vector(delays.begin() + 50, delays.begin() + 100), Each(delays[50]));
  // So small an excess waits for a pause, until the spurt has lasted 5 s.
  EXPECT_THAT(std::vector(delays.begin() + 260, delays.end()), Each(delays.front()));
}

TEST_F(JitterTest, ShedsTheDelayOfALongDetourAtItsEnd) {
  speaker.get_delays = [](int index) {
    return std::vector<Duration>{index >= 60 && index < 120 ? 90ms : 10ms};
  };
  const std::vector<Duration> delays = PlayWithoutLoss(4s);
  EXPECT_THAT(std::vector(delays.begin() + 135, delays.end()), Each(Le(delays.front())));
}

TEST(OpenMicrophoneTest, FollowsClockDriftInQuietFrames) {
  for (const Duration drift : {-8us, 8us}) {
    FrameStore store;
    JitterBuffer buffer;
    for (uint32_t sequence = 0; sequence < 20'000; ++sequence) {
      const TimePoint capture_time = kStartTime + sequence * (kFrameDuration + drift);
      const TimePoint arrival = capture_time + 30ms;
      const bool is_quiet = sequence % 200 < 3;
      buffer.SetQuiet(is_quiet);
      buffer.InsertFrame(arrival,
                         {.sequence = sequence,
                          .spurt_index = static_cast<uint8_t>(std::min(sequence, 255U)),
                          .capture_time = capture_time,
                          .pose = {.time = capture_time + kFrameDuration}},
                         store);
      buffer.ReleaseNextFrame(buffer.FindNextDueSlot(CeilToSlot(arrival)), store);
      ASSERT_TRUE(is_quiet || !buffer.GetLastRelease().continues_with_new_delay) << sequence;
      ASSERT_NEAR(ToMilliseconds(GetSlotTime(buffer.GetLastRelease().due_slot) - arrival), 12, 6);
    }
  }
}

TEST_F(JitterTest, PlaysTheFramesThatAFasterRouteOvertakes) {
  speaker.get_delays = [](int index) { return std::vector<Duration>{index < 50 ? 80ms : 10ms}; };
  EXPECT_LE(PlayWithoutLoss(2s).at(60), 2 * kFrameDuration + 12ms + kMargin);
}

TEST_F(JitterTest, PlaysTheFramesThatAMuchShorterPathOvertakes) {
  speaker.get_delays = [](int index) { return std::vector<Duration>{index < 50 ? 310ms : 10ms}; };
  speaker.corrupt_frame = [](VoiceFrame& frame) {
    if (frame.sequence < 50) frame.path.push_back(SiteId{1});
  };
  EXPECT_LE(PlayWithoutLoss(3s).back(), 3 * kFrameDuration + 12ms + kMargin);
}

TEST_F(JitterTest, DelayStaysBoundedWithAFastMicrophoneClock) {
  speaker.frame_period = kFrameDuration - 40us;
  EXPECT_THAT(PlayWithoutLoss(60s), Each(Le(3 * kFrameDuration + 12ms + kMargin)));
}

TEST_F(JitterTest, DelayStaysBoundedWithASlowMicrophoneClock) {
  speaker.frame_period = kFrameDuration + 40us;
  EXPECT_THAT(PlayWithoutLoss(60s), Each(Le(2 * kFrameDuration + 12ms + kMargin)));
}

TEST_F(JitterTest, PlaysTheFirstFrameAfterALongSilence) {
  harness.RunFor(20ms);
  speaker.is_talking = false;
  harness.RunFor(100s);
  EXPECT_EQ(harness.GetEngine().Poll(harness.GetTime()), kDistantFuture);
  speaker.is_talking = true;
  harness.RunFor(20ms);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(speaker), ElementsAre(0, 5001));
}

TEST_F(JitterTest, ReleasesNoLostOrOvertakenFrame) {
  speaker.get_delays = [](int index) -> std::vector<Duration> {
    if (index < 2 || index == 4) return {};
    return {index == 6 ? 70ms : 10ms};
  };
  harness.RunFor(160ms);
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(speaker), ElementsAre(2, 3, 5, 7));
  EXPECT_THAT(speaker.released_frames, ElementsAre(2, 3, 5, 7));
  EXPECT_EQ(harness.GetEngine().GetCounters().late_frames, 1);
}

TEST_F(JitterTest, ReleasesNoFrameThatTheNextSpurtOvertakes) {
  speaker.get_delays = [](int index) { return std::vector<Duration>{index == 1 ? 90ms : 10ms}; };
  for (const bool is_talking : {true, true, false, true}) {
    speaker.is_talking = is_talking;
    harness.RunFor(kFrameDuration);
  }
  harness.Drain();
  EXPECT_THAT(listener.ListHeardFrames(speaker), ElementsAre(0, 3));
  EXPECT_THAT(speaker.released_frames, ElementsAre(0, 3));
}

TEST_F(JitterTest, SlowSpeakerDelaysNoOther) {
  harness.AddSpeaker({}).get_delays = [&](int) { return std::vector{50ms + DrawJitter(100ms)}; };
  harness.RunFor(3s);
  const std::vector<Duration> delays = listener.ListDelays(speaker);
  EXPECT_THAT(delays, Each(Le(kFrameDuration + 10ms + 9ms + kMargin)));
  EXPECT_GE(delays.size(), 148);
}

TEST_F(JitterTest, LosesNothingInAShortStallOfTheMixer) {
  harness.RunFor(500ms);
  harness.RunFor(150ms, /*is_stalled=*/true);
  PlayWithoutLoss(500ms);
}

TEST_F(JitterTest, CatchesUpInShortPolls) {
  harness.RunFor(200ms, /*is_stalled=*/true);
  EXPECT_EQ(harness.GetEngine().Poll(harness.GetTime()), harness.GetTime());
  EXPECT_EQ(listener.recording.mixes.size(), 1);
}

TEST_F(JitterTest, ReportsTheFramesSkippedInALongStallOfTheMixer) {
  harness.RunFor(500ms);
  harness.RunFor(2s, /*is_stalled=*/true);
  harness.RunFor(500ms);
  harness.Drain();
  EXPECT_EQ(listener.ListHeardFrames(speaker).back(), 149);
  EXPECT_LT(listener.ListHeardFrames(speaker).size(), 75);
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 150), IsEmpty());
}

}  // namespace
}  // namespace localemix
