#include "cli/token_command.h"

#include <iostream>
#include <memory>

#include "cli/token_options.h"

namespace localemix {

void AddTokenCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("token", "Mint a connect token or sign an update, offline");
  command.footer(
      "Examples:\n"
      "  localemix token --player-id 7 --position 10,0,0 --max-speed 30\n"
      "  localemix token --player-id 7 --position 5000,0,0 --update");
  const auto options = std::make_shared<TokenOptions>();
  CLI::App& group = AddTokenOptions(command, *options);
  group.get_option("--player-id")->required();
  const CLI::Option* update =
      group.add_flag("--update,--teleport")
          ->description("Sign a new state for a connected player instead. It replaces every field")
          ->needs("--position")
          ->excludes("--lifetime", "--login-generation", "--bootstrap");
  SetAction(command, [options, update] {
    const Result<std::string> text = *update ? SignUpdateText(*options) : MintTokenText(*options);
    return text.map([](const std::string& line) { std::cout << line << '\n'; });
  });
}

}  // namespace localemix
