#include "server/cluster/cluster_layout.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "base/text.h"
#include "mixer/rendezvous_hash.h"
#include "net/socket_address.h"
#include "net/udp_socket.h"
#include "placement/load_model.h"
#include "protocol/cipher.h"
#include "protocol/token.h"
#include "server/cpu_quota.h"

namespace localemix {
namespace {

constexpr size_t kBootstrapAddressesPerSite = 2;

// Below Linux's ephemeral ports, so that no client socket takes the port of a stopped process.
constexpr uint32_t kMinAutomaticPort = 10000;
constexpr uint32_t kMaxAutomaticPort = 16383;
constexpr uint32_t kPortBlockSize = 50;
constexpr int kMaxPortAttempts = 50;

Result<std::vector<SiteId>> ChooseControlSites(const ClusterOptions& options) {
  const std::vector<std::string>& sites = options.sites;
  std::vector<SiteId> control_sites;
  for (const std::string& name : options.control_sites) {
    const auto match = std::find_if(sites.begin(), sites.end(), [&](const std::string& site) {
      return absl::EqualsIgnoreCase(site, name);
    });
    if (match == sites.end()) {
      return MakeError(fmt::format("control_sites: {} is not one of {}", QuoteText(name),
                                   fmt::join(sites, ", ")));
    }
    control_sites.push_back(static_cast<SiteId>(match - sites.begin()));
  }
  if (!control_sites.empty()) return control_sites;

  const size_t count = std::min<size_t>(5, (sites.size() - 1) / 2 * 2 + 1);
  // A site's first host is `site % host_count`, as in ChooseHost.
  const size_t host_count = options.hosts.size();
  std::vector<size_t> member_counts(host_count);
  const auto get_cost = [&](size_t site) {
    return std::pair(std::ranges::count(control_sites, static_cast<SiteId>(site)),
                     member_counts[site % host_count]);
  };
  for (size_t index = 0; index < count; ++index) {
    // The first unused site from the evenly spaced one on whose host has the fewest members.
    const size_t spaced_site = index * sites.size() / count;
    size_t best_site = spaced_site;
    for (size_t offset = 1; offset < sites.size(); ++offset) {
      const size_t site = (spaced_site + offset) % sites.size();
      if (get_cost(site) < get_cost(best_site)) best_site = site;
    }
    ++member_counts[best_site % host_count];
    control_sites.push_back(static_cast<SiteId>(best_site));
  }
  return control_sites;
}

struct HostAddresses {
  Address address;
  Address client_address;
};

Result<std::vector<HostAddresses>> ResolveHosts(const ClusterOptions& options) {
  const bool has_tables = !options.host_tables.empty();
  std::vector<HostAddresses> hosts;
  for (size_t index = 0; index < options.hosts.size(); ++index) {
    const Result<Address> address = ResolveHost(options.hosts[index], 0);
    if (!address) return MakeError((has_tables ? "host.address: " : "hosts: ") + address.error());
    if (has_tables && std::ranges::count(hosts, *address, &HostAddresses::address) > 0) {
      return MakeError("host.address: two [[host]] tables have " + FormatHost(*address));
    }
    hosts.push_back({*address, *address});
    if (!has_tables || options.host_tables[index].client_address.empty()) continue;
    const Result<Address> client_address =
        ResolveHost(options.host_tables[index].client_address, 0);
    if (!client_address) return MakeError("host.client_address: " + client_address.error());
    hosts.back().client_address = *client_address;
  }
  for (const HostAddresses& host : hosts) {
    if (has_tables &&
        std::ranges::count(hosts, host.client_address, &HostAddresses::client_address) > 1) {
      return MakeError("host.client_address: two [[host]] tables have " +
                       FormatHost(host.client_address));
    }
  }
  return hosts;
}

// Appends processes to a layout, and hands out the ports of each host in sequence.
class LayoutBuilder {
 public:
  LayoutBuilder(ClusterLayout& layout, const std::vector<HostAddresses>& hosts, uint32_t first_port)
      : layout_(layout), hosts_(hosts), first_port_(first_port) {}

  void AddProcesses(const std::vector<SiteId>& control_sites) {
    for (size_t site = 0; site < layout_.options.sites.size(); ++site) {
      for (const size_t host_index : ListMixerHosts(site)) {
        AddProcess(ProcessRole::kMixer, static_cast<SiteId>(site), host_index);
      }
    }
    for (const ProcessRole role : {ProcessRole::kController, ProcessRole::kEtcd}) {
      for (const SiteId site : control_sites)
        AddProcess(role, site, ListMixerHosts(ToInteger(site)).at(0));
    }
  }

  uint32_t GetLastPort() const { return last_port_; }

