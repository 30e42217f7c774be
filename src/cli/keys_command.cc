#include "cli/keys_command.h"

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "map/enum_names.h"
#include "net/clock.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/host_directories.h"
#include "server/config/key_rotation.h"
#include "server/config/secrets.h"
#include "server/http/http_server.h"

namespace localemix {
namespace {

struct RotateOptions {
  std::filesystem::path directory;
  int64_t activation_seconds = KeyRotation{}.activation_delay / 1s;
  int64_t overlap_seconds = KeyRotation{}.overlap / 1s;
  bool is_json = false;
};

// Does nothing unless `cluster up` runs servers on this machine.
Result<> ReloadLocalServers(const ClusterLayout& layout) {
  if (!FindClusterSupervisor(layout.directory)) return {};
  for (const ProcessLayout& process : layout.processes) {
    const auto result = RequestProcessAction(layout, process, ProcessAction::kReload);
    if (!result) {
      return MakeError("the keys are rotated, but need `localemix cluster reload all`: " +
                       result.error());
    }
  }
  return {};
}

void PrintRotation(const RotateOptions& options, const ClusterLayout& layout, UnixTime now) {
  const std::string token_keys_file = layout.GetSecretsDirectory() / kTokenKeysFile;
  if (options.is_json) {
    const int64_t signs_from = now.time_since_epoch() / 1s + options.activation_seconds;
    const nlohmann::json fields = {{"new_keys_sign_from", signs_from},
                                   {"old_keys_expire_at", signs_from + options.overlap_seconds},
                                   {"token_keys_file", token_keys_file}};
    return fmt::print("{}\n", fields.dump(2));
  }
  fmt::print("The new keys sign in {} s, and the old keys expire {} s later.\n",
             options.activation_seconds, options.overlap_seconds);
  fmt::print("Give {} to the game's backend.\n", token_keys_file);
  if (HasHostDirectories(layout) || layout.options.hosts.size() > 1) {
    fmt::print("Before they sign, copy {} and {} to every host, and reload its servers.\n",
               kTokenKeysFile, kPeerKeysFile);
  }
}

Result<> RotateClusterKeys(const RotateOptions& options, const ClusterLayout& layout) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed pipe must roll the rotation back, like a full disk.
  const UnixTime now = ReadWallClock();
  const KeyRotation rotation{options.activation_seconds * 1s, options.overlap_seconds * 1s};
  const auto update_copies = [&] {
    return HasHostDirectories(layout) ? WriteHostDirectories(layout) : Result<>();
  };
  const auto report_rotation = [&] {
    PrintRotation(options, layout, now);
    return FlushStandardOutput();
  };
  return RotateKeys(layout.GetSecretsDirectory(), now, rotation, update_copies, report_rotation)
      .and_then([&] { return ReloadLocalServers(layout); });
}

Result<> PrintBearerToken(const std::filesystem::path& directory, const std::string& role) {
  const Result<HttpAccess> access = ParseEnumName<HttpAccess>("role", kHttpRoleNames, role);
  if (!access) return MakeError(access.error());
  const Result<ClusterLayout> layout = LoadCluster(directory);
  if (!layout) return MakeError(layout.error());
  return LoadAdminToken(layout->GetSecretsDirectory() / kAdminTokenFile)
      .map(
          [&](const std::string& token) { fmt::print("{}\n", DeriveBearerToken(token, *access)); });
}

void AddBearerTokenCommand(CLI::App& keys) {
  CLI::App& command =
      *keys.add_subcommand("bearer-token", "Print a token for a part of the HTTP API");
  const auto directory = std::make_shared<std::filesystem::path>();
  const auto role = std::make_shared<std::string>();
  AddStateDirectoryOption(command, *directory);
  command
      .add_option("role", *role,
                  "monitoring, for Prometheus, or moderation, for the game's backend")
      ->required();
  SetAction(command, [directory, role] { return PrintBearerToken(*directory, *role); });
}

}  // namespace

void AddKeysCommand(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Manage the cluster's keys")->require_subcommand(1);
  AddBearerTokenCommand(keys);
  CLI::App& command = *keys.add_subcommand("rotate", "Replace the token key and the peer key");
  const auto options = std::make_shared<RotateOptions>();
  const CLI::Range valid_seconds(int64_t{1}, std::chrono::years{1} / 1s);
  AddStateDirectoryOption(command, options->directory);
  AddJsonFlag(command, options->is_json);
  command.option_defaults()->always_capture_default();
  command
      .add_option("--activation-seconds", options->activation_seconds,
                  "Time until the new keys sign; every server needs them by then")
      ->transform(MakeDecimalValidator())
      ->check(valid_seconds);
  command
      .add_option("--overlap-seconds", options->overlap_seconds,
                  "Time from then until the old keys expire; at least a token's lifetime")
      ->transform(MakeDecimalValidator())
      ->check(valid_seconds);
  SetAction(command, [options] {
    return UpdateCluster(options->directory, std::bind_front(RotateClusterKeys, *options));
  });
}

}  // namespace localemix
