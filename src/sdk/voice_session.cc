#include "sdk/voice_session.h"

#include "base/text.h"

namespace localemix {
namespace {

// Nothing wakes the network thread, so this bounds the time until a call of the game takes effect.
constexpr Duration kMaxWait = 5ms;
// Microphone frames that may have waited longer for the driver count as lost.
constexpr Duration kMaxStall = 2 * kDelayBudget;
// The same for datagrams. Those of a shorter stall end with a recent keepalive, which renews the
// lease and shows the client which mixes are too late.
constexpr Duration kMaxReceiveStall = 2s;
// Speech may start in audio that an update discards. Reporting less would mostly report silence.
constexpr Duration kMaxUnreportedOnset = 3 * kFrameDuration;

}  // namespace

VoiceSession::VoiceSession(const VoiceSessionConfig& config, std::function<TimePoint()> read_clock,
                           DatagramSink& sink)
    : coordinates_(config.coordinates),
      microphone_sample_rate_(config.microphone_sample_rate),
      output_sample_rate_(config.output_sample_rate),
      read_clock_(std::move(read_clock)),
      receive_time_(read_clock_()),
      capture_(config.microphone_sample_rate, microphone_queue_),
      processor_(config.output_sample_rate),
      transmitter_(config.transmit_mode),
      output_(config),
      client_(read_clock_(), config.client, sink, output_) {}

void VoiceSession::SetResolvedAddresses(std::span<const Address> addresses) {
  const std::lock_guard lock(mutex_);
  client_.SetResolvedAddresses(read_clock_(), addresses);
}

void VoiceSession::ShortenProbeIntervals() {
  const std::lock_guard lock(mutex_);
  client_.ShortenProbeIntervals();
}

void VoiceSession::Disconnect() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  client_.Disconnect(now);
  client_.Poll(now);
}

bool VoiceSession::PushMicrophone(const float* samples, size_t sample_count) {
  return sample_count <= microphone_sample_rate_ &&
         capture_.PushSamples(read_clock_(), {samples, sample_count});
}

bool VoiceSession::PullMix(float* samples, size_t frame_count) {
  if (frame_count > output_sample_rate_) return false;
  const TimePoint now = read_clock_();
  const std::span block(samples, kOutputChannels * frame_count);
  output_.playout.PullSamples(now, block);
  processor_.PushMix(now, block);
  return true;
}

bool VoiceSession::PullChannel(ChannelId channel_id, float* samples, size_t sample_count) {
  if (sample_count > output_sample_rate_) return false;
  output_.channel_playout.PullSamples(read_clock_(), channel_id, {samples, sample_count});
  return true;
}

bool VoiceSession::PushOutput(const float* samples, size_t frame_count) {
  return frame_count <= output_sample_rate_ &&
         processor_.PushGameOutput(read_clock_(), {samples, kOutputChannels * frame_count});
}

Result<> VoiceSession::SetMicrophoneProcessing(localemix_processing stages) {
  if (stages > LOCALEMIX_PROCESS_ALL) {
    return MakeError("stages " + std::to_string(stages) +
                     ": expected a sum of LOCALEMIX_PROCESS_ constants");
  }
  processor_.SetStages(stages);
  return {};
}

void VoiceSession::SetTransmitMode(TransmitMode mode) { transmitter_.SetMode(read_clock_(), mode); }

Result<> VoiceSession::SetVoiceRange(float range) {
  const float metres = range / coordinates_.GetUnitsPerMetre();
  if (!(metres >= kMinVoiceRange)) {
    return MakeError("range " + FormatFloat(range) + ": expected at least " +
                     FormatFloat(kMinVoiceRange * coordinates_.GetUnitsPerMetre()) +
                     ", or INFINITY for the world's");
  }
  transmitter_.GetRanges().SetValue(read_clock_(), std::min(metres, kMaxVoiceRange));
  return {};
}

