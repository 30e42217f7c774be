#include "cli/keys_command.h"

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "map/enum_names.h"
#include "net/clock.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/host_directories.h"
#include "server/cluster/key_distribution.h"
#include "server/config/key_rotation.h"
#include "server/config/secrets.h"
#include "server/http/http_server.h"

namespace localemix {
namespace {

constexpr Duration kReloadTimeout = 10s;

struct RotateOptions {
  std::filesystem::path directory;
  int64_t activation_seconds = KeyRotation{}.activation_delay / 1s;
  int64_t overlap_seconds = KeyRotation{}.overlap / 1s;
  bool allows_unreachable = false;
  bool is_json = false;
};

// Does nothing unless `cluster up` runs servers on this machine.
Result<> ReloadLocalServers(const ClusterLayout& layout) {
  if (!FindClusterSupervisor(layout.directory)) return {};
  for (const ProcessLayout& process : layout.processes) {
    const auto result = RequestProcessAction(layout, process, ProcessAction::kReload);
    if (!result) {
      return MakeError("the key files are changed, but need `localemix cluster reload all`: " +
                       result.error());
    }
  }
  return {};
}

// True if a server that starts later reads the state directory's own key files.
bool HasSharedKeyFiles(const ClusterLayout& layout) {
  return !HasHostDirectories(layout) && layout.options.hosts.size() == 1;
}

Result<> CheckKeyDistribution(const RotateOptions& options, const ClusterLayout& layout) {
  const Result<KeyDistribution> distribution = FetchKeyDistribution(layout);
  if (!distribution) return MakeError(distribution.error());
  if (!distribution->outdated_servers.empty()) {
    return MakeError(fmt::format(
        "the new keys are not loaded by {}. Copy {} and {} to their hosts, reload them, and run "
        "`localemix keys activate`",
        fmt::join(distribution->outdated_servers, ", "), kTokenKeysFile, kPeerKeysFile));
  }
  if (distribution->unreachable_servers.empty() || options.allows_unreachable ||
      HasSharedKeyFiles(layout))
    return {};
  return MakeError(fmt::format(
      "no answer from {}. If they are stopped, and their hosts get the new keys before they start, "
      "run `localemix keys activate --allow-unreachable`",
      fmt::join(distribution->unreachable_servers, ", ")));
}

// `signs_from` is empty while the keys are pending.
Result<> PrintRotation(const RotateOptions& options, const ClusterLayout& layout,
                       std::optional<int64_t> signs_from) {
  using Json = nlohmann::json;
  const std::string token_keys_file = layout.GetSecretsDirectory() / kTokenKeysFile;
  if (options.is_json) {
    const Json fields = {
        {"is_pending", !signs_from},
        {"new_keys_sign_from", signs_from ? Json(*signs_from) : Json()},
        {"old_keys_expire_at", signs_from ? Json(*signs_from + options.overlap_seconds) : Json()},
        {"token_keys_file", token_keys_file}};
    fmt::print("{}\n", fields.dump(2));
  } else if (!signs_from) {
    fmt::print(
        "The new keys are pending, and do not sign yet.\nCopy {} and {} to every host, reload its "
        "servers, and run `localemix keys activate`.\n",
        kTokenKeysFile, kPeerKeysFile);
  } else {
    fmt::print("The new keys sign in {} s, and the old keys expire {} s later.\n",
               options.activation_seconds, options.overlap_seconds);
    fmt::print("Give {} to the game's backend.\n", token_keys_file);
    if (!HasSharedKeyFiles(layout)) {
      fmt::print(
          "Before they expire, copy {} and {} to every host again, and reload its servers.\n",
          kTokenKeysFile, kPeerKeysFile);
    }
  }
  return FlushStandardOutput();
}

Result<> UpdateHostCopies(const ClusterLayout& layout) {
  return HasHostDirectories(layout) ? WriteHostDirectories(layout) : Result<>();
}

Result<> ActivateDistributedKeys(const RotateOptions& options, const ClusterLayout& layout) {
  const UnixTime now = ReadWallClock();
  const int64_t signs_from = now.time_since_epoch() / 1s + options.activation_seconds;
  return ActivatePendingKeys(layout.GetSecretsDirectory(), now,
                             {options.activation_seconds * 1s, options.overlap_seconds * 1s},
                             {[&] { return UpdateHostCopies(layout); },
                              [&] { return PrintRotation(options, layout, signs_from); }})
      .and_then([&] { return ReloadLocalServers(layout); });
}

Result<> ActivateClusterKeys(const RotateOptions& options, const ClusterLayout& layout) {
  const Result<bool> has_pending_keys = HasPendingKeys(layout.GetSecretsDirectory());
  if (!has_pending_keys) return MakeError(has_pending_keys.error());
  if (!*has_pending_keys) return MakeError("no key is pending: run `localemix keys rotate` first");
  return CheckKeyDistribution(options, layout).and_then([&] {
    return ActivateDistributedKeys(options, layout);
  });
}

// Also activates the keys if this machine can give them to every server.
Result<> RotateClusterKeys(const RotateOptions& options, const ClusterLayout& layout) {
  const std::filesystem::path directory = layout.GetSecretsDirectory();
  const bool is_supervised = FindClusterSupervisor(layout.directory).has_value();
  if (!is_supervised && !HasSharedKeyFiles(layout)) {
    return AddPendingKeys(directory, ReadWallClock(),
                          {[&] { return UpdateHostCopies(layout); },
                           [&] { return PrintRotation(options, layout, std::nullopt); }});
  }
  Result<> result =
      AddPendingKeys(directory, ReadWallClock(), {[&] { return UpdateHostCopies(layout); }})
          .and_then([&] { return ReloadLocalServers(layout); });
  if (!result) return result;
  WaitUntil([&] { return (result = CheckKeyDistribution(options, layout)).has_value(); },
            is_supervised ? kReloadTimeout : 0s);
  return result.and_then([&] { return ActivateDistributedKeys(options, layout); });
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
                  "monitoring (Prometheus), moderation (the game's backend) or support (read-only)")
      ->required();
  SetAction(command, [directory, role] { return PrintBearerToken(*directory, *role); });
}

// Returns the options.
RotateOptions& AddRotationOptions(CLI::App& command,
                                  Result<> (*action)(const RotateOptions&, const ClusterLayout&)) {
  const auto options = std::make_shared<RotateOptions>();
  const CLI::Range valid_seconds(int64_t{1}, std::chrono::years{1} / 1s);
  AddStateDirectoryOption(command, options->directory);
  AddJsonFlag(command, options->is_json);
  command.option_defaults()->always_capture_default();
  command
      .add_option("--activation-seconds", options->activation_seconds,
                  "Time from the activation until the new keys sign")
      ->transform(MakeDecimalValidator())
      ->check(valid_seconds);
  command
      .add_option("--overlap-seconds", options->overlap_seconds,
                  "Time from then until the old keys expire; at least a token's lifetime")
      ->transform(MakeDecimalValidator())
      ->check(valid_seconds);
  SetAction(command, [options, action] {
    std::signal(SIGPIPE, SIG_IGN);  // A closed pipe must roll the change back, like a full disk.
    return UpdateCluster(options->directory, std::bind_front(action, *options));
  });
  return *options;
}

}  // namespace

void AddKeysCommand(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Manage the cluster's keys")->require_subcommand(1);
  AddBearerTokenCommand(keys);
  AddRotationOptions(*keys.add_subcommand(
                         "rotate", "Add a token key and a peer key; on one machine, activate them"),
                     RotateClusterKeys);
  CLI::App& activate =
      *keys.add_subcommand("activate", "Let the new keys sign, if every server has loaded them");
  activate.add_flag("--allow-unreachable",
                    AddRotationOptions(activate, ActivateClusterKeys).allows_unreachable,
                    "Skip servers that do not answer; their hosts need the keys before they start");
}

}  // namespace localemix
