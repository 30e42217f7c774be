#pragma once

#include "controller/admin_command.h"
#include "map/locale_map.h"

namespace localemix {

// Succeeds if `name` can appear both in a URL path and in a configuration file.
Result<> CheckSiteName(std::string_view name);
inline constexpr size_t kMaxMemberCount = 4096;
inline constexpr size_t kMaxSanctionCount = 1'000'000;  // Muted or banned players.
inline constexpr size_t kMaxKickCount = 250'000;
inline constexpr float kMinHearingRange = 1;
inline constexpr float kMaxHearingRange = 200;
inline constexpr float kDistanceResolution = 0.001F;  // Of the API's responses.

using PlannedChange = tl::expected<MapChange, CommandError>;

// Validates `command` against `map`, and returns the change that carries it out as the next epoch.
// The change of a RestoreMap applies to the empty map. It keeps the sites and members of
// `servers`, or of `map` if that has none.
PlannedChange PlanChange(NodeId controller_id, const MapChange& servers, const LocaleMap& map,
                         const AdminCommand& command);

// True if `update` has to wait until `batch` is applied to `map`, for an exact check of the limits.
bool MayExceedLimit(const LocaleMap& map, const MapChange& batch, const UpdateSanction& update);

// Ignores ASCII letter case.
const Site* FindSiteByName(const LocaleMap& map, std::string_view name);

}  // namespace localemix
