#pragma once

#include <bitset>

#include "placement/regions.h"

namespace localemix {

// The cohorts that each live site mixes, indexed by SiteIndex.
using SiteCohorts = std::array<SiteMask, kMaxSites>;

// A locale inside a leaf, with one site for all its cohorts.
struct NestedLocale {
  PopulatedLocale locale;
  size_t region = 0;
  SiteIndex site = 0;
};

// What a policy decides: sites, but not yet mixers.
struct SitePlan {
  std::vector<SiteIndex> listener_sites;
  std::vector<SiteCohorts> region_cohorts;
  std::vector<NestedLocale> nested_locales;
  std::vector<ListenerOverride> overrides;
  // By SiteIndex: the sites whose room, if they have any, listeners with missed pairs wait for.
  std::bitset<kMaxSites> contended_sites;
  MixerHints standby_hints;
};

}  // namespace localemix
