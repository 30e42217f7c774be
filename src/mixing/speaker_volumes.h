#pragma once

#include <algorithm>
#include <optional>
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
  // Call for each pose. Dates the starts and ends of mutes since the previous call. A mute from
  // before the first call has no start.
  void DateMutes(TimePoint time);
  // These pass the ended mutes to another mixer. Their ages are at `time`.
  std::vector<PastMute> ListPastMutes(TimePoint time) const;
  void AddPastMutes(TimePoint time, const std::vector<PastMute>& mutes);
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
  // Whether `time` is within a mute of the speaker that has ended.
  bool WasMuted(PlayerId speaker_id, TimePoint time) const;
  TimePoint GetLastUnmuteTime() const { return last_unmute_time_; }

 private:
  static constexpr int kRampSlots = 2 * kSlotsPerFrame;

  struct Ramp {
    PlayerId speaker_id{};
    float start_volume = 0;
    Slot start_slot = 0;
  };

  // A period with the volume 0. A time is kDistantFuture until DateMutes sets it.
  struct Mute {
    PlayerId speaker_id{};
    TimePoint start = kDistantFuture;
    std::optional<TimePoint> end;
  };

  void RecordMutes(const std::vector<SpeakerVolume>& targets);

  bool has_pose_ = false;
  bool has_undated_mutes_ = false;
  TimePoint last_unmute_time_ = kDistantPast;
  // These three are sorted by speaker.
  std::vector<Mute> mutes_;
  std::vector<SpeakerVolume> targets_;
  std::vector<Ramp> ramps_;
  bool has_skipped_ramps_ = false;
  MembershipFilter filter_{0};  // Of `targets_`.
  Slot ramp_end_ = kDistantPastSlot;
};

}  // namespace localemix
