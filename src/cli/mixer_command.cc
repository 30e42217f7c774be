#include "cli/mixer_command.h"

#include "server/mixer_process.h"

namespace localemix {

void AddMixerCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("mixer", "Run a mixing server");
  command.footer("SIGHUP reloads the keys. SIGTERM hands every listener over, then exits.");
  const auto options = std::make_shared<ConfigOptions>();
  AddServerOptions(command, *options);
  AddOverrideOption(command, *options, "data_directory", "Directory of the epoch file");
  AddOverrideOption(command, *options, "threads", "Worker threads; 0 is one for each core");
  AddOverrideOption(command, *options, "xdp_interface", "Interface on which to send with AF_XDP");
  AddEngineOptions(command, *options);
  SetAction(command, [options] {
    return LoadMixerSettings(options->file, options->overrides).and_then(RunMixer);
  });
}

}  // namespace localemix
