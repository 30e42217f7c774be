#include <gmock/gmock.h>

#include "base/random.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using testing::IsEmpty;

// The parameters are the listener's playout delay, which decides the mix length, and how much later
// frames fall due in the second engine, as after late batches. With 0, both read the same batches.
class ListenerTransferTest : public testing::TestWithParam<std::tuple<Duration, Duration>> {
 protected:
  void AddPlayers(EngineHarness& harness, int speaker_count) {
    if (const Duration delay = std::get<1>(GetParam()); delay != 0ms) {
      harness.AddEngine(delay);
    } else {
      harness.AddCore();
    }
    listener = &harness.AddListener({}, {.playout_delay = std::get<0>(GetParam())});
    speakers.clear();
    for (int index = 0; index < speaker_count; ++index) {
      speakers.push_back(&harness.AddSpeaker({20, static_cast<float>(index % 10), 0}));
      speakers.back()->phase = index * 7ms % kFrameDuration;
    }
    harness.RunFor(500ms);
  }

  void MoveBackAndForth(EngineHarness& harness) const {
    Random random(1);
    for (size_t step = 0; step < 20; ++step) {
      harness.TransferListener(*listener, step % 2, 1 - step % 2, step % 3 == 0 ? 30ms : 0ms);
      harness.RunFor(FromMilliseconds(100 * random.DrawFraction()));
    }
  }

  void ExpectEveryFrameOnce(EngineHarness& harness) const {
    std::vector<int> frame_counts;
    for (const Player* speaker : speakers) frame_counts.push_back(speaker->frame_count);
    harness.Drain();
    EXPECT_THAT(listener->recording.notices, IsEmpty());
    for (size_t index = 0; index < speakers.size(); ++index)
      EXPECT_EQ(listener->ListHeardFrames(*speakers[index]), MakeRange(0, frame_counts[index]));
  }

  Player* listener = nullptr;
  std::vector<Player*> speakers;
};

using SharedTimelineTransferTest = ListenerTransferTest;

TEST(ListenerTeleportTest, TeleportDuringATransferMovesNoFrameAtTheOldPosition) {
  EngineHarness harness;
  MixEngine& target = harness.AddEngine(-7ms);
  Player& listener = harness.AddListener();
  Player& resident = harness.AddListener({}, {.playout_delay = 92ms});
  Player& speaker = harness.AddSpeaker({});
  speaker.is_talking = false;
  harness.RunFor(100ms);
  harness.TransferListener(resident, 0, 1, 0ms);
  speaker.is_talking = true;
  harness.RunFor(500ms);
  harness.TransferListener(listener, 0, 1, 0ms);
  listener.pose.position.x = 300;
  target.SetListenerPose(listener.GetIndex(), listener.GetPose(harness.GetTime()));
  harness.RunFor(200ms);
  const std::vector<Duration> delays = resident.ListDelays(speaker);
  EXPECT_THAT(delays, testing::Each(delays.at(0)));
}

TEST(ListenerTeleportTest, TransferMovesNoFrameAtItsSpeakersDestination) {
  const auto list_resident_delays = [](bool has_transfer) {
    EngineHarness harness;
    MixEngine& target = harness.AddEngine(-7ms);
    Player& listener = harness.AddListener();
    Player& resident = harness.AddListener({300, 0, 0}, {.playout_delay = 92ms});
    Player& speaker = harness.AddSpeaker({});
    harness.RunFor(100ms);
    harness.TransferListener(resident, 0, 1, 0ms);
    harness.RunFor(500ms);
    const TimePoint now = harness.GetTime();
    target.InsertFrame(
        now, {.speaker_id = speaker.id, .capture_time = now, .pose = speaker.GetPose(now)});
    speaker.pose.position.x = 300;
    if (has_transfer) harness.TransferListener(listener, 0, 1, 0ms);
    harness.RunFor(200ms);
    return resident.ListDelays(speaker);
  };
  EXPECT_EQ(list_resident_delays(true).at(0), list_resident_delays(false).at(0));
}

