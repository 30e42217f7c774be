#include "server/cluster/map_members.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "map/enum_names.h"
#include "net/socket_address.h"
#include "server/admin/admin_json.h"

namespace localemix {
namespace {

// Both throw if the controller's response violates docs/openapi.json.
Address ReadAddress(const nlohmann::json& text) {
  return ParseAddress(text.get<std::string>()).value();
}

MapMembers ParseMapMembers(const std::string& body) {
  const nlohmann::json map = nlohmann::json::parse(body);
  MapMembers result;
  std::map<std::string, SiteId> site_ids;
  for (const nlohmann::json& site : map.at("sites")) {
    result.site_names[site.at("id")] = site.at("name");
    site_ids[site.at("name")] = site.at("id");
  }
  for (const nlohmann::json& fields : map.at("members")) {
    const std::string role = fields.at("role");
    Member member{.id = fields.at("id"),
                  .role = ParseEnumName<MemberRole>("role", kMemberRoleNames, role).value(),
                  .site = site_ids.at(fields.at("site")),
                  .peer_address = ReadAddress(fields.at("peer_address"))};
    if (member.role == MemberRole::kMixer) {
      member.client_address = ReadAddress(fields.at("client_address"));
      // A controller of version 0.1.0, during an upgrade, omits the field.
      for (const auto& text : fields.value("extra_client_addresses", nlohmann::json::array())) {
        member.extra_client_addresses.push_back(ReadAddress(text));
      }
    }
    result.members.push_back(member);
  }
  if (map.contains("removed")) map.at("removed").at("member_ids").get_to(result.removed_ids);
  return result;
}

}  // namespace

const Member* MapMembers::FindMember(NodeId node_id) const {
  const auto member = std::ranges::find(members, node_id, &Member::id);
  return member == members.end() ? nullptr : &*member;
}

Result<MapMembers> FetchMapMembers(AdminClient& client, bool is_linearizable, Duration retry_time) {
  return client
      .SendRequest(HttpMethod::kGet, fmt::format("/v1/map?linearizable={}", is_linearizable), {},
                   retry_time)
      .map(ParseMapMembers);
}

}  // namespace localemix
