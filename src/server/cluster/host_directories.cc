#include "server/cluster/host_directories.h"

#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/http/http_server.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr char kHostsDirectory[] = "hosts";

std::set<std::string> GetSecretFiles(ProcessRole role) {
  std::set<std::string> files = {kTokenKeysFile, kPeerKeysFile};
  if (role == ProcessRole::kController) files.insert(kAdminTokenFile);
  if (role != ProcessRole::kMixer) files.insert({kEtcdClientCertificateFile, kEtcdClientKeyFile});
  if (role == ProcessRole::kEtcd) files.insert({kEtcdMemberCertificateFile, kEtcdMemberKeyFile});
  return files;
}

// Also removes the admin.token that earlier releases gave to every host.
Result<> WriteMonitoringToken(const ClusterLayout& layout, const fs::path& host_secrets) {
  return LoadAdminToken(layout.GetSecretsDirectory() / kAdminTokenFile)
      .and_then([&](const std::string& admin_token) {
        return WriteFileAtomically(host_secrets / kMonitoringTokenFile,
                                   DeriveBearerToken(admin_token, HttpAccess::kMonitoring) + "\n");
      })
      .and_then([&] { return RemoveRecursively(host_secrets / kAdminTokenFile); });
}

Result<> WriteHostDirectory(const ClusterLayout& layout, const std::string& authority,
                            const fs::path& directory, std::span<const ProcessLayout> processes) {
  const ClusterLayout host{.directory = directory,
                           .options = layout.options,
                           .processes = layout.processes,
                           .capacity_source = layout.capacity_source};
  std::set<std::string> secret_files;
  for (const ProcessLayout& process : processes) {
    secret_files.merge(GetSecretFiles(process.role));
    if (fs::exists(host.GetConfigFile(process))) continue;
    if (auto result = WriteProcessSettings(host, process); !result) return result;
  }
  if (!secret_files.contains(kAdminTokenFile)) {
    if (auto result = WriteMonitoringToken(layout, host.GetSecretsDirectory()); !result)
      return result;
  }
  std::vector<std::string> names(secret_files.begin(), secret_files.end());
  if (!HasExternalHttpsCertificate(host.GetSecretsDirectory(), authority)) {
    names.insert(names.end(), {kHttpsKeyFile, kHttpsCertificateFile});
  }
  for (const std::string& name : names) {
    Result<> result =
        ReadFile(layout.GetSecretsDirectory() / name)
            .and_then(std::bind_front(WriteFileAtomically, host.GetSecretsDirectory() / name));
    if (!result) return result;
  }
  return WriteFileAtomically(host.GetSecretsDirectory() / kCaCertificateFile, authority)
      .and_then([&] { return WriteLayoutFile(host); });
}

}  // namespace

bool HasHostDirectories(const ClusterLayout& layout) {
  return fs::exists(layout.directory / kHostsDirectory);
}

fs::path GetHostDirectory(const ClusterLayout& layout, const ProcessLayout& process) {
  return layout.directory / kHostsDirectory / FormatHost(process.listen);
}

Result<> WriteDeployment(const ClusterLayout& layout) {
  // A failed attempt may have left the settings of another topology.
  for (const ProcessLayout& process : layout.processes) {
    const fs::path file = ClusterLayout{GetHostDirectory(layout, process)}.GetConfigFile(process);
    if (auto result = RemoveRecursively(file); !result) return result;
  }
  return WriteSettingsAndSecrets(layout)
      .and_then([&] { return WriteHostDirectories(layout); })
      .and_then([&] { return WriteLayoutFile(layout); });
}

Result<> WriteHostDirectories(const ClusterLayout& layout) {
  const Result<std::string> authority = LoadClusterAuthority(layout.GetSecretsDirectory());
  if (!authority) return MakeError(authority.error());
  std::map<fs::path, std::vector<ProcessLayout>> processes_by_directory;
  for (const ProcessLayout& process : layout.processes) {
    processes_by_directory[GetHostDirectory(layout, process)].push_back(process);
  }
  for (const auto& [directory, processes] : processes_by_directory) {
    if (auto result = WriteHostDirectory(layout, *authority, directory, processes); !result)
      return result;
  }
  return {};
}

}  // namespace localemix
