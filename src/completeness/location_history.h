#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <vector>

#include "protocol/clock_sync.h"
#include "routing/grid.h"

namespace localemix {

// A client's ticket expires before an outage is this long, unless the backend chose its lifetime.
inline constexpr Duration kLocationRetention = 1h;

// Where the players of one mixer have been, also those who have left it. Not thread-safe.
class LocationHistory {
 public:
  struct Location {
    TimeInterval times;
    CellBox cells;           // Contain the player.
    CellBox reach;           // Contains its hearing range.
    bool is_holder = false;  // Otherwise this mixer was its standby.
  };
  using Visitor = absl::FunctionRef<void(PlayerId, const Location&)>;

  // The attachment is at `location` from the start of its times until the next call.
  void SetLocation(ConnectionId connection_id, PlayerId player_id, Location location);
  void RemoveAttachment(TimePoint now, ConnectionId connection_id);
  // Call several times a second, and before the other functions.
  void AdvanceTo(TimePoint now);

  // Visits the locations that overlap `times`, of each attachment that has been a listener's.
  void VisitLocations(TimeInterval times, Visitor visitor) const;

 private:
  struct Track {
    PlayerId player_id{};
    bool was_holder = false;
    std::vector<Location> locations;  // Oldest first. Never empty.

    void AppendLocation(const Location& location);
  };

  std::map<ConnectionId, Track> open_tracks_;
  std::deque<std::pair<TimePoint, Track>> closed_tracks_;  // By the time of their removal.
  size_t closed_location_count_ = 0;
  TimePoint time_ = kDistantFuture;
  TimePoint resume_time_ = kDistantPast;  // After the last pause of the process.
};

}  // namespace localemix
