#include "cli/token_options.h"

#include <memory>

#include "base/text.h"
#include "server/cluster/cluster_layout.h"
#include "server/config/secrets.h"
#include "server/process/files.h"

namespace localemix {
namespace {

Result<std::vector<std::string>> FindBootstrapAddresses(const TokenOptions& options) {
  if (!options.bootstrap_addresses.empty()) return options.bootstrap_addresses;
  return LoadCluster(options.state_directory).map([&](const ClusterLayout& layout) {
    return FormatAddresses(layout.SelectBootstrapAddresses(PlayerId{options.player_id}));
  });
}

Result<std::filesystem::path> FindKeyFile(const TokenOptions& options) {
  if (!options.key_file.empty()) return options.key_file;
  return LoadCluster(options.state_directory).map([](const ClusterLayout& layout) {
    return layout.GetSecretsDirectory() / kTokenKeysFile;
  });
}

// Throws as CLI11 expects of an option's callback.
localemix_channel_membership ParseMembership(std::string_view text) {
  const size_t colon = std::min(text.find(':'), text.size());
  const std::optional<uint64_t> channel_id = ParseInteger<uint64_t>(text.substr(0, colon));
  const std::string_view suffix = text.substr(colon);
  for (const std::string_view expected : {"", ":listen", ":stage", ":stage:listen"}) {
    if (channel_id && suffix == expected) {
      return {sizeof(localemix_channel_membership), *channel_id, !suffix.ends_with(":listen"),
              suffix.starts_with(":stage")};
    }
  }
  throw CLI::ValidationError("--channel", QuoteText(text) + ": expected ID[:stage][:listen]");
}

localemix_role_options MakeRoleOptions(const TokenOptions& options) {
  return {.size = sizeof(localemix_role_options),
          .is_recorded = options.is_recorded,
          .has_masks = true,
          .speak_mask = options.speak_mask,
          .hear_mask = options.hear_mask,
          .reference_distance = options.reference_distance,
          .max_ear_offset = options.max_ear_offset,
          .channels = options.channels.data(),
          .channel_count = options.channels.size()};
}

// Returns the text that `sign(signer, state, text, text_capacity)` writes.
template <typename Function>
Result<std::string> SignText(const TokenOptions& options, const Function& sign) {
  const Result<std::filesystem::path> key_file = FindKeyFile(options);
  const Result<std::string> key_text =
      key_file.and_then([](const auto& file) { return ReadFile(file); });
  if (!key_text) return MakeError(key_text.error());
  localemix_signer* signer = nullptr;
  if (localemix_create_signer(key_text->c_str(), &signer) != LOCALEMIX_OK) {
    return MakeError(key_file->string() + ": " + localemix_get_last_error());
  }
  const localemix_player_state state{
      .player_id = options.player_id,
      .instance = options.instance,
      .position = {options.position[0], options.position[1], options.position[2]},
      .max_speed = options.max_speed,
      .is_performer = options.is_performer,
      .is_muted = options.is_muted,
      .blocked_player_ids = options.blocked_ids.data(),
      .blocked_player_count = options.blocked_ids.size()};
  std::array<char, LOCALEMIX_MAX_TOKEN_SIZE> text{};
  const localemix_result result = sign(signer, &state, text.data(), text.size());
  localemix_destroy_signer(signer);
  if (result != LOCALEMIX_OK) return MakeError(localemix_get_last_error());
  return text.data();
}

}  // namespace

CLI::App& AddTokenOptions(CLI::App& command, TokenOptions& options) {
  const CLI::Validator decimal = MakeDecimalValidator();
  AddStateDirectoryOption(command, options.state_directory);
  CLI::App& group = *command.add_option_group("Token");
  group.add_option("--player-id", options.player_id, "The game's ID of the player")
      ->transform(decimal);
  group.add_option("--position", options.position, "Position in metres, z up; 0,0,0 by default")
      ->delimiter(',')
      ->type_name("X,Y,Z");
  group.add_option("--instance", options.instance, "World instance")
      ->transform(decimal)
      ->capture_default_str();
  group.add_option("--max-speed", options.max_speed, "Speed limit in m/s")
      ->check(CLI::Range(0.01, 1000.0))
      ->capture_default_str();
  group.add_flag("--performer", options.is_performer, "Never refuse this voice for load");
  group.add_flag("--muted", options.is_muted, "Nobody hears this player");
  group.add_flag("--recorded", options.is_recorded,
                 "Mixers keep the last 60 s of this voice, for moderators");
  group
      .add_option("--speak-mask", options.speak_mask,
                  "The groups to which this player speaks, as a decimal sum of bits")
      ->transform(decimal)
      ->capture_default_str();
  group.add_option("--hear-mask", options.hear_mask, "The groups that this player hears")
      ->transform(decimal)
      ->capture_default_str();
  group.add_option("--reference-distance", options.reference_distance,
                   "Metres within which this voice has its full volume; the world's by default");
  group
      .add_option("--max-ear-offset", options.max_ear_offset,
                  "Metres by which this player may move its ears")
      ->capture_default_str();
  group
      .add_option_function<std::vector<std::string>>(
          "--channel",
          [&options](const std::vector<std::string>& texts) {
            for (const std::string& text : texts) options.channels.push_back(ParseMembership(text));
          },
          "Channels of this player. With :listen, it may not speak there")
      ->delimiter(',')
      ->type_name("ID[:stage][:listen]");
  group
      .add_option("--block", options.blocked_ids,
                  "Players who neither hear nor are heard by this one")
      ->delimiter(',')
      ->transform(decimal)
      ->type_name("ID");
  group.add_option("--lifetime", options.lifetime_seconds, "Seconds until the token expires")
      ->transform(decimal)
      ->check(CLI::Range(1U, UINT32_MAX))
      ->capture_default_str();
  group
      .add_option("--login-generation", options.login_generation,
                  "A higher one evicts a lower one; the Unix time in microseconds by default")
      ->transform(decimal);
  group.add_option("--keys", options.key_file, "Token key file; the local cluster's by default")
      ->type_name("FILE");
  group
      .add_option("--bootstrap", options.bootstrap_addresses,
                  "Mixers to contact first; the local cluster's by default")
      ->delimiter(',')
      ->type_name("HOST:PORT");
  return group;
}

Result<std::string> MintTokenText(const TokenOptions& options) {
  const auto addresses = FindBootstrapAddresses(options);
  if (!addresses) return MakeError(addresses.error());
  std::vector<const char*> pointers;
  for (const std::string& text : *addresses) pointers.push_back(text.c_str());
  const localemix_token_options token_options{pointers.data(), pointers.size(),
                                              options.lifetime_seconds, options.login_generation};
  return SignText(options, [&](auto* signer, auto* state, char* text, size_t text_capacity) {
    const localemix_role_options role = MakeRoleOptions(options);
    return localemix_mint_role_token(signer, state, &role, &token_options, text, text_capacity);
  });
}

Result<std::string> SignTeleportText(const TokenOptions& options, const std::string& token,
                                     uint32_t teleport_id) {
  return SignText(options, [&](auto* signer, auto* state, char* text, size_t text_capacity) {
    return localemix_sign_teleport(signer, state, token.c_str(), teleport_id, text, text_capacity);
  });
}

Result<std::string> SignRoleText(const TokenOptions& options) {
  return SignText(options, [&](auto* signer, auto* state, char* text, size_t text_capacity) {
    const localemix_role_options role = MakeRoleOptions(options);
    return localemix_sign_role(signer, state, &role, text, text_capacity);
  });
}

Result<std::string> SignUpdateText(const TokenOptions& options) {
  const TokenOptions defaults;
  for (const auto& [flag, is_set] : {std::pair{"--recorded", options.is_recorded},
                                     {"--speak-mask", options.speak_mask != defaults.speak_mask},
                                     {"--hear-mask", options.hear_mask != defaults.hear_mask},
                                     {"--reference-distance", options.reference_distance != 0},
                                     {"--max-ear-offset", options.max_ear_offset != 0},
                                     {"--channel", !options.channels.empty()}}) {
    if (is_set) return MakeError(std::string("--update ") + flag + " requires --role");
  }
  return SignText(options, localemix_sign_update);
}

}  // namespace localemix