Result<> VoiceSession::SetVoiceTargets(bool is_proximity, std::span<const ChannelId> channel_ids) {
  return ValidateChannelIds("channel_ids", channel_ids).map([&] {
    SpeechTargets targets{is_proximity};
    targets.channel_ids.assign(channel_ids.begin(), channel_ids.end());
    transmitter_.SetTargets(read_clock_(), targets);
  });
}

Result<> VoiceSession::SetEarOffset(localemix_vector offset) {
  const std::lock_guard lock(mutex_);
  return CheckFinite("offset", offset).and_then([&] {
    return client_.SetEarOffset(coordinates_.ToWorldVector(offset));
  });
}

Result<> VoiceSession::SetPose(const localemix_pose& pose, std::optional<uint32_t> teleport_id) {
  const std::lock_guard lock(mutex_);
  return coordinates_.ToWorldPose(pose, yaw_).and_then([&](const Pose& world_pose) {
    const TimePoint now = read_clock_();
    return client_.SetPose(now, world_pose, teleport_id, GetUnsentVoiceTime(now)).map([&] {
      yaw_ = world_pose.yaw;
    });
  });
}

Result<> VoiceSession::ApplySignedState(ByteView signed_state) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  return client_.ApplySignedState(now, signed_state, GetUnsentVoiceTime(now));
}

TimePoint VoiceSession::GetUnsentVoiceTime(TimePoint now) {
  const bool may_have_voice =
      microphone_status_.is_transmitting ||
      (processed_time_ < now - kMaxUnreportedOnset && !transmitter_.IsOffSince(processed_time_));
  if (may_have_voice)
    client_.SetUnsentVoiceRange(transmitter_.GetRanges().FindNarrowestValue(processed_time_, now));
  return may_have_voice ? processed_time_ : kDistantFuture;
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

Result<> VoiceSession::SetSpeakerFilter(PlayerId speaker_id, float cutoff_frequency) {
  const std::lock_guard lock(mutex_);
  return client_.SetSpeakerFilter(speaker_id, cutoff_frequency);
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
  if (!is_blocked) {
    if (client_.IsPlayerBlocked(player_id)) unblock_times_.emplace(player_id, read_clock_());
    return {};
  }
  unblock_times_.erase(player_id);
  if (audible_players_.erase(player_id) > 0) client_.SetBlockedPlayerAudible(player_id, false);
  if (client_.BlockPlayer(player_id)) return {};
  if (!unblock_times_.empty()) {
    // Pending unblocks must not count toward the limit. The oldest discards the least speech.
    const TimePoint time = std::ranges::min_element(unblock_times_, {}, [](const auto& entry) {
                             return entry.second;
                           })->second;
    client_.ReportDiscardedVoice(GetUnsentVoiceTime(read_clock_()), time);
    ApplyUnblocks(time);
  }
  return client_.BlockPlayer(player_id);
}

void VoiceSession::ApplyUnblocks(TimePoint time) {
  std::erase_if(unblock_times_, [&](const auto& entry) {
    if (entry.second > time) return false;
    client_.UnblockPlayer(entry.first);
    audible_players_.erase(entry.first);
    applied_unblock_time_ = std::max(applied_unblock_time_, entry.second);
    return true;
  });
}

void VoiceSession::ApplyIncomingUnblocks() {
  for (const auto& [player_id, time] : unblock_times_) {
    if (audible_players_.insert(player_id).second) client_.SetBlockedPlayerAudible(player_id, true);
  }
}

TimePoint VoiceSession::GetDiscardTime(const SpeechTargets& targets) const {
  const TimePoint change_time = targets.channel_ids.empty()
                                    ? client_.GetAudienceChangeTime()
                                    : client_.GetChannelAudienceChangeTime();
  // A packet also holds the end of the previous frame.
  return std::max(change_time, applied_unblock_time_) + kCodecLookAhead;
}

std::optional<localemix_channel_event> VoiceSession::PollChannelEvent() {
  const std::lock_guard lock(mutex_);
  output_.channel_events.ExpireSpeakers(read_clock_());
  return output_.channel_events.PopEvent();
}

std::optional<localemix_event> VoiceSession::PollEvent() {
  const std::lock_guard lock(mutex_);
  return output_.PopEvent();
}

localemix_status VoiceSession::GetStatus() {
  const std::lock_guard lock(mutex_);
  const ClientStatus status = client_.GetStatus();
  const PacketErrorCounts& rejected = status.dropped_packets;
  return {
      .state = ToInteger(status.state),
      .mixer_id = ToInteger(status.mixer_id),
      .site = ToInteger(status.site),
      .round_trip_ms = static_cast<float>(ToMilliseconds(status.round_trip)),
      .playout_delay_ms = static_cast<float>(ToMilliseconds(status.playout_delay)),
      .handover_count = status.handovers,
      .failover_count = status.failovers,
      .dropped_event_count = output_.GetDroppedCount() + output_.channel_events.GetDroppedCount(),
      .rejected_packet_count = rejected.malformed + rejected.forged + rejected.replayed,
      .microphone_level_db = microphone_status_.level_db,
      .is_transmitting = microphone_status_.is_transmitting && !status.is_muted};
}

void VoiceSession::ReceiveDatagram(const Address& source, ByteView datagram) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  if (!IsResumingFromStall(now, kMaxReceiveStall)) client_.ReceiveDatagram(now, source, datagram);
}

