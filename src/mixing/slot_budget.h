#pragma once

#include <cstddef>
#include <cstdint>

#include "mixing/timeline.h"
#include "overload/load_sample.h"
#include "overload/sample_window.h"

namespace localemix {

// The nearest 32 speakers are never refused. The surplus covers those who move or fall silent
// while their frames are on the way.
inline constexpr size_t kProtectedVoiceCount = 64;
// An interruption of the mixer of up to this length loses no audio.
inline constexpr Duration kMaxLosslessStall = 3 * kFrameDuration;
// The longest skip of an engine that refuses, unless it has stalled.
inline constexpr Duration kMaxCrowdSkip = 5 * kFrameDuration;

// What the engine may spend on each mix of a slot.
struct LoadLimits {
  bool uses_long_mixes = false;   // Every mix lasts 20 ms, and is encoded with complexity 0.
  bool uses_half_rate = false;    // A large crowd's far voices are mixed at half the sample rate.
  size_t voice_limit = SIZE_MAX;  // The hearing radius ends at this many voices.
  bool has_large_crowd = false;   // Its crowded mixes have hundreds of voices in range.

  // In slots.
  int GetMinMixLength() const { return uses_long_mixes ? kSlotsPerFrame : kSlotsPerFrame / 4; }
  bool IsRefusing() const { return voice_limit != SIZE_MAX; }
  OverloadLevel GetLevel() const {
    if (IsRefusing()) return OverloadLevel::kSaturated;
    return uses_long_mixes ? OverloadLevel::kBusy : OverloadLevel::kNormal;
  }
};

// The engine's work since its start, in units of one slot.
struct MixWork {
  uint64_t mixed_pair_slots = 0;
  uint64_t refused_pair_slots = 0;
  uint64_t crowd_slots = 0;       // Of the mixes with over kProtectedVoiceCount voices in range.
  uint64_t crowd_pair_slots = 0;  // The part of `mixed_pair_slots` in those mixes.
  uint64_t half_rate_slots = 0;   // Of the mixes whose far voices had half the rate.
};

// The engine's one load controller. It compares the load, which is the busy time per mixed time,
// with the time available, and spends less in four steps: long mixes, far voices at half the rate,
// fewer voices, skipped slots. It has no table of costs. The busy time divided by the counted pairs
// overstates what a refusal saves, so a shortage sets the lowest voice limit at once, and the limit
// then rises.
class SlotBudget {
 public:
  struct Plan {
    LoadLimits limits;
    Duration skip{};  // The part of the lag to discard before mixing.
  };

  // `utilization` is the busy share of the time since the previous call.
  void SetUtilization(TimePoint now, double utilization);
  // Call before mixing. `lag` is how long the oldest due slot has waited.
  Plan PlanSlots(TimePoint now, Duration lag, const MixWork& work);
  // The mixed time per elapsed time before the last SetUtilization. It is below 1 only if the
  // engine fell behind at its lowest limits.
  double GetSpeed() const { return speed_; }

 private:
  // The start of the measurement in progress.
  struct Window {
    TimePoint start = kDistantPast;
    Duration lag{};
    MixWork work;
    Duration skipped_time{};
    bool has_stall = false;  // The lag has grown by over a frame between two plans.
  };

  void UpdateLimits(TimePoint now, Duration lag, const MixWork& work);
  // Sets the voice limit so that the pairs of the last window change by `work_factor`.
  void ScaleWork(const MixWork& work, double work_factor);
  // Call once for each sample of the utilization.
  void AdaptRiseGain(double previous_utilization);
  // Whether the voices in range are no more than the engine has recently mixed with time to spare.
  bool FitsProvenWork(TimePoint now) const;
  // Call once for each window.
  bool DetectSpeakerSurge(const MixWork& work);
  Duration DecideSkip(TimePoint now, Duration lag);

  LoadLimits limits_;
  Window window_;
  double previous_speed_ = 1;  // Mixed time per elapsed time, in the window before `window_`.
  double speed_ = 1;
  double lowest_speed_ = 1;  // At the lowest limits, since the last SetUtilization.
  double utilization_ = 0;
  SampleWindow<double, 3> loads_;
  // 1 for each sample in which the engine has fallen behind anew.
  SampleWindow<int, kLoadSampleCount> lag_onsets_;
  bool has_lag_onset_ = false;
  Duration lag_{};         // After the last plan's skip.
  Duration sample_lag_{};  // At the last SetUtilization, less the skips since.
  TimePoint sample_time_ = kDistantPast;
  double voice_count_ = 0;         // In range of a listener in a crowd, in the last window.
  double sample_voice_count_ = 0;  // The same at the last SetUtilization.
  double average_voice_count_ = kProtectedVoiceCount;
  // The last `voice_count_` that left idle time without refusals, and when it did.
  double proven_voice_count_ = 0;
  TimePoint proven_time_ = kDistantPast;
  TimePoint refusal_time_ = kDistantPast;  // Of the last sample with refusals.
  double baseline_utilization_ = 0;        // Before a surge of speakers.
  bool has_speaker_surge_ = false;
  TimePoint behind_since_ = kDistantFuture;
  TimePoint behind_time_ = kDistantPast;  // When the engine was last behind.
  TimePoint busy_time_ = kDistantPast;    // When short mixes last did not fit.
  TimePoint shortage_end_ = kDistantPast;
  TimePoint crowd_shortage_end_ = kDistantPast;
  TimePoint skip_end_ = kDistantPast;  // The time of the first slot after a crowd's last skip.
  TimePoint half_rate_end_ = kDistantPast;
  bool has_half_rate_mixes_ = false;  // In the last window with a crowded mix.
  // The voices of a mix when the engine last fell behind, scaled to what would have filled its
  // time.
  double shortage_voice_count_ = 0;
  double rise_gain_ = 1;  // It multiplies each rise of the voice limit.
};

}  // namespace localemix
