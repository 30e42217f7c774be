#include "server/cluster/host_directories.h"

#include "net/socket_address.h"
#include "server/config/secrets.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr char kHostsDirectory[] = "hosts";

std::set<std::string> GetSecretFiles(ProcessRole role) {
  std::set<std::string> files = {kTokenKeysFile,     kPeerKeysFile,         kAdminTokenFile,
                                 kCaCertificateFile, kHttpsCertificateFile, kHttpsKeyFile};
  if (role != ProcessRole::kMixer) files.insert({kEtcdClientCertificateFile, kEtcdClientKeyFile});
  if (role == ProcessRole::kEtcd) files.insert({kEtcdMemberCertificateFile, kEtcdMemberKeyFile});
  return files;
}

Result<> WriteHostDirectory(const ClusterLayout& layout, const fs::path& directory,
                            std::span<const ProcessLayout> processes) {
  const ClusterLayout host{directory, layout.options, layout.processes};
  std::set<std::string> secret_files;
  for (const ProcessLayout& process : processes) {
    secret_files.merge(GetSecretFiles(process.role));
    if (fs::exists(host.GetConfigFile(process))) continue;
    if (auto result = WriteProcessSettings(host, process); !result) return result;
  }
  for (const std::string& name : secret_files) {
    Result<> result =
        ReadFile(layout.GetSecretsDirectory() / name)
            .and_then(std::bind_front(WriteFileAtomically, host.GetSecretsDirectory() / name));
    if (!result) return result;
  }
  return WriteLayoutFile(host);
}

}  // namespace

bool HasHostDirectories(const ClusterLayout& layout) {
  return fs::exists(layout.directory / kHostsDirectory);
}

fs::path GetHostDirectory(const ClusterLayout& layout, const ProcessLayout& process) {
  return layout.directory / kHostsDirectory / FormatHost(process.listen);
}

Result<> WriteHostDirectories(const ClusterLayout& layout) {
  std::map<fs::path, std::vector<ProcessLayout>> processes_by_directory;
  for (const ProcessLayout& process : layout.processes) {
    processes_by_directory[GetHostDirectory(layout, process)].push_back(process);
  }
  for (const auto& [directory, processes] : processes_by_directory) {
    if (auto result = WriteHostDirectory(layout, directory, processes); !result) return result;
  }
  return {};
}

}  // namespace localemix
