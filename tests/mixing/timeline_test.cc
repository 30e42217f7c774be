#include <gmock/gmock.h>

#include "base/random.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::Each;
using testing::IsEmpty;

TEST(TimelineTest, LoneVoiceGetsWholeMixesWithinItsAllowance) {
  for (const auto& [route, max_wait] :
       {std::pair{60ms, 7}, {108ms, 2}, {118ms, 1}, {125ms, 3}, {150ms, 7}}) {
    EngineHarness harness;
    Player& listener = harness.AddListener({}, {.playout_delay = route - 10ms});
    harness.AddSpeaker({});
    harness.RunFor(200ms);
    for (const Mix& mix : listener.recording.mixes) {
      EXPECT_EQ(mix.slot_count, kSlotsPerFrame);
      if (max_wait < 7) {
        EXPECT_LE(mix.speakers[0].wait_slots, max_wait) << route / 1ms;
      }
    }
  }
}

TEST(TimelineTest, ListenerWithADistantSiteExpectsMarginalPairs) {
  for (const auto& [site_delay, is_expected] : {std::pair{ToCompactDelay(60ms), false},
                                                {ToCompactDelay(90ms), true},
                                                {kUnreachable, false}}) {
    EngineHarness harness;
    const Player& listener = harness.AddListener({}, {.site_delays = {{0, site_delay}}});
    harness.AddSpeaker({});
    harness.RunFor(200ms);
    EXPECT_THAT(listener.recording.mixes,
                Each(testing::Field(&Mix::expects_marginal_pair, is_expected)));
  }
}

// A marginal speaker starts over a near one, GetParam() slots out of phase.
class AlignmentTest : public testing::TestWithParam<int> {
 protected:
  AlignmentTest() {
    distant.phase = GetParam() * kSlotDuration;
    distant.get_delays = MakeConstantDelay(110ms);
    distant.is_talking = false;
    harness.RunFor(500ms);
    distant.is_talking = true;
    harness.RunFor(1s);
  }

  void ExpectConstantDelays() {
    for (const Player* speaker : {&near, &distant}) {
      const std::vector<Duration> delays = listener.ListDelays(*speaker);
      EXPECT_THAT(delays, Each(delays.front()));
    }
    EXPECT_THAT(listener.recording.notices, IsEmpty());
  }
  size_t CountMixes(Duration duration) {
    const size_t count = listener.recording.mixes.size();
    harness.RunFor(duration);
    return listener.recording.mixes.size() - count;
  }

  // From the capture of a frame of `distant` to its due slot.
  static constexpr Duration kDueDelay = kFrameDuration + 110ms + kSlotDuration;
  EngineHarness harness;
  MixEngine& second_core = harness.AddCore();
  Player& listener = harness.AddListener({}, {.playout_delay = 8ms});
  Player& near = harness.AddSpeaker({});
  Player& distant = harness.AddSpeaker({});
};

TEST_P(AlignmentTest, EveryFrameOfTheSpurtWaitsAtMostOneSlot) {
  EXPECT_THAT(listener.ListDelays(distant), Each(testing::Le(kDueDelay + kSlotDuration)));
  ExpectConstantDelays();
}

TEST_P(AlignmentTest, WholeMixesReturnWhenEitherVoiceEnds) {
  for (Player* ending : {&distant, &near}) {
    EXPECT_LE(CountMixes(200ms), 30);
    ending->is_talking = false;
    harness.RunFor(300ms);
    EXPECT_EQ(CountMixes(200ms), 10);
    distant.is_talking = true;
    harness.RunFor(300ms);
  }
  EXPECT_THAT(listener.ListDelays(distant), Each(testing::Le(kDueDelay + kSlotDuration)));
  EXPECT_THAT(listener.ListDelays(near), Each(listener.ListDelays(near).front()));
}

