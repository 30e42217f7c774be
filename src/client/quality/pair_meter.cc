#include "client/quality/pair_meter.h"

namespace localemix {
namespace {

constexpr uint32_t kMinPairFrames = 100;
// What a healthy system adds to a route, the frame's own duration included.
constexpr Duration kExpectedOverhead = 40ms;

}  // namespace

PairMeter::FrameCounts& PairMeter::FrameCounts::operator+=(const FrameCounts& other) {
  frame_count += other.frame_count;
  late_count += other.late_count;
  long_route_count += other.long_route_count;
  return *this;
}

void PairMeter::AddFrame(const FrameTiming& frame, Duration downlink_delay) {
  Pair* pair = pairs_.GetEntries().size() < kMaxPairCount ? &pairs_.GetEntry(frame.speaker_id)
                                                          : pairs_.FindEntry(frame.speaker_id);
  if (pair == nullptr) return;
  pair->lowest_route = std::min(pair->lowest_route, frame.inbound_delay + downlink_delay);
  const uint32_t late_count = frame.missing_count + (frame.delay > kDelayBudget ? frame.weight : 0);
  // A busy host also lengthens the route a little, so the larger of the two excesses is the cause.
  const Duration route_excess = pair->lowest_route + kExpectedOverhead - kDelayBudget;
  const Duration overhead_excess = frame.delay - pair->lowest_route - kExpectedOverhead;
  const bool has_long_route = route_excess > std::max(overhead_excess, 0us);
  auto& frames =
      frame.best_route_ms <= kMaxFeasibleRouteMs ? pair->feasible_frames : pair->infeasible_frames;
  frames[interval_index_] +=
      {frame.weight + frame.missing_count, late_count, has_long_route ? late_count : 0};
}

PairCounts PairMeter::EndInterval() {
  PairCounts counts;
  const auto add_feasible_pair = [&](const FrameCounts& frames) {
    ++counts.feasible_count;
    if (!frames.IsMissed()) return;
    ++(2 * frames.long_route_count > frames.late_count ? counts.route_miss_count
                                                       : counts.overhead_miss_count);
  };
  const auto add_infeasible_pair = [&](const FrameCounts& frames) {
    ++counts.infeasible_count;
    counts.physics_miss_count += frames.IsMissed() ? 1 : 0;
  };
  const auto sum_frames = [](const auto& intervals) {
    FrameCounts sum;
    for (const FrameCounts& frames : intervals) sum += frames;
    return sum;
  };
  const auto add_pairs = [&](auto intervals, const auto& add_pair) {
    FrameCounts pool;
    for (const Pair& pair : pairs_.GetEntries()) {
      const FrameCounts frames = sum_frames(pair.*intervals);
      if (frames.frame_count >= kMinPairFrames) {
        add_pair(frames);
      } else {
        pool += frames;
      }
    }
    if (pool.frame_count > 0) add_pair(pool);
  };
  add_pairs(&Pair::feasible_frames, add_feasible_pair);
  add_pairs(&Pair::infeasible_frames, add_infeasible_pair);
  if (refusal_age_++ < kPairWindowIntervals) add_feasible_pair({.late_count = 1});

  interval_index_ = (interval_index_ + 1) % kPairWindowIntervals;
  for (Pair& pair : pairs_.GetEntries()) {
    pair.feasible_frames[interval_index_] = pair.infeasible_frames[interval_index_] = {};
    pair.lowest_route = Pair{}.lowest_route;
  }
  pairs_.EraseEntries([&](const Pair& pair) {
    return sum_frames(pair.feasible_frames).frame_count == 0 &&
           sum_frames(pair.infeasible_frames).frame_count == 0;
  });
  return counts;
}

}  // namespace localemix
