#include "cli/etcd_command.h"

#include "server/etcd/etcd_supervisor.h"

namespace localemix {

void AddEtcdCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("etcd", "Run an etcd member that catches up before it votes");
  const auto options = std::make_shared<ConfigOptions>();
  AddConfigOption(command, *options);
  AddOverrideOption(
      command, *options, "lost_members",
      "Members, as NAME,..., that are down and cannot return. Nothing waits for them");
  AddOverrideOption(command, *options, "min_recovery_disks",
                    "Recover if this many members have data (default: a majority). Changes that "
                    "only the other disks held are lost");
  SetAction(command, [options] {
    return LoadEtcdSettings(options->file, options->overrides).and_then(RunEtcdSupervisor);
  });
}

}  // namespace localemix
