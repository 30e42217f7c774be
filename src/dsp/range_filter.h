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

}  // namespace localemix
