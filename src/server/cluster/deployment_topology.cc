#include "server/cluster/deployment_topology.h"

#include <fmt/format.h>

#include <map>

#include "base/text.h"
#include "controller/command_planner.h"
#include "net/socket_address.h"

namespace localemix {
namespace {

constexpr uint32_t kMaxMixersPerHost = 256;

void VisitHostKeys(ConfigVisitor& table, HostOptions& host) {
  table.VisitName(RequireKey("address"), host.address);
  table.VisitName(RequireKey("site"), host.site);
  if (const Result<> result = CheckSiteName(host.site); !result)
    table.CheckValue("site", false, result.error());
  table.VisitName(AllowKey("client_address"), host.client_address);
  table.VisitInteger(AllowKey("mixers"), host.mixer_count, 1, kMaxMixersPerHost);
  table.VisitInteger(AllowKey("threads"), host.thread_count, 0, kMaxMixerThreads);
}

void VisitDeploymentKeys(ConfigVisitor& visitor, ClusterOptions& options) {
  visitor.VisitTables(AllowKey("host"), options.host_tables, VisitHostKeys);
  if (options.host_tables.empty()) return VisitTopologyKeys(visitor, options);

  std::vector<std::string> host_sites;
  for (const HostOptions& host : options.host_tables) AddDistinctName(host_sites, host.site);
  options.sites = host_sites;
  VisitTopologyKeys(visitor, options);
  std::vector<std::string> all_sites = host_sites;
  for (const std::string& site : options.sites) AddDistinctName(all_sites, site);
  visitor.CheckValue(
      "sites", all_sites.size() == host_sites.size() && options.sites.size() == host_sites.size(),
      fmt::format("expected the sites of the [[host]] tables: {}", fmt::join(host_sites, ", ")));
  for (const char* name : {"hosts", "mixers_per_site"}) {
    visitor.CheckValue(name, false, "it conflicts with the [[host]] tables");
  }
  options.hosts.clear();
  for (const HostOptions& host : options.host_tables) options.hosts.push_back(host.address);
}

Result<> CheckHostList(const ClusterOptions& options) {
  const size_t host_count = options.hosts.size();
  if (host_count > options.sites.size() && options.sites.size() > 1) {
    return MakeError(fmt::format(
        "hosts: the {} hosts could belong to the {} sites in several orders. Replace `hosts` with "
        "a [[host]] table for each, with its `address` and `site`",
        host_count, options.sites.size()));
  }
  if (host_count > options.sites.size() * options.mixers_per_site) {
    return MakeError(
        fmt::format("hosts: mixers_per_site = {} would leave {} of the {} hosts unused",
                    options.mixers_per_site, host_count - options.mixers_per_site, host_count));
  }
  if (options.threads_per_mixer == 0 && options.capacity == 0) {
    return MakeError("set threads_per_mixer or capacity; the hosts' core counts are unknown here");
  }
  return {};
}

}  // namespace

Result<ClusterOptions> LoadDeploymentTopology(const std::filesystem::path& file,
                                              ClusterOptions options) {
  const auto schema = [&](ConfigVisitor& visitor) { VisitDeploymentKeys(visitor, options); };
  if (const Result<> result = ReadConfigFile(file, {}, schema); !result)
    return MakeError(result.error());
  if (!options.host_tables.empty()) return options;
  return CheckHostList(options)
      .map([&] { return options; })
      .map_error([&](const std::string& error) { return file.string() + ": " + error; });
}

std::string DescribeHosts(const ClusterLayout& layout) {
  struct Host {
    std::vector<std::string> sites;
    std::vector<std::string> processes;
    size_t etcd_count = 0;
  };
  std::map<Address, Host> hosts;
  for (const ProcessLayout& process : layout.processes) {
    Host& host = hosts[{.ip = process.listen.ip}];
    AddDistinctName(host.sites, layout.options.sites[ToInteger(process.site)]);
    host.processes.push_back(process.name);
    host.etcd_count += process.role == ProcessRole::kEtcd;
  }
  constexpr std::string_view kRow = "{:<16} {:<16} {}\n";
  std::string table = fmt::format(kRow, "HOST", "SITES", "PROCESSES");
  std::string notes;
  const size_t etcd_count = layout.GetProcesses(ProcessRole::kEtcd).size();
  for (const auto& [address, host] : hosts) {
    table += fmt::format(kRow, FormatHost(address), fmt::to_string(fmt::join(host.sites, ", ")),
                         fmt::join(host.processes, " "));
    if (2 * host.etcd_count < etcd_count) continue;
    notes += fmt::format(
        "{} has {} of the {} etcd members, so the map cannot change while it is down. Three "
        "control sites on three hosts avoid that.\n",
        FormatHost(address), host.etcd_count, etcd_count);
  }
  return table + notes;
}

}  // namespace localemix
