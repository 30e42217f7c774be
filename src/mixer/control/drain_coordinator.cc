#include "mixer/control/drain_coordinator.h"

namespace localemix {
namespace {

constexpr Duration kAnnouncementLifetime = 1s;
constexpr Duration kWaitAnnouncementInterval = 100ms;
// After the last attachment, until every peer has heard of it and its last frames have passed.
constexpr Duration kLingerTime = 600ms;

}  // namespace

DrainCoordinator::DrainCoordinator(const MixerClock& clock, PeerNetwork& network,
                                   MapFollower& follower, Router& router)
    : clock_(clock), network_(network), follower_(follower), router_(router) {
  network.SetHandler(PeerChannel::kDrain, [this](TimePoint arrival, NodeId sender, ByteView) {
    announcement_times_[sender] = arrival;
  });
}

void DrainCoordinator::StartDrain() { exit_time_ = clock_.now + kLingerTime; }

TimePoint DrainCoordinator::AnnounceWaitForMap() {
  // An ordinary start is shorter than the time for which peers would remember an announcement.
  if (!wait_announcement_time_) wait_announcement_time_ = clock_.now + kAnnouncementLifetime;
  if (clock_.now >= *wait_announcement_time_) {
    wait_announcement_time_ = clock_.now + kWaitAnnouncementInterval;
    for (const NodeId peer : network_.ListReachablePeers()) {
      network_.SendMessage(peer, PeerChannel::kDrain, {});
    }
  }
  return *wait_announcement_time_;
}

void DrainCoordinator::UpdateDepartures(size_t attachment_count) {
  const TimePoint now = clock_.now;
  std::erase_if(announcement_times_,
                [&](const auto& entry) { return now - entry.second > kAnnouncementLifetime; });
  std::vector<NodeId> departing;
  departing.reserve(announcement_times_.size());
  for (const auto& [id, time] : announcement_times_) departing.push_back(id);
  if (departing != departing_mixers_) {
    departing_mixers_ = departing;
    follower_.SetDepartingMixers(std::move(departing));
    router_.SetMembers(follower_.GetMembers());
  }
  if (!IsDrainRequested()) return;

  for (const Member& member : follower_.GetMap().GetMembers()) {
    if (member.role == MemberRole::kMixer) {
      network_.SendMessage(member.id, PeerChannel::kDrain, {});
    }
  }
  if (attachment_count > 0) exit_time_ = now + kLingerTime;
}

}  // namespace localemix
