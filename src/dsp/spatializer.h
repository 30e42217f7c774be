#pragma once

// The SIMD loops over the segments near one listener. Every array is padded to a multiple of
// kMaxLanes with finite values.

#include <cstdint>
#include <span>
#include <vector>

#include "dsp/kernel.h"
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

// What decides whether a column is in a listener's range. Margins are in metres.
struct RangeArrays {
  PositionArrays positions;       // As reported.
  AlignedSamples stale_margins;   // They add to the distance.
  AlignedSamples notice_margins;  // They add to RangeQuery::notice_radius.
  std::vector<uint32_t> tags;

  void Resize(size_t size) {
    positions.Resize(size);
    stale_margins.resize(size);
    notice_margins.resize(size);
    tags.resize(size);
  }
};

struct RangeQuery {
  Vector3 center;
  float range = 0;
  float notice_radius = 0;
  std::span<const uint32_t> excluded_tags;
};

// The volume and the distance of each column for one listener.
struct ColumnVolumes {
  size_t column_count = 0;
  AlignedSamples volumes;  // 0 for a column that is not heard, and in the padding.
  AlignedSamples distances;
};

// Sets every distance, and the volume 1 for the columns in range whose tag is not excluded. Writes
// the other columns within the notice radius to `remaining`, and returns their number.
size_t ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, ColumnVolumes& result,
                       uint32_t* remaining);

// Writes the heard columns within `radius` to `columns`, ascending, and returns their number.
size_t ListHeardColumns(const ColumnVolumes& volumes, float radius, uint32_t* columns);

// A listener and the speakers at one instant.
struct Snapshot {
  Head head;
  const PositionArrays& positions;
  // Unless it is empty, it replaces the volumes of the heard columns, and is 0 for the others.
  std::span<const float> volumes;
};

// A change of a gain is ramped if it exceeds 2% of that gain. In a crowd, whose voices mask each
// other, it must also exceed 2% of the gain at half the range.
enum class RampRule : uint8_t { kFewVoices, kCrowd };

// Sets `gains` to those of the heard columns in `current`, times their volumes. Panning keeps the
// power constant: hypot(left, right) depends only on distance and volume. Sets `changes` to the
// gains in `previous` minus `gains`, for the columns that need a ramp.
void ComputeGains(const WorldSettings& world, const Snapshot& current, const Snapshot& previous,
                  const ColumnVolumes& volumes, RampRule rule, SparseGains& gains,
                  SparseGains& changes);

}  // namespace localemix
