#pragma once

// The SIMD loops that compute a listener's gains. Panning keeps the power constant:
// hypot(left, right) depends only on distance and volume.

#include "dsp/crowd_kernel.h"
#include "dsp/range_filter.h"

namespace localemix {

// A voice that is nearer than this, in metres, moves towards the centre of the stereo image.
inline constexpr float kMinPanDistance = 0.25F;

// Where a listener is, and which way it faces.
struct Head {
  Vector3 position;
  float right_x = 1;  // The horizontal unit vector through the right ear.
  float right_y = 0;
};

// A listener and the speakers at one instant.
struct Snapshot {
  Head head;
  const PositionArrays& positions;
  // Unless it is empty, it replaces the volumes of the heard columns, and is 0 for the others.
  std::span<const float> volumes;
};

struct GainQuery {
  const WorldSettings& world;
  Snapshot current;
  Snapshot previous;  // That of the listener's last mix.
  const ColumnVolumes& volumes;
};

// The single-precision gains of one column, left first.
struct ColumnGains {
  uint32_t column = 0;
  std::array<float, 2> gains{};
  std::array<float, 2> changes{};  // The previous gains minus `gains`, or 0 if they need no ramp.
};

// Sets `result` to the gains of the heard columns, ascending. A change of over 2% is ramped.
void ComputeGains(const GainQuery& query, std::vector<ColumnGains>& result);

// Where ComputeCrowdGains puts the gains that it rounds, and their changes.
struct GainRow {
  GainMatrix& steady;
  GainMatrix& ramp;
  size_t index = 0;
};

// As ComputeGains, but moves most columns to `row`. `result` keeps those of `unrounded_masks`,
// which has an element for each block, and those that rounding would seem to move by over 10 cm.
// Voices mask each other, so a ramped change must also exceed 2% of the gain at half the range.
void ComputeCrowdGains(const GainQuery& query, std::span<const uint64_t> unrounded_masks,
                       const GainRow& row, std::vector<ColumnGains>& result);

}  // namespace localemix
