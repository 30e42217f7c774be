#include <exception>
#include <iostream>

#include "cli/admin_command.h"
#include "cli/cluster_command.h"
#include "cli/controller_command.h"
#include "cli/etcd_command.h"
#include "cli/keys_command.h"
#include "cli/mixer_command.h"
#include "cli/playground_command.h"
#include "cli/talk_command.h"
#include "cli/token_command.h"

namespace localemix {
namespace {

int RunProgram(int argument_count, char** arguments) {
  CLI::App app("Proximity voice for open worlds: one positional mix for each listener.",
               "localemix");
  app.set_version_flag("--version", LOCALEMIX_VERSION);
  app.require_subcommand(1);
  AddClusterCommand(app);
  AddPlaygroundCommand(app);
  AddTokenCommand(app);
  AddTalkCommand(app);
  AddAdminCommand(app);
  AddExplainCommand(app);
  AddKeysCommand(app);
  AddMixerCommand(app);
  AddControllerCommand(app);
  AddEtcdCommand(app);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace localemix

int main(int argc, char** argv) {
  try {
    return localemix::RunProgram(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "localemix: " << error.what() << '\n';
    return 1;
  }
}
