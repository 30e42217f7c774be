#include "completeness/location_history.h"

#include <array>
#include <iterator>
#include <limits>
#include <utility>

#include "base/prefetch.h"
#include "protocol/control_messages.h"

namespace localemix {
namespace {

using ListMember = SharedBlockList PlayerLocation::*;

constexpr std::array kListMembers{&PlayerLocation::blocked, &PlayerLocation::silenced};
constexpr size_t kMaxTrackSize = 64;
// A merge reads the whole track, so several share its cache misses.
constexpr size_t kMergeBatchSize = 8;
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kMaxListVersionCount = 8;
constexpr size_t kMaxClosedMemorySize = size_t{64} << 20;
// Merging unlike settings is as costly as this many metres of extent.
constexpr float kSettingsPenalty = 256;
// By then, each client of a paused mixer has failed over, or records an outage of its own.
constexpr Duration kPauseTimeout = 2s;
// The time that a resumed mixer takes to remove the attachments that have expired.
constexpr Duration kResumeTime = 100ms;

SharedBlockList IntersectLists(const SharedBlockList& left, const SharedBlockList& right) {
  if (AreEqualLists(left, right)) return left;
  if (!left || !right) return nullptr;
  std::vector<PlayerId> players;
  std::ranges::set_intersection(left->players, right->players, std::back_inserter(players));
  if (players.size() == left->players.size()) return left;
  return players.size() == right->players.size() ? right : MakeBlockList(std::move(players));
}

std::vector<SharedBlockList> ListVersions(const std::vector<PlayerLocation>& locations,
                                          ListMember list) {
  std::vector<SharedBlockList> versions;
  for (const PlayerLocation& location : locations) {
    if (location.*list && (versions.empty() || versions.back() != location.*list))
      versions.push_back(location.*list);
  }
  return versions;
}

// Replaces the two oldest versions by their intersection, which hides no speech.
void LimitListVersions(std::vector<PlayerLocation>& locations, ListMember list) {
  const std::vector<SharedBlockList> versions = ListVersions(locations, list);
  if (versions.size() <= kMaxListVersionCount) return;
  const SharedBlockList merged = IntersectLists(versions[0], versions[1]);
  for (PlayerLocation& location : locations) {
    if (location.*list == versions[0] || location.*list == versions[1]) location.*list = merged;
  }
}

void MergeLocation(const PlayerLocation& later, PlayerLocation& earlier) {
  earlier.segment = earlier.segment.Unite(later.segment);
  earlier.hearing_range = std::max(earlier.hearing_range, later.hearing_range);
  earlier.speak_mask |= later.speak_mask;
  earlier.hear_mask |= later.hear_mask;
  earlier.is_holder |= later.is_holder;
  earlier.is_muted &= later.is_muted;
  if (earlier.lease_holder != later.lease_holder) earlier.lease_holder = kNoNode;
  for (const ListMember list : kListMembers)
    earlier.*list = IntersectLists(earlier.*list, later.*list);
}

}  // namespace

void LocationHistory::Track::AppendLocation(PlayerLocation location) {
  was_holder |= location.is_holder;
  if (locations.size() == locations.capacity())
    locations.reserve(std::min(2 * locations.size(), kMaxTrackSize + kMergeBatchSize));
  locations.push_back(std::move(location));
  for (const ListMember list : kListMembers) {
    const SharedBlockList& previous = locations.end()[-2].*list;
    if (AreEqualLists(previous, locations.back().*list)) {
      locations.back().*list = previous;
    } else {
      LimitListVersions(locations, list);
    }
  }
  if (locations.size() < kMaxTrackSize + kMergeBatchSize) return;
  while (locations.size() > kMaxTrackSize) MergeNearestLocations();
}

// Most outages are short, so the precision decreases with the age. Drops the oldest location if no
// two can be merged.
void LocationHistory::Track::MergeNearestLocations() {
  const TimePoint now = locations.back().segment.times.start;
  auto removed = locations.begin();
  float min_cost = std::numeric_limits<float>::max();
  for (auto later = locations.begin() + 1; later + 1 != locations.end(); ++later) {
    const PlayerLocation& earlier = later[-1];
    const float extent = earlier.segment.Unite(later->segment).GetExtent();
    if (extent > kMaxExtent || earlier.instance != later->instance || earlier.is_assumed) continue;
    const float cost = (extent + (earlier.HasEqualSettings(*later) ? 0 : kSettingsPenalty)) /
                       ToSeconds(now - later->segment.times.end + 10s);
    if (cost >= min_cost) continue;
    min_cost = cost;
    removed = later;
  }
  if (removed != locations.begin()) MergeLocation(*removed, removed[-1]);
  locations.erase(removed);
}

size_t LocationHistory::Track::EstimateMemorySize() const {
  size_t size = sizeof(Track) + locations.capacity() * sizeof(PlayerLocation);
  for (const ListMember list : kListMembers) {
    for (const SharedBlockList& version : ListVersions(locations, list))
      size += sizeof(BlockList) + 2 * version->players.size() * sizeof(PlayerId);
  }
  return size;
}

void LocationHistory::SetLocation(ConnectionId connection_id, PlayerId player_id,
                                  PlayerLocation location) {
  const auto [entry, is_new] = track_indices_.try_emplace(connection_id, open_tracks_.size());
  if (is_new) open_tracks_.push_back({connection_id, player_id});
  Track& track = open_tracks_[entry->second];
  if (is_new) {
    // The mixers that know its earlier locations may crash.
    PlayerLocation& assumed = track.locations.emplace_back(location);
    assumed.segment.times.start = kDistantPast;
    assumed.lease_holder = kNoNode;
    assumed.is_holder = false;
    assumed.is_assumed = true;
  }
  TimeInterval& previous = track.locations.back().segment.times;
  previous.end = std::max(previous.start, location.segment.times.start);
  location.segment.times = {previous.end, kDistantFuture};
  track.AppendLocation(std::move(location));
}

void LocationHistory::RemoveAttachment(TimePoint now, ConnectionId connection_id) {
  const auto entry = track_indices_.find(connection_id);
  if (entry == track_indices_.end()) return;
  const size_t index = entry->second;
  track_indices_[open_tracks_.back().connection_id] = index;
  track_indices_.erase(connection_id);
  std::swap(open_tracks_[index], open_tracks_.back());
  Track track = std::move(open_tracks_.back());
  open_tracks_.pop_back();
  std::vector<PlayerLocation>& locations = track.locations;
  TimeInterval& times = locations.back().segment.times;
  times.end = now;
  if (times.start == resume_time_ && now < resume_time_ + kResumeTime) locations.pop_back();
  locations.shrink_to_fit();
  closed_memory_size_ += track.EstimateMemorySize();
  closed_tracks_.emplace_back(now, std::move(track));
}

void LocationHistory::AdvanceTo(TimePoint now) {
  if (const TimePoint pause_time = std::exchange(time_, now); now > pause_time + kPauseTimeout) {
    resume_time_ = now;
    for (Track& track : open_tracks_) {
      PlayerLocation resumed = track.locations.back();
      resumed.segment.times.start = now;
      track.locations.back().segment.times.end = pause_time + kPauseTimeout;
      track.AppendLocation(std::move(resumed));
    }
  }
  while (!closed_tracks_.empty() && (closed_tracks_.front().first < now - OutageReport::kMaxAge ||
                                     closed_memory_size_ > kMaxClosedMemorySize)) {
    closed_memory_size_ -= closed_tracks_.front().second.EstimateMemorySize();
    closed_tracks_.pop_front();
  }
}

void LocationHistory::VisitLocations(TimeInterval times, Visitor visitor) const {
  const auto visit_track = [&](const Track& track) {
    for (auto location = track.locations.rbegin();
         location != track.locations.rend() && location->segment.times.end >= times.start;
         ++location) {
      if (location->segment.times.start <= times.end && (track.was_holder || !location->is_assumed))
        visitor(track.player_id, *location);
    }
  };
  for (size_t index = 0; index < open_tracks_.size(); ++index) {
    if (index + kPrefetchDistance < open_tracks_.size())
      PrefetchObject(open_tracks_[index + kPrefetchDistance].locations.back());
    visit_track(open_tracks_[index]);
  }
  for (auto closed = closed_tracks_.rbegin();
       closed != closed_tracks_.rend() && closed->first >= times.start; ++closed)
    visit_track(closed->second);
}

}  // namespace localemix
