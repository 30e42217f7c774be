// The subcommands of `cluster` that change both the locale map and the state directory.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/cluster_command.h"
#include "cli/request_command.h"
#include "controller/command_planner.h"
#include "net/clock.h"
#include "net/socket_address.h"
#include "server/admin/admin_json.h"
#include "server/cluster/cluster_resizing.h"
#include "server/cluster/cluster_supervisor.h"
#include "server/cluster/host_directories.h"
#include "server/cluster/launcher.h"
#include "server/config/key_rotation.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

// Longer than the leader takes to warm up, or to call a stopped mixer unreachable.
constexpr Duration kLastReportTimeout = 5s;

struct ResizeOptions {
  AdminOptions admin;
  std::string site;
  std::string host;
  std::string client_host;
  std::string mixer_name;
  bool adds_another = false;
};

tl::unexpected<std::string> MakeDirectoryError(const ClusterLayout& layout) {
  return MakeError("--state-directory " + layout.directory.string() +
                   ": expected the directory that `localemix cluster init` created");
}

std::string FormatMemberPath(const ProcessLayout& mixer) {
  return fmt::format("/v1/members/{}", ToInteger(mixer.node_id));
}

template <typename T>
bool ReportsSilentMixers(const Result<T>& result) {
  return !result && result.error().find(kNoMixerAnswerText) != std::string::npos;
}

// Controllers that no mixer has answered refuse linearizable reads, but accept changes of members.
Result<MapMembers> FetchMembersForResize(AdminClient& client) {
  Result<MapMembers> map = FetchMapMembers(client);
  return ReportsSilentMixers(map) ? FetchMapMembers(client, /*is_linearizable=*/false) : map;
}

Result<> RegisterMixer(AdminClient& client, const ClusterLayout& layout,
                       const ProcessLayout& mixer) {
  const std::string& site = layout.options.sites[ToInteger(mixer.site)];
  const nlohmann::json member = {
      {"role", "mixer"},
      {"site", site},
      {"peer_address", FormatAddress(mixer.peer_address)},
      {"client_address", FormatAddress(mixer.client_address)},
      {"capacity", layout.options.capacity},
      {"capacity_source", kCapacitySourceNames[ToInteger(layout.capacity_source)]}};
  return client.SendRequest(HttpMethod::kPut, "/v1/sites/" + EncodeUrlComponent(site))
      .and_then([&](const std::string& /*body*/) {
        return client.SendRequest(HttpMethod::kPut, FormatMemberPath(mixer) + "?create_only=true",
                                  member.dump());
      })
      .map([](const std::string& /*body*/) {});
}

void PrintAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer,
                     const AdminOptions& options, bool is_new) {
  const nlohmann::ordered_json fields = {
      {"name", mixer.name},
      {"is_new", is_new},
      {"listen", FormatAddress(mixer.listen)},
      {"client_address", FormatAddress(mixer.client_address)},
      {"http_listen", FormatAddress(mixer.http_listen)},
      {"host_directory", GetHostDirectory(layout, mixer)},
      {"unit", fmt::format("localemix-mixer@{}", ToInteger(mixer.node_id))}};
  PrintBody(options, fields.dump());
}

// Without --client-address, players reach the mixer where they reach the host's other mixers.
Result<Address> ResolveClientHost(const ResizeOptions& options, const ClusterLayout& layout,
                                  const Address& host) {
  if (!options.client_host.empty()) return ResolveHost(options.client_host, 0);
  for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
    if (mixer.listen.ip == host.ip) return mixer.client_address;
  }
  return host;
}

Result<> AddMixer(const ResizeOptions& options, ClusterLayout layout) {
  if (!HasHostDirectories(layout)) return MakeDirectoryError(layout);
  if (HasUnfinishedRotation(layout.GetSecretsDirectory())) {
    return MakeError(
        "repeat the unfinished `localemix keys rotate` first: the host would get keys that the "
        "others lack");
  }
  const Result<Address> host = ResolveHost(options.host, 0);
  if (!host) return MakeError("--host: " + host.error());
  const Result<Address> client_host = ResolveClientHost(options, layout, *host);
  if (!client_host) return MakeError("--client-address: " + client_host.error());
  if (auto result = CheckSiteName(options.site); !result) {
    return MakeError("--site: " + result.error());
  }
  Result<AdminClient> client = CreateAdminClient(options.admin);
  if (!client) return MakeError(client.error());
  const Result<MapMembers> map = FetchMembersForResize(*client);
  if (!map) return MakeError(map.error());
  if (const ProcessLayout* added = FindAddedMixer(layout, options.site, *host);
      added != nullptr && map->FindMember(added->node_id) != nullptr && !options.adds_another) {
    PrintAddedMixer(layout, *added, options.admin, /*is_new=*/false);
    return {};
  }
  const Result<ProcessLayout> mixer =
      PlanAddedMixer(layout, *map, options.site, *host, *client_host);
  if (!mixer) return MakeError(mixer.error());
  if (map->FindMember(mixer->node_id) == nullptr) {
    if (auto result = RegisterMixer(*client, layout, *mixer); !result) return result;
  }
  return WriteAddedMixer(layout, *mixer)
      .map([&] { PrintAddedMixer(layout, *mixer, options.admin, /*is_new=*/true); })
      .map_error([&](const std::string& error) {
        return fmt::format("{}. {} is in the map; repeat the command to write its files", error,
                           mixer->name);
      });
}

