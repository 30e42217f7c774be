#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "completeness/player_location.h"

namespace localemix {

// Where the players of one mixer have been, also those who have left it. Not thread-safe.
class LocationHistory {
 public:
  static constexpr float kMaxExtent = 2048;  // Metres, of one location.

  using Visitor = absl::FunctionRef<void(PlayerId, const PlayerLocation&)>;

  // The attachment is at `location` from the start of its times until the next call.
  void SetLocation(ConnectionId connection_id, PlayerId player_id, PlayerLocation location);
  void RemoveAttachment(TimePoint now, ConnectionId connection_id);
  // Call several times a second, and before the other functions.
  void AdvanceTo(TimePoint now);

  // Visits the locations that overlap `times`. Those of one attachment are consecutive. Only one
  // that has been a listener's has an assumed location.
  void VisitLocations(TimeInterval times, Visitor visitor) const;

 private:
  struct Track {
    ConnectionId connection_id{};
    PlayerId player_id{};
    bool was_holder = false;
    std::vector<PlayerLocation> locations;  // Oldest first. Never empty.

    void AppendLocation(PlayerLocation location);
    void MergeNearestLocations();
    size_t EstimateMemorySize() const;
  };

  std::vector<Track> open_tracks_;
  absl::flat_hash_map<ConnectionId, size_t> track_indices_;  // Into `open_tracks_`.
  std::deque<std::pair<TimePoint, Track>> closed_tracks_;    // By the time of their removal.
  size_t closed_memory_size_ = 0;
  TimePoint time_ = kDistantFuture;
  TimePoint resume_time_ = kDistantPast;  // After the last pause of the process.
};

}  // namespace localemix
