#pragma once

// Leadership is a field of the map, so a controller claims it with an ordinary compare-and-swap on
// the epoch. These rules only decide when to try: no timeout in them affects safety.

#include "controller/epoch_survey.h"

namespace localemix {

// True if the map names `node_id` as leader, and no better connected controller should take over.
bool ShouldLead(NodeId node_id, const LocaleMap& map, const MapLog& log, const PeerNetwork& network,
                const EpochSurvey& survey);

// True if `node_id` should propose itself as leader or, in an empty store, the initial map.
bool ShouldClaimLeadership(NodeId node_id, const LocaleMap& map, const MapLog& log,
                           const PeerNetwork& network, const EpochSurvey& survey);

// True if another controller leads, answers packets and writes its heartbeat.
bool ReachesActiveLeader(const LocaleMap& map, const MapLog& log, const PeerNetwork& network);

}  // namespace localemix