TEST_P(AlignmentTest, LateFrameDelaysOnlyItself) {
  const int late_index = distant.frame_count + 5;
  distant.get_delays = [=](int index) {
    return std::vector<Duration>{index == late_index ? 115ms : 110ms};
  };
  harness.RunFor(500ms);
  const std::vector<Duration> delays = listener.ListDelays(distant);
  EXPECT_THAT(delays, Each(testing::Le(kDueDelay + 5ms + kSlotDuration)));
  EXPECT_LE(std::ranges::count_if(delays,
                                  [](Duration delay) { return delay > kDueDelay + kSlotDuration; }),
            1);
}

TEST_P(AlignmentTest, OverloadRestoresWholeMixesWithoutLoss) {
  for (int step = 0; step < 10; ++step) {
    harness.GetEngine().SetUtilization(harness.GetTime(), 0.94);
    harness.RunFor(100ms);
  }
  EXPECT_EQ(CountMixes(100ms), 5);
  for (const Player* speaker : {&near, &distant}) {
    const std::vector<int> heard = listener.ListHeardFrames(*speaker);
    EXPECT_EQ(heard, MakeRange(heard.front(), heard.back() + 1));
  }
}

TEST_P(AlignmentTest, MigrationKeepsEveryDelay) {
  harness.TransferListener(listener, 0, 1, 0ms);
  harness.RunFor(500ms);
  ExpectConstantDelays();
}

INSTANTIATE_TEST_SUITE_P(Phases, AlignmentTest, testing::Range(0, 8));

TEST(TimelineTest, SlowdownShortensNoMixAfterItHasEnded) {
  EngineHarness harness;
  Player& listener = harness.AddListener({}, {.playout_delay = 108ms});
  std::vector<Player*> speakers;
  for (int index = 0; index < 4; ++index) {
    speakers.push_back(&harness.AddSpeaker({}));
    speakers.back()->phase = 2 * index * kSlotDuration;
  }
  harness.RunFor(1s);
  EXPECT_LT(listener.recording.mixes.back().slot_count, kSlotsPerFrame);
  harness.SetSettings(listener, {});
  for (const bool is_talking : {false, true}) {
    for (Player* speaker : speakers) speaker->is_talking = is_talking;
    harness.RunFor(200ms);
  }
  EXPECT_EQ(listener.recording.mixes.back().slot_count, kSlotsPerFrame);
}

// Two speakers, the second of which is GetParam() slots out of phase.
class ConstantDelayTest : public testing::TestWithParam<int> {
 protected:
  ConstantDelayTest() { second.phase = GetParam() * kSlotDuration; }

  EngineHarness harness;
  MixEngine& successor = harness.AddEngine(1ms);
  Player& listener = harness.AddListener();
  Player& first = harness.AddSpeaker({});
  Player& second = harness.AddSpeaker({});
};

TEST_P(ConstantDelayTest, InfeasiblePairsThatTurnMarginalKeepEveryDelay) {
  harness.RunFor(1s);
  harness.SetSettings(listener, {.site_delays = {{ToCompactDelay(95ms)}}, .playout_delay = 95ms});
  harness.RunFor(1s);
  harness.SetSettings(listener, {});
  harness.RunFor(62s);
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 8);
  for (const Player* speaker : {&first, &second}) {
    const std::vector<Duration> delays = listener.ListDelays(*speaker);
    EXPECT_THAT(delays, Each(delays.front()));
  }
}

TEST_P(ConstantDelayTest, FeasiblePairsThatTurnMarginalChangeOnlyToMeetTheBudget) {
  constexpr Duration kPlayoutDelay = 90ms;
  // The rest covers the error of the clock offsets.
  constexpr Duration kMaxDelay = kDelayBudget - kPlayoutDelay - 2 * kCodecLookAhead - 3ms;
  harness.RunFor(1s);
  harness.SetSettings(listener, {.playout_delay = kPlayoutDelay});
  harness.RunFor(1s);
  for (const Player* speaker : {&first, &second}) {
    const std::vector<Duration> delays = listener.ListDelays(*speaker);
    EXPECT_LE(delays.back(), kMaxDelay);
    EXPECT_EQ(std::set(delays.begin(), delays.end()).size(), delays.front() > kMaxDelay ? 2 : 1);
  }
}

