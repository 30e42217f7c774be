#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "client/client.h"
#include "sdk/channel_event_queue.h"
#include "sdk/channel_playout.h"
#include "sdk/event_queue.h"
#include "sdk/microphone_processor.h"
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

// Connects a Client to the game and its audio devices. It has no thread, socket or clock of its
// own.
class VoiceSession {
 public:
  // `read_clock` is monotonic, thread-safe and wait-free. `sink` is called under the session's
  // mutex, and stays valid until the last call of the session.
  VoiceSession(const VoiceSessionConfig& config, std::function<TimePoint()> read_clock,
               DatagramSink& sink);

  // These four are for the driver's thread.
  void ReceiveDatagram(const Address& source, ByteView datagram);
  // Every datagram that reached the host before `receive_time` has been passed to ReceiveDatagram.
  // Returns when the next call is due, which is within a few milliseconds.
  TimePoint Poll(TimePoint receive_time);
  void SetResolvedAddresses(std::span<const Address> addresses);
  void ShortenProbeIntervals();
  void Disconnect();

  // Each is wait-free, is called from one thread at a time, and refuses a block over one second.
  bool PushMicrophone(const float* samples, size_t sample_count);
  bool PullMix(float* samples, size_t frame_count);
  bool PullChannel(ChannelId channel_id, float* samples, size_t sample_count);
  bool PushOutput(const float* samples, size_t frame_count);

  // The rest are thread-safe.
  void SetTransmitMode(TransmitMode mode);
  Result<> SetVoiceRange(float range);
  Result<> SetVoiceTargets(bool is_proximity, std::span<const ChannelId> channel_ids);
  Result<> SetEarOffset(localemix_vector offset);
  Result<> SetMicrophoneProcessing(localemix_processing stages);
  Result<> SetPose(const localemix_pose& pose, std::optional<uint32_t> teleport_id = {});
  Result<> ApplySignedState(ByteView signed_state);
  Result<> SetSpeakerVolume(PlayerId speaker_id, float volume);
  Result<> SetSpeakerFilter(PlayerId speaker_id, float cutoff_frequency);
  Result<> SetSpeakerMuted(PlayerId speaker_id, bool is_muted);
  Result<> SetPlayerBlocked(PlayerId player_id, bool is_blocked);
  std::optional<localemix_event> PollEvent();
  std::optional<localemix_channel_event> PollChannelEvent();
  localemix_status GetStatus();

 private:
  struct Output final : ClientEventQueue {
    explicit Output(const VoiceSessionConfig& config)
        : ClientEventQueue(config.coordinates),
          playout(config.output_sample_rate),
          channel_playout(config.output_sample_rate) {}
    void PlayMix(const ScheduledMix& mix) override {
      if (!is_discarding) playout.EnqueueMix(mix);
    }
    void PlayChannelFrame(const ScheduledChannelFrame& frame) override {
      channel_playout.EnqueueFrame(frame);
      channel_events.ObserveFrame(frame);
    }
    void OnChannelNotice(const ChannelNotice& notice) override { channel_events.AddNotice(notice); }
    void OnMembershipChange(const ChannelMemberships& memberships) override {
      channel_events.SetMemberships(memberships);
    }

    Playout playout;
    ChannelPlayout channel_playout;
    ChannelEventQueue channel_events;
    bool is_discarding = false;
  };

  struct SpeakerSettings {
    float volume = 1;
    bool is_muted = false;
    bool operator==(const SpeakerSettings&) const = default;
  };

  // Whether the driver has not run for longer than `max_stall`.
  bool IsResumingFromStall(TimePoint now, Duration max_stall) const;
  // Returns when it is next due.
  TimePoint SendMicrophoneFrames();
  void SendMicrophoneFrame(TimePoint now, MicrophoneFrame& frame);
  // The rest need `mutex_`.
  // A frame that may have started before this time reaches none of `targets`.
  TimePoint GetDiscardTime(const SpeechTargets& targets) const;
  // The capture time of speech that the client has yet to get, or kDistantFuture. Tells the client
  // the range of that speech.
  TimePoint GetUnsentVoiceTime(TimePoint now);
  // Ends the blocks that the game has ended by `time`.
  void ApplyUnblocks(TimePoint time);
  // Only the outgoing half of an unblock has to wait for the microphone.
  void ApplyIncomingUnblocks();
  Result<> ApplySpeakerSettings(PlayerId speaker_id, SpeakerSettings settings);

  const CoordinateSystem coordinates_;
  const size_t microphone_sample_rate_;
  const size_t output_sample_rate_;
  const std::function<TimePoint()> read_clock_;
  TimePoint receive_time_;  // Of the last Poll.
  MicrophoneQueue microphone_queue_;
  Capture capture_;
  MicrophoneProcessor processor_;
  Transmitter transmitter_;

  std::mutex mutex_;  // Guards this group, except the pulling side of the playouts.
  Output output_;
  Client client_;
  float yaw_ = 0;
  MicrophoneStatus microphone_status_;
  // The end of the last frame that was sent or gated. kDistantFuture if the microphone has stopped.
  TimePoint processed_time_ = kDistantFuture;
  // A block lasts until the speech that was captured during it has been sent.
  std::map<PlayerId, TimePoint> unblock_times_;
  std::set<PlayerId> audible_players_;  // Those of `unblock_times_` whom the player hears already.
  TimePoint applied_unblock_time_ = kDistantPast;
  std::map<PlayerId, SpeakerSettings> speakers_;  // Without those at the defaults.
};

}  // namespace localemix
