#include "server/etcd_arguments.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/secrets.h"

namespace localemix {
namespace {

const EtcdMember& GetOwnMember(const EtcdSettings& settings) {
  const auto self =
      std::find_if(settings.members.begin(), settings.members.end(),
                   [&](const EtcdMember& member) { return member.name == settings.name; });
  LOCALEMIX_CHECK(self != settings.members.end());
  return *self;
}

std::string FormatInitialCluster(const EtcdSettings& settings, RaftMembers members) {
  if (members.empty()) {
    for (const EtcdMember& member : settings.members) {
      members.push_back({.id = member.name, .peer_url = FormatEtcdUrl(member.peer_address)});
    }
  }
  std::vector<std::string> entries;
  for (const RaftMember& member : members) {
    const bool is_self = member.peer_url == GetOwnPeerUrl(settings);
    entries.push_back((is_self ? settings.name : member.id) + "=" + member.peer_url);
  }
  return fmt::to_string(fmt::join(entries, ","));
}

}  // namespace

std::string GetOwnPeerUrl(const EtcdSettings& settings) {
  return FormatEtcdUrl(GetOwnMember(settings).peer_address);
}

std::vector<std::string> MakeEtcdArguments(const EtcdSettings& settings,
                                           const RaftMembers& current_members) {
  std::vector<std::string> arguments = {
      "etcd", "--name=" + settings.name, "--data-dir=" + GetEtcdDirectory(settings).string(),
      "--listen-peer-urls=" + FormatEtcdUrl(settings.peer_listen),
      "--listen-client-urls=" + FormatEtcdUrl(settings.client_listen),
      "--initial-advertise-peer-urls=" + GetOwnPeerUrl(settings),
      "--advertise-client-urls=" + FormatEtcdUrl(GetOwnMember(settings).client_address),
      "--initial-cluster=" + FormatInitialCluster(settings, current_members),
      fmt::format("--initial-cluster-state={}", current_members.empty() ? "new" : "existing"),
      // Milliseconds. The election timeout exceeds the longest round trip between two sites.
      "--heartbeat-interval=50", "--election-timeout=600", "--pre-vote",
      // The check would refuse to add a learner while any other member is down.
      "--strict-reconfig-check=false", "--auto-compaction-retention=1m", "--snapshot-count=10000",
      "--logger=zap", "--log-level=error"};
  const std::filesystem::path& secrets = settings.secrets_directory;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + (secrets / kCaCertificateFile).string());
    arguments.push_back(prefix + "cert-file=" + (secrets / kEtcdMemberCertificateFile).string());
    arguments.push_back(prefix + "key-file=" + (secrets / kEtcdMemberKeyFile).string());
  }
  arguments.push_back(fmt::format("--peer-cert-allowed-cn={}", kEtcdMemberCommonName));
  return arguments;
}

}  // namespace localemix
