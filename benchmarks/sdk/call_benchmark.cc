// Times each call of the C API, in microseconds, at a game's pace during a real conversation. A
// tight loop would miss the decoding, the cold caches and the contention with the network thread.

#include <localemix/token.h>

#include <array>
#include <fstream>
#include <map>
#include <string>

#include "conversation.h"

namespace localemix {
namespace {

constexpr size_t kBlockSize = 480;
constexpr size_t kBlockCount = 1000;
constexpr size_t kBlocksPerUpdate = 100;

class CallBenchmark {
 public:
  CallBenchmark(const std::string& key_file_text, const char* address) : address_(address) {
    TimeCall("create_signer",
             [&] { return localemix_create_signer(key_file_text.c_str(), &signer_); });
    speaker_ = ConnectClient(MintToken(1));
    const localemix_config config{.token = MintToken(2)};
    TimeCall("connect", [&] { return localemix_connect(&config, &listener_); });
  }

  void RunConversation() {
    const Clock::time_point start = Clock::now();
    for (size_t block = 1; block <= kBlockCount; ++block) {
      std::this_thread::sleep_until(start +
                                    Milliseconds(block * kBlockSize) / kSamplesPerMillisecond);
      TimeAudioCalls(block * kBlockSize);
      TimeFrameCalls();
      if (block % kBlocksPerUpdate == 0) TimeOccasionalCalls();
    }
    localemix_disconnect(speaker_);
    TimeCall("disconnect", [&] {
      localemix_disconnect(listener_);
      return LOCALEMIX_OK;
    });
    localemix_destroy_signer(signer_);
    for (const auto& [name, durations] : durations_) PrintDistribution(name.c_str(), durations);
    std::printf("audible blocks: %d of %d\n", audible_count_, static_cast<int>(kBlockCount));
  }

 private:
  template <typename Function>
  void TimeCall(const char* name, const Function& function) {
    const Clock::time_point start = Clock::now();
    CheckResult(function());
    const Milliseconds duration = Clock::now() - start;
    durations_[name].push_back(1000 * duration.count());
  }

  const char* MintToken(uint64_t player_id) {
    const localemix_player_state state{.player_id = player_id};
    const localemix_token_options options{&address_, 1};
    TimeCall("mint_token", [&] {
      return localemix_mint_token(signer_, &state, &options, text_.data(), text_.size());
    });
    return text_.data();
  }

  void TimeAudioCalls(size_t first_index) {
    std::array<float, 2 * kBlockSize> samples{};
    for (float& sample : samples) sample = SampleTone(first_index++);
    TimeCall("push_microphone",
             [&] { return localemix_push_microphone(speaker_, samples.data(), kBlockSize); });
    TimeCall("pull_mix", [&] { return localemix_pull_mix(listener_, samples.data(), kBlockSize); });
    audible_count_ += samples[0] != 0 ? 1 : 0;
  }

  void TimeFrameCalls() {
    const localemix_pose pose{};
    localemix_status status{};
    localemix_event event{};
    TimeCall("set_pose", [&] { return localemix_set_pose(speaker_, &pose); });
    TimeCall("set_transmit_mode",
             [&] { return localemix_set_transmit_mode(speaker_, LOCALEMIX_TRANSMIT_ON); });
    TimeCall("get_status", [&] { return localemix_get_status(listener_, &status); });
    TimeCall("poll_event", [&] {
      if (localemix_poll_event(listener_, &event)) localemix_format_event(&event);
      return LOCALEMIX_OK;
    });
  }

  void TimeOccasionalCalls() {
    const localemix_player_state state{.player_id = 1};
    MintToken(3);
    TimeCall("sign_update",
             [&] { return localemix_sign_update(signer_, &state, text_.data(), text_.size()); });
    TimeCall("apply_update", [&] { return localemix_apply_update(speaker_, text_.data()); });
    TimeCall("set_speaker_volume", [&] { return localemix_set_speaker_volume(listener_, 3, 2); });
    TimeCall("set_speaker_muted", [&] { return localemix_set_speaker_muted(listener_, 3, true); });
    TimeCall("set_player_blocked",
             [&] { return localemix_set_player_blocked(listener_, 3, true); });
  }

  const char* address_;
  localemix_signer* signer_ = nullptr;
  localemix_client* speaker_ = nullptr;
  localemix_client* listener_ = nullptr;
  std::array<char, LOCALEMIX_MAX_TOKEN_SIZE> text_{};
  std::map<std::string, std::vector<double>> durations_;
  int audible_count_ = 0;
};

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {
  std::ifstream key_file(argc == 3 ? argv[1] : "");
  if (!key_file) localemix::ExitWithError("usage: sdk_call_benchmark KEY_FILE MIXER_IP:PORT");
  const std::string key_file_text(std::istreambuf_iterator<char>(key_file), {});
  localemix::CallBenchmark(key_file_text, argv[2]).RunConversation();
}
