#pragma once

// The SIMD loops that decide which columns a listener hears. Every array is padded to a multiple of
// kBlockColumns with finite values.

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "dsp/column_set.h"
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

// The columns whose VoiceReach is not the default. The arrays are valid only at those.
struct ReachArrays {
  ColumnSet custom_columns;
  AlignedSamples ranges;  // These two are in metres, and replace the world's.
  AlignedSamples reference_distances;
  std::vector<GroupMask> speak_masks;

  void Resize(size_t size) {
    ranges.resize(size);
    reference_distances.resize(size);
    speak_masks.resize(size);
  }
};

// What decides whether a column is in a listener's range. Margins are in metres, and ages in
// seconds. A column with a shorter range than the world's has the difference in its three margins.
struct RangeArrays {
  PositionArrays positions;       // As reported.
  AlignedSamples stale_margins;   // They add to the distance.
  AlignedSamples notice_margins;  // They add to RangeQuery::notice_radius.
  std::vector<uint32_t> tags;
  ColumnSet irregular_columns;  // They need an exact test for every listener.
  ReachArrays reaches;
  size_t column_count = 0;
  // These four decide whether a frame that is out of range now may have been in range at its time.
  PositionArrays frame_positions;  // Of the frame's own pose.
  AlignedSamples frame_pose_ages;
  AlignedSamples capture_ages;
  AlignedSamples frame_margins;  // They add to the range. -infinity if the frame causes no notice.

  void Resize(size_t size) {
    for (PositionArrays* arrays : {&positions, &frame_positions}) arrays->Resize(size);
    for (AlignedSamples* array :
         {&stale_margins, &notice_margins, &frame_pose_ages, &capture_ages, &frame_margins})
      array->resize(size);
    tags.resize(size);
    reaches.Resize(size);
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

// A straight approximation of a fast listener's recent path.
struct PathCorridor {
  Vector3 position;  // At the age 0.
  Vector3 velocity;
  // A frame whose own position is this near to the line, at the age of that position, needs an
  // exact test. Negative for a slow listener.
  float radius = -1;
};

struct RangeQuery {
  Vector3 center;
  float range = 0;  // These two bound the distances that need an exact test.
  float outer_range = 0;
  float notice_radius = 0;
  std::span<const uint32_t> excluded_tags;
  float min_excluded_age = INFINITY;  // It applies to RangeArrays::capture_ages.
  float witness_range = 0;
  std::span<const RangeWitness> witnesses;
  PathCorridor corridor;
  GroupMask hear_mask = kDefaultGroups;
};

// The columns that one listener hears.
struct HeardColumns {
  ColumnSet columns;
  AlignedSamples squares;  // The squared distance of every column.

  float GetDistance(size_t column) const { return std::sqrt(squares[column]); }
};

// Sets `result` to the columns in range that are neither irregular nor excluded. Sets `remaining`
// to the other columns within the notice radius, except for those beyond the outer range that a
// witness shows to be not required. Neither gets a column that the hear mask excludes.
void ClassifyColumns(const RangeArrays& ranges, const RangeQuery& query, HeardColumns& result,
                     std::vector<uint32_t>& remaining);

// Sets `columns` to the heard ones within `radius`, ascending.
void ListHeardColumns(const HeardColumns& heard, float radius, std::vector<uint32_t>& columns);

// The largest sum of a heard column's distance and margin that does not exceed `limit`, or 0.
// Returns `limit` once it has found a sum within `tolerance` of that.
float FindMaxDistance(const HeardColumns& heard, const AlignedSamples& margins, float limit,
                      float tolerance);

// Erases the columns whose distance less their margin exceeds `radius`. Returns their number.
size_t EraseColumnsBeyond(const AlignedSamples& margins, float radius, HeardColumns& heard);

// Returns the smallest distance that `count` of the heard `candidates` do not exceed, or infinity
// if there are fewer. Overwrites `candidates`. It is fastest if they fill a disc of about `radius`.
float FindRankedDistance(const HeardColumns& heard, size_t count, float radius,
                         ColumnSet& candidates);

}  // namespace localemix
