#include "cli/etcd_command.h"

#include "server/etcd/etcd_supervisor.h"

namespace localemix {

void AddEtcdCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("etcd", "Run an etcd member that catches up before it votes");
  const auto options = std::make_shared<ConfigOptions>();
  AddConfigOption(command, *options);
  AddOverrideOption(command, *options, "lost_members",
                    "Members, as NAME,..., that are down and cannot return. Nothing waits for them "
                    "until they answer again");
  AddOverrideOption(
      command, *options, "min_recovery_disks",
      "Recover once if this many members have data (default: a majority). Changes that "
      "only the other disks held are lost");
  SetAction(command, [options] {
    PermissionSources sources;
    if (!options->overrides.contains("min_recovery_disks")) {
      sources.min_recovery_disks_marker = options->file.parent_path() / "min_recovery_disks.used";
    }
    std::error_code error;  // LoadEtcdSettings reports it.
    if (!options->overrides.contains("lost_members")) {
      sources.lost_members_time = std::filesystem::last_write_time(options->file, error);
    }
    return LoadEtcdSettings(options->file, options->overrides)
        .and_then(
            [&](const EtcdSettings& settings) { return RunEtcdSupervisor(settings, sources); });
  });
}

}  // namespace localemix
