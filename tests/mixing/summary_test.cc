#include <gtest/gtest.h>

#include "base/serialization.h"
#include "protocol/attachment_packets.h"
#include "protocol/packet.h"
#include "tests/mixing/engine_harness.h"

namespace localemix {
namespace {

class CrowdSummaryTest : public testing::Test {
 protected:
  CrowdSummaryTest() {
    for (int index = 0; index < 100; ++index) speakers.push_back(&harness.AddSpeaker({30, 0, 0}));
  }

  // Compares each speaker's successive ages with those in its summaries.
  void ExpectEveryAgeSummarized() {
    for (const Player* speaker : speakers) {
      std::vector<CompactDelay> expected;
      for (const Duration age : listener.ListDelays(*speaker))
        expected.push_back(ToCompactDelay(age));
      std::vector<CompactDelay> actual;
      for (const Mix& mix : listener.recording.mixes) {
        for (const SpeakerSummary& summary : mix.speakers) {
          if (summary.speaker_id == speaker->id) actual.push_back(summary.age);
        }
      }
      for (auto* ages : {&expected, &actual}) {
        ages->erase(std::unique(ages->begin(), ages->end()), ages->end());
      }
      ASSERT_GT(expected.size(), 1);
      ASSERT_EQ(actual, expected);
    }
  }

  EngineHarness harness;
  Player& listener = harness.AddListener();
  std::vector<Player*> speakers;
};

TEST_F(CrowdSummaryTest, ShowsEveryAgeOfASimultaneousDelayPeak) {
  for (Player* speaker : speakers) {
    speaker->get_delays = [](int index) {
      return std::vector<Duration>{index == 20 ? 28ms : 10ms};
    };
  }
  harness.RunFor(1s);
  ExpectEveryAgeSummarized();
}

TEST(SummarySizeTest, LargestMixFitsIntoOnePacket) {
  const Bytes payload(kMaxMixPayloadSize);
  const Mix mix{.lag = Duration::max(), .newest_age = kUnreachable, .payload = payload};
  const Downlink downlink{
      .timing = {kDistantFuture, kDistantFuture, Duration::max()},
      .epoch = Epoch{UINT64_MAX},
      .path_challenge = UINT32_MAX,
      .emission = Emission{UINT32_MAX, UINT32_MAX, mix, Manifest{UINT32_MAX, UINT64_MAX, {}}},
      .control = {UINT32_MAX, UINT32_MAX, {}}};
  constexpr size_t kLengthPrefixGrowth = 2;  // Of the summaries and of the manifest entries.
  EXPECT_LE(GetSerializedSize(downlink) + kMaxSummariesSize + kLengthPrefixGrowth,
            kMaxPacketBodySize);
  const SpeakerSummary largest{PlayerId{UINT64_MAX}, kUnreachable};
  EXPECT_LE(kMaxUncrowdedVoices * GetSerializedSize(largest), kMaxSummariesSize);
}

}  // namespace
}  // namespace localemix
