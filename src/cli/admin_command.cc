#include "cli/admin_command.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/request_command.h"
#include "map/map_backup.h"
#include "server/admin/admin_api.h"
#include "server/process/files.h"

namespace localemix {
namespace {

using enum HttpMethod;

constexpr char kLinearizableDescription[] =
    "true (the default), or false to read a controller's copy, which needs no quorum";

void AddQueryCommands(CLI::App& admin) {
  AddRequestCommand(admin, "status", "Show the leader, the solver and each mixer's load", kGet,
                    "/v1/status");
  AddRequestCommand(admin, "map", "Show the epoch, settings, sites and members", kGet, "/v1/map")
      .AddQueryOption("linearizable", kLinearizableDescription);
  AddRequestCommand(admin, "delays",
                    "Show the missed pairs that clients measure, and estimates by city pair", kGet,
                    "/v1/delays");
  AddRequestCommand(admin, "capacity", "Show each site's headroom and recommended mixers", kGet,
                    "/v1/capacity");
  AddRequestCommand(admin, "failovers", "List the last hour's failovers by the site that failed",
                    kGet, "/v1/failovers");
  AddRequestCommand(admin, "player", "Show a player's mixer, and its last hour by the minute", kGet,
                    "/v1/players/{player_id}", FormatPlayerHistory)
      .AddPathArgument("player_id", "Player ID");
  AddRequestCommand(admin, "sanctions", "List muted, banned and kicked players", kGet,
                    "/v1/sanctions")
      .AddQueryOption("linearizable", kLinearizableDescription)
      .AddQueryOption("first", "Lowest player ID to list")
      .AddQueryOption("limit", "Number of players to list; 1000 by default");
}

void AddMemberCommands(CLI::App& admin) {
  CLI::App& member =
      *admin.add_subcommand("member", "Add, drain and remove mixers and controllers");
  member.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, HttpMethod method,
                               const char* path) {
    return AddRequestCommand(member, name, description, method, path)
        .AddPathArgument("id", "Node ID, such as 3 for mixer-3");
  };
  add_command("add", "Add a member, or change its addresses or capacity", kPut, "/v1/members/{id}")
      .SetField("role", "mixer")
      .AddField("--role", "mixer (the default) or controller")
      .AddRequiredField("--site", "Name of its site")
      .AddRequiredField("--peer-address", "IP:PORT where servers reach it")
      .AddField("--client-address", "IP:PORT where clients reach a mixer")
      .AddField<std::vector<std::string>>("--extra-client-addresses",
                                          "Further ones, such as [IPV6]:PORT")
      .AddField<uint32_t>("--capacity", "Listeners that a mixer can serve")
      .AddField("--capacity-source",
                "operator, or default to let the capacity follow each release's default");
  add_command("drain", "Hand a mixer's listeners over to others", kPut, "/v1/members/{id}/state")
      .SetField("state", "draining");
  add_command("activate", "End a drain", kPut, "/v1/members/{id}/state")
      .SetField("state", "active");
  add_command("remove", "Remove a member; drain a mixer first", kDelete, "/v1/members/{id}");
}

void AddSiteCommands(CLI::App& admin) {
  CLI::App& site = *admin.add_subcommand("site", "Add, drain and remove sites");
  site.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, HttpMethod method,
                               const char* path) {
    return AddRequestCommand(site, name, description, method, path)
        .AddPathArgument("name", "Site name");
  };
  add_command("add", "Add a site without members", kPut, "/v1/sites/{name}");
  add_command("drain", "Drain every mixer of a site", kPut, "/v1/sites/{name}/state")
      .SetField("state", "draining");
  add_command("activate", "End a drain", kPut, "/v1/sites/{name}/state")
      .SetField("state", "active");
  add_command("remove", "Remove a site that has no members", kDelete, "/v1/sites/{name}");
}

void AddSettingCommands(CLI::App& admin) {
  AddRequestCommand(admin, "set-policy", "Change the placement policy", kPut, "/v1/policy")
      .AddField("policy", "deadline, min-sum, nearest, nearest-routed or central");
  AddRequestCommand(admin, "set-world", "Change how far and how loudly voices carry", kPut,
                    "/v1/world")
      .AddField<double>("--hearing-range", "Hearing range, in metres")
      .AddField<double>("--reference-distance", "Scale of the attenuation curve, in metres")
      .AddField("--curve", "inverse, linear or exponential");
}

Result<> WriteBackupFile(const std::filesystem::path& file, const std::string& backup) {
  // The lock keeps a concurrent command from replacing the file after the check.
  const std::filesystem::path directory = std::filesystem::absolute(file).parent_path();
  const Result<FileDescriptor> lock =
      CreateDirectories(directory).and_then([&] { return WaitForDirectoryLock(directory); });
  if (!lock) return MakeError(lock.error());
  const Result<std::string> old_file =
      std::filesystem::exists(file) ? ReadFile(file, 4 * kMaxBackupSize) : "";
  if (!old_file) return MakeError(old_file.error());
  if (auto result = CheckBackupReplacement(ToByteView(*old_file), ToByteView(backup)); !result) {
    return MakeError(fmt::format("refusing to overwrite {}: {}", file.string(), result.error()));
  }
  return WriteFileAtomically(file, backup);
}