 private:
  void AddProcess(ProcessRole role, SiteId site, size_t host_index) {
    const Address host = hosts_[host_index].address;
    const auto node_id = static_cast<NodeId>(layout_.processes.size() + 1);
    ProcessLayout process{.name = FormatProcessName(role, node_id),
                          .role = role,
                          .node_id = node_id,
                          .site = site,
                          .listen = AllocatePort(host),
                          .http_listen = AllocatePort(host)};
    process.peer_address = process.listen;
    process.client_address = role == ProcessRole::kEtcd ? process.http_listen : process.listen;
    if (role == ProcessRole::kMixer && !layout_.options.host_tables.empty()) {
      process.client_address.ip = hosts_[host_index].client_address.ip;
      process.thread_count = layout_.options.host_tables[host_index].thread_count;
    }
    if (role == ProcessRole::kEtcd) {
      process.supervisor_address = process.supervisor_listen = AllocatePort(host);
      AddEtcdEndpoint(process);
    }
    layout_.processes.push_back(process);
  }

  void AddEtcdEndpoint(const ProcessLayout& etcd) {
    for (ProcessLayout& process : layout_.processes) {
      if (process.role != ProcessRole::kController) continue;
      std::vector<Address>& endpoints = process.etcd_endpoints;
      endpoints.insert(process.site == etcd.site ? endpoints.begin() : endpoints.end(),
                       etcd.http_listen);
    }
  }

  // Returns the host's index for each mixer of `site`.
  std::vector<size_t> ListMixerHosts(size_t site) const {
    const ClusterOptions& options = layout_.options;
    std::vector<size_t> indices;
    for (size_t index = 0; index < options.host_tables.size(); ++index) {
      const HostOptions& host = options.host_tables[index];
      if (absl::EqualsIgnoreCase(host.site, options.sites[site]))
        indices.insert(indices.end(), host.mixer_count, index);
    }
    for (size_t index = 0; options.host_tables.empty() && index < options.mixers_per_site;
         ++index) {
      indices.push_back(ChooseHost(site, index));
    }
    return indices;
  }

  size_t ChooseHost(size_t site, size_t index_in_site) const {
    const size_t site_count = layout_.options.sites.size();
    if (hosts_.size() <= site_count) return site % hosts_.size();
    const size_t site_host_count = (hosts_.size() - site + site_count - 1) / site_count;
    return site + index_in_site % site_host_count * site_count;
  }

  Address AllocatePort(const Address& host) {
    const uint32_t port = first_port_ + port_counts_[host]++;
    last_port_ = std::max(last_port_, port);
    return {host.ip, static_cast<uint16_t>(port)};
  }

  ClusterLayout& layout_;
  const std::vector<HostAddresses>& hosts_;
  uint32_t first_port_;
  uint32_t last_port_ = 0;
  std::map<Address, uint32_t> port_counts_;
};

bool ArePortsFree(uint32_t first_port, uint32_t last_port) {
  for (uint32_t port = first_port; port <= last_port; ++port) {
    const Address address = MakeIpv4Address(INADDR_ANY, port);
    if (!CanBind(address, SOCK_DGRAM) || !CanBind(address, SOCK_STREAM)) return false;
  }
  return true;
}

// Keeps other clusters off a range until this thread ends, also while the range is not bound.
// Each block of ports has a lock: one UDP port above kMaxAutomaticPort.
bool ReservePorts(uint32_t first_port, uint32_t last_port) {
  std::list<UdpSocket> locks;
  for (uint32_t block = first_port / kPortBlockSize; block <= last_port / kPortBlockSize; ++block) {
    Result<UdpSocket> lock =
        UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, kMaxAutomaticPort + block));
    if (!lock) return false;
    locks.push_back(std::move(*lock));
  }
  if (!ArePortsFree(first_port, last_port)) return false;
  thread_local std::list<UdpSocket> held_locks;
  held_locks.splice(held_locks.end(), locks);
  return true;
}

Result<> AssignAddresses(ClusterLayout& layout, const std::vector<HostAddresses>& hosts,
                         const std::vector<SiteId>& control_sites) {
  if (const uint16_t first_port = layout.options.first_port; first_port != 0) {
    LayoutBuilder builder(layout, hosts, first_port);
    builder.AddProcesses(control_sites);
    if (builder.GetLastPort() <= UINT16_MAX) return {};
    return MakeError(fmt::format("first_port = {}: a host would need ports up to {}", first_port,
                                 builder.GetLastPort()));
  }
  for (int attempt = 0; attempt < kMaxPortAttempts; ++attempt) {
    const uint32_t first_port =
        kMinAutomaticPort + GenerateSeed() % (kMaxAutomaticPort - kMinAutomaticPort);
    layout.processes.clear();
    LayoutBuilder builder(layout, hosts, first_port);
    builder.AddProcesses(control_sites);
    const uint32_t last_port = builder.GetLastPort();
    if (last_port <= kMaxAutomaticPort && ReservePorts(first_port, last_port)) return {};
  }
  return MakeError(fmt::format("found no free range of ports for {} processes; set first_port",
                               layout.processes.size()));
}

}  // namespace

