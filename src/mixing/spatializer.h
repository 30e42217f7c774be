#pragma once

// The SIMD loops over the segments near one listener. Every array is padded to a multiple of
// kMaxLanes with finite values.

#include <cstdint>
#include <span>
#include <vector>

#include "mixing/kernel.h"
#include "protocol/media.h"

namespace localemix {

// A voice that is nearer than this, in metres, moves towards the centre of the stereo image.
inline constexpr float kMinPanDistance = 0.25F;

struct PositionArrays {
  AlignedSamples x;
  AlignedSamples y;
  AlignedSamples z;

  void Resize(size_t size) {
    for (AlignedSamples* axis : {&x, &y, &z}) axis->resize(size);
  }
  void SetPosition(size_t index, Vector3 position) {
    std::tie(x[index], y[index], z[index]) = position.TieFields();
  }
  Vector3 GetPosition(size_t index) const { return {x[index], y[index], z[index]}; }
};

// Where a listener is, and which way it faces.
struct Head {
  Vector3 position;
  float right_x = 1;  // The horizontal unit vector through the right ear.
  float right_y = 0;
};

// Writes each position's distance from `center` to `distances`. Lists in `indices`, in ascending
// order, those whose distance is at most `radius + margins[index]`, and returns their number.
size_t FindWithinRadius(const PositionArrays& positions, std::span<const float> margins,
                        Vector3 center, float radius, float* distances, uint32_t* indices);

// Writes the left and right gains of each position, times its volume, to rows 0 and 1 of `gains`.
// Panning keeps the power constant: hypot(left, right) depends only on distance and volume.
void ComputeGains(const WorldSettings& world, const Head& head, const PositionArrays& positions,
                  std::span<const float> volumes, MatrixView gains);

// Subtracts rows 0 and 1 of `gains` from those of `previous_gains`. A change that is too small to
// be heard as a step becomes 0, so that the kernel skips its ramp.
void SubtractGains(MatrixView gains, size_t column_count, MatrixView previous_gains);

}  // namespace localemix
