#include "server/cluster/controller_hosts.h"

#include <nlohmann/json.hpp>

#include "net/socket_address.h"
#include "server/cluster/cluster_layout.h"

namespace localemix {
namespace {

std::vector<Address> ListControllerAddresses(const ServerSettings& settings) {
  const Result<ClusterLayout> layout = LoadCluster(settings.secrets_directory.parent_path());
  if (!layout) return {};
  std::vector<Address> addresses;
  bool lists_this_server = false;
  for (const ProcessLayout& controller : layout->GetProcesses(ProcessRole::kController)) {
    addresses.push_back(controller.http_listen);
    lists_this_server |= controller.node_id == settings.node_id &&
                         controller.http_listen.port == settings.http_listen.port;
  }
  return lists_this_server ? addresses : std::vector<Address>();
}

}  // namespace

void AddControllerHostsRoute(HttpServer& server, const ServerSettings& settings) {
  server.AddRoute(HttpMethod::kGet, "/controllers", [settings](const HttpRequest& /*request*/) {
    const nlohmann::json hosts = FormatAddresses(ListControllerAddresses(settings));
    return HttpResponse{.body = hosts.dump()};
  });
}

}  // namespace localemix
