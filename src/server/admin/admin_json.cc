#include "server/admin/admin_json.h"

namespace localemix {
namespace {

Json DescribeMember(const Member& member, const LocaleMap& map) {
  Json result = {{"id", ToInteger(member.id)},
                 {"role", kMemberRoleNames[ToInteger(member.role)]},
                 {"site", map.GetSiteName(member.site)},
                 {"state", kMemberStateNames[ToInteger(member.state)]},
                 {"peer_address", FormatAddress(member.peer_address)}};
  if (member.role == MemberRole::kMixer) {
    result["client_address"] = FormatAddress(member.client_address);
    result["extra_client_addresses"] = FormatAddresses(member.extra_client_addresses);
    result["capacity"] = member.capacity;
    result["capacity_source"] = kCapacitySourceNames[ToInteger(member.capacity_source)];
  }
  return result;
}

std::string_view ClassifyMixer(const MixerHealth& mixer, const Member& member) {
  if (!mixer.is_reporting) return "unreachable";
  if (mixer.report.is_draining || member.state == MemberState::kDraining) return "draining";
  if (mixer.report.is_isolated) return "isolated";
  if (mixer.report.overload_level >= OverloadLevel::kSaturated) return "overloaded";
  return mixer.is_available ? "available" : "starting";
}

Json DescribeMixer(const MixerHealth& mixer, const LocaleMap& map) {
  const Member& member = *map.FindMember(mixer.id);
  // A silent mixer's last load is not its current one.
  const MixerReport load = mixer.is_reporting ? mixer.report : MixerReport{};
  return {{"id", ToInteger(mixer.id)},
          {"site", map.GetSiteName(member.site)},
          {"health", ClassifyMixer(mixer, member)},
          {"listener_count", load.listener_count},
          {"capacity", member.capacity},
          {"standby_count", load.standby_count},
          {"utilization", RoundNumber(load.utilization)},
          {"failover_count", mixer.report.failover_count},
          {"handover_count", mixer.report.handover_count},
          {"epoch", ToInteger(mixer.report.epoch)}};
}

}  // namespace

double RoundNumber(double value) { return std::round(value * 1000) / 1000; }

void AddUnreachableMixers(std::span<const NodeId> mixers, const LocaleMap& map, Json& body) {
  for (const NodeId id : mixers) {
    body["unreachable_mixers"].push_back(
        {{"id", ToInteger(id)}, {"site", map.GetSiteName(map.FindMember(id)->site)}});
  }
}

Json DescribeVersion(const MapVersion& version) {
  return {{"epoch", ToInteger(version.epoch)}, {"digest", FormatDigest(version.digest)}};
}

Json DescribeController(const ControllerStatus& status) {
  Json result = DescribeVersion(status.version);
  result["node_id"] = ToInteger(status.node_id);
  result["leader"] = ToInteger(status.leader);
  result["is_leader"] = status.is_leader;
  result["store_error"] = status.store_error;
  return result;
}

Json DescribeCluster(const ControllerStatus& status, const LocaleMap& map) {
  const PlacementStatus& placement = status.placement;
  Json result = DescribeVersion(status.version);
  result["leader"] = ToInteger(status.leader);
  result["store_error"] = status.store_error;
  result["policy"] = FormatPolicy(map.GetPolicy());
  result["is_warming_up"] = placement.is_warming_up;
  result["listener_count"] = placement.listener_count;
  result["solve_count"] = placement.solve_count;
  result["solve_p50_ms"] = ToMilliseconds(placement.solve_p50);
  result["solve_p99_ms"] = ToMilliseconds(placement.solve_p99);
  result["solve_max_ms"] = ToMilliseconds(placement.solve_max);
  result["single_owner_locale_percent"] = RoundNumber(placement.single_owner_locale_percent);
  Json& mixers = result["mixers"] = Json::array();
  for (const MixerHealth& mixer : status.mixers) mixers.push_back(DescribeMixer(mixer, map));
  return result;
}

Json DescribeMap(const LocaleMap& map) {
  const WorldSettings& world = map.GetWorldSettings();
  Json result = DescribeVersion(map.GetVersion());
  result["leader"] = ToInteger(map.GetLeader());
  result["policy"] = FormatPolicy(map.GetPolicy());
  result["world"] = {{"hearing_range", RoundNumber(world.hearing_range)},
                     {"reference_distance", RoundNumber(world.reference_distance)},
                     {"curve", kAttenuationCurveNames[ToInteger(world.curve)]}};
  result["locale_count"] = map.GetPlacement().GetLocales().GetRecords().size();
  result["override_count"] = map.GetPlacement().GetOverrides().GetRecords().size();
  result["sanction_count"] = map.GetSanctions().GetRecords().size();
  Json& sites = result["sites"] = Json::array();
  for (const Site& site : map.GetSites().ListRecords()) {
    sites.push_back({{"id", ToInteger(site.id)}, {"name", site.name}});
  }
  Json& members = result["members"] = Json::array();
  for (const Member& member : map.GetMembers()) members.push_back(DescribeMember(member, map));
  for (const RemovedMember& member : map.GetHistory().removed_members) {
    result["removed"]["member_ids"].push_back(ToInteger(member.id));
  }
  return result;
}

// Player IDs are strings, because many JSON parsers round integers above 2^53.
Json DescribeSanction(PlayerId player_id, const Sanction& sanction) {
  return {{"player_id", std::to_string(ToInteger(player_id))},
          {"is_muted", sanction.is_muted},
          {"is_banned", sanction.is_banned},
          {"kicked_at_ms", sanction.kicked_at.time_since_epoch() / 1ms}};
}

Json DescribeSanctions(const LocaleMap& map, PlayerId first, size_t limit) {
  std::vector<PlayerId> players;
  for (const auto& [player_id, record] : map.GetSanctions().GetRecords()) {
    if (player_id >= first) players.push_back(player_id);
  }
  const size_t sorted_count = std::min(players.size(), limit + 1);
  std::partial_sort(players.begin(), players.begin() + sorted_count, players.end());

  Json result = DescribeVersion(map.GetVersion());
  if (players.size() > limit) {
    result["next"] = std::to_string(ToInteger(players[limit]));
    players.resize(limit);
  }
  Json& sanctions = result["sanctions"] = Json::array();
  for (const PlayerId id : players) sanctions.push_back(DescribeSanction(id, map.GetSanction(id)));
  return result;
}

}  // namespace localemix
