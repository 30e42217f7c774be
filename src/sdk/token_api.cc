// Implements localemix/token.h.

#include <cstring>

#include "localemix/token.h"
#include "protocol/key_file.h"
#include "protocol/token.h"
#include "sdk/api_call.h"
#include "sdk/coordinate_system.h"
#include "sdk/platform.h"

// NOLINTNEXTLINE(readability-identifier-naming): declared by the C API.
struct localemix_signer {
  localemix::KeyRing keys;
};

namespace localemix {
namespace {

constexpr Duration kDefaultTokenLifetime = 300s;

Result<KeyEntry> GetSigningKey(const localemix_signer& signer, UnixTime now) {
  const KeyEntry* key = signer.keys.FindSigningKey(now);
  if (key) return *key;
  return MakeError("no key of the key file signs at Unix time " +
                   std::to_string(now.time_since_epoch() / 1s));
}

Result<PlayerState> ConvertState(const localemix_player_state& input, UnixTime now) {
  const auto coordinates = CheckFinite("position", input.position).and_then([&] {
    return CoordinateSystem::Create(input.coordinates);
  });
  if (!coordinates) return MakeError(coordinates.error());
  if (input.blocked_player_count > 0 && !input.blocked_player_ids)
    return MakeError("blocked_player_ids is NULL");

  PlayerState state{.player_id = PlayerId{input.player_id},
                    .version = now,
                    .instance = InstanceId{input.instance},
                    .position = coordinates->ToWorldVector(input.position),
                    .position_time = now,
                    .is_performer = input.is_performer,
                    .is_muted = input.is_muted};
  if (input.max_speed != 0) state.max_speed = input.max_speed / coordinates->GetUnitsPerMetre();
  for (const uint64_t id : std::span(input.blocked_player_ids, input.blocked_player_count)) {
    state.blocked.push_back(PlayerId{id});
  }
  return ValidatePlayerState(state).map([&] { return std::move(state); });
}

// `coordinates` are those that ConvertState has accepted.
Result<PlayerState> AddRoleOptions(PlayerState state, const localemix_role_options* role,
                                   const localemix_coordinates& coordinates) {
  if (role == nullptr) return state;
  if (const Result<> result = CheckSize("role", *role); !result) return MakeError(result.error());
  if (role->channel_count > 0 && !role->channels) return MakeError("role.channels is NULL");
  for (const auto& membership : std::span(role->channels, role->channel_count)) {
    if (const Result<> result = CheckSize("role.channels[]", membership); !result)
      return MakeError(result.error());
    state.channels.push_back(
        {ChannelId{membership.channel_id}, membership.may_speak, membership.is_stage});
  }
  state.is_recorded = role->is_recorded;
  if (role->has_masks) {
    state.voice.speak_mask = role->speak_mask;
    state.voice.hear_mask = role->hear_mask;
  } else if (role->speak_mask != 0 || role->hear_mask != 0) {
    return MakeError("role.speak_mask " + std::to_string(role->speak_mask) +
                     " and role.hear_mask " + std::to_string(role->hear_mask) +
                     ": expected 0 unless role.has_masks is set");
  }
  const float units_per_metre = CoordinateSystem::Create(coordinates).value().GetUnitsPerMetre();
  state.voice.reference_distance = role->reference_distance / units_per_metre;
  state.voice.max_ear_offset = role->max_ear_offset / units_per_metre;
  return ValidatePlayerState(state).map([&] { return std::move(state); });
}

Result<ConnectToken> MintWithOptions(const KeyEntry& key, const PlayerState& state,
                                     const localemix_token_options& options) {
  const UnixTime now = state.version;
  Identity identity{.player_id = state.player_id,
                    .login_generation = static_cast<uint64_t>(now.time_since_epoch().count()),
                    .issued_at = now,
                    .expires_at = now + kDefaultTokenLifetime,
                    .session_key = GenerateKey()};
  if (options.login_generation != 0) identity.login_generation = options.login_generation;
  if (options.lifetime_seconds != 0) identity.expires_at = now + options.lifetime_seconds * 1s;

  if (!options.bootstrap_addresses) return MakeError("bootstrap_addresses is NULL");
  std::vector<Address> addresses;
  std::vector<HostName> hosts;
  for (const char* entry :
       std::span(options.bootstrap_addresses, options.bootstrap_address_count)) {
    const std::string_view text = entry ? entry : "";
    if (const Result<Address> address = ParseAddress(text)) {
      addresses.push_back(*address);
    } else if (const Result<HostName> host = ParseHostName(text)) {
      hosts.push_back(*host);
    } else {
      return MakeError("bootstrap " + host.error());
    }
  }
  return MintToken(key, identity, state, addresses, hosts);
}

Result<std::string> SignTokenTeleport(const KeyEntry& key, PlayerState state,
                                      std::string_view token_text, uint32_t teleport_id) {
  const Result<ConnectToken> token = ParseToken(token_text);
  if (!token) return MakeError(token.error());
  if (const PlayerId owner = ReadPlayerState(token->signed_state).value().player_id;
      owner != state.player_id) {
    return MakeError("player_id " + std::to_string(ToInteger(state.player_id)) +
                     ": expected that of the token, " + std::to_string(ToInteger(owner)));
  }
  state.teleport = MakeTeleportStamp(*token, teleport_id, state.version);
  return ValidatePlayerState(state).map(
      [&] { return FormatSignedState(SignTeleport(key, state)); });
}

// Copies the text that `sign(key, state)` returns into `output`.
template <typename Function>
Result<> WriteSignedText(const localemix_signer& signer, const localemix_player_state& input,
                         std::span<char> output, const Function& sign) {
  const UnixTime now = ReadUnixTime();
  const Result<KeyEntry> key = GetSigningKey(signer, now);
  if (!key) return MakeError(key.error());
  const Result<PlayerState> state = ConvertState(input, now);
  if (!state) return MakeError(state.error());
  const Result<std::string> text = sign(*key, *state);
  if (!text) return MakeError(text.error());
  const size_t size = text->size() + 1;
  if (size > output.size()) {
    return MakeError("text_capacity " + std::to_string(output.size()) + ": expected at least " +
                     std::to_string(size));
  }
  std::memcpy(output.data(), text->c_str(), size);
  return {};
}

}  // namespace
}  // namespace localemix

