#pragma once

#include <array>

#include "protocol/control_messages.h"
#include "protocol/lowest_delays.h"

namespace localemix {

struct IngressSite {
  SiteId site{};
  SiteMask destinations = 0;
};
using IngressSites = BoundedVector<IngressSite, kMaxSecondUplinks>;

struct IngressRequest {
  SiteDelays speaker_delays;
  SiteId holder_site{};
  SiteMask destinations = 0;   // The sites with listeners near the speaker.
  SiteMask candidates = 0;     // The sites that can take an uplink.
  SiteMask current_sites = 0;  // Those that have one now. They win a close call.
  SitePenalties penalties{};
};

// Chooses the sites that a speaker's voice enters at, besides its lease holder's.
class IngressSelector {
 public:
  void SetSiteMatrix(TimePoint now, const SiteMatrix& matrix);

  // Adds a lower bound, from the triangle inequality, for each site that a player has not measured.
  SiteDelays CompleteDelays(const SiteDelays& measured) const;
  // From the speaker to each site, directly or through any one other.
  SiteDelays ComputeBestDelays(const SiteDelays& speaker_delays) const;
  // Greedily adds the sites that shorten the routes to the destinations most.
  IngressSites SelectSites(const IngressRequest& request) const;

 private:
  using Row = std::array<int, kMaxSites>;

  Row ComputeRoutes(const SiteDelays& speaker_delays, SiteId ingress) const;

  std::array<Row, kMaxSites> direct_{};
  std::array<LowestDelays, kMaxSites> lowest_;

  std::array<Row, kMaxSites> relayed_{};  // Through at most one third site.
};

}  // namespace localemix
