#include "server/etcd/etcd_arguments.h"

#include <fmt/format.h>

#include "server/config/secrets.h"

namespace localemix {
namespace {

std::string FormatInitialCluster(const EtcdMember& self, const RaftMembers& members) {
  const std::string own_url = FormatEtcdUrl(self.peer_address);
  std::string text = self.name + "=" + own_url;
  for (const RaftMember& member : members) {
    if (member.peer_url != own_url) text += fmt::format(",{}={}", member.id, member.peer_url);
  }
  return text;
}

}  // namespace

std::vector<std::string> MakeEtcdArguments(const EtcdSettings& settings,
                                           const std::filesystem::path& etcd_directory,
                                           const RaftMembers& members_to_join) {
  const EtcdMember& self = settings.GetOwnMember();
  std::vector<std::string> arguments = {
      "etcd", "--name=" + settings.name, "--data-dir=" + etcd_directory.string(),
      "--listen-peer-urls=" + FormatEtcdUrl(settings.peer_listen),
      "--listen-client-urls=" + FormatEtcdUrl(settings.client_listen),
      "--initial-advertise-peer-urls=" + FormatEtcdUrl(self.peer_address),
      "--advertise-client-urls=" + FormatEtcdUrl(self.client_address),
      "--initial-cluster=" + FormatInitialCluster(self, members_to_join),
      "--initial-cluster-state=existing",
      // Milliseconds. The election timeout exceeds the longest round trip between two sites.
      "--heartbeat-interval=50", "--election-timeout=600", "--pre-vote",
      // The check would refuse to add a learner while any other member is down.
      "--strict-reconfig-check=false", "--auto-compaction-retention=1m",
      // A recovery reads every segment, and copies the entries after the last snapshot.
      "--snapshot-count=1000", "--max-wals=2", "--logger=zap", "--log-level=error"};
  const std::filesystem::path& secrets = settings.secrets_directory;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + (secrets / kCaCertificateFile).string());
    arguments.push_back(prefix + "cert-file=" + (secrets / kEtcdMemberCertificateFile).string());
    arguments.push_back(prefix + "key-file=" + (secrets / kEtcdMemberKeyFile).string());
  }
  arguments.push_back(fmt::format("--peer-cert-allowed-cn={}", kEtcdMemberCommonName));
  // The kernel picks a connection's source address, which need not be the member's own. The
  // authority and the common name identify a peer.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  return arguments;
}

std::vector<std::string> MakeVerificationArguments(const EtcdSettings& settings,
                                                   const std::filesystem::path& etcd_directory) {
  std::vector<std::string> arguments = MakeEtcdArguments(settings, etcd_directory, {});
  // A later flag overrides an earlier one.
  arguments.insert(arguments.end(), {"--listen-peer-urls=https://127.0.0.1:0",
                                     "--listen-client-urls=" + FormatEtcdUrl(settings.peer_listen),
                                     "--heartbeat-interval=10", "--election-timeout=50"});
  // A store above its quota is not corrupt. etcd refuses a flag whose variable an operator has set.
  arguments.insert(arguments.begin(), {"env", "ETCD_QUOTA_BACKEND_BYTES=-1"});
  return arguments;
}

}  // namespace localemix
