#include "loadtest/peak_pairs.h"

#include <algorithm>

#include "checker/trajectory_grid.h"
#include "protocol/media.h"
#include "workload/trace_lookup.h"

namespace localemix {

size_t CountPeakPairs(const Trace& trace) {
  std::pair<ptrdiff_t, Duration> peak;
  for (Duration time{}; time < trace.duration; time += 1s) {
    const auto is_talking = [&](const TracePlayer& player) { return IsTalking(player, time); };
    peak = std::max(peak, {std::ranges::count_if(trace.players, is_talking), time});
  }
  const Duration time = peak.second;
  const TrajectoryGrid grid = TrajectoryGrid::BuildSnapshot(trace, time);
  size_t pair_count = 0;
  for (size_t index = 0; index < trace.players.size(); ++index) {
    if (IsTalking(trace.players[index], time))
      pair_count +=
          grid.CountNeighbors(trace, index, time, WorldSettings{}.hearing_range, SIZE_MAX);
  }
  return pair_count;
}

}  // namespace localemix
