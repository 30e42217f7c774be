#pragma once

#include <array>
#include <vector>

#include "mixing/omissions.h"

namespace localemix {

// Decides in which slots each listener is mixed. A silent listener is only indexed by position, and
// costs nothing until a frame falls due nearby.
class ListenerScheduler {
 public:
  // A listener's position in the grid is at most this many metres out of date.
  static constexpr float kGridTolerance = 1;

  explicit ListenerScheduler(const MixContext& context) : context_(context) {}

  float GetSearchRadius() const { return context_.GetSearchRadius() + 2 * kGridTolerance; }
  void SetCellSize(float cell_size);

  // For kScheduled, the listener's window must be in one of the next 8 slots.
  void SetState(MixListener& listener, MixListener::State state);
  // Whether a listener has started or stopped since the previous call.
  bool TakeMembershipChange() { return std::exchange(has_membership_change_, false); }
  // Returns true if the listener has moved far enough to be indexed again.
  bool UpdatePosition(MixListener& listener);

  // Returns the first window of a listener who starts to hear `frame`.
  MixWindow ChooseFirstWindow(const MixListener& listener, const Voice& voice,
                              const ScheduledFrame& frame) const;
  // Counts `change` more listeners as mixed in the slots of `window`. SetState does this itself.
  void AddLoad(const MixWindow& window, int change);
  // Replaces the listener's window, which has been mixed, with the next one.
  void AdvanceWindow(MixListener& listener) const;

  // Schedules the silent listeners whom the voice's last due frame reaches, and moves forward the
  // mixes that it cannot wait for.
  void WakeListeners(const Voice& voice);
  // Call next if that frame is not decoded. Returns false if it can reach only a few listeners
  // before they are indexed again, and they all refuse it.
  bool NeedsSamples(const Voice& voice);
  // True if NeedsSamples is false for most voices in range.
  bool IsSelective() const;

  // The first slot after MixContext::slot with a scheduled mix, or kDistantFutureSlot.
  Slot FindNextSlot() const;
  // The listeners of MixContext::slot, with equal windows and nearby positions adjacent.
  std::span<MixListener* const> SortDueListeners();
  // Schedules the next mix of each listener of MixContext::slot whose mix was not silent.
  void FinishSlot();
  // Replaces the mix of each listener of MixContext::slot with a first mix one frame later.
  void SkipSlot();

 private:
  using Bucket = std::vector<MixListener*>;

  void AddToBucket(MixListener& listener);
  void RemoveFromBucket(const MixListener& listener);
  // Also restarts the listener's count of nearby frames.
  void SetCrowded(MixListener& listener, bool is_crowded);
  // `listener` is that of `delivery`, and is scheduled.
  void ObserveFrame(const Delivery& delivery, MixListener& listener);
  // Whether an earlier start than `start` adds no audible step to the pair's delay.
  bool CanChangeDelay(const Delivery& delivery, Slot start) const;
  // The search radius, plus what any listener can have travelled since `capture_time`.
  float GetFrameRadius(TimePoint capture_time) const;
  // True only while the load allows no short mixes.
  bool IsInLargeCrowd(const MixListener& listener) const;
  bool AllowsAlignment(const MixListener& listener) const;
  // These two are as in MixPlanner, with the limits of the load and the phases of crowds.
  int ChoosePeriod(const MixListener& listener, Slot slot) const;
  int GetFirstPeriod(const MixListener& listener) const;
  // Returns `length`, or a shorter one that moves a mix at `slot` towards a phase for crowds.
  int AlignCrowdMix(Slot slot, int length) const;
  SpatialGrid<MixListener>& GetGrid(const MixListener& listener);

  const MixContext& context_;
  SpatialGrid<MixListener>
      watching_;                      // Each nearby frame visits these listeners when it falls due.
  SpatialGrid<MixListener> crowded_;  // The others that are mixing.
  // These are indexed by slot modulo 8.
  std::array<Bucket, kSlotsPerFrame> buckets_;
  std::array<int, kSlotsPerFrame> mix_counts_{};
  size_t scheduled_count_ = 0;
  bool has_membership_change_ = false;
  // The highest RecentPath::GetTopSpeed of the current period and of the previous one.
  std::array<float, 2> top_speeds_{};
  TimePoint speed_period_end_ = kDistantPast;

  Bucket nearby_listeners_;
  Bucket scratch_listeners_;
  std::vector<std::pair<uint64_t, MixListener*>> sort_keys_;
};

}  // namespace localemix
