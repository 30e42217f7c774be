#include "mixing/audience_publisher.h"

namespace localemix {
namespace {

// A member costs a few cache misses, so further snapshots take under 0.1% of a core.
constexpr Duration kMinIntervalPerMember = 500us;
constexpr size_t kPrefetchDistance = 4;

void PrefetchMember(const MixListener& listener) {
  PrefetchObject(listener.state);
  PrefetchObject(listener.pose);
  PrefetchObject(listener.settings);
}

Audience::Member MakeMember(const MixListener& listener) {
  const VerifiedPose& pose = listener.pose;
  return {.player_id = listener.settings.player_id,
          .instance = pose.instance,
          .position = pose.pose.position,
          .travel = GetLength(pose.pose.velocity) * ToSeconds(Audience::kMaxAge) +
                    RecentPath::BoundTravel(listener.path.GetTopSpeed(), kMaxFrameWait),
          .playout_delay = listener.settings.playout_delay,
          .stall_depth = listener.settings.stall_depth,
          .site_delays = listener.settings.site_delays};
}

}  // namespace

void AudiencePublisher::PublishIfDue(std::span<const std::unique_ptr<MixListener>> listeners,
                                     bool is_selective) {
  const Duration age = context_.now - publish_time_;
  is_outdated_ |= std::exchange(is_selective_, is_selective) != is_selective;
  const bool has_new_reader =
      std::exchange(active_cores_, shards_.GetActiveCores()) != active_cores_;
  if (!has_new_reader && age < Audience::kMaxAge &&
      (!is_outdated_ || age < static_cast<int64_t>(member_count_) * kMinIntervalPerMember))
    return;
  std::vector<Audience::Member> members;
  members.reserve(member_count_);
  for (size_t index = 0; index < listeners.size(); ++index) {
    if (index + kPrefetchDistance < listeners.size() && listeners[index + kPrefetchDistance])
      PrefetchMember(*listeners[index + kPrefetchDistance]);
    const auto& listener = listeners[index];
    if (listener && listener->state != MixListener::State::kStopped && listener->HasPose())
      members.push_back(MakeMember(*listener));
  }
  publish_time_ = context_.now;
  member_count_ = members.size();
  is_outdated_ = false;
  shards_.PublishAudience(std::make_shared<const Audience>(
      std::move(members), context_.world.hearing_range, is_selective));
}

}  // namespace localemix
