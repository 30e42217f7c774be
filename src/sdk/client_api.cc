// Implements localemix/localemix.h.

#include "client/outages/outage_store.h"
#include "localemix/localemix.h"
#include "sdk/api_call.h"
#include "sdk/network_client.h"

namespace localemix {
namespace {

constexpr uint32_t kMinSampleRate = 8000;
constexpr uint32_t kMaxSampleRate = 192000;

Result<int> ConvertSampleRate(const std::string& field, uint32_t sample_rate) {
  if (sample_rate == 0) return kSampleRate;
  if (sample_rate < kMinSampleRate || sample_rate > kMaxSampleRate) {
    return MakeError(field + " " + std::to_string(sample_rate) + ": expected 8000 to 192000 Hz");
  }
  return static_cast<int>(sample_rate);
}

Result<TransmitMode> ConvertTransmitMode(localemix_transmit_mode mode) {
  static_assert(ToInteger(TransmitMode::kOff) == LOCALEMIX_TRANSMIT_OFF);
  static_assert(ToInteger(TransmitMode::kOn) == LOCALEMIX_TRANSMIT_ON);
  if (mode < 0 || mode > ToInteger(TransmitMode::kMaxValue)) {
    return MakeError("transmit_mode " + std::to_string(mode) +
                     ": expected a LOCALEMIX_TRANSMIT_ constant");
  }
  return static_cast<TransmitMode>(mode);
}

Result<ClientConfig> MakeClientConfig(const localemix_config& config) {
  if (!config.token) return MakeError("token is NULL");
  Result<ConnectToken> token = ParseToken(config.token);
  if (!token) return MakeError(token.error());
  ClientConfig client{
      .token = std::move(*token), .started_at = ReadUnixTime(), .seed = GenerateSeed()};
  // Never destroyed, because a client's thread may run while the process exits.
  static auto* const outage_store = new OutageStore;
  client.outage_store = outage_store;
  if (config.has_preferred_site) {
    if (config.preferred_site >= kMaxSites) {
      return MakeError("preferred_site " + std::to_string(config.preferred_site) +
                       ": expected less than " + std::to_string(kMaxSites));
    }
    client.preferred_site = static_cast<SiteId>(config.preferred_site);
  }
  return client;
}

Result<VoiceSessionConfig> ConvertConfig(const localemix_config& config) {
  const auto client = MakeClientConfig(config);
  if (!client) return MakeError(client.error());
  const auto coordinates = CoordinateSystem::Create(config.coordinates);
  if (!coordinates) return MakeError(coordinates.error());
  const auto microphone_rate =
      ConvertSampleRate("microphone_sample_rate", config.microphone_sample_rate);
  if (!microphone_rate) return MakeError(microphone_rate.error());
  const auto output_rate = ConvertSampleRate("output_sample_rate", config.output_sample_rate);
  if (!output_rate) return MakeError(output_rate.error());
  const auto transmit_mode = ConvertTransmitMode(config.transmit_mode);
  if (!transmit_mode) return MakeError(transmit_mode.error());
  return VoiceSessionConfig{*client, *coordinates, *microphone_rate, *output_rate, *transmit_mode};
}

// The text is valid until this thread's next call with the same type of event.
template <typename Event>
const char* FormatForApi(const Event* event, std::string (*format_event)(const Event&)) {
  thread_local ApiText text;
  const localemix_result result = RunApiCall({{"event", event}}, [&] {
    text.SetText(format_event(*event));
    return Result<>();
  });
  return result == LOCALEMIX_OK ? text.GetText() : "";
}

}  // namespace
}  // namespace localemix

using localemix::RunApiCall;

localemix_result localemix_connect(const localemix_config* config, localemix_client** client) {
  if (client) *client = nullptr;
  return RunApiCall({{"config", config}, {"client", client}}, [&] {
    return localemix::ConvertConfig(*config).map(
        [&](const localemix::VoiceSessionConfig& converted) {
          *client = new localemix::NetworkClient(converted,
                                                 std::make_unique<localemix::ClientTransport>());
        });
  });
}

void localemix_disconnect(localemix_client* client) { delete client; }

localemix_result localemix_push_microphone(localemix_client* client, const float* samples,
                                           size_t sample_count) {
  const bool is_valid =
      client && (samples || sample_count == 0) && client->PushMicrophone(samples, sample_count);
  return is_valid ? LOCALEMIX_OK : LOCALEMIX_INVALID_ARGUMENT;
}

localemix_result localemix_pull_mix(localemix_client* client, float* samples, size_t frame_count) {
  const bool is_valid =
      client && (samples || frame_count == 0) && client->PullMix(samples, frame_count);
  return is_valid ? LOCALEMIX_OK : LOCALEMIX_INVALID_ARGUMENT;
}

localemix_result localemix_pull_channel(localemix_client* client, uint64_t channel_id,
                                        float* samples, size_t sample_count) {
  const bool is_valid =
      client && channel_id != 0 && (samples || sample_count == 0) &&
      client->PullChannel(localemix::ChannelId{channel_id}, samples, sample_count);
  return is_valid ? LOCALEMIX_OK : LOCALEMIX_INVALID_ARGUMENT;
}

