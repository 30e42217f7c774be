#include "loadtest/peak_pairs.h"

#include <algorithm>

#include "checker/position_snapshot.h"
#include "protocol/media.h"
#include "workload/trace_lookup.h"

namespace localemix {

size_t CountPeakPairs(const Trace& trace) {
  const auto count_seconds = [&](Duration time) {
    return std::chrono::ceil<std::chrono::seconds>(std::clamp(time, {}, trace.duration)).count();
  };
  std::vector<size_t> talker_counts(count_seconds(trace.duration));  // At each whole second.
  for (const TracePlayer& player : trace.players) {
    for (const TalkSpurt& spurt : player.talk_spurts) {
      for (auto second = count_seconds(spurt.start); second < count_seconds(spurt.end); ++second)
        ++talker_counts[second];
    }
  }
  const Duration time = 1s * (std::ranges::max_element(talker_counts) - talker_counts.begin());
  const PositionSnapshot snapshot(trace, time, WorldSettings{}.hearing_range);
  size_t pair_count = 0;
  for (size_t index = 0; index < trace.players.size(); ++index) {
    if (IsTalking(trace.players[index], time)) pair_count += snapshot.CountNeighbors(index);
  }
  return pair_count;
}

}  // namespace localemix
