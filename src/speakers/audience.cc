#include "speakers/audience.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "jitter/jitter_config.h"
#include "speakers/pose_bounds.h"

namespace localemix {
namespace {

// In metres beyond the hearing range. They cover the movement until the next hint.
constexpr float kHearingMargin = 2;
constexpr float kSpareDelayMargin = kMaxNoticeMargin + 2;
// In metres beyond the hearing range. Peers send few voices from farther away.
constexpr float kSubscriptionMargin = 50;

}  // namespace

Duration FindBestRoute(const SiteDelays& uplinks, const SiteDelays& downlinks) {
  int best_route = kUnreachable;
  for (size_t site = 0; site < std::min(uplinks.delays.size(), downlinks.delays.size()); ++site)
    best_route = std::min(best_route, uplinks.delays[site] + downlinks.delays[site]);
  return FromCompactDelay(best_route);
}

Audience::Audience(std::vector<Member> members, float hearing_range, bool is_selective)
    : members_(std::move(members)),
      index_((hearing_range + kSpareDelayMargin) / 24),
      hearing_range_(hearing_range),
      is_selective_(is_selective) {
  for (const Member& member : members_) {
    index_.AppendPosition(member.instance, member.position);
    max_travel_ = std::max(max_travel_, member.travel);
  }
}

ShardMask AudienceSet::FindHearingCores(PlayerId speaker_id, const VerifiedPose& pose) const {
  return FindCores(speaker_id, pose, kHearingMargin);
}

ShardMask AudienceSet::FindNearestCores(PlayerId speaker_id, const VerifiedPose& pose) const {
  const ShardMask cores = FindHearingCores(speaker_id, pose);
  return cores != 0 ? cores : FindCores(speaker_id, pose, kSubscriptionMargin);
}

ShardMask AudienceSet::FindCores(PlayerId speaker_id, const VerifiedPose& pose,
                                 float margin) const {
  const auto is_any_member = [](const Audience::Member&) { return true; };
  ShardMask cores = 0;
  for (size_t core = 0; core < audiences_.size(); ++core) {
    const Audience* audience = FindAudience(core);
    if (audience != nullptr && audience->HasMember(speaker_id, pose, margin, is_any_member))
      cores |= ToShardMask(core);
  }
  return cores;
}

bool AudienceSet::NeedsSamples(ShardMask hearing_cores) const {
  if (!std::has_single_bit(hearing_cores)) return hearing_cores != 0;
  return !audiences_[std::countr_zero(hearing_cores)]->IsSelective();
}

SpareDelay AudienceSet::FindSpareDelay(const VoiceFrame& frame, const SiteDelays& best_delays,
                                       Duration required_delay, Duration stall_margin) const {
  // These bound the work for a crowd. Such a sample has a marginal pair unless those are rare.
  constexpr int kMaxListenerCount = 128;
  constexpr int kMinListenersPerCore = 8;
  SpareDelay spare;
  int listener_count = 0;
  for (size_t core = 0; core < audiences_.size() && spare.limit >= kSlotDuration; ++core) {
    const Audience* audience = FindAudience(core);
    if (audience == nullptr) continue;
    const int max_count = std::max(kMaxListenerCount, listener_count + kMinListenersPerCore);
    audience->HasMember(
        frame.speaker_id, frame.pose, kSpareDelayMargin, [&](const Audience::Member& member) {
          const Duration base_delay = required_delay + member.playout_delay + 2 * kCodecLookAhead;
          const auto compute_spare = [&](Duration best_route) {
            return ComputeSpareDelay(base_delay, best_route).ReserveStall(member.stall_depth);
          };
          SpareDelay pair = compute_spare(0us);
          // The best route costs a cache miss, and can only raise the limit.
          if (pair.limit < spare.limit)
            pair = compute_spare(FindBestRoute(best_delays, member.site_delays));
          spare.LimitTo(pair);
          return ++listener_count == max_count || spare.limit < kSlotDuration;
        });
  }
  if (listener_count == 0) {
    // The first listener may be a distant one who arrives during the spurt.
    const Duration base_delay = std::min(required_delay + kJitterConfig.min_distant_site_delay,
                                         kJitterConfig.min_marginal_delay);
    spare.allowance = ComputeSpareDelay(base_delay, base_delay).allowance;
  }
  // Frames wait for a mix too, and the client's buffer gets half of what then remains.
  constexpr int kReservedSlots = kSlotsPerFrame / 2;
  const SpareDelay rest = spare.Subtract(kReservedSlots * kSlotDuration);
  return {std::max(rest.allowance / 2, std::min(stall_margin, rest.headroom / 2)), spare.limit,
          spare.headroom};
}

}  // namespace localemix