TEST_P(ConstantDelayTest, HandoverChangesAllDelaysEqually) {
  for (MixEngine* engine : {&successor, &harness.GetEngine()}) {
    harness.RunFor(507ms);
    MixEngine& holder = engine == &successor ? harness.GetEngine() : successor;
    engine->StartMixing(harness.GetTime(), listener.GetIndex(),
                        holder.StopMixing(harness.GetTime(), listener.GetIndex()), 400ms);
    harness.RunFor(500ms);
    // The client removes a change that all speakers share.
    const std::vector<Duration> first_delays = listener.ListDelays(first);
    const std::vector<Duration> second_delays = listener.ListDelays(second);
    EXPECT_EQ(first_delays.back() - first_delays.front(),
              second_delays.back() - second_delays.front());
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, ConstantDelayTest, testing::Range(0, 8));

TEST(TimelineTest, StaggersACrowdOverTheSlots) {
  EngineHarness harness;
  const Player& speaker = harness.AddSpeaker({});
  std::vector<Player*> listeners(400);
  for (Player*& listener : listeners) listener = &harness.AddListener();
  harness.RunFor(60ms);
  std::map<Duration, int> counts;
  for (Player* listener : listeners) ++counts[listener->ListDelays(speaker).at(0)];
  EXPECT_THAT(counts, Each(testing::Pair(testing::_, testing::Le(60))));
}

TEST(TimelineTest, SeparateListenersWithSpareDelayShareFewPhases) {
  EngineHarness harness;
  std::set<Slot> phases;
  for (int index = 0; index < 32; ++index) {
    const Vector3 position{0, 200.0F * static_cast<float>(index), 0};
    const Player& listener = harness.AddListener(position);
    harness.RunFor(20ms);
    harness.AddSpeaker(position).phase = harness.GetTime() - kStartTime + index * kSlotDuration;
    harness.RunFor(200ms);
    phases.insert(FloorToSlot(harness.GetEngine().GetLastVoiceTime(listener.GetIndex())) %
                  kSlotsPerFrame);
  }
  EXPECT_LE(phases.size(), 3);
}

// Moving players who all hear each other, over links that stall now and then without reordering.
// The parameters are the seed, and whether the speakers send pose confirmations.
class CrowdTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  CrowdTest() {
    engines = {&harness.GetEngine(), &harness.AddEngine(1ms), &harness.AddEngine(93ms)};
    for (int index = 0; index < 20; ++index) {
      Player& player = harness.AddListener({Draw(20), Draw(20), Draw(3)});
      player.is_talking = true;
      player.pose.velocity = {Draw(1), Draw(1), 0};
      player.yaw_rate = Draw(10);
      player.first_sequence = random();
      player.phase = FromMilliseconds(Draw(20));
      const Duration base = FromMilliseconds(Draw(60));
      if (has_confirmations) player.confirmation_delay = base;
      player.get_delays = [this, base, stall = 0.0](int) mutable {
        stall = std::max(stall - 19, random() % 50 == 0 ? Draw(90) : Draw(4) + 0.0);
        return std::vector{base + FromMilliseconds(stall)};
      };
      players.push_back(&player);
    }
  }

  float Draw(float bound) { return bound * static_cast<float>(random.DrawFraction()); }

  void ExpectEveryFrameOnce() {
    std::vector<int> frame_counts;
    for (const Player* speaker : players) frame_counts.push_back(speaker->frame_count);
    harness.Drain();
    for (Player* listener : players) {
      EXPECT_THAT(listener->recording.notices, IsEmpty());
      for (const Player* speaker : players) {
        ASSERT_EQ(listener->ListHeardFrames(*speaker),
                  MakeRange(0, speaker == listener ? 0 : frame_counts[speaker->GetIndex()]));
      }
    }
  }

  // A backlog omits a frame whose pose has turned stale, unless that is confirmed.
  void ExpectEveryFrameOnceOrReported() {
    std::vector<int> frame_counts;
    for (const Player* speaker : players) frame_counts.push_back(speaker->frame_count);
    harness.Drain();
    for (Player* listener : players) {
      for (const Player* speaker : players) {
        if (speaker == listener) continue;
        const int frame_count = frame_counts[speaker->GetIndex()];
        const int max_omitted_count = listener->GetIndex() < kMovedListenerCount ? 10 : 0;
        EXPECT_GE(std::ssize(listener->ListHeardFrames(*speaker)), frame_count - max_omitted_count);
        ASSERT_THAT(listener->ListUnexplainedFrames(*speaker, frame_count), IsEmpty());
      }
    }
  }

  static constexpr ListenerIndex kMovedListenerCount = 4;
  const int seed = std::get<int>(GetParam());
  const bool has_confirmations = std::get<bool>(GetParam());
  Random random{static_cast<uint64_t>(seed)};
  EngineHarness harness{{.codec = Codec::kTagged, .sample_rate = seed % 2 ? 24000 : 48000}};
  std::vector<MixEngine*> engines;
  std::vector<Player*> players;
};

