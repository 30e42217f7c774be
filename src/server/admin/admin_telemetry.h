#pragma once

// The JSON forms of what clients measure, and of the advice on capacity.

#include "controller/telemetry/capacity_advice.h"
#include "controller/telemetry/telemetry_service.h"
#include "server/admin/admin_json.h"

namespace localemix {

Json DescribeQuality(const MeasuredQuality& quality);
Json DescribeFailovers(const LocaleMap& map, const TelemetryService& telemetry);
Json DescribeCapacity(const LocaleMap& map, std::span<const SiteAdvice> sites);
// `connection` is the player's entry in the ListenerTable, if it has one.
Json DescribePlayerHistory(const LocaleMap& map, PlayerId player_id,
                           const std::optional<ReportedListener>& connection,
                           const CollectedHistory& history);

}  // namespace localemix
