#include "cli/talk_session.h"

#include <fmt/core.h>

#include <cmath>
#include <set>
#include <vector>

#include "cli/audio_file.h"
#include "net/clock.h"
#include "server/process/signals.h"

namespace localemix {
namespace {

constexpr int kOutputSampleRate = 48000;
constexpr int kBlocksPerSecond = 100;
constexpr Duration kBlockDuration = Duration(1s) / kBlocksPerSecond;
constexpr std::chrono::seconds kConnectTimeout = 10s;
// Silence after the file, in which its last frames reach their listeners.
constexpr double kTrailingSeconds = 0.5;

Result<> CheckResult(localemix_result result) {
  if (result != LOCALEMIX_OK) return MakeError(localemix_get_last_error());
  return {};
}

class TalkSession {
 public:
  explicit TalkSession(const TalkSettings& settings) : settings_(settings) {}
  ~TalkSession() { localemix_disconnect(client_); }

  Result<> OpenInput() {
    if (settings_.play_file.empty()) return {};
    return AudioFileReader::Open(settings_.play_file, settings_.is_looping)
        .map([&](AudioFileReader reader) { input_ = std::move(reader); });
  }

  Result<> OpenOutput() {
    if (settings_.record_file.empty()) return {};
    return WavWriter::Open(settings_.record_file, kOutputSampleRate).map([&](WavWriter writer) {
      output_ = std::move(writer);
    });
  }

  Result<> ConnectClient() {
    const localemix_config config{.token = settings_.token.c_str(),
                                  .microphone_sample_rate = input_ ? input_->GetSampleRate() : 0,
                                  .output_sample_rate = kOutputSampleRate,
                                  .transmit_mode = settings_.uses_voice_activity
                                                       ? LOCALEMIX_TRANSMIT_VOICE_ACTIVITY
                                                       : LOCALEMIX_TRANSMIT_ON,
                                  .has_preferred_site = settings_.preferred_site.has_value(),
                                  .preferred_site = settings_.preferred_site.value_or(0)};
    Result<> result = CheckResult(localemix_connect(&config, &client_));
    if (result && settings_.processes_microphone)
      result = CheckResult(localemix_set_microphone_processing(client_, LOCALEMIX_PROCESS_ALL));
    if (result) result = ApplyVoiceSettings();
    while (result && state_event_.state != LOCALEMIX_STATE_CONNECTED) {
      if (WaitForControlSignal(kBlockDuration) == ControlSignal::kTerminate) {
        return MakeError("interrupted while connecting");
      }
      if (ReadClock() > start_time_ + kConnectTimeout) {
        return MakeError(fmt::format(
            "not connected after {} s: check that the cluster runs and has the token's key",
            kConnectTimeout.count()));
      }
      result = PrintEvents();
    }
    return result;
  }

  Result<> ApplyPose() {
    if (!settings_.signed_update.empty()) {
      const localemix_result result =
          localemix_apply_update(client_, settings_.signed_update.c_str());
      if (result != LOCALEMIX_OK) return CheckResult(result);
    }
    return CheckResult(localemix_set_pose(client_, &settings_.pose));
  }

  Result<> StreamAudio() {
    const double seconds =
        settings_.seconds.value_or(input_ ? input_->GetSeconds() + kTrailingSeconds : INFINITY);
    const TimePoint start = ReadClock();
    for (int64_t index = 0; static_cast<double>(index) < seconds * kBlocksPerSecond; ++index) {
      if (WaitForControlSignal(0us) == ControlSignal::kTerminate) break;
      SleepUntil(start + index * kBlockDuration);
      Result<> result = PushBlock(index).and_then([&] { return PullBlock(); }).and_then([&] {
        return PrintEvents();
      });
      if (!result) return result;
    }
    return {};
  }

