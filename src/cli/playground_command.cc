#include "cli/playground_command.h"

#include <fmt/core.h>

#include "cli/sample_speech.h"
#include "cli/token_options.h"
#include "playground/playground_server.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/process/signals.h"

namespace localemix {
namespace {

struct PlaygroundOptions {
  std::filesystem::path state_directory;
  uint16_t port = 0;
  size_t bot_count = 10;
};

TokenOptions MakeTokenOptions(const PlaygroundOptions& options, uint64_t player_id,
                              AvatarRole role) {
  constexpr uint32_t kLiving = 1;
  constexpr uint32_t kSpectators = 2;
  return {.state_directory = options.state_directory,
          .player_id = player_id,
          .speak_mask = role.is_spectator ? kSpectators : kLiving,
          .hear_mask = role.is_spectator ? kSpectators | kLiving : kLiving,
          .reference_distance = role.is_loud ? 30.0F : 0.0F,
          .max_ear_offset = 10,
          .channels = std::vector<localemix_channel_membership>(
              role.has_radio ? 1 : 0,
              {sizeof(localemix_channel_membership), kRadioChannelId, /*may_speak=*/true})};
}

Result<> RunPlayground(const PlaygroundOptions& options) {
  BlockControlSignals();
  const Result<ClusterLayout> layout = LoadCluster(options.state_directory);
  if (auto result = layout.and_then(FetchProcessIds); !result) return MakeError(result.error());
  const auto clips = SynthesizeSampleSpeech();
  if (!clips) return MakeError(clips.error());

  const auto mint_token = [&](uint64_t player_id, Vector3 position) {
    TokenOptions token = MakeTokenOptions(options, player_id, {});
    token.position = {position.x, position.y, position.z};
    return MintTokenText(token);
  };
  const auto sign_role = [&](uint64_t player_id, AvatarRole role) {
    return SignRoleText(MakeTokenOptions(options, player_id, role));
  };
  PlaygroundServer server(*layout, AvatarRegistry(mint_token, sign_role));
  if (auto result = server.StartBots(options.bot_count, *clips); !result) return result;
  return server.StartListening(options.port).map([](const std::string& url) {
    fmt::print("Open this page, with headphones. Ctrl-C stops the playground.\n{}\n", url);
    std::fflush(stdout);
    while (WaitForControlSignal(1h) != ControlSignal::kTerminate) continue;
  });
}

}  // namespace

void AddPlaygroundCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "playground", "Serve a page to walk, listen and speak among bots on the local cluster");
  const auto options = std::make_shared<PlaygroundOptions>();
  AddStateDirectoryOption(command, options->state_directory);
  command.add_option("--port", options->port, "TCP port on 127.0.0.1; a free one by default")
      ->transform(MakeDecimalValidator());
  command.add_option("--bots", options->bot_count, "Number of talking bots")
      ->transform(MakeDecimalValidator())
      ->check(CLI::Range(size_t{0}, kPlaygroundBotNames.size()))
      ->capture_default_str();
  SetAction(command, [options] { return RunPlayground(*options); });
}

}  // namespace localemix
