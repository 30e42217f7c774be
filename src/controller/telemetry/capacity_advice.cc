#include "controller/telemetry/capacity_advice.h"

#include <cmath>
#include <numeric>

#include "controller/command_planner.h"

namespace localemix {
namespace {

constexpr double kFullShare = 0.9;
// The demand may grow by this factor while further mixers start.
constexpr double kGrowthFactor = 1.1;
// As in CapacityManager: the most of its capacity that a mixer keeps free for failovers.
constexpr double kMaxReserveShare = 0.5;

// A nearly empty mixer counts its fixed costs as its listeners', and so measures too little.
uint32_t GetCapacity(const Member& member, const MixerReport& report) {
  const uint32_t measured = report.measured_capacity;
  return measured > 0 && report.listener_count >= measured / 4 ? std::min(member.capacity, measured)
                                                               : member.capacity;
}

std::array<SiteAdvice, kMaxSites> SumMixers(const LocaleMap& map,
                                            std::span<const MixerHealth> mixers) {
  std::array<SiteAdvice, kMaxSites> sites;
  for (const MixerHealth& mixer : mixers) {
    const Member* member = map.FindMember(mixer.id);
    if (member == nullptr || !mixer.is_available) continue;
    SiteAdvice& site = sites[ToInteger(member->site)];
    ++site.mixer_count;
    site.capacity += GetCapacity(*member, mixer.report);
    site.listener_count += mixer.report.listener_count;
    site.free_join_count += mixer.report.free_join_count;
  }
  return sites;
}

double GetMixerCapacity(const SiteAdvice& site) {
  return std::max(static_cast<double>(site.capacity) / site.mixer_count, 1.0);
}

double GetRecommendedCapacity(const SiteAdvice* site) {
  return site->recommended_mixer_count * GetMixerCapacity(*site);
}

double SumCapacities(std::span<SiteAdvice* const> sites) {
  return std::transform_reduce(sites.begin(), sites.end(), 0.0, std::plus(),
                               GetRecommendedCapacity);
}

// Every mixer keeps the largest site's share of the cluster free, and that share depends on the
// result. So this tries each share, from the lowest.
void CoverDemands(std::span<SiteAdvice* const> sites) {
  constexpr int kStepCount = 200;
  for (int step = 0; step <= kStepCount; ++step) {
    const double reserve_share = kMaxReserveShare * step / kStepCount;
    for (SiteAdvice* site : sites) {
      const double count =
          kGrowthFactor * site->demand / (1 - reserve_share) / GetMixerCapacity(*site);
      site->recommended_mixer_count =
          static_cast<uint32_t>(std::clamp<double>(std::ceil(count), 1, kMaxMemberCount));
    }
    const SiteAdvice* largest = std::ranges::max(sites, {}, GetRecommendedCapacity);
    if (sites.size() == 1 ||
        GetRecommendedCapacity(largest) <= reserve_share * SumCapacities(sites))
      return;
  }
}

// Beyond kMaxReserveShare, the largest site's players need further mixers in its neighbours.
void CoverLargestSite(std::span<SiteAdvice* const> sites, const SiteMatrix& site_matrix) {
  double demand = 0;
  for (const SiteAdvice* site : sites) demand += kGrowthFactor * site->demand;
  for (size_t count = 0; count < kMaxMemberCount && sites.size() > 1; ++count) {
    const SiteAdvice* largest = std::ranges::max(sites, {}, GetRecommendedCapacity);
    const double largest_capacity = GetRecommendedCapacity(largest);
    if (SumCapacities(sites) - largest_capacity >= demand) return;
    ++std::ranges::min(sites, {}, [&](const SiteAdvice* site) {
        return std::tuple(site == largest,
                          GetRecommendedCapacity(site) + GetMixerCapacity(*site) > largest_capacity,
                          site_matrix[ToInteger(largest->id)].GetDelay(site->id));
      })->recommended_mixer_count;
  }
}

void RecommendMixers(std::span<SiteAdvice> sites, const SiteMatrix& site_matrix) {
  std::vector<SiteAdvice*> live_sites;
  for (SiteAdvice& site : sites) {
    if (site.mixer_count > 0) live_sites.push_back(&site);
  }
  if (live_sites.empty()) return;
  CoverDemands(live_sites);
  CoverLargestSite(live_sites, site_matrix);
}

}  // namespace

SiteMask FindFullSites(const LocaleMap& map, std::span<const MixerHealth> mixers) {
  const std::array<SiteAdvice, kMaxSites> sites = SumMixers(map, mixers);
  SiteMask full_sites = 0;
  for (const Member& member : map.GetMembers()) {
    const SiteAdvice& site = sites[ToInteger(member.site)];
    if (member.role == MemberRole::kMixer && site.listener_count >= kFullShare * site.capacity)
      full_sites |= ToSiteMask(member.site);
  }
  return full_sites;
}

std::vector<SiteAdvice> AdviseCapacity(const LocaleMap& map, std::span<const MixerHealth> mixers,
                                       const PlacementInput& input,
                                       const CountsBySite& refused_counts) {
  std::array<SiteAdvice, kMaxSites> sites = SumMixers(map, mixers);
  for (const ReportedListener& listener : input.listeners) {
    const Member* mixer = map.FindMember(listener.mixer);
    if (mixer == nullptr) continue;
    // A listener whose nearest site has room is elsewhere because of its neighbours.
    const SiteAdvice& home = sites[ToInteger(listener.report.cohort)];
    const bool is_displaced =
        home.mixer_count > 0 &&
        (home.free_join_count == 0 || sites[ToInteger(mixer->site)].mixer_count == 0);
    ++sites[ToInteger(is_displaced ? listener.report.cohort : mixer->site)].demand;
  }
  for (const Member& member : map.GetMembers()) {
    sites[ToInteger(member.site)].recommended_mixer_count +=
        member.role == MemberRole::kMixer && member.state == MemberState::kActive ? 1 : 0;
  }
  std::vector<SiteAdvice> advice;
  for (const Site& site : map.GetSites().ListRecords()) {
    SiteAdvice& entry = advice.emplace_back(sites[ToInteger(site.id)]);
    entry.id = site.id;
    entry.refused_count = refused_counts[ToInteger(site.id)];
    entry.demand += entry.refused_count;
  }
  RecommendMixers(advice, input.site_matrix);
  return advice;
}

}  // namespace localemix