TEST_P(CrowdTest, ChangesOfMixLengthSkipAndRepeatNoFrame) {
  for (int step = 0; step < 60; ++step) {
    harness.SetSettings(*players[random() % players.size()],
                        {.playout_delay = FromMilliseconds(Draw(120))});
    harness.GetEngine().SetUtilization(harness.GetTime(), step >= 20 && step < 30 ? 0.9 : 0.1);
    harness.RunFor(100ms);
  }
  ExpectEveryFrameOnce();
}

TEST_P(CrowdTest, HandoversSkipAndRepeatNoFrame) {
  std::vector<MixEngine*> owners(players.size(), engines.front());
  harness.SetSettings(*players.front(), {.playout_delay = 80ms});
  for (int step = 0; step < 80; ++step) {
    harness.RunFor(FromMilliseconds(20 + Draw(20)));
    const ListenerIndex index = random() % kMovedListenerCount;
    const ResumePoint point = owners[index]->StopMixing(harness.GetTime(), index);
    harness.RunFor(FromMilliseconds(step % 2 == 0 ? Draw(2) : Draw(100)));
    owners[index] = engines[random() % engines.size()];
    owners[index]->StartMixing(harness.GetTime(), index, point, 400ms);
  }
  has_confirmations ? ExpectEveryFrameOnce() : ExpectEveryFrameOnceOrReported();
}

TEST_P(CrowdTest, PausesSkipAndRepeatNoFrame) {
  MixEngine& engine = harness.GetEngine();
  for (int step = 0; step < 40; ++step) {
    harness.RunFor(FromMilliseconds(20 + Draw(20)));
    const ListenerIndex index = random() % 4;
    engine.PauseMixing(index);
    harness.RunFor(FromMilliseconds(step % 2 == 0 ? Draw(2) : Draw(100)));
    engine.ResumeMixing(harness.GetTime(), index, 400ms);
    if (step % 3 == 0)
      engine.StartMixing(harness.GetTime(), index, engine.StopMixing(harness.GetTime(), index),
                         400ms);
  }
  ExpectEveryFrameOnce();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrowdTest, testing::Combine(testing::Range(0, 4), testing::Bool()));

class ResumeTest : public testing::Test {
 protected:
  // The speaker sends 10 frames. The first handover ends `silence_duration` after the last one.
  void HandOverRepeatedlyAfterSpeech(Duration silence_duration) {
    const ListenerIndex index = listener.GetIndex();
    harness.RunFor(100ms);
    ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), index);
    harness.RunFor(100ms);
    speaker.is_talking = false;
    harness.RunFor(silence_duration);
    for (int count = 0; count < 3; ++count) {
      successor.StartMixing(harness.GetTime(), index, point, 400ms);
      harness.RunFor(260ms);
      point = successor.StopMixing(harness.GetTime(), index);
    }
  }

  EngineHarness harness;
  MixEngine& successor = harness.AddEngine({});
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({});
};