std::string FormatProcessName(ProcessRole role, NodeId node_id) {
  return fmt::format("{}-{}", kProcessRoleNames[ToInteger(role)], ToInteger(node_id));
}

Result<ClusterLayout> PlanCluster(const ClusterOptions& options,
                                  const std::filesystem::path& directory) {
  if (options.sites.empty() || options.sites.size() > kMaxSites || options.hosts.empty()) {
    return MakeError(fmt::format("expected 1 to {} sites and a host, not {} sites and {} hosts",
                                 kMaxSites, options.sites.size(), options.hosts.size()));
  }
  const Result<std::vector<SiteId>> control_sites = ChooseControlSites(options);
  if (!control_sites) return MakeError(control_sites.error());
  const Result<std::vector<HostAddresses>> hosts = ResolveHosts(options);
  if (!hosts) return MakeError(hosts.error());
  ClusterLayout layout{.directory = std::filesystem::absolute(directory),
                       .options = options,
                       .capacity_source = CapacitySource::kOperator};
  if (options.capacity == 0) {
    layout.capacity_source = CapacitySource::kDefault;
    const uint32_t threads = options.threads_per_mixer;
    layout.options.capacity = GetDefaultCapacity(threads == 0 ? CountUsableCores() : threads);
  }
  return AssignAddresses(layout, *hosts, *control_sites).map([&] { return layout; });
}

const ProcessLayout& ClusterLayout::GetProcess(NodeId node_id) const {
  const auto process = std::partition_point(
      processes.begin(), processes.end(),
      [&](const ProcessLayout& candidate) { return candidate.node_id < node_id; });
  LOCALEMIX_CHECK(process != processes.end() && process->node_id == node_id);
  return *process;
}

std::vector<ProcessLayout> ClusterLayout::GetProcesses(ProcessRole role) const {
  std::vector<ProcessLayout> matches = processes;
  std::erase_if(matches, [&](const ProcessLayout& process) { return process.role != role; });
  return matches;
}

std::vector<Member> ClusterLayout::GetMembers() const {
  std::vector<Member> members;
  for (const ProcessLayout& process : processes) {
    if (process.role == ProcessRole::kEtcd) continue;
    const bool is_mixer = process.role == ProcessRole::kMixer;
    const bool has_own_default =
        capacity_source == CapacitySource::kDefault && process.thread_count > 0;
    const uint32_t capacity =
        has_own_default ? GetDefaultCapacity(process.thread_count) : options.capacity;
    members.push_back({.id = process.node_id,
                       .role = is_mixer ? MemberRole::kMixer : MemberRole::kController,
                       .site = process.site,
                       .client_address = is_mixer ? process.client_address : process.peer_address,
                       .peer_address = process.peer_address,
                       .capacity = is_mixer ? capacity : 0,
                       .capacity_source = is_mixer ? capacity_source : CapacitySource{}});
  }
  return members;
}

std::vector<Address> ClusterLayout::SelectBootstrapAddresses(PlayerId player_id) const {
  return ChooseBootstrapAddresses(GetMembers(), player_id);
}

std::vector<Address> ChooseBootstrapAddresses(std::span<const Member> members, PlayerId player_id) {
  std::map<SiteId, std::vector<const Member*>> mixers_by_site;
  for (const Member& member : members) {
    if (member.role == MemberRole::kMixer) mixers_by_site[member.site].push_back(&member);
  }
  // The first is the player's home, which needs no other mixer to look the player up.
  for (auto& [site, mixers] : mixers_by_site) {
    std::ranges::sort(mixers, std::greater(), [&](const Member* mixer) {
      return ComputeRendezvousScore(player_id, mixer->id);
    });
  }
  std::vector<Address> addresses;
  for (size_t offset = 0; offset < kBootstrapAddressesPerSite; ++offset) {
    for (const auto& [site, mixers] : mixers_by_site) {
      if (offset >= mixers.size()) continue;
      const Member& mixer = *mixers[offset];
      addresses.push_back(mixer.client_address);
      const auto other_family_address = std::ranges::find(
          mixer.extra_client_addresses, !IsIpv4Address(mixer.client_address), IsIpv4Address);
      if (other_family_address != mixer.extra_client_addresses.end())
        addresses.push_back(*other_family_address);
    }
  }
  addresses.resize(std::min(addresses.size(), kMaxBootstrapAddresses));
  return addresses;
}

size_t AddDistinctName(std::vector<std::string>& names, const std::string& name) {
  auto match = std::ranges::find_if(
      names, [&](const std::string& candidate) { return absl::EqualsIgnoreCase(candidate, name); });
  if (match == names.end()) match = names.insert(match, name);
  return match - names.begin();
}

}  // namespace localemix