localemix_result localemix_push_output(localemix_client* client, const float* samples,
                                       size_t frame_count) {
  const bool is_valid =
      client && (samples || frame_count == 0) && client->PushOutput(samples, frame_count);
  return is_valid ? LOCALEMIX_OK : LOCALEMIX_INVALID_ARGUMENT;
}

localemix_result localemix_set_microphone_processing(localemix_client* client,
                                                     localemix_processing stages) {
  return RunApiCall({{"client", client}}, [&] { return client->SetMicrophoneProcessing(stages); });
}

localemix_result localemix_set_transmit_mode(localemix_client* client,
                                             localemix_transmit_mode mode) {
  return RunApiCall({{"client", client}}, [&] {
    return localemix::ConvertTransmitMode(mode).map(
        [&](localemix::TransmitMode converted) { client->SetTransmitMode(converted); });
  });
}

localemix_result localemix_set_voice_range(localemix_client* client, float range) {
  return RunApiCall({{"client", client}}, [&] { return client->SetVoiceRange(range); });
}

localemix_result localemix_set_voice_targets(localemix_client* client, bool is_proximity,
                                             const uint64_t* channel_ids, size_t channel_count) {
  return RunApiCall({{"client", client}}, [&]() -> localemix::Result<> {
    if (channel_count > 0 && !channel_ids) return localemix::MakeError("channel_ids is NULL");
    if (channel_count > localemix::kMaxChannelMemberships) {
      return localemix::MakeError("channel_count " + std::to_string(channel_count) +
                                  ": expected at most " +
                                  std::to_string(localemix::kMaxChannelMemberships));
    }
    localemix::ChannelIds ids;
    for (const uint64_t id : std::span(channel_ids, channel_count))
      ids.push_back(localemix::ChannelId{id});
    return client->SetVoiceTargets(is_proximity, ids);
  });
}

localemix_result localemix_set_ear_offset(localemix_client* client,
                                          const localemix_vector* offset) {
  return RunApiCall({{"client", client}, {"offset", offset}},
                    [&] { return client->SetEarOffset(*offset); });
}

localemix_result localemix_set_pose(localemix_client* client, const localemix_pose* pose) {
  return RunApiCall({{"client", client}, {"pose", pose}}, [&] { return client->SetPose(*pose); });
}

localemix_result localemix_set_tagged_pose(localemix_client* client, const localemix_pose* pose,
                                           uint32_t teleport_id) {
  return RunApiCall({{"client", client}, {"pose", pose}},
                    [&] { return client->SetPose(*pose, teleport_id); });
}

localemix_result localemix_apply_update(localemix_client* client, const char* signed_update) {
  return RunApiCall({{"client", client}, {"signed_update", signed_update}}, [&] {
    return localemix::ParseSignedState(signed_update)
        .and_then([&](const localemix::Bytes& signed_state) {
          return client->ApplySignedState(signed_state);
        });
  });
}

localemix_result localemix_set_speaker_volume(localemix_client* client, uint64_t player_id,
                                              float volume) {
  return RunApiCall({{"client", client}}, [&] {
    return client->SetSpeakerVolume(localemix::PlayerId{player_id}, volume);
  });
}

localemix_result localemix_set_speaker_filter(localemix_client* client, uint64_t player_id,
                                              float cutoff_frequency) {
  return RunApiCall({{"client", client}}, [&] {
    return client->SetSpeakerFilter(localemix::PlayerId{player_id}, cutoff_frequency);
  });
}

localemix_result localemix_set_speaker_muted(localemix_client* client, uint64_t player_id,
                                             bool is_muted) {
  return RunApiCall({{"client", client}}, [&] {
    return client->SetSpeakerMuted(localemix::PlayerId{player_id}, is_muted);
  });
}

localemix_result localemix_set_player_blocked(localemix_client* client, uint64_t player_id,
                                              bool is_blocked) {
  return RunApiCall({{"client", client}}, [&] {
    return client->SetPlayerBlocked(localemix::PlayerId{player_id}, is_blocked);
  });
}

bool localemix_poll_event(localemix_client* client, localemix_event* event) {
  if (!client || !event) return false;
  const std::optional<localemix_event> oldest = client->PollEvent();
  if (oldest) *event = *oldest;
  return oldest.has_value();
}

const char* localemix_format_event(const localemix_event* event) {
  return localemix::FormatForApi(event, localemix::FormatEvent);
}

bool localemix_poll_channel_event(localemix_client* client, localemix_channel_event* event) {
  const auto check_size = [&] { return localemix::CheckSize("event", *event); };
  if (RunApiCall({{"client", client}, {"event", event}}, check_size) != LOCALEMIX_OK) return false;
  const std::optional<localemix_channel_event> oldest = client->PollChannelEvent();
  if (oldest) *event = *oldest;
  return oldest.has_value();
}

const char* localemix_format_channel_event(const localemix_channel_event* event) {
  return localemix::FormatForApi(event, localemix::FormatChannelEvent);
}

localemix_result localemix_get_status(localemix_client* client, localemix_status* status) {
  return RunApiCall({{"client", client}, {"status", status}}, [&] {
    *status = client->GetStatus();
    return localemix::Result<>();
  });
}
