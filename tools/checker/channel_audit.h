#pragma once

// Matches the channel frames that a listener must hear with what it played.

#include "checker/pair_audit.h"

namespace localemix {

// Returns one element for each speaker with a required or played frame. Adds a violation for each
// unjustified `channel_full`.
std::vector<PairAudit> AuditChannels(const RunFacts& facts, const PlayerFacts& listener,
                                     ViolationLog& log);

}  // namespace localemix
