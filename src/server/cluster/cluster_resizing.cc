#include "server/cluster/cluster_resizing.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "net/socket_address.h"
#include "server/cluster/host_directories.h"
#include "server/process/files.h"

namespace localemix {
namespace {

SiteId FindOrAddSite(std::vector<std::string>& sites, const std::string& name) {
  auto site = std::find_if(sites.begin(), sites.end(), [&](const std::string& candidate) {
    return absl::EqualsIgnoreCase(candidate, name);
  });
  if (site == sites.end()) site = sites.insert(site, name);
  return static_cast<SiteId>(site - sites.begin());
}

std::set<uint16_t> GetUsedPorts(const ClusterLayout& layout, const Address& host) {
  std::set<uint16_t> ports;
  for (const ProcessLayout& process : layout.processes) {
    if (process.listen.ip != host.ip) continue;
    ports.insert({process.listen.port, process.http_listen.port, process.supervisor_listen.port});
  }
  return ports;
}

}  // namespace

ProcessLayout PlanAddedMixer(ClusterLayout& layout, NodeId node_id, const std::string& site_name,
                             const Address& host) {
  ClusterOptions& options = layout.options;
  std::set<uint16_t> used_ports = GetUsedPorts(layout, host);
  if (used_ports.empty()) options.hosts.push_back(FormatHost(host));
  uint16_t port = options.first_port != 0 ? options.first_port : layout.processes[0].listen.port;
  const auto allocate_port = [&] {
    while (!used_ports.insert(port).second) ++port;
    return Address{host.ip, port};
  };
  const Address listen = allocate_port();
  return layout.processes.emplace_back(
      ProcessLayout{.name = FormatProcessName(ProcessRole::kMixer, node_id),
                    .role = ProcessRole::kMixer,
                    .node_id = node_id,
                    .site = FindOrAddSite(options.sites, site_name),
                    .listen = listen,
                    .http_listen = allocate_port(),
                    .peer_address = listen,
                    .client_address = listen});
}

Result<> WriteAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer) {
  return WriteHttpsCertificate(layout)
      .and_then([&] { return WriteProcessSettings(layout, mixer); })
      .and_then([&] { return WriteHostDirectories(layout); })
      .and_then([&] { return WriteLayoutFile(layout); });
}

Result<> EraseMixer(ClusterLayout layout, const ProcessLayout& mixer) {
  std::erase_if(layout.processes,
                [&](const ProcessLayout& process) { return process.node_id == mixer.node_id; });
  return RemoveRecursively(GetHostDirectory(layout, mixer) / mixer.name)
      .and_then([&] { return RemoveRecursively(layout.directory / mixer.name); })
      .and_then([&] { return WriteHostDirectories(layout); })
      .and_then([&] { return WriteLayoutFile(layout); });
}

}  // namespace localemix
