#include "sdk/voice_session.h"

#include "base/text.h"

namespace localemix {
namespace {

// Nothing wakes the network thread, so this bounds the time until a call of the game takes effect.
constexpr Duration kMaxWait = 5ms;
// Keeps timers running and the mutex available under a flood.
constexpr int kMaxDatagramsPerPoll = 64;

}  // namespace

VoiceSession::VoiceSession(const VoiceSessionConfig& config)
    : coordinates_(config.coordinates),
      microphone_sample_rate_(config.microphone_sample_rate),
      output_sample_rate_(config.output_sample_rate),
      capture_(config.microphone_sample_rate, microphone_queue_),
      transmitter_(config.transmit_mode),
      output_(config),
      client_(ReadClientClock(), config.client, socket_, output_),
      thread_([this] { RunNetworkThread(); }) {}

VoiceSession::~VoiceSession() {
  is_stopping_ = true;
  thread_.join();
  const TimePoint now = ReadClientClock();
  client_.Disconnect(now);
  client_.Poll(now);
}

bool VoiceSession::PushMicrophone(const float* samples, size_t sample_count) {
  return sample_count <= microphone_sample_rate_ &&
         capture_.PushSamples(ReadClientClock(), {samples, sample_count});
}

bool VoiceSession::PullMix(float* samples, size_t frame_count) {
  if (frame_count > output_sample_rate_) return false;
  output_.playout.PullSamples(ReadClientClock(), {samples, kOutputChannels * frame_count});
  return true;
}

void VoiceSession::SetTransmitMode(TransmitMode mode) { transmitter_.SetMode(mode); }

Result<> VoiceSession::SetPose(const localemix_pose& pose) {
  const std::lock_guard lock(mutex_);
  return coordinates_.ToWorldPose(pose, yaw_).and_then([&](const Pose& world_pose) {
    return client_.SetPose(ReadClientClock(), world_pose).map([&] { yaw_ = world_pose.yaw; });
  });
}

Result<> VoiceSession::ApplySignedState(ByteView signed_state) {
  const std::lock_guard lock(mutex_);
  return client_.ApplySignedState(ReadClientClock(), signed_state);
}

Result<> VoiceSession::SetSpeakerVolume(PlayerId speaker_id, float volume) {
  // The client does not see the volume of a muted speaker.
  if (!(volume >= 0 && volume <= kMaxSpeakerVolume)) {
    return MakeError("volume " + FormatFloat(volume) + ": expected 0 to " +
                     FormatFloat(kMaxSpeakerVolume));
  }
  const std::lock_guard lock(mutex_);
  return ApplySpeakerSettings(speaker_id, {volume, speakers_[speaker_id].is_muted});
}

Result<> VoiceSession::SetSpeakerMuted(PlayerId speaker_id, bool is_muted) {
  const std::lock_guard lock(mutex_);
  return ApplySpeakerSettings(speaker_id, {speakers_[speaker_id].volume, is_muted});
}

Result<> VoiceSession::ApplySpeakerSettings(PlayerId speaker_id, SpeakerSettings settings) {
  Result<> result = client_.SetSpeakerVolume(speaker_id, settings.is_muted ? 0 : settings.volume);
  if (result) speakers_[speaker_id] = settings;
  if (speakers_[speaker_id] == SpeakerSettings{}) speakers_.erase(speaker_id);
  return result;
}

Result<> VoiceSession::SetPlayerBlocked(PlayerId player_id, bool is_blocked) {
  const std::lock_guard lock(mutex_);
  if (is_blocked) return client_.BlockPlayer(player_id);
  client_.UnblockPlayer(player_id);
  return {};
}

std::optional<localemix_event> VoiceSession::PollEvent() {
  const std::lock_guard lock(mutex_);
  return output_.PopEvent();
}

localemix_status VoiceSession::GetStatus() {
  const std::lock_guard lock(mutex_);
  const ClientStatus status = client_.GetStatus();
  const PacketErrorCounts& rejected = status.dropped_packets;
  return {.state = ToInteger(status.state),
          .mixer_id = ToInteger(status.mixer_id),
          .site = ToInteger(status.site),
          .round_trip_ms = static_cast<float>(ToMilliseconds(status.round_trip)),
          .playout_delay_ms = static_cast<float>(ToMilliseconds(status.playout_delay)),
          .handover_count = status.handovers,
          .failover_count = status.failovers,
          .dropped_event_count = output_.GetDroppedCount(),
          .rejected_packet_count = rejected.malformed + rejected.forged + rejected.replayed,
          .microphone_level_db = microphone_status_.level_db,
          .is_transmitting = microphone_status_.is_transmitting};
}

void VoiceSession::RunNetworkThread() {
  while (!is_stopping_) {
    ReceiveDatagrams();
    SendMicrophoneFrames();
    const TimePoint due_time = PollClient();
    socket_.WaitForDatagram(std::min(due_time - ReadClientClock(), kMaxWait));
  }
}

void VoiceSession::ReceiveDatagrams() {
  for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
    const std::optional<ClientSocket::Datagram> datagram = socket_.ReceiveDatagram();
    if (!datagram) return;
    const std::lock_guard lock(mutex_);
    client_.ReceiveDatagram(ReadClientClock(), datagram->source, datagram->data);
  }
}

void VoiceSession::SendMicrophoneFrames() {
  while (MicrophoneFrame* frame = microphone_queue_.PeekFront()) {
    if (const std::optional<EncodedVoice> voice = transmitter_.EncodeFrame(*frame)) {
      const std::lock_guard lock(mutex_);
      client_.SendVoiceFrame(ReadClientClock(), voice->capture_time, voice->sequence,
                             voice->payload);
    }
    microphone_queue_.PopFront();
  }
}

TimePoint VoiceSession::PollClient() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = ReadClientClock();
  microphone_status_ = transmitter_.GetMicrophoneStatus(now);
  return std::min(client_.Poll(now), transmitter_.GetNextPollTime(now));
}

}  // namespace localemix
