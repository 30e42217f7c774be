#include "checker/playout_age_check.h"

#include "checker/observed_route.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kMaxPlayoutLag;

// Returns the maximum of `get_delay(time)` over the injected networks of `flight`.
template <typename GetDelay>
Duration FindLongestDelay(const RunFacts& facts, Interval flight, const GetDelay& get_delay) {
  Duration longest = get_delay(flight.start);
  for (Duration time = flight.end; time > flight.start;
       time = facts.GetNetwork(time).GetStartTime() - 1us) {
    longest = std::max(longest, get_delay(time));
  }
  return longest;
}

}  // namespace

uint64_t CheckPlayoutAges(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log) {
  uint64_t stalled_count = 0;
  const auto is_violation = [&](Interval flight, Duration route, const auto& crosses_stall) {
    if (flight.GetLength() <= route + kMaxPlayoutLag) return false;
    if (!crosses_stall()) return true;
    ++stalled_count;
    return false;
  };

  for (const Interval flight : listener.history.delayed_mixes) {
    const Duration route = FindLongestDelay(
        facts, flight, [&](Duration time) { return facts.GetHolderDelay(listener, time); });
    const auto is_holder = [&](NodeId id) {
      return std::ranges::any_of(listener.history.emission_runs, [&](const EmissionRun& run) {
        return run.mixer_id == id && run.send_times.Overlaps(flight);
      });
    };
    const auto crosses_stall = [&] {
      return facts.GetHostStalls().HasStallOnRoute(flight, {listener.GetId()}, is_holder);
    };
    if (!is_violation(flight, route, crosses_stall)) continue;
    log.AddViolation({Violation::kOutOfOrder, "old_mix"},
                     "listener {} played the mix of {} at {}, at most {} from its mixer",
                     listener.GetId(), flight.start, flight.end, route);
  }

  const auto check_pair = [&](const PairHistory& pair) {
    const PlayerFacts& speaker = facts.GetPlayer(pair.speaker_id);
    for (const PlayedRun& run : pair.played_runs) {
      if (run.delay <= kMaxPlayoutLag) continue;
      const auto get_route = [&](Duration time) {
        return facts.GetRouteTaken(speaker, listener, run.path, time);
      };
      for (int64_t index = 0; index < run.frames.frame_count; ++index) {
        const Duration time = run.frames.GetCaptureTime(index);
        const Interval flight{time, time + run.delay};
        const Duration route = FindLongestDelay(facts, flight, get_route);
        const auto crosses_stall = [&] {
          return ObservedRoute(facts, speaker, listener, time, &run, nullptr)
              .CrossesHostStall(flight);
        };
        if (!is_violation(flight, route, crosses_stall)) continue;
        log.AddViolation({Violation::kOutOfOrder, "old_frame"},
                         "listener {} played speaker {}'s frame of {} after {}, on a route of {}",
                         listener.GetId(), pair.speaker_id, time, run.delay, route);
      }
    }
  };
  std::ranges::for_each(listener.history.pairs, check_pair);
  std::ranges::for_each(listener.history.channel_pairs, check_pair);
  return stalled_count;
}

}  // namespace localemix
