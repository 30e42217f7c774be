#include "server/cluster/cluster_resizing.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "net/socket_address.h"
#include "server/cluster/host_directories.h"
#include "server/process/files.h"

namespace localemix {
namespace {

// Otherwise the names of removed sites would count toward kMaxSites.
void RemoveUnusedSites(ClusterLayout& layout) {
  std::vector<std::string>& sites = layout.options.sites;
  for (size_t index = sites.size(); index-- > 0;) {
    const auto site = static_cast<SiteId>(index);
    if (std::ranges::count(layout.processes, site, &ProcessLayout::site) > 0) continue;
    sites.erase(sites.begin() + ToInteger(site));
    for (ProcessLayout& process : layout.processes) {
      if (process.site > site) process.site = static_cast<SiteId>(ToInteger(process.site) - 1);
    }
  }
}

std::set<uint16_t> GetUsedPorts(const ClusterLayout& layout, const Address& host) {
  std::set<uint16_t> ports;
  for (const ProcessLayout& process : layout.processes) {
    if (process.listen.ip != host.ip) continue;
    ports.insert({process.listen.port, process.http_listen.port, process.supervisor_listen.port});
  }
  return ports;
}

bool HasProcess(const ClusterLayout& layout, NodeId node_id) {
  return std::ranges::count(layout.processes, node_id, &ProcessLayout::node_id) > 0;
}

// `map` may have members that `admin member add` created, and `layout` has etcd's.
Result<NodeId> ChooseNodeId(const ClusterLayout& layout, const MapMembers& map,
                            const std::string& site_name, const Address& peer_address) {
  NodeId highest_id = layout.processes.back().node_id;
  for (const Member& member : map.members) {
    highest_id = std::max(highest_id, member.id);
    if (member.peer_address != peer_address) continue;
    const std::string& member_site = map.site_names.at(member.site);
    // A failed attempt has registered it, unless a restore has undone its removal.
    if (member.role == MemberRole::kMixer && !HasProcess(layout, member.id) &&
        !map.removed_ids.contains(member.id) && absl::EqualsIgnoreCase(member_site, site_name)) {
      return member.id;
    }
    return MakeError(fmt::format(
        "{} belongs to member {} in site {}, which {} lacks; see `localemix admin member remove`",
        FormatAddress(peer_address), ToInteger(member.id), QuoteText(member_site),
        layout.GetLayoutFile().string()));
  }
  // A removed mixer that was cut off learns of its removal only if no member has its ID.
  for (uint32_t id = ToInteger(highest_id) + 1; id != 0; ++id) {
    if (!map.removed_ids.contains(NodeId{id})) return NodeId{id};
  }
  return MakeError(
      fmt::format("no unused node ID is above that of member {}", ToInteger(highest_id)));
}

}  // namespace

const ProcessLayout* FindAddedMixer(const ClusterLayout& layout, const std::string& site_name,
                                    const Address& host) {
  // The mixers of the topology precede the controllers.
  for (auto mixer = layout.processes.rbegin();
       mixer != layout.processes.rend() && mixer->role == ProcessRole::kMixer; ++mixer) {
    if (mixer->listen.ip == host.ip &&
        absl::EqualsIgnoreCase(layout.options.sites[ToInteger(mixer->site)], site_name))
      return &*mixer;
  }
  return nullptr;
}

Result<ProcessLayout> PlanAddedMixer(ClusterLayout& layout, const MapMembers& map,
                                     const std::string& site_name, const Address& host,
                                     const Address& client_host) {
  ClusterOptions& options = layout.options;
  const std::set<uint16_t> used_ports = GetUsedPorts(layout, host);
  if (used_ports.empty()) AddDistinctName(options.hosts, FormatHost(host));
  uint16_t port = options.first_port != 0 ? options.first_port : layout.processes[0].listen.port;
  // FormatScrapeTargets expects consecutive ports.
  while (used_ports.contains(port) || used_ports.contains(port + 1)) ++port;
  const Address listen{host.ip, port};
  const Result<NodeId> node_id = ChooseNodeId(layout, map, site_name, listen);
  if (!node_id) return MakeError(node_id.error());
  RemoveUnusedSites(layout);
  ProcessLayout mixer{.name = FormatProcessName(ProcessRole::kMixer, *node_id),
                      .role = ProcessRole::kMixer,
                      .node_id = *node_id,
                      .site = static_cast<SiteId>(AddDistinctName(options.sites, site_name)),
                      .listen = listen,
                      .http_listen = {host.ip, static_cast<uint16_t>(port + 1)},
                      .peer_address = listen,
                      .client_address = {client_host.ip, port}};
  layout.processes.insert(
      std::ranges::upper_bound(layout.processes, *node_id, {}, &ProcessLayout::node_id), mixer);
  return FormatLayoutFile(layout).map([&](const std::string& /*text*/) { return mixer; });
}

Result<> WriteAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer) {
  // A failed attempt may have left settings with other ports.
  return RemoveRecursively(GetHostDirectory(layout, mixer) / mixer.name)
      .and_then([&] { return WriteHttpsCertificate(layout); })
      .and_then([&] { return WriteProcessSettings(layout, mixer); })
      .and_then([&] { return WriteHostDirectories(layout); })
      .and_then([&] { return WriteLayoutFile(layout); });
}

Result<> EraseMixer(ClusterLayout layout, const ProcessLayout& mixer) {
  std::erase_if(layout.processes,
                [&](const ProcessLayout& process) { return process.node_id == mixer.node_id; });
  return RemoveRecursively(GetHostDirectory(layout, mixer) / mixer.name)
      .and_then([&] { return RemoveRecursively(layout.directory / mixer.name); })
      .and_then(
          [&] { return HasHostDirectories(layout) ? WriteHostDirectories(layout) : Result<>(); })
      .and_then([&] { return WriteLayoutFile(layout); });
}

}  // namespace localemix
