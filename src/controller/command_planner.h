#pragma once

#include "controller/admin_command.h"
#include "map/locale_map.h"

namespace localemix {

// Succeeds if `name` can appear both in a URL path and in a configuration file.
Result<> CheckSiteName(std::string_view name);
inline constexpr size_t kMaxMemberCount = 4096;
inline constexpr size_t kMaxSanctionCount = 1'000'000;
inline constexpr float kMinHearingRange = 1;
inline constexpr float kMaxHearingRange = 200;

using PlannedChange = tl::expected<MapChange, CommandError>;

// Validates `command` against `map`, and returns the change that carries it out. The change of a
// RestoreMap applies to the empty map.
PlannedChange PlanChange(NodeId controller_id, const LocaleMap& map, const AdminCommand& command);

// Ignores ASCII letter case.
const Site* FindSiteByName(const LocaleMap& map, std::string_view name);

}  // namespace localemix
