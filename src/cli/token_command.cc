#include "cli/token_command.h"

#include <iostream>
#include <memory>

#include "cli/token_options.h"

namespace localemix {
namespace {

struct CommandOptions {
  TokenOptions token;
  bool is_update = false;
  bool is_role = false;
  uint32_t teleport_id = 0;
  std::string teleported_token;
};

Result<std::string> MakeText(const CommandOptions& options, bool has_position) {
  if (!options.is_update) return MintTokenText(options.token);
  if (options.is_role) return SignRoleText(options.token);
  if (!has_position) return MakeError("--update requires --position, or --role");
  return options.teleport_id != 0
             ? SignTeleportText(options.token, options.teleported_token, options.teleport_id)
             : SignUpdateText(options.token);
}

}  // namespace

void AddTokenCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("token", "Mint a connect token or sign an update, offline");
  command.footer(
      "Examples:\n"
      "  localemix token --player-id 7 --position 10,0,0 --max-speed 30\n"
      "  localemix token --player-id 7 --update --teleport-id 1 --token TOKEN --position 5000,0,0\n"
      "  localemix token --player-id 7 --update --role --muted\n"
      "  localemix token --player-id 7 --update --role --speak-mask 2 --hear-mask 3");
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& group = AddTokenOptions(command, options->token);
  group.get_option("--player-id")->required();
  group.add_flag("--update,--teleport", options->is_update)
      ->description("Sign an update instead. By itself, it replaces every field")
      ->excludes("--lifetime", "--login-generation", "--bootstrap");
  CLI::Option* token_option =
      group.add_option("--token", options->teleported_token, "The token of --teleport-id")
          ->type_name("TOKEN");
  group.add_option("--teleport-id", options->teleport_id)
      ->description("Sign only the position and the instance, as the token's teleport N, from 1")
      ->type_name("N")
      ->transform(MakeDecimalValidator())
      ->check(CLI::Range(1U, UINT32_MAX))
      ->needs("--update", "--position", "--token")
      ->excludes("--max-speed", "--performer", "--muted", "--block", "--recorded", "--speak-mask",
                 "--hear-mask", "--reference-distance", "--max-ear-offset", "--channel");
  token_option->needs("--teleport-id");
  group.add_flag("--role", options->is_role)
      ->description("Sign everything but the position and the instance")
      ->needs("--update")
      ->excludes("--position", "--instance", "--teleport-id");
  SetAction(command, [options, position = group.get_option("--position")] {
    const Result<std::string> text = MakeText(*options, position->count() > 0);
    return text.map([](const std::string& line) { std::cout << line << '\n'; });
  });
}

}  // namespace localemix
