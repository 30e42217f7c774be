#include "sdk/playout_timeline.h"

#include <algorithm>
#include <cmath>

#include "sdk/sample_time.h"

namespace localemix {
namespace {

// Exceeds a slot, and takes resampling half a second.
constexpr double kMaxResampledError = ToSamples(3ms);
constexpr double kCorrectionTimeConstant = 2 * kFrameSamples;
// The speed is quantized, because each change makes the resampler compute a new filter.
constexpr double kSpeedStep = 0.001;
// One step more than the 0.5% by which the schedule itself is stretched. It is 10 cents of pitch.
constexpr double kMaxSpeedStepCount = 6;

}  // namespace

MixJoin ChooseJoin(double lateness) {
  if (lateness < -kMaxResampledError) return MixJoin::kAfterGap;
  return lateness > kMaxResampledError ? MixJoin::kSpliced : MixJoin::kContiguous;
}

bool IsWorthCutting(double lateness) { return lateness > ToSamples(2 * kPlayoutMargin); }

double ChoosePlayoutSpeed(double lateness) {
  const double step_count = std::trunc(lateness / kCorrectionTimeConstant / kSpeedStep);
  return 1 + kSpeedStep * std::clamp(step_count, -kMaxSpeedStepCount, kMaxSpeedStepCount);
}

TimePoint PlayoutTimeline::PlaceMix(TimePoint now, const ScheduledMix& mix) {
  const TimePoint due_time = mix.play_time + kPlayoutMargin;
  signal_end_ -= mix.overlap;
  earliest_splice_ -= mix.overlap / 2;
  const double lateness = ToSamples(signal_end_ - due_time);
  const bool is_underrun = now > signal_end_;
  const bool is_contiguous = !is_underrun && ChooseJoin(lateness) == MixJoin::kContiguous;
  const bool is_cut = is_catching_up_ && IsWorthCutting(lateness);
  is_catching_up_ = is_underrun || (is_catching_up_ && !is_contiguous);
  const TimePoint start =
      is_contiguous && !is_cut ? signal_end_ : std::max(due_time, earliest_splice_);
  earliest_splice_ = start + mix.duration / 2;
  const double speed = ChoosePlayoutSpeed(ToSamples(start - due_time));
  signal_end_ = start + FromSamples(ToSamples(mix.duration) / speed);
  return start;
}

}  // namespace localemix
