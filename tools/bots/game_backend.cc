#include "bots/game_backend.h"

#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr Duration kTokenLifetime = 10min;

PlayerState MakePlayerState(const BotContext& context, const TracePlayer& player, UnixTime now,
                            Vector3 position) {
  const std::vector<PlayerId>& checked = context.plan.GetSetup().checked_listeners;
  return {.player_id = player.id,
          .version = now,
          .instance = context.plan.GetSetup().GetInstance(player.id),
          .position = position,
          .position_time = now,
          .max_speed = std::min(GetSpeedLimit(player), kMaxSpeedLimit),
          .is_audited = std::binary_search(checked.begin(), checked.end(), player.id)};
}

void ApplyRole(const TraceRole& role, PlayerState& state) {
  state.voice = {role.speak_mask, role.hear_mask, role.reference_distance};
  for (const auto& [channel_id, may_speak, is_stage] : role.channels)
    state.channels.push_back({ChannelId{channel_id}, may_speak, is_stage});
}

}  // namespace

Key DeriveSessionKey(const BotContext& context, PlayerId player_id, uint32_t login) {
  return DeriveKey(context.credentials.token_keys.keys.front().secret,
                   Serialize(std::array<uint64_t, 2>{ToInteger(player_id), login}));
}

ConnectToken MintBotToken(const BotContext& context, const TracePlayer& player, uint32_t login,
                          Duration time, Vector3 position) {
  const UnixTime now = context.credentials.wall_origin + time;
  const Identity identity{.player_id = player.id,
                          .login_generation = login,
                          .issued_at = now,
                          .expires_at = now + kTokenLifetime,
                          .session_key = DeriveSessionKey(context, player.id, login)};
  PlayerState state = MakePlayerState(context, player, now, position);
  ApplyRole(FindChange(player.roles, std::max(time, Duration{})), state);
  return MintToken(*context.credentials.token_keys.FindSigningKey(now), identity, state,
                   context.plan.GetLayout().SelectBootstrapAddresses(player.id))
      .value();
}

Bytes SignTeleport(const BotContext& context, const TracePlayer& player, const Waypoint& teleport,
                   uint32_t login, uint32_t teleport_id) {
  const UnixTime now = context.credentials.wall_origin + teleport.time;
  PlayerState state = MakePlayerState(context, player, now, teleport.position);
  state.teleport = {.id = teleport_id,
                    .version = now,
                    .is_numbered = true,
                    .token_digest = DigestToken(DeriveSessionKey(context, player.id, login))};
  return SignTeleport(*context.credentials.token_keys.FindSigningKey(now), state);
}

Bytes SignRole(const BotContext& context, const TracePlayer& player, const TraceRole& role) {
  const UnixTime now = context.credentials.wall_origin + role.time;
  PlayerState state = MakePlayerState(context, player, now, {});
  state.role_version = now;
  ApplyRole(role, state);
  return SignRole(*context.credentials.token_keys.FindSigningKey(now), state);
}

}  // namespace localemix
