#pragma once

#include <optional>
#include <span>

#include "protocol/media.h"
#include "protocol/site_delays.h"

namespace localemix {

// A gateway or relay may add this much to its site's delay. With more, frames would overtake each
// other whenever it is replaced.
inline constexpr CompactDelay kMaxForwarderDelay = ToCompactDelay(kFrameDuration);
// The duties of more avoided gateways and relays would overload the rest of their site.
inline constexpr ptrdiff_t kSiteMixersPerAvoidedPeer = 4;

struct RelayChoice {
  std::optional<SiteId> site;  // The best third site, even if the direct path is faster.
  bool is_faster = false;      // Than the direct path.
};

// Picks one of `candidates` for traffic to `destination`. `local_delays` start at the sender. The
// result differs from `previous` only where that gains a margin, so that noise moves no traffic.
RelayChoice SelectRelaySite(const SiteDelays& local_delays, const SiteMatrix& matrix,
                            std::span<const SiteId> candidates, SiteId destination,
                            const RelayChoice& previous, const SitePenalties& penalties = {});

}  // namespace localemix
