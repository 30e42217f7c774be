#include "playground/visitor_bridge.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "playground/voice_options.h"

namespace localemix {
namespace {

using nlohmann::json;

// The page's audio device paces both directions, and the library absorbs its drift.
Result<std::string> ExchangeAudio(Avatar& visitor, std::string_view message) {
  if (message.empty() || message.size() % sizeof(float) != 0) {
    return MakeError(fmt::format("audio of {} bytes: expected 32-bit samples", message.size()));
  }
  const size_t frame_count = message.size() / sizeof(float);
  std::vector<float> samples(2 * frame_count);
  char* const bytes = reinterpret_cast<char*>(samples.data());
  message.copy(bytes, message.size());
  localemix_push_microphone(visitor.GetClient(), samples.data(), frame_count);
  localemix_pull_mix(visitor.GetClient(), samples.data(), frame_count);
  std::vector<float> radio(frame_count);
  localemix_pull_channel(visitor.GetClient(), kRadioChannelId, radio.data(), frame_count);
  for (size_t index = 0; index < samples.size(); ++index) samples[index] += radio[index / 2];
  return std::string(bytes, 2 * message.size());
}

Result<> ApplyInput(const AvatarRegistry& registry, Avatar& visitor, VoiceOptions& options,
                    std::string_view message) {
  json input = json::parse(message, nullptr, /*allow_exceptions=*/false);
  if (!input.is_object()) return MakeError("expected a JSON object");
  Pose pose;
  const std::pair<const char*, float&> fields[] = {{"x", pose.position.x},
                                                   {"y", pose.position.y},
                                                   {"velocity_x", pose.velocity.x},
                                                   {"velocity_y", pose.velocity.y},
                                                   {"yaw", pose.yaw}};
  for (const auto& [name, field] : fields) {
    const json& value = input[name];
    if (!value.is_number() || std::abs(value.get<double>()) > kMaxCoordinate) {
      return MakeError(fmt::format("{0}: expected -{1} to {1}, got {2}", name, kMaxCoordinate,
                                   value.dump(-1, ' ', /*ensure_ascii=*/true)));
    }
    field = value;
  }
  visitor.SetPose(pose);
  if (Result<> result = options.ApplyInput(registry, visitor, input); !result) return result;
  localemix_set_transmit_mode(visitor.GetClient(), input["is_talking"] == true
                                                       ? LOCALEMIX_TRANSMIT_ON
                                                       : LOCALEMIX_TRANSMIT_OFF);
  return {};
}

json DescribeOtherAvatars(const AvatarRegistry& registry, const Avatar& visitor) {
  json avatars = json::array();
  for (const std::shared_ptr<Avatar>& avatar : registry.GetAvatars()) {
    if (avatar.get() == &visitor) continue;
    const Pose pose = avatar->GetPose();
    const localemix_status status = avatar->GetStatus();
    avatars.push_back({{"player_id", std::to_string(avatar->GetPlayerId())},
                       {"name", avatar->GetName()},
                       {"site", status.mixer_id == 0 ? json() : json(status.site)},
                       {"x", pose.position.x},
                       {"y", pose.position.y},
                       {"yaw", pose.yaw}});
  }
  return avatars;
}

json DrainEvents(Avatar& visitor) {
  json events = json::array();
  for (localemix_event event{}; localemix_poll_event(visitor.GetClient(), &event);) {
    events.push_back({{"type", event.type},
                      {"player_id", std::to_string(event.player_id)},
                      {"level_db", event.level_db},
                      {"delay_ms", event.delay_ms},
                      {"duration_ms", event.duration_ms},
                      {"state", event.state},
                      {"text", localemix_format_event(&event)}});
  }
  return events;
}

json DrainChannelEvents(Avatar& visitor) {
  json events = json::array();
  for (localemix_channel_event event{sizeof(event)};
       localemix_poll_channel_event(visitor.GetClient(), &event);) {
    events.push_back({{"type", event.type},
                      {"player_id", std::to_string(event.player_id)},
                      {"delay_ms", event.delay_ms},
                      {"duration_ms", event.duration_ms}});
  }
  return events;
}

std::string FormatSnapshot(const AvatarRegistry& registry, Avatar& visitor) {
  const localemix_status status = visitor.GetStatus();
  const json snapshot = {{"state", status.state},
                         {"mixer_id", status.mixer_id},
                         {"site", status.site},
                         {"round_trip_ms", status.round_trip_ms},
                         {"handover_count", status.handover_count},
                         {"failover_count", status.failover_count},
                         {"avatars", DescribeOtherAvatars(registry, visitor)},
                         {"events", DrainEvents(visitor)},
                         {"channel_events", DrainChannelEvents(visitor)}};
  return snapshot.dump();
}

}  // namespace

Result<WebSocketHandler> ConnectVisitor(AvatarRegistry& registry, SiteId site) {
  const Result<std::shared_ptr<Avatar>> avatar = registry.ConnectAvatar("Visitor", site, {});
  if (!avatar) return MakeError(avatar.error());
  return [&registry, visitor = *avatar, options = VoiceOptions()](
             WebSocketMessageType type, std::string_view message) mutable {
    if (type == WebSocketMessageType::kBinary) return ExchangeAudio(*visitor, message);
    return ApplyInput(registry, *visitor, options, message).map([&] {
      return FormatSnapshot(registry, *visitor);
    });
  };
}

}  // namespace localemix
