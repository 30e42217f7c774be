#include <gtest/gtest.h>

#include "base/random.h"
#include "base/serialization.h"
#include "protocol/control_channel.h"
#include "protocol/control_messages.h"
#include "protocol/packet.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

using FrameStarts = std::map<PlayerId, std::vector<std::pair<TimePoint, CompactDelay>>>;

class CrowdUpdateTest : public testing::Test {
 protected:
  CrowdUpdateTest() {
    for (int index = 0; index < 400; ++index) speakers.push_back(&harness.AddSpeaker({30, 0, 0}));
    // These keep every mix crowded.
    for (size_t index = 0; index <= kMaxUncrowdedVoices; ++index) harness.AddSpeaker({20, 0, 0});
  }

  // Returns the start and the age of each frame in the runs that have ended.
  static FrameStarts ExpandUpdates(std::span<const CrowdUpdate> updates) {
    FrameStarts starts;
    std::map<PlayerId, bool> is_running;
    const auto end_run = [&](PlayerId speaker_id, TimePoint end) {
      if (!std::exchange(is_running[speaker_id], false)) return;
      for (auto& frames = starts[speaker_id]; frames.back().first + kFrameDuration < end;)
        frames.emplace_back(frames.back().first + kFrameDuration, frames.back().second);
    };
    for (const CrowdUpdate& update : updates) {
      EXPECT_LE(GetSerializedSize(MixerMessage{update}), kMaxControlSegmentSize);
      if (update.is_first) {
        for (const auto& entry : is_running) end_run(entry.first, update.mix_start);
      }
      for (const SpeakerSummary& change : update.changes) {
        end_run(change.speaker_id, update.mix_start);
        if (change.age == CrowdUpdate::kAbsentAge) continue;
        is_running[change.speaker_id] = true;
        starts[change.speaker_id].emplace_back(update.mix_start, change.age);
      }
    }
    return starts;
  }

  void ExpectExactUpdates(Player& listener) {
    harness.RunFor(1s);
    for (Player* speaker : speakers) speaker->is_talking = false;
    harness.RunFor(200ms);
    FrameStarts actual = ExpandUpdates(listener.recording.crowd_updates);
    for (const Player* speaker : speakers) {
      FrameStarts::mapped_type expected;
      for (const PlayedFrame& frame : listener.recording.frames[speaker->id]) {
        expected.emplace_back(
            frame.mix_start,
            ToCompactDelay(frame.mix_start - speaker->GetCaptureTime(frame.sequence)));
      }
      ASSERT_GT(expected.size(), 20);
      ASSERT_EQ(actual[speaker->id], expected);
    }
  }

  void InjectJitterAndLoss() {
    for (Player* speaker : speakers) {
      speaker->get_delays = [this](int) {
        if (random.DrawFraction() < 0.05) return std::vector<Duration>{};
        return std::vector<Duration>{10ms + static_cast<int>(random() % 30) * 1ms};
      };
    }
  }

  EngineHarness harness;
  std::vector<Player*> speakers;
  Random random{1};
};

TEST_F(CrowdUpdateTest, DescribeASimultaneousDelayPeakOfEverySpeaker) {
  for (Player* speaker : speakers) {
    speaker->get_delays = [](int index) {
      return std::vector<Duration>{index == 20 ? 28ms : 10ms};
    };
  }
  ExpectExactUpdates(harness.AddListener());
}

TEST_F(CrowdUpdateTest, DescribeJitterAndLoss) {
  InjectJitterAndLoss();
  ExpectExactUpdates(harness.AddListener());
}

TEST_F(CrowdUpdateTest, DescribeShortMixes) {
  InjectJitterAndLoss();
  Player& listener = harness.AddListener({}, {.playout_delay = 100ms});
  ExpectExactUpdates(listener);
  EXPECT_EQ(listener.recording.mixes.back().slot_count, 4);
}

TEST_F(CrowdUpdateTest, DescribeSpurtsThatStartAsMixesGetShorter) {
  for (size_t index = 0; index < speakers.size(); ++index)
    speakers[index]->phase = static_cast<int>(index) * 250us;
  Player& listener = harness.AddListener();
  harness.RunFor(60ms);
  harness.SetSettings(listener, {.playout_delay = 100ms});
  ExpectExactUpdates(listener);
}

TEST_F(CrowdUpdateTest, DescribeEachListenerOfASharedScene) {
  InjectJitterAndLoss();
  harness.AddListener({-15, 0, 0});  // It hears only the speakers who keep the mixes crowded.
  harness.AddListener({1, 0, 0});
  Player& listener = harness.AddListener({2, 0, 0});
  // The listeners move to a common phase first, which shifts the frames by less than a mix.
  for (int index = 0; index < 250; ++index) harness.AddSpeaker({20, 0, 0});
  for (Player* speaker : speakers) speaker->is_talking = false;
  harness.RunFor(200ms);
  for (Player* speaker : speakers) speaker->is_talking = true;
  ExpectExactUpdates(listener);
}

