#include "server/cluster/advertised_addresses.h"

#include <nlohmann/json.hpp>

#include "server/config/secrets.h"
#include "server/http/http_client.h"

namespace localemix {
namespace {

// Returns no members if no controller answers.
nlohmann::json FetchMembers(const ClusterLayout& layout) {
  const std::filesystem::path secrets = layout.GetSecretsDirectory();
  const Result<std::string> token = LoadAdminToken(secrets / kAdminTokenFile);
  if (!token) return {};
  for (const ProcessLayout& controller : layout.GetProcesses(ProcessRole::kController)) {
    const Result<HttpResponse> response = SendHttpRequest({.server = controller.http_listen,
                                                           .path = "/v1/map?linearizable=false",
                                                           .bearer_token = *token,
                                                           .timeout = 1s,
                                                           .ca_file = secrets / kCaCertificateFile,
                                                           .connection_timeout = 1s});
    if (!response || response->status != 200) continue;
    const auto map = nlohmann::json::parse(response->body, nullptr, false);
    if (map.contains("members")) return map["members"];
  }
  return {};
}

}  // namespace

ClusterLayout ApplyAdvertisedAddresses(ClusterLayout layout) {
  for (const nlohmann::json& member : FetchMembers(layout)) {
    const auto mixer =
        std::ranges::find(layout.processes, member.at("id").get<NodeId>(), &ProcessLayout::node_id);
    const Result<Address> address = ParseAddress(member.value("client_address", ""));
    if (mixer == layout.processes.end() || !address) continue;
    mixer->client_address = *address;
    for (const std::string& text :
         member.value("extra_client_addresses", std::vector<std::string>{})) {
      const Result<Address> extra = ParseAddress(text);
      if (extra && !mixer->other_family_address && IsIpv4Address(*extra) != IsIpv4Address(*address))
        mixer->other_family_address = *extra;
    }
  }
  return layout;
}

}  // namespace localemix
