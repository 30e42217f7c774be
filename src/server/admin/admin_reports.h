#pragma once

// The JSON forms of what the leader knows about listeners. docs/openapi.json specifies them.

#include "controller/telemetry/quality_monitor.h"
#include "controller/world_view.h"
#include "server/admin/admin_json.h"

namespace localemix {

Json DescribeDelays(const LocaleMap& map, const ListenerTable& listeners,
                    const QualitySnapshot& quality);
// Fails if a player is not connected, or the pair has no measured route.
Result<Json> ExplainPair(const LocaleMap& map, const ListenerTable& listeners, PlayerId speaker_id,
                         PlayerId listener_id);
Json DescribeWorldView(const LocaleMap& map, const WorldView& view);

}  // namespace localemix
