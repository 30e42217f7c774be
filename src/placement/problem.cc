#include "placement/problem.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <climits>

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

constexpr Duration kMaxExtrapolation = 2s;
constexpr size_t kPrefetchDistance = 8;  // Reports are gathered in an order unrelated to theirs.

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
                          const ReportedListener& reported) {
  const Member* member = problem.map.FindMember(reported.mixer);
  if (member == nullptr) return listener.nearest_site;
  SiteIndex site = problem.cluster.GetSiteIndex(member->site);
  if (site != kNoSite) return site;
  SiteDelays delays = reported.report.site_delays;
  ApplyStandbyHint(listener.standby_hint, delays);
  if (const auto standby_site =
          problem.map.FindStandbySite(listener.key.player_id, delays, member->site)) {
    site = problem.cluster.GetSiteIndex(*standby_site);
  }
  return site != kNoSite ? site : listener.nearest_site;
}

void LoadListener(const ReportedListener& reported, TimePoint now, size_t index,
                  PlacementProblem& problem) {
  const ListenerReport& report = reported.report;
  int16_t* delay = &problem.access_delays[index * problem.lane_count];
  for (const LiveSite& site : problem.cluster.sites)
    *delay++ = static_cast<int16_t>(report.site_delays.GetDelay(site.id));
  ProblemListener& listener = problem.listeners[index];
  listener = {.key = MakeListenerKey(reported, now),
              .velocity = report.velocity,
              .mixer = reported.mixer,
              .second_uplink_sites = report.second_uplink_sites,
              .nearest_site = problem.cluster.GetSiteIndex(report.cohort),
              .is_hearing_voice = report.is_hearing_voice,
              .standby_hint = report.standby_hint,
              .overhead = report.overhead};
  if (listener.nearest_site == kNoSite)
    listener.nearest_site = problem.FindNearestSite(index, kNoSite);
  listener.current_site = FindCurrentSite(problem, listener, reported);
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
      listeners(input.listeners.size()),
      lane_count(GetSiteCount() <= kMaxSites / 2 ? kMaxSites / 2 : kMaxSites),
      access_delays(listeners.size() * lane_count, kUnreachable) {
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
    const size_t upcoming =
        order[std::min(index + kPrefetchDistance, order.size() - 1)].input_index;
    __builtin_prefetch(&input.listeners[upcoming].report);
    __builtin_prefetch(&input.listeners[upcoming].report.site_delays);
    __builtin_prefetch(&input.listeners[upcoming].report_time);
    LoadListener(input.listeners[order[index].input_index], input.now, index, *this);
  });
}

CompactDelay PlacementProblem::GetLinkDelay(size_t source, size_t target) const {
  if (source == target) return 0;
  return site_matrix[ToInteger(cluster.sites[source].id)].GetDelay(cluster.sites[target].id);
}

SiteIndex PlacementProblem::FindNearestSite(size_t listener_index, SiteIndex excluded_site) const {
  const std::span<const int16_t> delays = GetAccessDelays(listener_index).first(GetSiteCount());
  int nearest = INT_MAX;  // The delay, with the site in the low byte: a minimum without branches.
  for (int site = 0; site < std::ssize(delays); ++site) {
    nearest =
        std::min(nearest, static_cast<int>(site == excluded_site) << 30 | delays[site] << 8 | site);
  }
  return static_cast<SiteIndex>(nearest);
}

}  // namespace localemix
