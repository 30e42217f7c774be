#include "server/cluster/scrape_targets.h"

#include "server/admin/admin_json.h"
#include "server/cluster/cluster_layout.h"
#include "server/http/http_server.h"

namespace localemix {
namespace {

Address FindHttpAddress(const Member& member, std::span<const ProcessLayout> processes) {
  for (const ProcessLayout& process : processes) {
    if (process.node_id == member.id && process.peer_address == member.peer_address)
      return process.http_listen;
  }
  return {member.peer_address.ip, static_cast<uint16_t>(member.peer_address.port + 1)};
}

}  // namespace

std::string FormatScrapeTargets(const LocaleMap& map, const ServerSettings& settings) {
  const ClusterLayout layout =
      LoadCluster(settings.secrets_directory.parent_path()).value_or(ClusterLayout{});
  Json groups = Json::array();
  for (const Member& member : map.GetMembers()) {
    const Address address = FindHttpAddress(member, layout.processes);
    // The leader's own metrics have the label `site`.
    groups.push_back({{"targets", {FormatAddress(address)}},
                      {"labels",
                       {{"__scheme__", RequiresTls(address) ? "https" : "http"},
                        {"role", kMemberRoleNames[ToInteger(member.role)]},
                        {"node_id", std::to_string(ToInteger(member.id))},
                        {"server_site", map.GetSiteName(member.site)}}}});
  }
  return groups.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace localemix
