#pragma once

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/bounded_vector.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace localemix {

// A measured one-way delay in units of 100 microseconds. Three of them add up without overflow.
using CompactDelay = uint16_t;
inline constexpr Duration kCompactDelayUnit = 100us;
inline constexpr CompactDelay kUnreachable = 16383;

constexpr CompactDelay ToCompactDelay(Duration delay) {
  return static_cast<CompactDelay>(std::clamp<int64_t>(delay / kCompactDelayUnit, 0, kUnreachable));
}
constexpr Duration FromCompactDelay(int delay) { return delay * kCompactDelayUnit; }

// One-way delays between one endpoint and each site. Unmeasured sites are kUnreachable.
struct SiteDelays {
  BoundedVector<CompactDelay, kMaxSites> delays;  // Indexed by SiteId.
  LOCALEMIX_FIELDS(delays)
  bool operator==(const SiteDelays&) const = default;

  CompactDelay GetDelay(SiteId site) const {
    const size_t index = ToInteger(site);
    return index < delays.size() ? std::min(delays[index], kUnreachable) : kUnreachable;
  }
  void SetDelay(SiteId site, CompactDelay delay) {
    const size_t index = ToInteger(site);
    if (index >= delays.size()) delays.resize(index + 1, kUnreachable);
    delays[index] = delay;
  }
  // Whether the delay to any site differs from `other`'s by more than `tolerance`.
  bool DiffersFrom(const SiteDelays& other, Duration tolerance) const {
    for (size_t index = 0; index < std::max(delays.size(), other.delays.size()); ++index) {
      const auto site = static_cast<SiteId>(index);
      if (FromCompactDelay(std::abs(GetDelay(site) - other.GetDelay(site))) > tolerance)
        return true;
    }
    return false;
  }
  // A player's cohort. Site 0 if nothing is measured.
  SiteId FindNearestSite() const {
    return static_cast<SiteId>(std::min_element(delays.begin(), delays.end()) - delays.begin());
  }
};

// Direct one-way delays between sites, indexed by the source's SiteId.
using SiteMatrix = std::array<SiteDelays, kMaxSites>;

// By SiteId: how much more a path through each site must save, because that site is full.
using SitePenalties = std::array<CompactDelay, kMaxSites>;

}  // namespace localemix
