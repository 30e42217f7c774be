#include <fmt/format.h>

#include <cmath>
#include <thread>

#include "localemix/localemix.h"
#include "protocol/media.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using ClientHandle = std::unique_ptr<localemix_client, decltype(&localemix_disconnect)>;

constexpr size_t kSpeakerCount = 6;
constexpr size_t kPlayerCount = 24;

// Pushes a tone to the microphone of each of `speakers` in real time.
void TransmitTone(const std::stop_token& stop_token, std::span<const ClientHandle> speakers) {
  std::array<float, kFrameSamples> samples{};
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = 0.1F * std::sin(0.0785F * static_cast<float>(index));
  for (auto time = std::chrono::steady_clock::now(); !stop_token.stop_requested();) {
    for (const ClientHandle& speaker : speakers)
      localemix_push_microphone(speaker.get(), samples.data(), samples.size());
    std::this_thread::sleep_until(time += kFrameDuration);
  }
}

// Takes all events of `client`, and returns whether one is a level of the first speaker.
bool PollSpeakerLevel(const ClientHandle& client) {
  bool has_level = false;
  for (localemix_event event{}; localemix_poll_event(client.get(), &event);)
    has_level |= event.type == LOCALEMIX_EVENT_SPEAKER_LEVEL && event.player_id == 1;
  return has_level;
}

class ThreadedMixerTest : public ClusterFixture {
 protected:
  // Joins in the first site. Unlike `localemix talk`, the player pulls no samples: under
  // ThreadSanitizer, their resampling takes a seventh of a core.
  ClientHandle ConnectPlayer(size_t player_id, int x) {
    const std::string token =
        RunCommand(fmt::format("localemix token --player-id {} --position {},0,0", player_id, x));
    const localemix_config config{
        .token = token.c_str(), .transmit_mode = LOCALEMIX_TRANSMIT_ON, .has_preferred_site = true};
    localemix_client* client = nullptr;
    EXPECT_EQ(localemix_connect(&config, &client), LOCALEMIX_OK);
    const auto is_connected = [&] {
      for (localemix_event event{}; localemix_poll_event(client, &event);) {
        if (event.type == LOCALEMIX_EVENT_STATE_CHANGED && event.state == LOCALEMIX_STATE_CONNECTED)
          return true;
      }
      return false;
    };
    EXPECT_TRUE(WaitUntil(is_connected, 30s)) << "player " << player_id;
    return {client, localemix_disconnect};
  }

  // After a pause every listener is due at once, so the workers share the mixes.
  void ReloadAndScrapeMixer(const ClusterLayout& layout) {
    const ProcessLayout& mixer = layout.processes[0];
    for (const char* action : {"pause", "reload", "resume"}) {
      RunCommand(fmt::format("localemix cluster {} {}", action, mixer.name));
    }
    EXPECT_THAT(FetchMetrics(layout, mixer), testing::HasSubstr("localemix_mixer_listeners"));
  }

  void DrainMixerAndExpectNoRace(const ClusterLayout& layout) {
    const ProcessLayout& mixer = layout.processes[0];
    RunCommand("localemix cluster stop " + mixer.name);
    EXPECT_THAT(ReadFile(layout.GetLogFile(mixer)).value(), testing::HasSubstr("mixer_stopped"));
    for (const ProcessLayout& process : layout.processes) {
      EXPECT_THAT(ReadFile(layout.GetLogFile(process)).value(),
                  testing::Not(testing::HasSubstr("ThreadSanitizer")));
    }
  }
};

// Exercises every thread of a mixer at once. Under ThreadSanitizer, a race ends the mixer.
TEST_F(ThreadedMixerTest, MixesWhileItIsScrapedReloadedAndDrained) {
  const ClusterLayout layout = StartCluster("--sites A,B --threads-per-mixer 4");
  ASSERT_FALSE(HasFailure());
  // All join in silence, because speech can overload a sanitized mixer, which then refuses joins.
  std::vector<ClientHandle> players;
  for (size_t id = 1; id <= kPlayerCount; ++id) {
    players.push_back(ConnectPlayer(id, id <= kSpeakerCount ? 0 : 3));
    ASSERT_FALSE(HasFailure());
  }
  const std::jthread microphone_thread(TransmitTone, std::span(players).first(kSpeakerCount));
  for (size_t index = kSpeakerCount; index < kPlayerCount && !HasFailure(); ++index) {
    PollSpeakerLevel(players[index]);  // Discards the levels from before the last pause.
    EXPECT_TRUE(WaitUntil([&] { return PollSpeakerLevel(players[index]); }, 30s))
        << "player " << index + 1;
    ReloadAndScrapeMixer(layout);
  }
  DrainMixerAndExpectNoRace(layout);
}

// One speaker and few simultaneous listeners keep a sanitized mixer below its admission limit.
TEST_F(ThreadedMixerTest, AttachesAndDetachesListenersDuringSpeechAfterEachPause) {
  const ClusterLayout layout = StartCluster("--sites A,B --threads-per-mixer 4");
  ASSERT_FALSE(HasFailure());
  const std::array speakers{ConnectPlayer(1, 0)};
  ASSERT_FALSE(HasFailure());
  const std::jthread microphone_thread(TransmitTone, std::span(speakers));
  constexpr size_t kMaxListenerCount = 6;
  std::vector<ClientHandle> listeners;
  for (size_t id = kSpeakerCount + 1; id <= kPlayerCount && !HasFailure(); ++id) {
    if (listeners.size() == kMaxListenerCount) listeners.erase(listeners.begin());
    listeners.push_back(ConnectPlayer(id, 3));
    EXPECT_TRUE(WaitUntil([&] { return PollSpeakerLevel(listeners.back()); }, 30s))
        << "player " << id;
    ReloadAndScrapeMixer(layout);
  }
  DrainMixerAndExpectNoRace(layout);
}

}  // namespace
}  // namespace localemix
