#include "checker/listener_sample.h"

#include <bit>
#include <numeric>

#include "base/random.h"
#include "checker/position_snapshot.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr size_t kFullCheckPlayerCount = 2000;
constexpr size_t kMaxSampleSize = 8000;
constexpr size_t kMinListenersPerStratum = 8;
constexpr int kSnapshotCount = 4;

// A listener's cost is proportional to its neighbors, so their sum is bounded in each crowd class.
// The bound is lower in large crowds, where most players may talk at once.
size_t GetNeighborBudget(size_t neighbor_count) { return neighbor_count < 256 ? 200'000 : 50'000; }

size_t FindNearestSite(const RunSetup& setup, std::span<const size_t> site_city_indices,
                       const TracePlayer& player) {
  const size_t city_index = setup.matrix->FindCityIndex(player.city).value();
  return std::ranges::min(site_city_indices, {}, [&](size_t site_city_index) {
    return setup.matrix->GetDelay(city_index, site_city_index);
  });
}

// Returns each player's largest number of neighbors in a few snapshots.
std::vector<size_t> CountPeakNeighbors(const RunSetup& setup) {
  const Trace& trace = *setup.trace;
  std::vector<size_t> counts(trace.players.size());
  for (int snapshot = 1; snapshot <= kSnapshotCount; ++snapshot) {
    const Duration time = setup.end_time * snapshot / (kSnapshotCount + 1);
    const PositionSnapshot positions(trace, time, setup.world.hearing_range);
    for (size_t index = 0; index < counts.size(); ++index) {
      counts[index] = std::max(counts[index], positions.CountNeighbors(index));
    }
  }
  return counts;
}

}  // namespace

Duration SumOnlineTime(const Trace& trace, Duration end_time) {
  Duration online_time{};
  for (const TracePlayer& player : trace.players) {
    for (const TraceSession& session : GetSessions(player)) {
      online_time += std::min(session.leave_time, end_time) - std::min(session.join_time, end_time);
    }
  }
  return online_time;
}

bool ChecksEveryListener(const Trace& trace, Duration end_time) {
  return ToMilliseconds(SumOnlineTime(trace, end_time)) / ToMilliseconds(end_time) <=
         kFullCheckPlayerCount;
}

std::vector<PlayerId> SelectCheckedListeners(const RunSetup& setup, uint64_t seed) {
  const std::vector<TracePlayer>& players = setup.trace->players;
  std::vector<PlayerId> selected;
  if (ChecksEveryListener(*setup.trace, setup.end_time)) {
    std::ranges::transform(players, std::back_inserter(selected), &TracePlayer::id);
    return selected;
  }

  std::vector<size_t> order(players.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t index) { return HashInteger(HashInteger(seed) + index); });
  std::vector<size_t> site_city_indices;
  std::ranges::transform(
      setup.site_cities, std::back_inserter(site_city_indices),
      [&](const std::string& city) { return setup.matrix->FindCityIndex(city).value(); });

  const std::vector<size_t> neighbor_counts = CountPeakNeighbors(setup);
  std::map<size_t, size_t> listeners_by_site;
  std::map<size_t, size_t> listeners_by_class;
  std::map<size_t, size_t> neighbors_by_class;
  for (const size_t index : order) {
    const size_t site = FindNearestSite(setup, site_city_indices, players[index]);
    const size_t crowd_class = std::bit_width(neighbor_counts[index]);
    const bool is_needed = std::min(listeners_by_site[site], listeners_by_class[crowd_class]) <
                           kMinListenersPerStratum;
    const bool is_affordable =
        selected.size() < kMaxSampleSize &&
        neighbors_by_class[crowd_class] < GetNeighborBudget(neighbor_counts[index]);
    if (!is_needed && !is_affordable) continue;
    selected.push_back(players[index].id);
    ++listeners_by_site[site];
    ++listeners_by_class[crowd_class];
    neighbors_by_class[crowd_class] += neighbor_counts[index];
  }
  std::ranges::sort(selected);
  return selected;
}

}  // namespace localemix