TEST_F(ResumeTest, ReportsFramesOlderThanTheBacklog) {
  harness.RunFor(500ms);
  const ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
  harness.RunFor(1s);
  successor.StartMixing(harness.GetTime(), listener.GetIndex(), point, 100ms);
  harness.RunFor(500ms);
  harness.Drain();
  EXPECT_EQ(listener.ListHeardFrames(speaker).size(), 54);
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 100), IsEmpty());
}

TEST(ResumeCursorTest, BlocksFramesThatAreDatedAfterTheHandover) {
  EngineHarness harness;
  MixEngine& distant_successor = harness.AddEngine(80ms);
  Player& listener = harness.AddListener();
  Player& speaker = harness.AddSpeaker({});
  speaker.corrupt_frame = [](VoiceFrame& frame) {
    frame.capture_time += 200ms;
    frame.pose.time += 200ms;
  };
  harness.RunFor(500ms);
  const ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
  distant_successor.StartMixing(harness.GetTime(), listener.GetIndex(), point, 400ms);
  harness.RunFor(500ms);
  harness.Drain();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 50));
}

TEST_F(ResumeTest, StartsAfterTheWatermarkWithoutACursor) {
  harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
  harness.RunFor(400ms);
  successor.StartMixing(harness.GetTime(), listener.GetIndex(), {speaker.GetCaptureTime(12)},
                        400ms);
  harness.Drain();
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(13, 20));
  EXPECT_THAT(listener.recording.notices, IsEmpty());
}

TEST_F(ResumeTest, AdvancesAnInheritedCursorOfASpeakerWhoHasFallenSilent) {
  speaker.confirmation_delay = 10ms;
  HandOverRepeatedlyAfterSpeech(280ms);
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 10));
  EXPECT_THAT(listener.recording.notices, IsEmpty());
}

TEST_F(ResumeTest, AdvancesAnInheritedCursorOfASpeakerWithoutConfirmations) {
  HandOverRepeatedlyAfterSpeech(100ms);
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 10));
  EXPECT_THAT(listener.recording.notices, IsEmpty());
}

TEST_F(ResumeTest, AdvancesAnInheritedCursorPastUnconfirmedStaleFrames) {
  HandOverRepeatedlyAfterSpeech(280ms);
  EXPECT_EQ(listener.ListHeardFrames(speaker), MakeRange(0, 3));  // Before the handover.
  EXPECT_THAT(listener.ListUnexplainedFrames(speaker, 10), IsEmpty());
  EXPECT_THAT(listener.recording.notices, testing::SizeIs(7));  // No frame is reported twice.
}

TEST_F(ResumeTest, HasACursorForASpeakerWhoTeleportsSoonAfterTheWatermark) {
  const ListenerIndex index = listener.GetIndex();
  VoiceFrame marker;
  speaker.corrupt_frame = [&](const VoiceFrame& frame) { marker = frame; };
  harness.GetEngine().StopMixing(harness.GetTime(), index);
  harness.RunFor(1s);
  successor.StartMixing(harness.GetTime(), index, {harness.GetTime()}, 0ms);
  harness.RunFor(200ms);
  marker.payload = {};
  successor.InsertFrame(harness.GetTime(), marker);
  speaker.pose.position = {900, 0, 0};
  harness.RunFor(100ms);
  EXPECT_EQ(successor.StopMixing(harness.GetTime(), index).cursors.size(), 1);
}

TEST_F(ResumeTest, HasCursorsOnlyForSpeakersWhoWereNear) {
  harness.AddSpeaker({500, 0, 0});
  harness.RunFor(500ms);
  speaker.pose.position = {900, 0, 0};
  harness.RunFor(100ms);
  EXPECT_THAT(harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex()).cursors,
              testing::ElementsAre(testing::Field(&SpeakerCursor::speaker_id, speaker.id)));
}

}  // namespace
}  // namespace localemix
