#include "cli/keys_command.h"

#include <fmt/format.h>

#include "net/clock.h"
#include "server/cluster_supervisor.h"
#include "server/host_directories.h"
#include "server/secrets.h"

namespace localemix {
namespace {

struct RotateOptions {
  std::filesystem::path directory;
  int64_t activation_seconds = KeyRotation{}.activation_delay / 1s;
  int64_t overlap_seconds = KeyRotation{}.overlap / 1s;
};

Result<> RotateClusterKeys(const RotateOptions& options) {
  const Result<ClusterLayout> layout = LoadCluster(options.directory);
  if (!layout) return MakeError(layout.error());
  const std::filesystem::path secrets = layout->GetSecretsDirectory();
  const KeyRotation rotation{options.activation_seconds * 1s, options.overlap_seconds * 1s};
  if (auto result = RotateKeys(secrets, ReadWallClock(), rotation); !result) return result;
  fmt::print("The new keys sign in {} s, and the old keys expire {} s later.\n",
             options.activation_seconds, options.overlap_seconds);
  fmt::print("Give {} to the game's backend.\n", (secrets / kTokenKeysFile).string());
  if (HasHostDirectories(*layout)) {
    if (auto result = WriteHostDirectories(*layout); !result) return result;
  }
  if (HasHostDirectories(*layout) || layout->options.hosts.size() > 1) {
    fmt::print("Before they sign, copy {} and {} to every host, and reload its servers.\n",
               kTokenKeysFile, kPeerKeysFile);
  }
  if (!FindClusterSupervisor(layout->directory)) return {};
  for (const ProcessLayout& process : layout->processes) {
    const auto result = RequestProcessAction(*layout, process, ProcessAction::kReload);
    if (!result) return MakeError(result.error());
  }
  fmt::print("Told the servers of this machine to reload their keys.\n");
  return {};
}

}  // namespace

void AddKeysCommand(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Manage the cluster's keys")->require_subcommand(1);
  CLI::App& command = *keys.add_subcommand("rotate", "Replace the token key and the peer key");
  const auto options = std::make_shared<RotateOptions>();
  const CLI::Range valid_seconds(int64_t{1}, std::chrono::years{1} / 1s);
  AddStateDirectoryOption(command, options->directory);
  command.option_defaults()->always_capture_default();
  command
      .add_option("--activation-seconds", options->activation_seconds,
                  "Time until the new keys sign; every server needs them by then")
      ->check(valid_seconds);
  command
      .add_option("--overlap-seconds", options->overlap_seconds,
                  "Time from then until the old keys expire; at least a token's lifetime")
      ->check(valid_seconds);
  SetAction(command, [options] { return RotateClusterKeys(*options); });
}

}  // namespace localemix
