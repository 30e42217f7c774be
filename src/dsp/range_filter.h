#pragma once

// The SIMD loops that decide which columns a listener hears. Every array is padded to a multiple of
// kMaxLanes with finite values.

#include <cstdint>
#include <span>
#include <vector>

#include "dsp/kernel.h"
#include "protocol/media.h"

namespace localemix {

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

// What decides whether a column is in a listener's range. Margins are in metres, and ages in
// seconds.
struct RangeArrays {
  PositionArrays positions;       // As reported.
  AlignedSamples stale_margins;   // They add to the distance.
  AlignedSamples notice_margins;  // They add to RangeQuery::notice_radius.
  std::vector<uint32_t> tags;
  // These three decide whether a frame that is out of range now may have been in range at its time.
  PositionArrays frame_positions;  // Of the frame's own pose.
  AlignedSamples capture_ages;
  AlignedSamples frame_margins;  // They add to the range. -infinity if the frame causes no notice.

  void Resize(size_t size) {
    for (PositionArrays* arrays : {&positions, &frame_positions}) arrays->Resize(size);
    for (AlignedSamples* array : {&stale_margins, &notice_margins, &capture_ages, &frame_margins})
      array->resize(size);
    tags.resize(size);
  }
};

// A pose of the listener. If a frame's position is out of its range, the frame is not required.
struct RangeWitness {
  Vector3 position;
  // The pose is exact for the frames with an age between these two.
  float min_age = 0;
  float max_age = 0;
  float speed = INFINITY;  // For each second beyond them, the range grows by this many metres.
};

struct RangeQuery {
  Vector3 center;
  float range = 0;  // These two bound the distances that need an exact test.
  float outer_range = 0;
  float notice_radius = 0;
  std::span<const uint32_t> excluded_tags;
  float witness_range = 0;
  std::span<const RangeWitness> witnesses;
  // A frame whose own position is this near to `center` needs an exact test too.
  float frame_radius = -1;
};

// The volume and the distance of each column for one listener.
struct ColumnVolumes {
  size_t column_count = 0;
  AlignedSamples volumes;  // 0 for a column that is not heard, and in the padding.
  AlignedSamples distances;
};

// Sets every distance, and the volume 1 for the columns in range whose tag is not excluded. Writes
// to `remaining` the other columns within the notice radius, except for those beyond the outer
// range that a witness shows to be not required. Returns their number.
size_t ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, ColumnVolumes& result,
                       uint32_t* remaining);

// Writes the heard columns within `radius` to `columns`, ascending, and returns their number.
size_t ListHeardColumns(const ColumnVolumes& volumes, float radius, uint32_t* columns);

// The largest sum of a heard column's distance and margin that does not exceed `limit`, or 0.
float FindMaxDistance(const ColumnVolumes& volumes, const AlignedSamples& margins, float limit);

// For each of `arrays`, the maximum over the heard columns, or -infinity.
std::array<float, 3> FindHeardMaxima(const ColumnVolumes& volumes,
                                     const std::array<AlignedSamples, 3>& arrays);

// Sets the volume 0 where the distance less the margin exceeds `radius`. Returns how many change.
size_t MuteColumnsBeyond(const AlignedSamples& margins, float radius, ColumnVolumes& volumes);

// The smallest of `values` that `count` of them do not exceed. None is negative, and their padding
// is infinite.
float FindRankedValue(const AlignedSamples& values, size_t count);

}  // namespace localemix