// An isolated controller knows neither that its copy is old, nor that etcd has lost data.
Result<std::string> FetchNewestBackup(const AdminOptions& options, const std::string& path) {
  Result<AdminClient> client = CreateAdminClient(options);
  if (!client) return MakeError(client.error());
  // Its retries give the controllers time to fetch the newest map.
  Result<std::string> first_backup = client->SendRequest(kGet, path);
  if (!first_backup) return first_backup;
  std::vector<Result<std::string>> results = client->QueryEachController(path);
  results.push_back(std::move(first_backup));
  std::map<Epoch, std::string> backups;
  for (Result<std::string>& backup : results) {
    if (backup) {
      const Result<Epoch> epoch = ReadBackupEpoch(ToByteView(*backup));
      if (!epoch) return MakeError(epoch.error());
      backups.emplace(*epoch, std::move(*backup));
    } else if (backup.error().find(kAllowIncompleteText) != std::string::npos) {
      return backup;
    }
  }
  return std::move(backups.rbegin()->second);
}

Result<> SaveBackup(const AdminOptions& options, const std::filesystem::path& file,
                    bool is_linearizable, bool allows_incomplete, bool is_conflicting) {
  const std::string path = fmt::format("/v1/backup?linearizable={}{}{}", is_linearizable,
                                       allows_incomplete ? "&allow_incomplete=true" : "",
                                       is_conflicting ? "&conflicting=true" : "");
  const Result<std::string> backup =
      is_linearizable ? SendAdminRequest(options, {kGet, path}) : FetchNewestBackup(options, path);
  if (!backup) return MakeError(backup.error());
  const Result<std::filesystem::path> target = ResolveOutputFile(file);
  if (!target) return MakeError(target.error());
  if (Result<> result = WriteBackupFile(*target, *backup); !result) return result;
  PrintBody(options, nlohmann::json{{"file", file}, {"size", backup->size()}}.dump());
  return {};
}

Result<> RestoreBackup(const AdminOptions& options, const std::filesystem::path& file,
                       bool are_mixers_gone) {
  const std::string path = are_mixers_gone ? "/v1/restore?mixers_gone=true" : "/v1/restore";
  return ReadFile(file, kMaxBackupSize).and_then([&](const std::string& backup) {
    return PrintResponse(options, {kPost, path, backup}).map_error([&](const std::string& error) {
      return file.string() + ": " + error;
    });
  });
}

void AddBackupCommands(CLI::App& admin) {
  const auto file = std::make_shared<std::filesystem::path>();
  const auto is_linearizable = std::make_shared<bool>(true);
  const auto allows_incomplete = std::make_shared<bool>(false);
  CLI::App& backup =
      *admin.add_subcommand("backup", "Save the sites, members, settings and sanctions");
  backup.add_option("file", *file, "File to write")->required();
  backup.add_option("--linearizable", *is_linearizable, kLinearizableDescription);
  backup.add_flag("--allow-incomplete", *allows_incomplete,
                  "After etcd has lost data, save even a copy that lacks committed epochs");
  const auto is_conflicting = std::make_shared<bool>(false);
  backup.add_flag("--conflicting", *is_conflicting,
                  "Save the map of a server whose history conflicts with etcd's");
  SetAction(backup, [options = AddAdminOptions(backup), file, is_linearizable, allows_incomplete,
                     is_conflicting] {
    return SaveBackup(*options, *file, *is_linearizable && !*is_conflicting, *allows_incomplete,
                      *is_conflicting);
  });

  CLI::App& restore = *admin.add_subcommand("restore", "Replace the map with a backup");
  restore.add_option("file", *file, "File to read")->required();
  const auto are_mixers_gone = std::make_shared<bool>(false);
  restore.add_flag("--mixers-gone", *are_mixers_gone,
                   "Restore into an empty etcd although no mixer answers");
  SetAction(restore, [options = AddAdminOptions(restore), file, are_mixers_gone] {
    return RestoreBackup(*options, *file, *are_mixers_gone);
  });
}

Result<> PrintDashboardUrls(const AdminOptions& options) {
  const Result<std::vector<Address>> controllers = ResolveControllers(options);
  if (!controllers) return MakeError(controllers.error());
  const Result<std::string> token = ResolveAdminToken(options);
  if (!token) return MakeError(token.error());
  // The page offers these when its own controller stops answering.
  std::vector<std::string> hosts;
  for (const Address& address : *controllers)
    hosts.push_back(EncodeUrlComponent(FormatAddress(address)));
  std::vector<std::string> urls;
  for (const Address& address : *controllers) {
    // A browser never sends the fragment to the server.
    urls.push_back(fmt::format("{}/?controllers={}#token={}", FormatHttpOrigin(address),
                               fmt::join(hosts, ","), EncodeUrlComponent(*token)));
  }
  fmt::print("{}\n", options.is_json ? nlohmann::json{{"urls", urls}}.dump(2)
                                     : fmt::to_string(fmt::join(urls, "\n")));
  return {};
}

}  // namespace

void AddAdminCommand(CLI::App& app) {
  CLI::App& admin = *app.add_subcommand("admin", "Inspect, change and moderate a running cluster");
  admin.require_subcommand(1);
  AddQueryCommands(admin);
  CLI::App& dashboard =
      *admin.add_subcommand("dashboard", "Print each controller's dashboard URL, with the token");
  SetAction(dashboard,
            [options = AddAdminOptions(dashboard)] { return PrintDashboardUrls(*options); });
  AddModerationCommands(admin);
  AddRecordingCommand(admin);
  AddMemberCommands(admin);
  AddSiteCommands(admin);
  AddSettingCommands(admin);
  AddBackupCommands(admin);
}

void AddExplainCommand(CLI::App& app) {
  AddRequestCommand(app, "explain", "Show a pair's route, its delay by stage, and its best route",
                    kGet, "/v1/explain?speaker={speaker}&listener={listener}", FormatExplanation)
      .AddPathArgument("speaker", "Player ID of the speaker")
      .AddPathArgument("listener", "Player ID of the listener");
}

}  // namespace localemix