 private:
  Result<> ApplyVoiceSettings() {
    const auto [x, y, z] = settings_.ear_offset;
    const localemix_vector ear_offset{x, y, z};
    Result<> result = CheckResult(localemix_set_voice_range(client_, settings_.voice_range));
    if (result) result = CheckResult(localemix_set_ear_offset(client_, &ear_offset));
    if (result) {
      const std::vector<uint64_t>& ids = settings_.target_channel_ids;
      result = CheckResult(localemix_set_voice_targets(client_, settings_.addresses_proximity,
                                                       ids.data(), ids.size()));
    }
    for (const auto& [player_id, cutoff_frequency] : settings_.filters) {
      if (result)
        result = CheckResult(localemix_set_speaker_filter(client_, player_id, cutoff_frequency));
    }
    return result;
  }

  Result<> PushBlock(int64_t index) {
    if (!input_) return {};
    const int64_t rate = input_->GetSampleRate();
    block_.resize(rate * (index + 1) / kBlocksPerSecond - rate * index / kBlocksPerSecond);
    return input_->ReadSamples(block_).map(
        [&] { localemix_push_microphone(client_, block_.data(), block_.size()); });
  }

  Result<> PullBlock() {
    constexpr size_t kFrameCount = kOutputSampleRate / kBlocksPerSecond;
    block_.resize(2 * kFrameCount);
    localemix_pull_mix(client_, block_.data(), kFrameCount);
    for (const uint64_t channel_id : channel_ids_) {
      std::array<float, kFrameCount> samples;
      localemix_pull_channel(client_, channel_id, samples.data(), samples.size());
      for (size_t index = 0; index < block_.size(); ++index)
        block_[index] = std::clamp(block_[index] + samples[index / 2], -1.0F, 1.0F);
    }
    return output_ ? output_->WriteSamples(block_) : Result<>();
  }

  // Fails once the client is disconnected.
  Result<> PrintEvents() {
    for (localemix_event event{}; localemix_poll_event(client_, &event);) {
      PrintLine(localemix_format_event(&event));
      if (event.type == LOCALEMIX_EVENT_STATE_CHANGED) state_event_ = event;
    }
    for (localemix_channel_event event{sizeof(event)};
         localemix_poll_channel_event(client_, &event);) {
      PrintLine(localemix_format_channel_event(&event));
      if (event.type == LOCALEMIX_CHANNEL_JOINED) channel_ids_.insert(event.channel_id);
      if (event.type == LOCALEMIX_CHANNEL_LEFT) channel_ids_.erase(event.channel_id);
    }
    if (state_event_.state == LOCALEMIX_STATE_DISCONNECTED)
      return MakeError(localemix_format_event(&state_event_));
    localemix_status status{};
    localemix_get_status(client_, &status);
    if (status.mixer_id != 0 && status.mixer_id != mixer_id_) {
      mixer_id_ = status.mixer_id;
      PrintLine(fmt::format("mixer_changed mixer_id={} site={} round_trip_ms={:.1f}",
                            status.mixer_id, status.site, status.round_trip_ms));
    }
    return {};
  }

  void PrintLine(std::string_view line) const {
    fmt::print("{:7.3f} {}\n", ToMilliseconds(ReadClock() - start_time_) / 1000, line);
    std::fflush(stdout);
  }

  const TalkSettings& settings_;
  const TimePoint start_time_ = ReadClock();
  std::optional<AudioFileReader> input_;
  std::optional<WavWriter> output_;
  std::vector<float> block_;
  localemix_client* client_ = nullptr;
  localemix_event state_event_{};
  std::set<uint64_t> channel_ids_;
  uint32_t mixer_id_ = 0;
};

}  // namespace

Result<> RunTalkSession(const TalkSettings& settings) {
  BlockControlSignals();
  TalkSession session(settings);
  // A failure to connect leaves an existing recording intact.
  return session.OpenInput()
      .and_then([&] { return session.ConnectClient(); })
      .and_then([&] { return session.ApplyPose(); })
      .and_then([&] { return session.OpenOutput(); })
      .and_then([&] { return session.StreamAudio(); });
}

}  // namespace localemix
