#include "playground/voice_options.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace localemix {
namespace {

using nlohmann::json;

constexpr float kWallCutoffFrequency = 500;

Result<> CheckResult(localemix_result result) {
  if (result != LOCALEMIX_OK) return MakeError(localemix_get_last_error());
  return {};
}

std::string FormatValue(const json& value) { return value.dump(-1, ' ', /*ensure_ascii=*/true); }

Result<std::set<uint64_t>> ParsePlayerIds(const json& texts) {
  std::set<uint64_t> player_ids;
  for (const json& text : texts) {
    const auto player_id =
        text.is_string() ? ParseInteger<uint64_t>(text.get<std::string>()) : std::nullopt;
    if (!player_id)
      return MakeError("muffled_player_ids: expected decimal strings, got " + FormatValue(text));
    player_ids.insert(*player_id);
  }
  return player_ids;
}

}  // namespace

Result<> VoiceOptions::ApplyInput(const AvatarRegistry& registry, const Avatar& visitor,
                                  const json& input) {
  float range = INFINITY;
  localemix_vector offset{};
  const std::pair<const char*, float&> fields[] = {
      {"voice_range", range}, {"ear_offset_x", offset.x}, {"ear_offset_y", offset.y}};
  for (const auto& [name, field] : fields) {
    const auto value = input.find(name);
    if (value == input.end()) continue;
    if (!value->is_number() || std::abs(value->get<double>()) > kMaxCoordinate)
      return MakeError(fmt::format("{}: expected metres, got {}", name, FormatValue(*value)));
    field = *value;
  }
  localemix_client* const client = visitor.GetClient();
  const AvatarRole role{.is_loud = input.value("is_loud", json()) == true,
                        .is_spectator = input.value("is_spectator", json()) == true,
                        .has_radio = input.value("has_radio", json()) == true};
  return CheckResult(localemix_set_voice_range(client, range))
      .and_then([&] { return CheckResult(localemix_set_ear_offset(client, &offset)); })
      .and_then([&] {
        return CheckResult(
            localemix_set_voice_targets(client, true, &kRadioChannelId, role.has_radio ? 1 : 0));
      })
      .and_then([&]() -> Result<> {
        if (std::exchange(role_, role) == role) return {};
        return registry.SignRole(visitor, role).and_then([&](const std::string& update) {
          return CheckResult(localemix_apply_update(client, update.c_str()));
        });
      })
      .and_then([&] { return ParsePlayerIds(input.value("muffled_player_ids", json())); })
      .and_then([&](std::set<uint64_t> ids) { return ApplyFilters(visitor, std::move(ids)); });
}

Result<> VoiceOptions::ApplyFilters(const Avatar& visitor, std::set<uint64_t> muffled_ids) {
  for (const uint64_t player_id : muffled_ids_) {
    if (!muffled_ids.contains(player_id))
      localemix_set_speaker_filter(visitor.GetClient(), player_id, 0);
  }
  muffled_ids_ = std::move(muffled_ids);
  Result<> result;
  for (const uint64_t player_id : muffled_ids_) {
    if (result)
      result = CheckResult(
          localemix_set_speaker_filter(visitor.GetClient(), player_id, kWallCutoffFrequency));
  }
  return result;
}

}  // namespace localemix
