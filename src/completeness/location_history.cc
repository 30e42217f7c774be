#include "completeness/location_history.h"

#include <utility>

namespace localemix {
namespace {

constexpr size_t kMaxTrackSize = 64;
constexpr size_t kMaxClosedLocationCount = 250'000;
// By then, each client of a paused mixer has failed over, or records an outage of its own.
constexpr Duration kPauseTimeout = 2s;
// The time that a resumed mixer takes to remove the attachments that have expired.
constexpr Duration kResumeTime = 100ms;

// The longer edge of the union of two boxes, in cells.
int32_t MeasureUnion(const CellBox& left, const CellBox& right) {
  if (left.instance != right.instance) return INT32_MAX;
  const CellBox united = left.Unite(right);
  return std::max(united.max_x - united.min_x, united.max_y - united.min_y);
}

}  // namespace

// A full track unites its two nearest neighbours, or drops its oldest location if none are near.
void LocationHistory::Track::AppendLocation(const Location& location) {
  was_holder |= location.is_holder;
  locations.push_back(location);
  if (locations.size() <= kMaxTrackSize) return;
  auto removed = locations.begin();
  int32_t min_size = 4 * kTileWidth;
  for (auto later = locations.begin() + 1; later + 1 != locations.end(); ++later) {
    const int32_t size = MeasureUnion(later[-1].cells, later->cells);
    if (size >= min_size) continue;
    min_size = size;
    removed = later;
  }
  if (removed != locations.begin()) {
    Location& earlier = removed[-1];
    earlier = {earlier.times.Unite(removed->times), earlier.cells.Unite(removed->cells),
               earlier.reach.Unite(removed->reach), earlier.is_holder || removed->is_holder};
  }
  locations.erase(removed);
}

void LocationHistory::SetLocation(ConnectionId connection_id, PlayerId player_id,
                                  Location location) {
  location.times.end = kDistantFuture;
  Track& track = open_tracks_.try_emplace(connection_id, Track{player_id}).first->second;
  if (track.locations.empty()) {
    // The mixers that know its earlier locations may have crashed.
    track.AppendLocation({{kDistantPast, kDistantFuture}, location.cells, location.reach});
  }
  Location& last = track.locations.back();
  if (last.reach == location.reach && last.is_holder == location.is_holder) return;
  last.times.end = location.times.start;
  track.AppendLocation(location);
}

void LocationHistory::RemoveAttachment(TimePoint now, ConnectionId connection_id) {
  auto node = open_tracks_.extract(connection_id);
  if (node.empty() || !node.mapped().was_holder) return;
  std::vector<Location>& locations = node.mapped().locations;
  locations.back().times.end = now;
  if (locations.back().times.start == resume_time_ && now < resume_time_ + kResumeTime)
    locations.pop_back();
  closed_location_count_ += locations.size();
  closed_tracks_.emplace_back(now, std::move(node.mapped()));
}

void LocationHistory::AdvanceTo(TimePoint now) {
  if (const TimePoint pause_time = std::exchange(time_, now); now > pause_time + kPauseTimeout) {
    resume_time_ = now;
    for (auto& [connection_id, track] : open_tracks_) {
      Location resumed = track.locations.back();
      resumed.times.start = now;
      track.locations.back().times.end = pause_time + kPauseTimeout;
      track.AppendLocation(resumed);
    }
  }
  while (!closed_tracks_.empty() && (closed_tracks_.front().first < now - kLocationRetention ||
                                     closed_location_count_ > kMaxClosedLocationCount)) {
    closed_location_count_ -= closed_tracks_.front().second.locations.size();
    closed_tracks_.pop_front();
  }
}

void LocationHistory::VisitLocations(TimeInterval times, Visitor visitor) const {
  const auto visit_track = [&](const Track& track) {
    for (auto location = track.locations.rbegin();
         location != track.locations.rend() && location->times.end >= times.start; ++location) {
      if (location->times.start <= times.end) visitor(track.player_id, *location);
    }
  };
  for (const auto& [connection_id, track] : open_tracks_) {
    if (track.was_holder) visit_track(track);
  }
  for (auto closed = closed_tracks_.rbegin();
       closed != closed_tracks_.rend() && closed->first >= times.start; ++closed)
    visit_track(closed->second);
}

}  // namespace localemix
