#pragma once

#include <algorithm>
#include <vector>

#include "base/membership_filter.h"
#include "mixing/timeline.h"

namespace localemix {

// Exceeds a microphone block of 1 s, the longest route and kMaxFrameWait together.
inline constexpr Duration kMaxPlayableAge = 3s;

// One listener's volume of each speaker on the mixer's timeline. A change is a linear ramp.
class SpeakerVolumes {
 public:
  // Starts the ramps at `slot`. Ignores a volume that is NaN or out of bounds. Of two entries for
  // one speaker, the lower applies.
  void SetTargets(std::vector<SpeakerVolume> targets, Slot slot);
  // Sets the time of the unmutes since the previous call, which is kDistantFuture until then.
  void DateUnmutes(TimePoint time);
  // Ramps the speaker's volume from 0, starting at `slot`.
  void StartFadeIn(PlayerId speaker_id, Slot slot);
  // For a listener without a running mix: every volume is at its target at once.
  void FinishRamps();
  // Call for the first mix after silence. It repeats the ramps from 0 that FinishRamps has skipped,
  // because a speaker who was unmuted may start that mix in mid-speech. A ramp that would have
  // ended by `slot` is not repeated.
  void RestartSkippedRamps(Slot slot);

  bool HasTarget(PlayerId speaker_id) const {
    return filter_.MayContainKey(ToInteger(speaker_id)) &&
           std::ranges::binary_search(targets_, speaker_id, {}, &SpeakerVolume::speaker_id);
  }
  float GetVolume(PlayerId speaker_id, Slot slot) const;
  // Whether any volume may change after `slot`.
  bool IsRamping(Slot slot) const { return slot < ramp_end_; }
  // When the speaker's volume last rose from 0. May be kDistantPast once no older frame can play.
  TimePoint GetUnmuteTime(PlayerId speaker_id) const;
  TimePoint GetLastUnmuteTime() const { return last_unmute_time_; }

 private:
  static constexpr int kRampSlots = 2 * kSlotsPerFrame;

  struct Ramp {
    PlayerId speaker_id{};
    float start_volume = 0;
    Slot start_slot = 0;
  };

  struct Unmute {
    PlayerId speaker_id{};
    TimePoint time{};
  };

  void RecordUnmutes(const std::vector<SpeakerVolume>& targets);

  TimePoint last_unmute_time_ = kDistantPast;
  // These three are sorted by speaker.
  std::vector<Unmute> unmutes_;
  std::vector<SpeakerVolume> targets_;
  std::vector<Ramp> ramps_;
  bool has_skipped_ramps_ = false;
  MembershipFilter filter_{0};  // Of `targets_`.
  Slot ramp_end_ = kDistantPastSlot;
};

}  // namespace localemix
