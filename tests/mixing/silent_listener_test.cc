#include <gmock/gmock.h>

#include "tests/mixing/engine_harness.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

// The delays at which a listener hears several speakers, while a silent player with a long route is
// at `position`.
std::vector<int64_t> MeasureDelaysUs(Vector3 position) {
  EngineHarness harness;
  Player& listener = harness.AddListener();
  harness.AddListener(position, {.playout_delay = 100ms});
  std::vector<const Player*> speakers;
  for (Duration phase = 0ms; phase < kFrameDuration; phase += 5ms) {
    Player& speaker = harness.AddSpeaker({});
    speaker.phase = phase;
    speakers.push_back(&speaker);
  }
  harness.RunFor(1s);
  std::vector<int64_t> delays;
  delays.reserve(speakers.size());
  for (const Player* speaker : speakers)
    delays.push_back(listener.ListDelays(*speaker).at(30) / 1us);
  return delays;
}

TEST(SilentListenerKnownIssueTest, DelaysDoNotRevealASilentListener) {
  const std::vector<int64_t> near_delays = MeasureDelaysUs({5, 0, 0});
  const std::vector<int64_t> far_delays = MeasureDelaysUs({500, 0, 0});
  ExpectKnownFailure([&] { EXPECT_EQ(near_delays, far_delays); });
}

}  // namespace
}  // namespace localemix
