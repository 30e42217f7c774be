#pragma once

#include "controller/admin_command.h"
#include "map/locale_map.h"

namespace localemix {

// Succeeds if `name` can appear both in a URL path and in a configuration file.
Result<> CheckSiteName(std::string_view name);
inline constexpr size_t kMaxMemberCount = 4096;
inline constexpr size_t kMaxSanctionCount = 1'000'000;  // Not counting kicked players.
inline constexpr size_t kMaxKickCount = 250'000;
inline constexpr float kMinHearingRange = 1;
inline constexpr float kMaxHearingRange = 200;

using PlannedChange = tl::expected<MapChange, CommandError>;

// Validates `command` against `map`, and returns the change that carries it out as the next epoch.
// The change of a RestoreMap applies to the empty map.
PlannedChange PlanChange(NodeId controller_id, const LocaleMap& map, const AdminCommand& command);

// A restore must not cut off a running server. So unless `backup` lists every member of `current`
// that `is_running`, with its role and peer address, this replaces the sites and members of
// `backup` with those of `current`. Both are changes to the empty map.
void PreserveRunningServers(const MapChange& current, const std::function<bool(NodeId)>& is_running,
                            MapChange& backup);

// Ignores ASCII letter case.
const Site* FindSiteByName(const LocaleMap& map, std::string_view name);

}  // namespace localemix