TimePoint VoiceSession::Poll(TimePoint receive_time) {
  const TimePoint microphone_time = SendMicrophoneFrames();
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  microphone_status_ = transmitter_.GetMicrophoneStatus(now);
  if (!transmitter_.IsMicrophoneRunning(now)) {
    processed_time_ = kDistantFuture;
    ApplyUnblocks(now);
  }
  ApplyIncomingUnblocks();
  // The client may hold mixes for reordering.
  output_.is_discarding = IsResumingFromStall(now, kMaxReceiveStall);
  const TimePoint client_time = client_.Poll(now);
  output_.is_discarding = false;
  receive_time_ = receive_time;
  return std::min({client_time, microphone_time, now + kMaxWait});
}

bool VoiceSession::IsResumingFromStall(TimePoint now, Duration max_stall) const {
  return now - receive_time_ > max_stall;
}

TimePoint VoiceSession::SendMicrophoneFrames() {
  for (; MicrophoneFrame* frame = microphone_queue_.PeekFront(); microphone_queue_.PopFront()) {
    const TimePoint now = read_clock_();
    if (now < frame->send_time) return frame->send_time;
    if (IsResumingFromStall(now, kMaxStall) && now - frame->send_time > kMaxStall) continue;
    capture_.TightenBounds(*frame);
    if (frame->max_time_error < -kMaxStall) continue;  // A backlog has followed its block.
    processor_.ProcessFrame(*frame);
    SendMicrophoneFrame(now, *frame);
  }
  return transmitter_.GetNextPollTime(read_clock_());
}

void VoiceSession::SendMicrophoneFrame(TimePoint now, MicrophoneFrame& frame) {
  const TimePoint earliest_time = frame.GetEarliestCaptureTime();
  std::unique_lock lock(mutex_);
  ApplyUnblocks(earliest_time - kCodecLookAhead);
  transmitter_.DiscardFramesBefore(GetDiscardTime(transmitter_.FindTargets(frame)));
  lock.unlock();
  const std::optional<EncodedVoice> voice = transmitter_.EncodeFrame(now, frame);
  lock.lock();
  processed_time_ = frame.capture_time + kFrameDuration;
  if (transmitter_.HasDiscardedVoice()) {
    client_.SetUnsentVoiceRange(transmitter_.GetRanges().FindNarrowestValue(earliest_time, now));
    client_.RecordDiscardedFrame(earliest_time - kCodecLookAhead, processed_time_);
  }
  // An update may also have come during the encoding.
  if (voice && earliest_time >= GetDiscardTime(voice->targets)) {
    client_.SetVoiceTargets(voice->targets.is_proximity && earliest_time >= GetDiscardTime({}),
                            voice->targets.channel_ids);
    client_.SendVoiceFrame(read_clock_(), voice->capture_time, voice->sequence, voice->payload,
                           voice->range);
  }
}

}  // namespace localemix
