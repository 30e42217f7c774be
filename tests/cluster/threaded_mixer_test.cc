#include <fmt/format.h>

#include "localemix/localemix.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using ClientHandle = std::unique_ptr<localemix_client, decltype(&localemix_disconnect)>;

class ThreadedMixerTest : public ClusterFixture {
 protected:
  // Like ExpectVoice in the first site, but pulls no samples. Under ThreadSanitizer, their
  // resampling takes a seventh of a core for each listener.
  ClientHandle ConnectListener(size_t player_id) {
    const std::string token =
        RunCommand(fmt::format("localemix token --player-id {} --position 3,0,0", player_id));
    const localemix_config config{.token = token.c_str(), .has_preferred_site = true};
    localemix_client* client = nullptr;
    EXPECT_EQ(localemix_connect(&config, &client), LOCALEMIX_OK);
    const auto hears_speaker = [&] {
      for (localemix_event event{}; localemix_poll_event(client, &event);) {
        if (event.type == LOCALEMIX_EVENT_SPEAKER_LEVEL && event.player_id == 7) return true;
      }
      return false;
    };
    EXPECT_TRUE(WaitUntil(hears_speaker, 30s)) << "player " << player_id;
    return {client, localemix_disconnect};
  }
};

// Exercises every thread of a mixer at once. Under ThreadSanitizer, a race ends the mixer.
TEST_F(ThreadedMixerTest, MixesWhileItIsScrapedReloadedAndDrained) {
  const ClusterLayout layout = StartCluster("--sites A,B --threads-per-mixer 4");
  ASSERT_FALSE(HasFailure());
  const ProcessLayout& mixer = layout.processes[0];
  std::vector<RunningProgram> speakers;
  for (int id = 2; id <= 7; ++id) {
    speakers.push_back(StartSpeaker(fmt::format("--site A --player-id {}", id)));
  }
  std::vector<ClientHandle> listeners;
  while (speakers.size() + listeners.size() < 24 && !HasFailure()) {
    listeners.push_back(ConnectListener(100 + listeners.size()));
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
