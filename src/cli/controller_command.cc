#include "cli/controller_command.h"

#include "server/controller_process.h"

namespace localemix {

void AddControllerCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("controller", "Run a controller: the locale map and the admin API");
  command.footer("SIGHUP reloads the keys.");
  const auto options = std::make_shared<ConfigOptions>();
  AddServerOptions(command, *options);
  AddOverrideOption(command, *options, "etcd_endpoints",
                    "Client addresses of etcd, as HOST:PORT,...");
  SetAction(command, [options] {
    return LoadControllerSettings(options->file, options->overrides).and_then(RunController);
  });
}

}  // namespace localemix