TEST_F(CrowdUpdateTest, FollowAnAgeThatDriftsInSmallSteps) {
  Player& speaker = *speakers[0];
  speaker.frame_period = kFrameDuration - 30us;
  Player& listener = harness.AddListener();
  harness.RunFor(4s);
  speaker.is_talking = false;
  harness.RunFor(200ms);
  const auto starts = ExpandUpdates(listener.recording.crowd_updates)[speaker.id];
  const std::vector<Duration> delays = listener.ListDelays(speaker);
  ASSERT_EQ(starts.size(), delays.size());
  ASSERT_GT(std::ranges::max(delays) - std::ranges::min(delays), 4ms);
  for (size_t index = 0; index < delays.size(); ++index)
    ASSERT_LE(std::chrono::abs(FromCompactDelay(starts[index].second) - delays[index]), 2ms);
}

TEST_F(CrowdUpdateTest, RestartInsteadOfListingHundredsOfAbsences) {
  Player& listener = harness.AddListener();
  harness.RunFor(500ms);
  listener.recording.crowd_updates.clear();
  for (Player* speaker : speakers) speaker->is_talking = false;
  harness.RunFor(200ms);
  ASSERT_EQ(listener.recording.crowd_updates.size(), 1);
  const CrowdUpdate& update = listener.recording.crowd_updates.front();
  EXPECT_TRUE(update.is_first);
  EXPECT_EQ(std::ranges::distance(update.changes), kMaxUncrowdedVoices + 1);
}

TEST(CrowdChangesTest, EndsAtATruncatedChange) {
  const SpeakerSummary largest{PlayerId{UINT64_MAX}, UINT16_MAX, 3, 4};
  EXPECT_EQ(CrowdChanges{largest}.GetEncodedSize(), CrowdChanges::kMaxChangeSize);
  Bytes bytes = Serialize(CrowdChanges{largest, {PlayerId{5}, 6, 7, 8}});
  --bytes.front();  // The size.
  bytes.pop_back();
  CrowdChanges changes;
  ASSERT_TRUE(Deserialize(bytes, changes));
  ASSERT_EQ(std::ranges::distance(changes), 1);
  EXPECT_EQ(Serialize(*changes.begin()), Serialize(largest));
}

TEST_F(CrowdUpdateTest, AreNotSentForASteadyCrowd) {
  const Player& listener = harness.AddListener();
  harness.RunFor(1s);
  const std::vector<CrowdUpdate>& updates = listener.recording.crowd_updates;
  EXPECT_TRUE(updates.front().is_first);
  EXPECT_EQ(updates.front().mix_start, updates.back().mix_start);
}

TEST_F(CrowdUpdateTest, RepeatTheChangesOfWithheldMixesWithoutTheirUnheardSpeakers) {
  Player& listener = harness.AddListener();
  Player& unheard = harness.AddSpeaker({10, 0, 0});
  Player& heard = harness.AddSpeaker({10, 0, 0});
  unheard.is_talking = heard.is_talking = false;
  harness.RunFor(500ms);
  listener.recording = {};
  listener.misses_deadlines = true;
  speakers[0]->is_talking = false;
  unheard.is_talking = heard.is_talking = true;
  harness.RunFor(60ms);
  unheard.is_talking = false;
  harness.RunFor(140ms);
  listener.misses_deadlines = false;
  harness.RunFor(100ms);

  std::map<PlayerId, bool> is_present;
  for (const CrowdUpdate& update : listener.recording.crowd_updates) {
    for (const SpeakerSummary& change : update.changes)
      is_present[change.speaker_id] = change.age != CrowdUpdate::kAbsentAge;
  }
  EXPECT_EQ(is_present, (std::map<PlayerId, bool>{{speakers[0]->id, false}, {heard.id, true}}));
}

TEST(SummarySizeTest, LargestMixFitsIntoOnePacket) {
  const Bytes payload(kMaxMixPayloadSize);
  Mix mix{.lag = Duration::max(), .newest_age = kUnreachable, .payload = payload};
  mix.speakers.resize(kMaxUncrowdedVoices, {PlayerId{UINT64_MAX}, kUnreachable});
  const Downlink downlink{
      .timing = {kDistantFuture, kDistantFuture, Duration::max()},
      .epoch = Epoch{UINT64_MAX},
      .path_challenge = UINT32_MAX,
      .emission = Emission{UINT32_MAX, UINT32_MAX, mix, Manifest{UINT32_MAX, UINT64_MAX, {}}},
      .control = {UINT32_MAX, UINT32_MAX, {}}};
  constexpr size_t kLengthPrefixGrowth = 2;  // Of the control messages and the manifest entries.
  EXPECT_LE(GetSerializedSize(downlink) + kLengthPrefixGrowth,
            GetSerializedSize(mix) + kMaxDownlinkOverhead);
  EXPECT_LE(GetSerializedSize(mix) + kMaxDownlinkOverhead, kMaxPacketBodySize);
}

}  // namespace
}  // namespace localemix
