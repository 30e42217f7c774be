#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/clock_sync.h"
#include "routing/grid.h"

namespace localemix {

// A player in `cells` may have spoken frames that no watermark has listed.
struct Outage {
  CellBox cells;
  TimeInterval captures;
  std::vector<PlayerId> blocked;  // Those who could not have heard them. Ascending.
  LOCALEMIX_FIELDS(cells, captures, blocked)
};

// Finds the outages within a listener's reach. Not thread-safe.
class OutageIndex {
 public:
  void AddOutage(const Outage& outage);
  // Contains the capture times of all outages. Absent if there are none.
  std::optional<TimeInterval> GetCaptures() const { return captures_; }
  // Visits the capture times of each outage in `reach` that `listener_id` could have heard.
  void VisitOutages(PlayerId listener_id, const CellBox& reach,
                    absl::FunctionRef<void(TimeInterval)> visitor) const;

 private:
  struct Entry {
    CellMask cells = 0;
    TimeInterval captures;
    size_t list_index = 0;  // In `block_lists_`.
  };

  absl::flat_hash_map<std::pair<TileKey, BlockIndex>, std::vector<Entry>> entries_;
  std::vector<std::vector<PlayerId>> block_lists_{1};  // The first is empty.
  std::optional<TimeInterval> captures_;
};

}  // namespace localemix
