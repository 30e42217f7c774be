#pragma once

#include "controller/telemetry/capacity_advice.h"
#include "controller/telemetry/quality_monitor.h"

namespace localemix {

// The leader's metrics of what clients measure, and of each site's headroom.
std::string FormatTelemetryMetrics(const LocaleMap& map, const QualitySnapshot& quality,
                                   std::span<const SiteAdvice> sites);

}  // namespace localemix
