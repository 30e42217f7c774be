#pragma once

#include "server/admin/admin_client.h"
#include "server/cluster/cluster_layout.h"

namespace localemix {

// The running cluster's membership. It supersedes cluster.toml, which `localemix admin` ignores.
struct MapMembers {
  std::vector<Member> members;  // Only their IDs, roles, sites and addresses.
  std::map<SiteId, std::string> site_names;
  std::set<NodeId> removed_ids;

  // Null if there is none.
  const Member* FindMember(NodeId node_id) const;
};

// A read that is not linearizable needs no quorum. `retry_time` is that of SendRequest.
Result<MapMembers> FetchMapMembers(AdminClient& client, bool is_linearizable = true,
                                   Duration retry_time = 8s);

}  // namespace localemix
