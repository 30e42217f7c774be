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
    for (const CrowdUpdate& update : updates) {
      EXPECT_LE(GetSerializedSize(MixerMessage{update}), kMaxControlSegmentSize);
      for (const SpeakerSummary& change : update.changes) {
        auto& frames = starts[change.speaker_id];
        while (is_running[change.speaker_id] &&
               frames.back().first + kFrameDuration < update.mix_start) {
          frames.emplace_back(frames.back().first + kFrameDuration, frames.back().second);
        }
        is_running[change.speaker_id] = change.age != CrowdUpdate::kAbsentAge;
        if (is_running[change.speaker_id]) frames.emplace_back(update.mix_start, change.age);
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