// Returns the leader's `health` of the mixer.
Result<std::string> FetchMixerHealth(AdminClient& client, const ProcessLayout& mixer) {
  return client.SendRequest(HttpMethod::kGet, "/v1/status").map([&](const std::string& body) {
    const nlohmann::json status = nlohmann::json::parse(body);
    if (status.value("is_warming_up", false)) return std::string("unknown");
    for (const nlohmann::json& entry : status.at("mixers")) {
      if (entry.at("id") == ToInteger(mixer.node_id)) return entry.at("health").get<std::string>();
    }
    return std::string("unreachable");
  });
}

Result<> CheckMixerIsStopped(AdminClient& client, const ClusterLayout& layout,
                             const ProcessLayout& mixer) {
  using enum ServerReadiness;
  const ServerReadiness readiness = FetchReadiness(layout, mixer);
  if (readiness == kStarting || readiness == kDraining || readiness == kNotMember) return {};
  if (readiness == kDown) {
    // Its HTTP port may be unreachable only from here.
    Result<std::string> health;
    const auto has_stopped = [&] {
      health = FetchMixerHealth(client, mixer);
      if (ReportsSilentMixers(health)) health = "unreachable";
      return !health || *health == "unreachable" || *health == "draining";
    };
    if (WaitUntil(has_stopped, kLastReportTimeout)) return health.map([](const std::string&) {});
  }
  return MakeError(mixer.name + " is serving: stop it first, which hands over its listeners");
}

Result<> DeregisterMixer(const AdminOptions& options, const ClusterLayout& layout,
                         const ProcessLayout& mixer) {
  Result<AdminClient> client = CreateAdminClient(options);
  if (!client) return MakeError(client.error());
  const Result<MapMembers> map = FetchMembersForResize(*client);
  if (!map) return MakeError(map.error());
  // A failed attempt, or `admin member remove`, has removed it already.
  if (map->FindMember(mixer.node_id) == nullptr) return {};
  return CheckMixerIsStopped(*client, layout, mixer)
      .and_then([&] { return client->SendRequest(HttpMethod::kDelete, FormatMemberPath(mixer)); })
      .map([](const std::string& /*body*/) {});
}

// Does nothing unless `cluster up` runs in the state directory itself.
Result<> StopLocalMixer(const ClusterLayout& layout, const ProcessLayout& mixer) {
  if (!FindClusterSupervisor(layout.directory)) return {};
  return RequestProcessAction(layout, mixer, ProcessAction::kStop).map([](const ProcessIds&) {});
}

Result<> RemoveMixer(const ResizeOptions& options, const ClusterLayout& layout) {
  // A host's directory is a copy, which lacks the key.
  if (!HasHostDirectories(layout) &&
      !std::filesystem::exists(layout.GetSecretsDirectory() / kCaKeyFile)) {
    return MakeDirectoryError(layout);
  }
  for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
    if (mixer.name != options.mixer_name) continue;
    return DeregisterMixer(options.admin, layout, mixer)
        .and_then([&] { return StopLocalMixer(layout, mixer); })
        .and_then([&] { return EraseMixer(layout, mixer); })
        .map([&] { fmt::print("Removed {}.\n", mixer.name); });
  }
  return MakeError(fmt::format("{} has no mixer named {}", layout.GetLayoutFile().string(),
                               QuoteText(options.mixer_name)));
}

}  // namespace

void AddClusterResizeCommands(CLI::App& cluster) {
  const auto options = std::make_shared<ResizeOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = cluster.add_subcommand(name, description);
    AddStateDirectoryOption(*command, options->admin.state_directory);
    SetAction(*command, [options, action] {
      return UpdateCluster(options->admin.state_directory, std::bind_front(action, *options));
    });
    return command;
  };
  CLI::App* add =
      add_command("add-mixer", "Add a mixer to a running cluster of several hosts", AddMixer);
  add->footer(
      "Then copy the content of host_directory into /var/lib/localemix, and start the unit.");
  AddJsonFlag(*add, options->admin.is_json);
  add->add_option("--site", options->site, "Name of its site, which may be new")->required();
  add->add_option("--host", options->host, "Address of its host, which may be new")->required();
  add->add_option("--client-address", options->client_host,
                  "Where players reach a host behind NAT; by default, as for its other mixers");
  add->add_flag("--another", options->adds_another,
                "Add one even if this command has added a mixer to that site and host before");
  add_command("remove-mixer", "Remove a stopped mixer from the map and the state directory",
              RemoveMixer)
      ->add_option("name", options->mixer_name, "Such as mixer-3")
      ->required();
}

}  // namespace localemix
