// The parts of cluster_layout.h that read and write a state directory.

#include "net/socket_address.h"
#include "server/cluster/cluster_layout.h"
#include "server/config/secrets.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMaxMixersPerSite = 256;

// All keys of a topology but `hosts`.
void VisitOptionKeys(ConfigVisitor& visitor, ClusterOptions& options) {
  VisitMapKeys(visitor, options.sites, options.policy, options.world);
  visitor.VisitNames(AllowKey("control_sites"), options.control_sites);
  visitor.VisitInteger(AllowKey("first_port"), options.first_port, 0, UINT16_MAX);
  visitor.VisitInteger(AllowKey("mixers_per_site"), options.mixers_per_site, 1, kMaxMixersPerSite);
  visitor.VisitInteger(AllowKey("threads_per_mixer"), options.threads_per_mixer, 0,
                       kMaxMixerThreads);
  visitor.VisitInteger(AllowKey("capacity"), options.capacity, 0, kMaxMixerCapacity);
  VisitEngineKeys(visitor, options.engine);
}

// Skips repetitions, which `add-mixer` of version 0.2.0 wrote.
void VisitLayoutHosts(ConfigVisitor& visitor, std::vector<std::string>& hosts) {
  visitor.VisitList(AllowKey("hosts"), hosts,
                    [&](const std::vector<std::string>& texts) -> Result<> {
                      if (texts.empty()) return MakeError("expected an element");
                      hosts.clear();
                      for (const std::string& text : texts) AddDistinctName(hosts, text);
                      return {};
                    });
}

void VisitLayoutKeys(ConfigVisitor& visitor, ClusterLayout& layout) {
  VisitOptionKeys(visitor, layout.options);
  VisitLayoutHosts(visitor, layout.options.hosts);
  visitor.VisitPath(RequireKey("secrets_directory"), layout.secrets_directory);
  VisitCapacitySourceKey(visitor, layout.capacity_source);
  int64_t previous_id = 0;
  const auto visit_process = [&](ConfigVisitor& table, ProcessLayout& process) {
    table.VisitInteger(RequireKey("node_id"), process.node_id, previous_id + 1, UINT32_MAX);
    previous_id = ToInteger(process.node_id);
    table.VisitEnum(RequireKey("role"), process.role, kProcessRoleNames);
    process.name = FormatProcessName(process.role, process.node_id);
    VisitSiteKey(table, layout.options.sites, process.site);
    table.VisitAddress(RequireKey("listen"), process.listen);
    table.VisitAddress(RequireKey("http_listen"), process.http_listen);
    table.VisitAddress(RequireKey("peer_address"), process.peer_address);
    table.VisitAddress(RequireKey("client_address"), process.client_address);
    if (process.role == ProcessRole::kEtcd) {
      table.VisitAddress(RequireKey("supervisor_listen"), process.supervisor_listen);
      table.VisitAddress(RequireKey("supervisor_address"), process.supervisor_address);
    }
    if (process.role == ProcessRole::kMixer) {
      table.VisitInteger(AllowKey("threads"), process.thread_count, 0, kMaxMixerThreads);
    }
    table.VisitAddresses(AllowKey("etcd_endpoints"), process.etcd_endpoints);
  };
  visitor.VisitTables(RequireKey("processes"), layout.processes, visit_process);
}

// Paths in the result are relative to the process's directory.
std::string FormatProcessSettings(const ClusterLayout& layout, const ProcessLayout& process) {
  const ClusterOptions& options = layout.options;
  const fs::path data_directory = layout.GetDataDirectory(process).filename();
  const ServerSettings server{process.node_id, process.listen, process.http_listen,
                              ".." / layout.secrets_directory};
  std::vector<Member> members = layout.GetMembers();
  if (process.role == ProcessRole::kController) {
    return FormatSettings(ControllerSettings{server, process.etcd_endpoints, options.policy,
                                             options.world, options.sites, members});
  }
  if (process.role == ProcessRole::kMixer) {
    std::erase_if(members, [](const Member& member) { return member.role == MemberRole::kMixer; });
    const uint32_t threads =
        process.thread_count > 0 ? process.thread_count : options.threads_per_mixer;
    return FormatSettings(MixerSettings{server, data_directory, threads, options.engine, members});
  }
  EtcdSettings settings{.name = process.name,
                        .peer_listen = process.listen,
                        .client_listen = process.http_listen,
                        .supervisor_listen = process.supervisor_listen,
                        .secrets_directory = server.secrets_directory,
                        .data_directory = data_directory,
                        .min_recovery_disks = options.min_recovery_disks};
  if (options.min_recovery_disks > 0) settings.min_recovery_disks_scope = PermissionScope::kAlways;
  for (const ProcessLayout& member : layout.GetProcesses(ProcessRole::kEtcd)) {
    settings.members.push_back(
        {member.name, member.peer_address, member.client_address, member.supervisor_address});
  }
  return FormatSettings(settings);
}

