#pragma once

// The hints that listeners give to shards. They decide delays and who decodes a frame, but never
// who hears it, so an outdated audience is safe.

#include <memory>
#include <vector>

#include "dsp/position_index.h"
#include "jitter/spare_delay.h"
#include "speakers/slot_batch.h"

namespace localemix {

// The delay of a pair through the best site for it, or that of kUnreachable.
Duration FindBestRoute(const SiteDelays& uplinks, const SiteDelays& downlinks);

// An immutable snapshot of one core's listeners.
class Audience {
 public:
  // A core replaces its snapshot at least this often.
  static constexpr Duration kMaxAge = 200ms;

  struct Member {
    PlayerId player_id{};
    InstanceId instance{};
    Vector3 position;
    float travel = 0;          // How far from `position` it may compare a frame's pose, in metres.
    Duration playout_delay{};  // These three are as in ListenerSettings.
    Duration stall_depth{};
    SiteDelays site_delays;
  };

  // With `is_selective`, the core refuses most voices in range, and would rather decode the rest.
  Audience(std::vector<Member> members, float hearing_range, bool is_selective);

  bool IsSelective() const { return is_selective_; }
  // Calls `predicate` for the members other than `speaker_id` who may be within the hearing range
  // plus `margin` of `pose`, until it returns true.
  template <typename Predicate>
  bool HasMember(PlayerId speaker_id, const VerifiedPose& pose, float margin,
                 const Predicate& predicate) const {
    const Vector3 center = pose.pose.position;
    const float radius = hearing_range_ + margin;
    return index_.HasCandidate(pose.instance, center, radius + max_travel_, [&](size_t index) {
      const Member& member = members_[index];
      return member.player_id != speaker_id && member.instance == pose.instance &&
             GetLength(member.position - center) <= radius + member.travel && predicate(member);
    });
  }

 private:
  std::vector<Member> members_;
  PositionIndex index_;  // Of `members_`.
  float hearing_range_;
  float max_travel_ = 0;
  bool is_selective_;
};

// The newest audience of each active core.
class AudienceSet {
 public:
  explicit AudienceSet(size_t core_count) : audiences_(core_count) {}

  void SetAudience(ShardIndex core, std::shared_ptr<const Audience> audience) {
    audiences_[core] = std::move(audience);
  }
  void SetActiveCores(ShardMask cores) { active_cores_ = cores; }

  // The cores on which a listener is about to hear a frame of `speaker_id` at `pose`.
  ShardMask FindHearingCores(PlayerId speaker_id, const VerifiedPose& pose) const;
  // Those or, if there are none, the cores that are the most likely to hear it later.
  ShardMask FindNearestCores(PlayerId speaker_id, const VerifiedPose& pose) const;
  // Whether it saves time to decode a frame for `hearing_cores`.
  bool NeedsSamples(ShardMask hearing_cores) const;
  // Returns what the speaker's jitter buffer may add to `required_delay`. All listeners share that
  // buffer, so it follows the tightest pair near `frame`. Only the headroom, and no allowance,
  // reduces the margin below `stall_margin`.
  SpareDelay FindSpareDelay(const VoiceFrame& frame, const SiteDelays& best_delays,
                            Duration required_delay, Duration stall_margin) const;

 private:
  // `margin` is in metres beyond the hearing range.
  ShardMask FindCores(PlayerId speaker_id, const VerifiedPose& pose, float margin) const;
  const Audience* FindAudience(size_t core) const {
    return (active_cores_ & ToShardMask(core)) != 0 ? audiences_[core].get() : nullptr;
  }

  std::vector<std::shared_ptr<const Audience>> audiences_;
  ShardMask active_cores_ = 0;
};

}  // namespace localemix
