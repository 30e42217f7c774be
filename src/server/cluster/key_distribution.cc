#include "server/cluster/key_distribution.h"

#include "server/config/loaded_keys.h"
#include "server/http/http_client.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

constexpr size_t kRequestThreadCount = 32;

bool ListsNewestKey(const std::string& fingerprints, const KeyRing& ring) {
  const KeyEntry newest_key = std::ranges::max(ring.keys, {}, &KeyEntry::id);
  return fingerprints.find(FormatKeyFingerprint(newest_key)) != std::string::npos;
}

}  // namespace

Result<KeyDistribution> FetchKeyDistribution(const ClusterLayout& layout) {
  const Result<Secrets> secrets = LoadSecrets(layout.GetSecretsDirectory());
  if (!secrets) return MakeError(secrets.error());
  std::vector<ProcessLayout> servers = layout.processes;
  std::erase_if(servers,
                [](const ProcessLayout& process) { return process.role == ProcessRole::kEtcd; });
  std::vector<Result<HttpResponse>> responses(servers.size());
  RunConcurrentTasks(servers.size(), kRequestThreadCount, [&](size_t index, size_t /*thread*/) {
    responses[index] =
        SendHttpRequest({.server = servers[index].http_listen,
                         .path = kLoadedKeysPath,
                         .bearer_token = secrets->monitoring_token,
                         .ca_file = layout.GetSecretsDirectory() / kCaCertificateFile});
  });
  KeyDistribution distribution;
  for (size_t index = 0; index < servers.size(); ++index) {
    const Result<HttpResponse>& response = responses[index];
    if (!response) {
      distribution.unreachable_servers.push_back(servers[index].name);
    } else if (!ListsNewestKey(response->body, secrets->token_keys) ||
               !ListsNewestKey(response->body, secrets->peer_keys)) {
      distribution.outdated_servers.push_back(servers[index].name);
    }
  }
  return distribution;
}

}  // namespace localemix