tl::unexpected<std::string> MakeMissingClusterError(const fs::path& directory) {
  return MakeError("no cluster in " + fs::absolute(directory).string() +
                   ": run `localemix cluster up`, or pass --state-directory");
}

}  // namespace

Result<> WriteProcessSettings(const ClusterLayout& layout, const ProcessLayout& process) {
  return WriteFileAtomically(layout.GetConfigFile(process), FormatProcessSettings(layout, process));
}

Result<std::string> FormatLayoutFile(ClusterLayout layout) {
  std::string text =
      FormatConfigFile([&](ConfigVisitor& visitor) { VisitLayoutKeys(visitor, layout); });
  ClusterLayout parsed_layout;
  const auto schema = [&](ConfigVisitor& visitor) { VisitLayoutKeys(visitor, parsed_layout); };
  return ParseConfigText(text, layout.GetLayoutFile(), {}, schema)
      .map([&] { return text; })
      .map_error([](const std::string& error) { return "the result would be invalid: " + error; });
}

Result<> WriteLayoutFile(const ClusterLayout& layout) {
  return FormatLayoutFile(layout).and_then(
      std::bind_front(WriteFileAtomically, layout.GetLayoutFile()));
}

Result<> WriteHttpsCertificate(const ClusterLayout& layout) {
  std::vector<Address> addresses;
  for (const ProcessLayout& process : layout.processes) {
    addresses.insert(addresses.end(), {process.http_listen, process.client_address});
  }
  return IssueHttpsCertificate(layout.GetSecretsDirectory(), addresses);
}

Result<> WriteSettingsAndSecrets(const ClusterLayout& layout) {
  std::vector<Address> etcd_addresses;
  for (const ProcessLayout& process : layout.processes) {
    if (auto result = WriteProcessSettings(layout, process); !result) return result;
    if (process.role != ProcessRole::kEtcd) continue;
    etcd_addresses.insert(etcd_addresses.end(), {process.listen, process.http_listen,
                                                 process.peer_address, process.client_address});
  }
  for (const ProcessLayout& controller : layout.GetProcesses(ProcessRole::kController)) {
    const std::vector<Address>& endpoints = controller.etcd_endpoints;
    etcd_addresses.insert(etcd_addresses.end(), endpoints.begin(), endpoints.end());
  }
  return GenerateSecrets(layout.GetSecretsDirectory(), etcd_addresses).and_then([&] {
    return WriteHttpsCertificate(layout);
  });
}

Result<> WriteCluster(const ClusterLayout& layout) {
  return WriteSettingsAndSecrets(layout).and_then([&] { return WriteLayoutFile(layout); });
}

bool HasCluster(const fs::path& directory) {
  return fs::exists(ClusterLayout{.directory = directory}.GetLayoutFile());
}

Result<ClusterLayout> LoadCluster(const fs::path& directory) {
  ClusterLayout layout{.directory = fs::absolute(directory)};
  if (!HasCluster(directory)) return MakeMissingClusterError(directory);
  const auto schema = [&](ConfigVisitor& visitor) { VisitLayoutKeys(visitor, layout); };
  return ReadConfigFile(layout.GetLayoutFile(), {}, schema).map([&] { return layout; });
}

Result<> UpdateCluster(const fs::path& directory,
                       const std::function<Result<>(ClusterLayout)>& update) {
  if (!HasCluster(directory)) return MakeMissingClusterError(directory);
  const Result<FileDescriptor> lock = WaitForDirectoryLock(directory);
  if (!lock) return MakeError(lock.error());
  return LoadCluster(directory).and_then(update);
}

void VisitTopologyKeys(ConfigVisitor& visitor, ClusterOptions& options) {
  VisitOptionKeys(visitor, options);
  visitor.VisitNames(AllowKey("hosts"), options.hosts);
  visitor.CheckValue("hosts", !options.hosts.empty(), "expected an element");
}

Result<ClusterOptions> LoadTopology(const fs::path& file, const SettingOverrides& overrides,
                                    ClusterOptions options) {
  const auto schema = [&](ConfigVisitor& visitor) { VisitTopologyKeys(visitor, options); };
  return ReadConfigFile(file, overrides, schema).map([&] { return options; });
}

std::string FormatTopology(ClusterOptions options) {
  return FormatConfigFile([&](ConfigVisitor& visitor) { VisitTopologyKeys(visitor, options); });
}

}  // namespace localemix
