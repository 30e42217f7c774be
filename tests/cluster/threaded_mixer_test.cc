#include <fmt/format.h>

#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using ThreadedMixerTest = ClusterFixture;

// Exercises every thread of a mixer at once. Under ThreadSanitizer, a race ends the mixer.
TEST_F(ThreadedMixerTest, MixesWhileItIsScrapedReloadedAndDrained) {
  const ClusterLayout layout = StartCluster("--sites A,B --threads-per-mixer 4");
  ASSERT_FALSE(HasFailure());
  const ProcessLayout& mixer = layout.processes[0];
  std::vector<RunningProgram> players;
  for (int id = 2; id <= 7; ++id) {
    players.push_back(StartSpeaker(fmt::format("--site A --player-id {}", id)));
  }
  while (players.size() < 24 && !HasFailure()) {
    players.push_back(ExpectVoice("--site A"));
    // After a pause every listener is due at once, so the workers share the mixes.
    for (const char* action : {"pause", "reload", "resume"}) {
      RunCommand(fmt::format("localemix cluster {} {}", action, mixer.name));
    }
    EXPECT_THAT(FetchMetrics(layout, mixer), testing::HasSubstr("localemix_mixer_listeners"));
  }
  RunCommand("localemix cluster stop " + mixer.name);
  EXPECT_THAT(ReadFile(layout.GetLogFile(mixer)).value(), testing::HasSubstr("mixer_stopped"));
  for (const ProcessLayout& process : layout.processes) {
    EXPECT_THAT(ReadFile(layout.GetLogFile(process)).value(),
                testing::Not(testing::HasSubstr("ThreadSanitizer")));
  }
}

}  // namespace
}  // namespace localemix
