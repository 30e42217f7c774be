#pragma once

// The JSON forms of the map and of the controller's status. docs/openapi.json specifies them.

#include <nlohmann/json.hpp>

#include "controller/controller.h"

namespace localemix {

using Json = nlohmann::ordered_json;

// Each is indexed by the enumerator's value.
inline constexpr std::string_view kMemberRoleNames[] = {"mixer", "controller"};
inline constexpr std::string_view kCapacitySourceNames[] = {"unknown", "operator", "default"};
inline constexpr std::string_view kMemberStateNames[] = {"active", "draining"};
inline constexpr std::string_view kAttenuationCurveNames[] = {"inverse", "linear", "exponential"};

// Rounds to three decimals, so that a float does not print its binary rounding error.
double RoundNumber(double value);

// Adds no field if `mixers`, which are members of `map`, is empty.
void AddUnreachableMixers(std::span<const NodeId> mixers, const LocaleMap& map, Json& body);

Json DescribeVersion(const MapVersion& version);
Json DescribeController(const ControllerStatus& status);
// `status` is the leader's.
Json DescribeCluster(const ControllerStatus& status, const LocaleMap& map);
Json DescribeMap(const LocaleMap& map);
Json DescribeSanction(PlayerId player_id, const Sanction& sanction);
// Lists at most `limit` sanctions in order of player ID, starting at `first`.
Json DescribeSanctions(const LocaleMap& map, PlayerId first, size_t limit);

}  // namespace localemix
