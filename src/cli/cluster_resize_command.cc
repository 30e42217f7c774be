// The subcommands of `cluster` that change both the locale map and the state directory.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/cluster_command.h"
#include "cli/request_command.h"
#include "net/socket_address.h"
#include "server/cluster/cluster_resizing.h"
#include "server/cluster/host_directories.h"
#include "server/cluster/launcher.h"

namespace localemix {
namespace {

struct ResizeOptions {
  AdminOptions admin;
  std::string site;
  std::string host;
  std::string mixer_name;
};

Result<ClusterLayout> LoadDeployment(const std::filesystem::path& directory) {
  Result<ClusterLayout> layout = LoadCluster(directory);
  if (!layout || HasHostDirectories(*layout)) return layout;
  return MakeError("--state-directory " + directory.string() +
                   ": expected the directory that `localemix cluster init` created");
}

std::string FormatMemberPath(const ProcessLayout& mixer) {
  return fmt::format("/v1/members/{}", ToInteger(mixer.node_id));
}

// The map may have members that `admin member add` created, and `layout` has etcd's.
Result<NodeId> FindUnusedNodeId(const AdminOptions& admin, const ClusterLayout& layout) {
  return SendAdminRequest(admin, {HttpMethod::kGet, "/v1/map"}).map([&](const std::string& body) {
    uint32_t highest_id = ToInteger(layout.processes.back().node_id);
    const nlohmann::json map = nlohmann::json::parse(body);
    for (const nlohmann::json& member : map.at("members")) {
      highest_id = std::max(highest_id, member.at("id").get<uint32_t>());
    }
    return NodeId{highest_id + 1};
  });
}

Result<> RegisterMixer(const ResizeOptions& options, const ProcessLayout& mixer,
                       uint32_t capacity) {
  const nlohmann::json member = {{"role", "mixer"},
                                 {"site", options.site},
                                 {"peer_address", FormatAddress(mixer.peer_address)},
                                 {"client_address", FormatAddress(mixer.client_address)},
                                 {"capacity", capacity}};
  const AdminHttpRequest requests[] = {
      {HttpMethod::kPut, "/v1/sites/" + EncodeUrlComponent(options.site)},
      {HttpMethod::kPut, FormatMemberPath(mixer), member.dump()}};
  for (const AdminHttpRequest& request : requests) {
    if (auto body = SendAdminRequest(options.admin, request); !body) return MakeError(body.error());
  }
  return {};
}

void PrintAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer,
                     const AdminOptions& options) {
  const nlohmann::ordered_json fields = {
      {"name", mixer.name},
      {"listen", FormatAddress(mixer.listen)},
      {"http_listen", FormatAddress(mixer.http_listen)},
      {"host_directory", GetHostDirectory(layout, mixer)},
      {"unit", fmt::format("localemix-mixer@{}", ToInteger(mixer.node_id))}};
  PrintBody(options, fields.dump());
}

Result<> AddMixer(const ResizeOptions& options, ClusterLayout layout) {
  const Result<Address> host = ResolveHost(options.host, 0);
  if (!host) return MakeError("--host: " + host.error());
  const Result<NodeId> node_id = FindUnusedNodeId(options.admin, layout);
  if (!node_id) return MakeError(node_id.error());
  const ProcessLayout mixer = PlanAddedMixer(layout, *node_id, options.site, *host);
  return RegisterMixer(options, mixer, layout.options.capacity)
      .and_then([&] { return WriteAddedMixer(layout, mixer); })
      .map([&] { PrintAddedMixer(layout, mixer, options.admin); });
}

Result<> RemoveMixer(const ResizeOptions& options, const ClusterLayout& layout) {
  for (const ProcessLayout& mixer : layout.GetProcesses(ProcessRole::kMixer)) {
    if (mixer.name != options.mixer_name) continue;
    const ServerReadiness readiness = FetchReadiness(layout, mixer);
    if (readiness != ServerReadiness::kDown && readiness != ServerReadiness::kStarting &&
        readiness != ServerReadiness::kDraining) {
      return MakeError(mixer.name + " is serving: stop it first, which hands over its listeners");
    }
    return SendAdminRequest(options.admin, {HttpMethod::kDelete, FormatMemberPath(mixer)})
        .and_then([&](const std::string& /*body*/) { return EraseMixer(layout, mixer); })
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
      return LoadDeployment(options->admin.state_directory)
          .and_then(std::bind_front(action, *options));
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
  add_command("remove-mixer", "Remove a stopped mixer from such a cluster", RemoveMixer)
      ->add_option("name", options->mixer_name, "Such as mixer-3")
      ->required();
}

}  // namespace localemix
