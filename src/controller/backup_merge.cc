#include "controller/backup_merge.h"

#include <absl/strings/match.h>

#include <map>
#include <set>

#include "controller/command_planner.h"

namespace localemix {
namespace {

bool IsSameServer(const Member& first, const Member& second) {
  return first.id == second.id && first.role == second.role &&
         first.peer_address == second.peer_address;
}

bool ListsEveryController(const MapChange& current, const MapChange& backup) {
  return std::ranges::all_of(current.members.upserted, [&](const Member& member) {
    return member.role != MemberRole::kController ||
           std::ranges::any_of(backup.members.upserted, std::bind_front(IsSameServer, member));
  });
}

// Sites match by name, and current ones keep their IDs. Returns the new ID of each site of
// `backup`, or nullopt if the IDs do not suffice.
std::optional<std::map<SiteId, SiteId>> MergeSites(const MapChange& current,
                                                   const MapChange& backup,
                                                   RecordTable<Site>& sites) {
  std::map<SiteId, SiteId> new_ids;
  for (const Site& site : current.sites.upserted) {
    const auto listed = std::ranges::find_if(backup.sites.upserted, [&](const Site& other) {
      return absl::EqualsIgnoreCase(site.name, other.name);
    });
    const bool is_listed = listed != backup.sites.upserted.end();
    if (is_listed) new_ids[listed->id] = site.id;
    if (is_listed || std::ranges::count(current.members.upserted, site.id, &Member::site) > 0) {
      sites.PutRecord(site);
    }
  }
  for (const Site& site : backup.sites.upserted) {
    if (new_ids.contains(site.id)) continue;
    SiteId id = site.id;
    for (uint8_t index = 0; sites.FindRecord(id) != nullptr; ++index) {
      if (index == kMaxSites) return std::nullopt;
      id = SiteId{index};
    }
    new_ids[site.id] = id;
    sites.PutRecord({id, site.name});
  }
  return new_ids;
}

// Returns nullopt if the result would exceed the limit of sites or members.
std::optional<MapChange> MergeServers(const MapChange& current, const MapChange& backup) {
  RecordTable<Site> sites;
  const auto site_ids = MergeSites(current, backup, sites);
  if (!site_ids) return std::nullopt;
  RecordTable<Member> members;
  members.ApplyChange(current.members);
  std::set<Address> used_addresses;
  for (const Member& member : current.members.upserted) used_addresses.insert(member.peer_address);
  for (Member member : backup.members.upserted) {
    const auto site_id = site_ids->find(member.site);
    if (site_id == site_ids->end()) continue;
    member.site = site_id->second;
    const Member* existing = members.FindRecord(member.id);
    if (existing == nullptr) {
      if (!used_addresses.contains(member.peer_address)) members.PutRecord(member);
    } else if (IsSameServer(*existing, member) && existing->site == member.site) {
      // Behind NAT, a new deployment may have the same peer addresses, and other public ones.
      member.client_address = existing->client_address;
      member.extra_client_addresses = existing->extra_client_addresses;
      members.PutRecord(member);
    }
  }
  if (members.GetRecords().size() > kMaxMemberCount) return std::nullopt;
  return MapChange{.sites = {.upserted = sites.ListRecords()},
                   .members = {.upserted = members.ListRecords()}};
}

}  // namespace

Digest ComputeDeploymentId(Digest authority_digest, const MapChange& initial_map) {
  Digest id = authority_digest;
  for (const Member& member : initial_map.members.upserted) {
    id += ComputeDigest(std::array{member.peer_address, member.client_address});
  }
  return id;
}

void MergeCurrentServers(const MapChange& current, MapChange& backup) {
  const MapChange merged = ListsEveryController(current, backup)
                               ? MergeServers(current, backup).value_or(current)
                               : current;
  backup.sites = merged.sites;
  backup.members = merged.members;
}

MapChange ReconstructServers(const MapChange& older_map, const std::set<NodeId>& running_servers,
                             const MapChange& backup) {
  const std::vector<Member>& members = backup.members.upserted;
  MapChange unlisted;
  bool lists_controller = false;
  for (const Member& member : older_map.members.upserted) {
    if (!running_servers.contains(member.id)) continue;
    const auto listed = std::ranges::find(members, member.id, &Member::id);
    if (listed == members.end()) {
      const auto owner = std::ranges::find(members, member.peer_address, &Member::peer_address);
      if (owner != members.end() && running_servers.contains(owner->id)) continue;
      unlisted.members.upserted.push_back(member);
    } else if (member.role == MemberRole::kController) {
      if (!IsSameServer(member, *listed)) return older_map;
      lists_controller = true;
    }
  }
  if (!lists_controller) return older_map;
  // Only the sites that these members use, since the others may have been removed.
  for (const Site& site : older_map.sites.upserted) {
    if (std::ranges::count(unlisted.members.upserted, site.id, &Member::site) > 0) {
      unlisted.sites.upserted.push_back(site);
    }
  }
  return MergeServers(unlisted, backup).value_or(older_map);
}

MapChange RecoverLostServers(const MapChange& initial_map, const MapChange& current,
                             std::set<NodeId> running_servers, const MapChange& backup) {
  MapChange servers{.sites = backup.sites, .members = backup.members};
  for (const Member& member : current.members.upserted) {
    if (member.role != MemberRole::kMixer ||
        std::ranges::any_of(initial_map.members.upserted, std::bind_front(IsSameServer, member)))
      continue;
    if (running_servers.contains(member.id)) {
      // Both histories may have given the next free ID or port to a mixer.
      std::erase_if(servers.members.upserted, [&](const Member& listed) {
        return (listed.id == member.id || listed.peer_address == member.peer_address) &&
               !IsSameServer(member, listed);
      });
    } else if (!backup.history ||
               !backup.history->HasRemovedMember({member.id, member.peer_address})) {
      running_servers.insert(member.id);
    }
  }
  return ReconstructServers(current, running_servers, servers);
}

}  // namespace localemix
