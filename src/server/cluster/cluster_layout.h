#pragma once

// A cluster as plain data. Call PlanCluster, change any advertised address to route a link through
// a proxy, call WriteCluster, and start the processes with a Launcher.

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/default_sites.h"
#include "server/config/settings.h"

namespace localemix {

struct HostOptions {
  std::string address;  // A name or an IP address, at which servers reach it.
  std::string site;
  std::string client_address;  // Likewise for clients. Empty: `address`.
  uint32_t mixer_count = 1;
  uint32_t thread_count = 0;  // Of each mixer. 0: ClusterOptions::threads_per_mixer.
};

struct ClusterOptions {
  // Indexed by SiteId.
  std::vector<std::string> sites{kDefaultSiteNames.begin(), kDefaultSiteNames.end()};
  // The sites with an etcd member and a controller. Empty: five, three or one, as the number of
  // sites allows, spread evenly over `hosts` and `sites`.
  std::vector<std::string> control_sites;
  uint32_t mixers_per_site = 1;
  uint32_t threads_per_mixer = 1;  // 0: one for each core.
  uint32_t capacity = 0;           // Listeners per mixer. 0: GetDefaultCapacity.
  MixEngineConfig engine;
  uint32_t min_recovery_disks = 0;  // As in EtcdSettings, with PermissionScope::kAlways.
  Policy policy = Policy::kDeadline;
  WorldSettings world;
  // Names or IP addresses. With fewer hosts than sites, site `i` is on host `i % hosts.size()`.
  // With more, host `j` belongs to site `j % sites.size()`, whose mixers use its hosts in turn.
  std::vector<std::string> hosts = {"127.0.0.1"};
  // Each host's ports count up from here. 0: ports that are free on this machine.
  uint16_t first_port = 0;
  // If set, each element of `hosts` has one, which replaces its assignment and `mixers_per_site`.
  std::vector<HostOptions> host_tables;
};

enum class ProcessRole : uint8_t { kMixer, kController, kEtcd };
inline constexpr std::string_view kProcessRoleNames[] = {"mixer", "controller", "etcd"};

std::string FormatProcessName(ProcessRole role, NodeId node_id);

struct ProcessLayout {
  std::string name;  // Such as "mixer-3". Also the name of its directory.
  ProcessRole role{};
  NodeId node_id{};  // Unique, for etcd members too. Mixers count from 1, site by site.
  SiteId site{};
  Address listen;             // The UDP socket. For etcd, the TCP port for its peers.
  Address http_listen;        // For etcd, the TCP port for its clients.
  Address peer_address;       // Advertised to other servers. Initially `listen`.
  Address client_address;     // Advertised to clients. Initially `listen`; for etcd, `http_listen`.
  Address supervisor_listen;  // etcd only: the TCP port of `localemix etcd` itself.
  Address supervisor_address;  // etcd only: advertised. Initially `supervisor_listen`.
  // Controllers only. Initially each etcd member's `http_listen`, with its own site's first.
  std::vector<Address> etcd_endpoints;
  uint32_t thread_count = 0;  // Mixers only. 0: ClusterOptions::threads_per_mixer.
};

struct ClusterLayout {
  std::filesystem::path directory;  // The state directory.
  ClusterOptions options;
  // By ascending `node_id`. PlanCluster numbers mixers, controllers and etcd members from 1.
  std::vector<ProcessLayout> processes;
  std::filesystem::path secrets_directory = "secrets";  // Absolute, or relative to `directory`.
  CapacitySource capacity_source{};                     // Of `options.capacity`.

  std::filesystem::path GetSecretsDirectory() const { return directory / secrets_directory; }
  std::filesystem::path GetLayoutFile() const { return directory / "cluster.toml"; }
  std::filesystem::path GetConfigFile(const ProcessLayout& process) const {
    return directory / process.name / "config.toml";
  }
  std::filesystem::path GetDataDirectory(const ProcessLayout& process) const {
    return directory / process.name / "data";
  }
  std::filesystem::path GetLogFile(const ProcessLayout& process) const {
    return directory / process.name / "log";
  }

  const ProcessLayout& GetProcess(NodeId node_id) const;
  std::vector<ProcessLayout> GetProcesses(ProcessRole role) const;
  // The mixers and controllers, as the first epoch lists them.
  std::vector<Member> GetMembers() const;
  // ChooseBootstrapAddresses for the initial client addresses, which the map may have replaced.
  std::vector<Address> SelectBootstrapAddresses(PlayerId player_id) const;
};

// Two of each site's mixers for the player's token, so that one failure hides no site from it. Each
// has its first client address of each IP family.
std::vector<Address> ChooseBootstrapAddresses(std::span<const Member> members, PlayerId player_id);

// Returns the index of `name`, in any letter case, after appending it if `names` lacks it.
size_t AddDistinctName(std::vector<std::string>& names, const std::string& name);

// Validates `options` and assigns IDs and addresses. Writes nothing.
Result<ClusterLayout> PlanCluster(const ClusterOptions& options,
                                  const std::filesystem::path& directory);
// Writes the secrets, each process's configuration and cluster.toml into `layout.directory`. The
// files hold relative paths, so a copy of the directory works on another host.
Result<> WriteCluster(const ClusterLayout& layout);
// All of WriteCluster but cluster.toml, which marks a state directory as complete.
Result<> WriteSettingsAndSecrets(const ClusterLayout& layout);
// The parts of WriteCluster that a change of `layout.processes` repeats.
Result<> WriteProcessSettings(const ClusterLayout& layout, const ProcessLayout& process);
Result<> WriteHttpsCertificate(const ClusterLayout& layout);
Result<> WriteLayoutFile(const ClusterLayout& layout);
// Returns the text of cluster.toml. Fails if LoadCluster would refuse it.
Result<std::string> FormatLayoutFile(ClusterLayout layout);
// True if WriteCluster has written `directory`.
bool HasCluster(const std::filesystem::path& directory);
// Reads what WriteCluster wrote.
Result<ClusterLayout> LoadCluster(const std::filesystem::path& directory);
// Calls `update` with the result of LoadCluster, while no other process updates `directory`.
Result<> UpdateCluster(const std::filesystem::path& directory,
                       const std::function<Result<>(ClusterLayout)>& update);

void VisitTopologyKeys(ConfigVisitor& visitor, ClusterOptions& options);
// Returns `options` with the values of a TOML file, unless `file` is empty, and of flags.
Result<ClusterOptions> LoadTopology(const std::filesystem::path& file,
                                    const SettingOverrides& overrides, ClusterOptions options = {});
std::string FormatTopology(ClusterOptions options);

}  // namespace localemix