using localemix::RunApiCall;

localemix_result localemix_create_signer(const char* key_file_text, localemix_signer** signer) {
  if (signer) *signer = nullptr;
  return RunApiCall({{"key_file_text", key_file_text}, {"signer", signer}}, [&] {
    return localemix::ParseKeyFile(key_file_text).map([&](const localemix::KeyRing& keys) {
      *signer = new localemix_signer{keys};
    });
  });
}

void localemix_destroy_signer(localemix_signer* signer) { delete signer; }

localemix_result localemix_mint_token(const localemix_signer* signer,
                                      const localemix_player_state* state,
                                      const localemix_token_options* options, char* text,
                                      size_t text_capacity) {
  return localemix_mint_role_token(signer, state, nullptr, options, text, text_capacity);
}

localemix_result localemix_mint_role_token(const localemix_signer* signer,
                                           const localemix_player_state* state,
                                           const localemix_role_options* role,
                                           const localemix_token_options* options, char* text,
                                           size_t text_capacity) {
  const auto sign = [&](const localemix::KeyEntry& key, const localemix::PlayerState& converted) {
    return localemix::AddRoleOptions(converted, role, state->coordinates)
        .and_then([&](const auto& full) { return localemix::MintWithOptions(key, full, *options); })
        .map(localemix::FormatToken);
  };
  return RunApiCall(
      {{"signer", signer}, {"state", state}, {"options", options}, {"text", text}}, [&] {
        return localemix::WriteSignedText(*signer, *state, {text, text_capacity}, sign);
      });
}

localemix_result localemix_sign_teleport(const localemix_signer* signer,
                                         const localemix_player_state* state, const char* token,
                                         uint32_t teleport_id, char* text, size_t text_capacity) {
  const auto sign = [&](const localemix::KeyEntry& key, const localemix::PlayerState& converted) {
    return localemix::SignTokenTeleport(key, converted, token, teleport_id);
  };
  return RunApiCall({{"signer", signer}, {"state", state}, {"token", token}, {"text", text}}, [&] {
    const localemix_player_state teleport{state->player_id, state->instance, state->coordinates,
                                          state->position};
    return localemix::WriteSignedText(*signer, teleport, {text, text_capacity}, sign);
  });
}

localemix_result localemix_sign_role(const localemix_signer* signer,
                                     const localemix_player_state* state,
                                     const localemix_role_options* role, char* text,
                                     size_t text_capacity) {
  const auto sign = [&](const localemix::KeyEntry& key, localemix::PlayerState converted) {
    converted.role_version = converted.version;
    return localemix::AddRoleOptions(converted, role, state->coordinates)
        .map([&](const auto& full) { return localemix::FormatSignedState(SignRole(key, full)); });
  };
  return RunApiCall({{"signer", signer}, {"state", state}, {"text", text}}, [&] {
    localemix_player_state input = *state;
    input.position = {};
    return localemix::WriteSignedText(*signer, input, {text, text_capacity}, sign);
  });
}

localemix_result localemix_sign_update(const localemix_signer* signer,
                                       const localemix_player_state* state, char* text,
                                       size_t text_capacity) {
  const auto sign = [](const localemix::KeyEntry& key, const localemix::PlayerState& converted) {
    return localemix::FormatSignedState(localemix::SignPlayerState(key, converted));
  };
  return RunApiCall({{"signer", signer}, {"state", state}, {"text", text}}, [&] {
    return localemix::WriteSignedText(*signer, *state, {text, text_capacity}, sign);
  });
}
