#include "placement/problem.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

constexpr Duration kMaxExtrapolation = 2s;

struct SortEntry {
  uint64_t curve_index = 0;
  PlayerId player_id{};
  size_t input_index = 0;
};

// Moves bit `i` of a 16-bit value to bit `2 * i`.
uint32_t SpreadBits(uint32_t value) {
  value = (value | value << 8) & 0x00FF00FF;
  value = (value | value << 4) & 0x0F0F0F0F;
  value = (value | value << 2) & 0x33333333;
  return (value | value << 1) & 0x55555555;
}

uint64_t GetCurveIndex(const ListenerKey& key) {
  const LocaleId cell = GetLocaleId(key.instance, key.position, kCellLevel);
  return uint64_t{ToInteger(key.instance)} << 32 | SpreadBits(cell.y & 0xFFFF) << 1 |
         SpreadBits(cell.x & 0xFFFF);
}

ListenerKey MakeListenerKey(const ReportedListener& listener, TimePoint now) {
  const ListenerReport& report = listener.report;
  const Duration age = std::clamp(now - listener.report_time, Duration{}, kMaxExtrapolation);
  return {report.player_id, report.instance, PredictPosition(report.position, report.velocity, age),
          static_cast<SiteId>(ToInteger(report.cohort) % kMaxSites)};
}

SiteIndex FindCurrentSite(const PlacementProblem& problem, const ProblemListener& listener,
                          NodeId mixer) {
  const Member* member = problem.map.FindMember(mixer);
  if (member == nullptr) return listener.nearest_site;
  SiteIndex site = problem.cluster.GetSiteIndex(member->site);
  if (site != kNoSite) return site;
  if (const auto standby_site = problem.map.FindStandbySite(listener.key, member->site)) {
    site = problem.cluster.GetSiteIndex(*standby_site);
  }
  return site != kNoSite ? site : listener.nearest_site;
}

ProblemListener MakeListener(const PlacementProblem& problem, const ReportedListener& reported,
                             TimePoint now) {
  const ListenerReport& report = reported.report;
  ProblemListener listener{.key = MakeListenerKey(reported, now),
                           .velocity = report.velocity,
                           .nearest_site = problem.cluster.GetSiteIndex(report.cohort),
                           .is_hearing_voice = report.is_hearing_voice,
                           .site_delays = &report.site_delays};
  if (listener.nearest_site == kNoSite)
    listener.nearest_site = problem.FindNearestSite(listener, kNoSite);
  listener.current_site = FindCurrentSite(problem, listener, reported.mixer);
  if (const Shard* shard = problem.map.GetPlacement().FindShard(listener.key)) {
    listener.mapped_site = problem.cluster.GetSiteIndex(shard->site);
  }
  return listener;
}

}  // namespace

Vector3 PredictPosition(Vector3 position, Vector3 velocity, Duration elapsed) {
  const auto limit = [](float value) { return std::clamp(value, -kMaxCoordinate, kMaxCoordinate); };
  const Vector3 predicted = position + velocity * ToSeconds(elapsed);
  return {limit(predicted.x), limit(predicted.y), limit(predicted.z)};
}

PlacementProblem::PlacementProblem(const LocaleMap& locale_map, const PlacementInput& input,
                                   LiveCluster live_cluster, WorkerPool& workers)
    : map(locale_map),
      site_matrix(input.site_matrix),
      cluster(std::move(live_cluster)),
      listeners(input.listeners.size()) {
  std::vector<SortEntry> order(listeners.size());
  ForEachIndex(workers, order.size(), [&](size_t index) {
    const ListenerKey key = MakeListenerKey(input.listeners[index], input.now);
    order[index] = {GetCurveIndex(key), key.player_id, index};
  });
  boost::sort::pdqsort_branchless(
      order.begin(), order.end(), [](const SortEntry& a, const SortEntry& b) {
        return std::tie(a.curve_index, a.player_id) < std::tie(b.curve_index, b.player_id);
      });
  ForEachIndex(workers, order.size(), [&](size_t index) {
    listeners[index] = MakeListener(*this, input.listeners[order[index].input_index], input.now);
  });
}

CompactDelay PlacementProblem::GetLinkDelay(size_t source, size_t target) const {
  if (source == target) return 0;
  return site_matrix[ToInteger(cluster.sites[source].id)].GetDelay(cluster.sites[target].id);
}

SiteIndex PlacementProblem::FindNearestSite(const ProblemListener& listener,
                                            SiteIndex excluded_site) const {
  SiteIndex nearest = kNoSite;
  for (size_t site = 0; site < GetSiteCount(); ++site) {
    if (site == excluded_site) continue;
    if (nearest == kNoSite || GetAccessDelay(listener, site) < GetAccessDelay(listener, nearest)) {
      nearest = static_cast<SiteIndex>(site);
    }
  }
  return nearest;
}

}  // namespace localemix
