#include "mixer/drain_coordinator.h"

namespace localemix {
namespace {

constexpr Duration kAnnouncementLifetime = 1s;
constexpr Duration kWaitAnnouncementInterval = 100ms;
constexpr Duration kGracePeriod = 1300ms;
// After the last attachment, until every peer has heard of it and its last frames have passed.
constexpr Duration kLingerTime = 600ms;

}  // namespace

DrainCoordinator::DrainCoordinator(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kDrain,
                             [this](TimePoint arrival, NodeId sender, ByteView) {
                               announcement_times_[sender] = arrival;
                             });
}

void DrainCoordinator::StartDrain() {
  context_.status.is_draining = true;
  exit_time_ = context_.now + kLingerTime;
}

bool DrainCoordinator::IsGracePeriodOver(const Attachment& attachment) const {
  return context_.now >= std::max(start_time_, attachment.emission.release_time) + kGracePeriod;
}

TimePoint DrainCoordinator::AnnounceWaitForMap() {
  // An ordinary start is shorter than the time for which peers would remember an announcement.
  if (!wait_announcement_time_) wait_announcement_time_ = context_.now + kAnnouncementLifetime;
  if (context_.now >= *wait_announcement_time_) {
    wait_announcement_time_ = context_.now + kWaitAnnouncementInterval;
    for (const NodeId peer : context_.network.ListReachablePeers()) {
      context_.network.SendMessage(peer, PeerChannel::kDrain, {});
    }
  }
  return *wait_announcement_time_;
}

void DrainCoordinator::UpdateDepartures() {
  const TimePoint now = context_.now;
  start_time_ = context_.status.is_draining ? std::min(start_time_, now) : kDistantFuture;
  std::erase_if(announcement_times_,
                [&](const auto& entry) { return now - entry.second > kAnnouncementLifetime; });
  std::vector<NodeId> departing;
  departing.reserve(announcement_times_.size());
  for (const auto& [id, time] : announcement_times_) departing.push_back(id);
  if (departing != departing_mixers_) {
    departing_mixers_ = departing;
    context_.follower.SetDepartingMixers(std::move(departing));
    context_.router.SetMembers(context_.follower.GetMembers());
  }
  if (!IsDrainRequested()) return;

  for (const Member& member : context_.GetMap().GetMembers()) {
    if (member.role == MemberRole::kMixer) {
      context_.network.SendMessage(member.id, PeerChannel::kDrain, {});
    }
  }
  if (context_.attachments.GetSize() > 0) exit_time_ = now + kLingerTime;
  context_.status.is_drained = now >= exit_time_;
}

}  // namespace localemix
