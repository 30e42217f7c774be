// Sends a tone for a minute through the C API and a local cluster, stalls the mixers for 10 ms
// twice a second, and drains the listener's mixer halfway. Exits with status 1 after any glitch.
//
// This is no test, because a busy host adds longer stalls of its own. tests/sound has the same
// scenario in virtual time.

#include <csignal>

#include "conversation.h"
#include "localemix/token.h"
#include "server/cluster/launcher.h"
#include "server/process/files.h"
#include "tests/sdk/test_signals.h"
#include "tests/sound/recording.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

constexpr size_t kBlocksPerSecond = 100;
constexpr size_t kBlockSize = kSampleRate / kBlocksPerSecond;
constexpr size_t kWarmUpSeconds = 5;
constexpr size_t kToneSeconds = 60;

localemix_client* ConnectPlayer(const ClusterLayout& layout, uint64_t player_id) {
  const std::string keys = ReadFile(layout.GetSecretsDirectory() / "token.keys").value();
  localemix_signer* signer = nullptr;
  CheckResult(localemix_create_signer(keys.c_str(), &signer));
  const std::string address = FormatAddress(layout.processes.front().client_address);
  const char* const address_text = address.c_str();
  const localemix_player_state state{.player_id = player_id};
  const localemix_token_options options{&address_text, 1};
  std::array<char, 4096> token{};
  CheckResult(localemix_mint_token(signer, &state, &options, token.data(), token.size()));
  localemix_destroy_signer(signer);
  return ConnectClient(token.data());
}

localemix_status GetStatus(localemix_client* client) {
  localemix_status status{};
  CheckResult(localemix_get_status(client, &status));
  return status;
}

void InjectFaults(Launcher& launcher, localemix_client* listener) {
  std::this_thread::sleep_for(kWarmUpSeconds * 1s);
  for (size_t index = 0; index < 2 * kToneSeconds; ++index) {
    const auto mixer_id = static_cast<NodeId>(GetStatus(listener).mixer_id);
    if (mixer_id == kNoNode) ExitWithError("the listener has lost its mixer");
    if (index == kToneSeconds) launcher.SignalProcess(mixer_id, SIGTERM);
    launcher.PauseProcess(mixer_id);
    std::this_thread::sleep_for(10ms);
    launcher.ResumeProcess(mixer_id);
    std::this_thread::sleep_for(487ms);
  }
}

Recording RecordTone(localemix_client* speaker, localemix_client* listener) {
  Recording recording{.sample_rate = kSampleRate};
  std::vector<double> callback_delays;
  std::array<float, 2 * kBlockSize> mix{};
  Clock::time_point due_time = Clock::now();
  for (size_t block = 0; block < (kWarmUpSeconds + kToneSeconds) * kBlocksPerSecond; ++block) {
    const auto tone = MakeTone(kTestToneHertz, kSampleRate, block * kBlockSize, kBlockSize);
    std::this_thread::sleep_until(due_time += 1000ms / kBlocksPerSecond);
    callback_delays.push_back(Milliseconds(Clock::now() - due_time).count());
    CheckResult(localemix_push_microphone(speaker, tone.data(), kBlockSize));
    CheckResult(localemix_pull_mix(listener, mix.data(), kBlockSize));
    if (block >= kWarmUpSeconds * kBlocksPerSecond)
      std::ranges::copy(ExtractChannel(mix, 0), std::back_inserter(recording.samples));
  }
  PrintDistribution("callback_delay_ms", callback_delays);
  return recording;
}

int RunBenchmark() {
  const TemporaryDirectory directory;
  Launcher launcher(
      PlanCluster({.sites = {"London"}, .mixers_per_site = 2}, directory.GetPath() / "cluster")
          .value());
  const Result<> result = WriteCluster(launcher.GetLayout())
                              .and_then([&] { return launcher.StartAll(); })
                              .and_then([&] { return launcher.WaitUntilReady(); });
  if (!result) ExitWithError(result.error().c_str());
  localemix_client* speaker = ConnectPlayer(launcher.GetLayout(), 1);
  localemix_client* listener = ConnectPlayer(launcher.GetLayout(), 2);
  CheckResult(localemix_set_transmit_mode(speaker, LOCALEMIX_TRANSMIT_ON));

  std::thread fault_thread([&] { InjectFaults(launcher, listener); });
  const std::vector<double> glitch_times = FindGlitches(RecordTone(speaker, listener));
  fault_thread.join();
  const localemix_status status = GetStatus(listener);
  localemix_disconnect(speaker);
  localemix_disconnect(listener);
  for (const double seconds : glitch_times) std::printf("glitch at %.3f s\n", seconds);
  std::printf("glitches %zu  handovers %u  failovers %u\n", glitch_times.size(),
              status.handover_count, status.failover_count);
  return glitch_times.empty() && status.handover_count > 0 ? 0 : 1;
}

}  // namespace
}  // namespace localemix

int main() { return localemix::RunBenchmark(); }
