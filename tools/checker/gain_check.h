#pragma once

#include "checker/evidence.h"
#include "checker/trajectory.h"
#include "checker/violation_log.h"

namespace localemix {

// The documented hypot(gain_left, gain_right) of a voice at `distance`.
double GetExpectedGain(const WorldSettings& world, double distance);
// The documented (gain_right - gain_left) / (gain_right + gain_left) of a voice that is
// `lateral_offset` metres to the listener's right.
double GetExpectedPan(double lateral_offset, double distance);

// The direction of the right ear of `player` at `time`. It changes only at waypoints.
ExactPoint FindRightAxis(const TracePlayer& player, Duration time);

// Checks the gains of one mix against the positions and headings that its mixer may have known.
class GainCheck {
 public:
  // The references outlive this object.
  GainCheck(const WorldSettings& world, const TracePlayer& listener, const PlayedMix& mix,
            ExactPoint right_axis);

  // Adds a kWrongSamples if the frame's gain or direction matches none of them. `displacement`
  // leads from the listener to the speaker at the time of the mix.
  void CheckFrame(const TracePlayer& speaker, ExactPoint displacement, const MixedFrame& frame,
                  float voice_range, ViolationLog& log) const;

 private:
  const WorldSettings& world_;
  const TracePlayer& listener_;
  const PlayedMix& mix_;
  ExactPoint right_axis_;
};

}  // namespace localemix
