#include "cli/talk_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/admin_options.h"
#include "cli/talk_session.h"
#include "cli/token_options.h"
#include "protocol/token.h"

namespace localemix {
namespace {

struct TalkOptions {
  TokenOptions token;
  TalkSettings settings;
  std::optional<std::string> token_text;
  std::array<float, 2> facing{0, 1};
  std::string site;
};

Result<uint32_t> FindSiteIndex(const TalkOptions& options) {
  if (const auto index = ParseInteger<uint32_t>(options.site)) return *index;
  const Result<std::string> body =
      SendAdminRequest({.state_directory = options.token.state_directory},
                       {HttpMethod::kGet, "/v1/map?linearizable=false"});
  if (!body) return MakeError("--site " + QuoteText(options.site) + ": " + body.error());
  const nlohmann::json map = nlohmann::json::parse(*body);
  std::vector<std::string> names;
  for (const nlohmann::json& site : map.at("sites")) {
    names.push_back(site.at("name"));
    if (CLI::ignore_case(names.back()) == CLI::ignore_case(options.site))
      return site.at("id").get<uint32_t>();
  }
  if (names.empty())
    return MakeError("--site " + QuoteText(options.site) +
                     ": the controller has not loaded the map yet");
  return MakeError(fmt::format("--site {}: expected one of {}", QuoteText(options.site),
                               fmt::join(names, ", ")));
}

// A game knows where its player is. This program learns it from what the backend signed.
Result<PlayerState> ReadSignedState(const TalkSettings& settings) {
  if (!settings.signed_update.empty()) {
    Result<PlayerState> update =
        ParseSignedState(settings.signed_update).and_then(ReadSignedUpdate);
    if (!update || update->teleport) return update;
  }
  return ParseToken(settings.token).and_then([](const ConnectToken& token) {
    return ReadPlayerState(token.signed_state);
  });
}

// Throws as CLI11 expects of an option's callback.
std::pair<uint64_t, float> ParseFilter(std::string_view text) {
  if (const size_t colon = text.find(':'); colon != std::string_view::npos) {
    const auto player_id = ParseInteger<uint64_t>(text.substr(0, colon));
    const auto frequency = ParseInteger<uint32_t>(text.substr(colon + 1));
    if (player_id && frequency) return {*player_id, static_cast<float>(*frequency)};
  }
  throw CLI::ValidationError("--filter", QuoteText(text) + ": expected ID:HZ, both integers");
}

// Throws as CLI11 expects of an option's callback.
void ParseTargets(const std::vector<std::string>& texts, TalkSettings& settings) {
  settings.addresses_proximity = false;
  for (const std::string& text : texts) {
    if (const auto channel_id = ParseInteger<uint64_t>(text)) {
      settings.target_channel_ids.push_back(*channel_id);
    } else if (CLI::ignore_case(text) == "proximity") {
      settings.addresses_proximity = true;
    } else {
      throw CLI::ValidationError("--to", QuoteText(text) + ": expected proximity or a channel ID");
    }
  }
}

// The library would shorten the offset, and skip the channel, without an error.
Result<> CheckPermissions(const TalkSettings& settings) {
  const Result<ConnectToken> token = ParseToken(settings.token);
  if (!token) return MakeError(token.error());
  PlayerState state = ReadPlayerState(token->signed_state).value();
  if (const auto update = ParseSignedState(settings.signed_update).and_then(ReadSignedUpdate))
    MergeState(state, *update);
  for (const uint64_t channel_id : settings.target_channel_ids) {
    const auto membership =
        std::ranges::find(state.channels, ChannelId{channel_id}, &ChannelMembership::channel_id);
    if (membership == state.channels.end() || !membership->may_speak)
      return MakeError(
          fmt::format("--to {0}: expected a signed --channel {0} without :listen", channel_id));
  }
  const auto [x, y, z] = settings.ear_offset;
  if (GetLength({x, y, z}) <= state.voice.max_ear_offset) return {};
  return MakeError(fmt::format(
      "--ear-offset {},{},{}: expected a length of at most the signed --max-ear-offset {}", x, y, z,
      state.voice.max_ear_offset));
}

Result<> RunTalkCommand(const TalkOptions& options) {
  TalkSettings settings = options.settings;
  std::error_code error;
  if (std::filesystem::equivalent(settings.play_file, settings.record_file, error)) {
    return MakeError("--record " + settings.record_file.string() +
                     " would overwrite the file of --play");
  }
  const Result<std::string> token =
      options.token_text ? *options.token_text : MintTokenText(options.token);
  if (!token) return MakeError(token.error());
  settings.token = *token;
  if (!options.site.empty()) {
    const Result<uint32_t> site = FindSiteIndex(options);
    if (!site) return MakeError(site.error());
    settings.preferred_site = *site;
  }
  const Result<PlayerState> state = ReadSignedState(settings);
  if (!state) return MakeError(state.error());
  if (Result<> result = CheckPermissions(settings); !result) return result;
  settings.pose = {.position = {state->position.x, state->position.y, state->position.z},
                   .forward = {options.facing[0], options.facing[1], 0}};
  return RunTalkSession(settings);
}

}  // namespace

void AddTalkCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("talk", "Join as a player, play an audio file and record the mix");
  command.footer(
      "Without --token, mints a token whose player ID defaults to the process ID.\n\n"
      "Example, after `localemix cluster up`:\n"
      "  localemix talk --position 3,0,0 --site Tokyo --play speech.wav &\n"
      "  localemix talk --site London --record heard.wav --seconds 5");
  const auto options = std::make_shared<TalkOptions>();
  TalkSettings& settings = options->settings;
  options->token.player_id = getpid();
  command.add_option("--play", settings.play_file, "Audio to send: WAV, FLAC or Ogg, 8 to 192 kHz")
      ->type_name("FILE");
  command.add_flag("--loop", settings.is_looping, "Repeat the file")->needs("--play");
  command
      .add_flag("--voice-activity", settings.uses_voice_activity,
                "Send only the frames with speech")
      ->needs("--play");
  command
      .add_flag("--process", settings.processes_microphone,
                "Apply echo cancellation, noise suppression and gain control")
      ->needs("--play");
  command
      .add_option("--record", settings.record_file,
                  "Stereo WAV file for the mix, with all channels in its centre")
      ->type_name("FILE");
  command
      .add_option("--seconds", settings.seconds,
                  "Time to stay; by default until the file ends, or until Ctrl-C")
      ->check(CLI::Range(0.0, 1e9).description(""));
  command.add_option("--facing", options->facing, "Heading; by default 0,1, with +x on the right")
      ->delimiter(',')
      ->type_name("X,Y");
  command
      .add_option("--range", settings.voice_range,
                  "Metres that this voice carries; the world's hearing range by default")
      ->needs("--play");
  command
      .add_option("--ear-offset", settings.ear_offset,
                  "Metres from the position to the ears, within the token's --max-ear-offset")
      ->delimiter(',')
      ->type_name("X,Y,Z");
  command
      .add_option_function<std::vector<std::string>>(
          "--to", [&settings](const auto& texts) { ParseTargets(texts, settings); },
          "Who hears this voice; proximity by default")
      ->delimiter(',')
      ->type_name("proximity|CHANNEL")
      ->needs("--play");
  const auto add_filters = [&settings](const std::vector<std::string>& texts) {
    std::ranges::transform(texts, std::back_inserter(settings.filters), ParseFilter);
  };
  command
      .add_option_function<std::vector<std::string>>("--filter", add_filters,
                                                     "Hear these players through a low-pass filter")
      ->delimiter(',')
      ->type_name("ID:HZ");
  command.add_option("--site", options->site, "Site that mixes this player, by name or index")
      ->type_name("SITE");
  command.add_option("--update", settings.signed_update, "Signed update to apply once connected");
  AddTokenOptions(command, options->token)
      .excludes(command.add_option("--token", options->token_text, "Connect with this token"));
  SetAction(command, [options] { return RunTalkCommand(*options); });
}

}  // namespace localemix
