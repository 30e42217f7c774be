#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "completeness/player_location.h"
#include "protocol/interval_set.h"
#include "routing/grid.h"

namespace localemix {

// A player may have spoken frames on `path` that no watermark has listed.
struct Outage {
  PlayerId speaker_id{};
  // Its lease holder, if it had one. Only mixers without a link to that one then lack the frames.
  NodeId source = kNoNode;
  InstanceId instance{};
  std::vector<PathSegment> path;
  std::vector<PlayerId> blocked;  // Those who could not have heard them. Ascending.
  GroupMask speak_mask = kDefaultGroups;
  float range = kMaxVoiceRange;
  LOCALEMIX_FIELDS(speaker_id, source, instance, path, blocked, speak_mask, range)
};

// The cells within `radius` metres of `positions`.
inline CellBox MakeCellBoxAround(InstanceId instance, const BoundingBox& positions, float radius) {
  return MakeCellBox(instance, positions.min, radius)
      .Unite(MakeCellBox(instance, positions.max, radius));
}

// Finds the outages that a listener could have heard. Not thread-safe.
class OutageIndex {
 public:
  void AddOutage(Outage outage);
  // Contains the capture times of all outages. Absent if there are none.
  std::optional<TimeInterval> GetCaptures() const { return captures_; }
  // If this is false, MatchLocation finds nothing.
  bool HasOutageNear(const PlayerLocation& location) const;
  // Adds to `matches` the parts of `times` in which `listener_id`, at `location`, could have heard
  // the speaker of an outage.
  void MatchLocation(PlayerId listener_id, const PlayerLocation& location, TimeInterval times,
                     IntervalSet& matches) const;

 private:
  struct Entry {
    PathSegment segment;
    size_t outage_index = 0;
  };
  // The entries that start in one cell. Their union spares most listeners the visit of each.
  struct Group {
    CellAddress cell;
    PathSegment bounds;
    std::vector<Entry> entries;
  };

  absl::flat_hash_map<std::pair<TileKey, BlockIndex>, std::vector<Group>> groups_;
  std::vector<Outage> outages_;
  std::optional<TimeInterval> captures_;
};

}  // namespace localemix
