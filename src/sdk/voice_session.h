#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "client/client.h"
#include "sdk/event_queue.h"
#include "sdk/platform.h"
#include "sdk/playout.h"
#include "sdk/transmitter.h"

namespace localemix {

struct VoiceSessionConfig {
  ClientConfig client;
  CoordinateSystem coordinates;
  int microphone_sample_rate = kSampleRate;
  int output_sample_rate = kSampleRate;
  TransmitMode transmit_mode{};
};

// Runs a Client on its own thread and socket, and connects it to the audio devices.
class VoiceSession {
 public:
  // Throws std::system_error if no socket or thread is available.
  explicit VoiceSession(const VoiceSessionConfig& config);
  ~VoiceSession();

  // Each is wait-free, is called from one thread at a time, and refuses a block over one second.
  bool PushMicrophone(const float* samples, size_t sample_count);
  bool PullMix(float* samples, size_t frame_count);

  // The rest are thread-safe.
  void SetTransmitMode(TransmitMode mode);
  Result<> SetPose(const localemix_pose& pose);
  Result<> ApplySignedState(ByteView signed_state);
  Result<> SetSpeakerVolume(PlayerId speaker_id, float volume);
  Result<> SetSpeakerMuted(PlayerId speaker_id, bool is_muted);
  Result<> SetPlayerBlocked(PlayerId player_id, bool is_blocked);
  std::optional<localemix_event> PollEvent();
  localemix_status GetStatus();

 private:
  struct Output final : ClientEventQueue {
    explicit Output(const VoiceSessionConfig& config)
        : ClientEventQueue(config.coordinates), playout(config.output_sample_rate) {}
    void PlayMix(const ScheduledMix& mix) override { playout.EnqueueMix(mix); }

    Playout playout;
  };

  struct SpeakerSettings {
    float volume = 1;
    bool is_muted = false;
    bool operator==(const SpeakerSettings&) const = default;
  };

  void RunNetworkThread();
  void ReceiveDatagrams();
  void SendMicrophoneFrames();
  // Returns when it is next due.
  TimePoint PollClient();
  Result<> ApplySpeakerSettings(PlayerId speaker_id, SpeakerSettings settings);

  const CoordinateSystem coordinates_;
  const size_t microphone_sample_rate_;
  const size_t output_sample_rate_;
  ClientSocket socket_;
  MicrophoneQueue microphone_queue_;
  Capture capture_;
  Transmitter transmitter_;

  std::mutex mutex_;  // Guards this group, except the pulling side of `output_.playout`.
  Output output_;
  Client client_;
  float yaw_ = 0;
  MicrophoneStatus microphone_status_;
  std::map<PlayerId, SpeakerSettings> speakers_;  // Without those at the defaults.

  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace localemix