TEST(HandoverTransferTest, RepeatsNoPartOfAFrameThatThePredecessorPlayed) {
  for (Duration handover_time = 500ms; handover_time < 520ms; handover_time += 5ms) {
    for (Duration transfer_delay = 0ms; transfer_delay < 60ms; transfer_delay += 5ms) {
      EngineHarness harness;
      MixEngine& successor = harness.AddEngine(20ms);
      harness.AddEngine(20ms);
      Player& listener = harness.AddListener({}, {.playout_delay = 92ms});
      harness.AddSpeaker({});
      // The predecessor's listener mutes this speaker, so the successor's mixes start at once.
      const Player& other_speaker = harness.AddSpeaker({});
      harness.GetEngine().SetListener(listener.GetIndex(), {.player_id = listener.id,
                                                            .is_audited = true,
                                                            .playout_delay = 92ms,
                                                            .volumes = {{other_speaker.id, 0}}});
      harness.RunFor(handover_time);
      ResumePoint point = harness.GetEngine().StopMixing(harness.GetTime(), listener.GetIndex());
      std::erase_if(point.cursors, [&](const SpeakerCursor& cursor) {
        return cursor.speaker_id == other_speaker.id;
      });
      successor.StartMixing(harness.GetTime(), listener.GetIndex(), point, 20ms);
      harness.RunFor(transfer_delay);
      harness.TransferListener(listener, 1, 2, 0ms);
      harness.RunFor(100ms);  // The harness checks the order of the parts.
    }
  }
}

TEST_P(SharedTimelineTransferTest, SamplesEqualThoseWithoutTransfers) {
  EngineHarness harness({.codec = Codec::kOpus, .bitrate = 96000});
  AddPlayers(harness, 3);
  MoveBackAndForth(harness);
  const std::vector<float> samples = listener->recording.samples;
  for (const Player* speaker : speakers) {
    const std::vector<Duration> delays = listener->ListDelays(*speaker);
    EXPECT_THAT(delays, testing::Each(delays.front()));
  }

  EngineHarness reference({.codec = Codec::kOpus, .bitrate = 96000});
  AddPlayers(reference, 3);
  reference.RunFor(harness.GetTime() - reference.GetTime());
  const std::vector<float>& expected = listener->recording.samples;
  ASSERT_EQ(samples.size(), expected.size());
  float max_error = 0;
  for (size_t index = 0; index < samples.size(); ++index)
    max_error = std::max(max_error, std::abs(samples[index] - expected[index]));
  // A decoder that starts in mid-speech is not exact, which changes the encoder's rounding.
  EXPECT_LT(max_error, 0.2F * std::ranges::max(expected));
}

TEST_P(SharedTimelineTransferTest, ContinuesAVolumeRamp) {
  const auto list_gains = [&](bool has_transfer) {
    EngineHarness harness;
    AddPlayers(harness, 1);
    const ListenerSettings settings{.playout_delay = std::get<0>(GetParam()),
                                    .volumes = {{speakers[0]->id, 0.2F}}};
    harness.SetSettings(*listener, settings);
    if (has_transfer) harness.TransferListener(*listener, 0, 1, 0ms);
    harness.SetSettings(*listener, settings);  // As a core does when it adopts an attachment.
    harness.RunFor(100ms);
    std::vector<float> gains;
    std::ranges::transform(listener->recording.frames[speakers[0]->id], std::back_inserter(gains),
                           &PlayedFrame::gain_left);
    return gains;
  };
  EXPECT_EQ(list_gains(true), list_gains(false));
}

TEST_P(ListenerTransferTest, LosesNoFrameIfBothEnginesHaveOtherListeners) {
  EngineHarness harness;
  AddPlayers(harness, 5);
  harness.AddListener();
  Player& neighbor = harness.AddListener();
  harness.TransferListener(neighbor, 0, 1, {});
  harness.RunFor(500ms);
  neighbor.recording = {};
  MoveBackAndForth(harness);
  ExpectEveryFrameOnce(harness);
  EXPECT_EQ(neighbor.recording.blended_segment_count, 0);
}

TEST_P(SharedTimelineTransferTest, CrowdNeedsNoNewUpdates) {
  EngineHarness harness;
  AddPlayers(harness, kMaxUncrowdedVoices + 5);
  const size_t update_count = listener->recording.crowd_updates.size();
  ASSERT_GT(update_count, 0);
  MoveBackAndForth(harness);
  EXPECT_EQ(listener->recording.crowd_updates.size(), update_count);
  ExpectEveryFrameOnce(harness);
}

TEST_P(ListenerTransferTest, ReportsTheFramesThatALongTransitLoses) {
  EngineHarness harness;
  AddPlayers(harness, 1);
  harness.TransferListener(*listener, 0, 1, 900ms);
  const int frame_count = speakers[0]->frame_count;
  harness.Drain();
  EXPECT_LT(listener->ListHeardFrames(*speakers[0]).size(), frame_count);
  EXPECT_THAT(listener->ListUnexplainedFrames(*speakers[0], frame_count), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Delays, ListenerTransferTest,
                         testing::Combine(testing::Values(0ms, 92ms), testing::Values(0ms, -7ms)));
INSTANTIATE_TEST_SUITE_P(Delays, SharedTimelineTransferTest,
                         testing::Combine(testing::Values(0ms, 92ms), testing::Values(0ms)));

}  // namespace
}  // namespace localemix
