#pragma once

// The SIMD loops that compute a listener's gains. Panning keeps the power constant:
// hypot(left, right) depends only on distance and volume.

#include "dsp/block_product.h"
#include "dsp/range_filter.h"

namespace localemix {

// A voice that is nearer than this, in metres, moves towards the centre of the stereo image.
inline constexpr float kMinPanDistance = 0.25F;

// Where a listener is, and which way it faces.
struct Head {
  Vector3 position;   // Of the ears.
  float right_x = 1;  // The horizontal unit vector through the right ear.
  float right_y = 0;
  Vector3 ear_offset;  // The range, and the fade at its edge, count from `position` less this.
};

// A listener at one instant.
struct Snapshot {
  Head head;
  const float* volumes = nullptr;  // By column, and padded like the positions. Null if all are 1.
};

// What all mixes of a scene share.
struct GainScene {
  const WorldSettings& world;
  const PositionArrays& current_positions;
  const PositionArrays& previous_positions;  // As the listeners' last mixes had them.
  const ReachArrays* reaches = nullptr;      // Null if every column has the default.
};

// The single-precision gains of one column, left first.
struct ColumnGains {
  uint32_t column = 0;
  std::array<float, 2> gains{};
  std::array<float, 2> changes{};  // The previous gains minus `gains`, or 0 if they need no ramp.
};

// The gains that one mix needs.
struct GainJob {
  Snapshot current;
  Snapshot previous;  // That of the listener's last mix.
  ColumnSet heard;
  // The remaining fields are for a crowd.
  ColumnSet unrounded;      // These columns stay in single precision if they are heard.
  size_t voice_count = 0;   // Of `heard`.
  bool is_audited = false;  // Only then is `audited_gains` filled.
  std::vector<ColumnGains> float_gains;    // Of the columns that are in no GainRow, ascending.
  std::vector<ColumnGains> audited_gains;  // Of all heard columns, ascending and without changes.
};

// Sets `job.float_gains` to those of all heard columns. A change of over 2% is ramped.
void ComputeGains(const GainScene& scene, GainJob& job);

// The rounded gains of one block for a group of mixes. Each array has room for a row of each mix.
struct BlockGains {
  std::span<GainRow> steady;
  std::span<GainRow> ramp;  // The changes.
};

// Rounds most gains of `block` for each of `jobs`, and returns the used prefixes of `rows`. Appends
// the others to GainJob::float_gains: the unrounded ones, and those that rounding would seem to
// move by over 10 cm. Voices mask each other, so a ramped change must also exceed 2% of the gain at
// half the range, and the movement of a block that is quiet beside the whole crowd is not ramped.
BlockGains ComputeBlockGains(const GainScene& scene, size_t block, std::span<GainJob> jobs,
                             BlockGains rows);

}  // namespace localemix
