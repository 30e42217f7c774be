#include "mixing/mix_length_policy.h"

#include <algorithm>

#include "jitter/jitter_config.h"
#include "mixing/voice.h"

namespace localemix {
namespace {

// A pair with this best route can be marginal without any queue.
constexpr Duration kMinLongRoute = 80ms;

// True if the wait for mixes of `length` slots can take `pair` over the budget.
bool IsAtRisk(const PairDelay& pair, int length) {
  const Duration max_wait = (length - 1) * kSlotDuration;
  return pair.mouth_to_ear <= kDelayBudget &&
         pair.mouth_to_ear + max_wait + kJitterConfig.estimate_error > kDelayBudget;
}

// What the jitter buffer has added to the required delay of `frame`.
Duration GetMargin(const ScheduledFrame& frame) {
  return GetSlotTime(frame.due_slot) - frame->capture_time - frame->steady_delay;
}

}  // namespace

bool PairDelay::IsFeasible() const { return best_route <= kJitterConfig.max_feasible_route; }

int ChooseFirstWait(const PairDelay& pair, const ScheduledFrame& frame, int length) {
  constexpr int kMaxMarginSlots = 6;
  const Duration allowance = pair.GetSpareDelay().allowance;
  const Duration share =
      std::min({allowance, (allowance + kSlotDuration) / 2, kMaxMarginSlots * kSlotDuration});
  const auto wait = static_cast<int>(share / kSlotDuration - GetMargin(frame) / kSlotDuration);
  // After a late frame, the mixes take the phase that suits the speaker once it has caught up.
  if (frame.has_new_delay && frame->spurt_index > 0 && wait < 0) return wait & (length - 1);
  // The due slot can then move one slot earlier within the same mix.
  return std::clamp(wait, 0, std::max(length - 2, 1));
}

int GetMaxFirstWait(const PairDelay& pair, const ScheduledFrame& frame, int length) {
  const Duration rest =
      pair.GetSpareDelay().allowance - GetMargin(frame) - kJitterConfig.marginal_allowance / 2;
  return static_cast<int>(std::min<Slot>(rest / kSlotDuration, length - 1));
}

void MixLengthPolicy::ObserveSiteDelays(const SiteDelays& site_delays) {
  has_distant_site_ = std::ranges::any_of(site_delays.delays, [](CompactDelay delay) {
    return delay != kUnreachable && FromCompactDelay(delay) >= kJitterConfig.min_distant_site_delay;
  });
}

void MixLengthPolicy::AllowShortMixes(bool is_allowed) {
  allows_short_mixes_ = is_allowed;
  if (!is_allowed) half_frames_until_ = quarter_frames_until_ = kDistantPast;
}

void MixLengthPolicy::ObservePair(TimePoint now, const PairDelay& pair, ShortMixBudget& budget) {
  constexpr size_t kMaxQuarterFrameVoices = 8;
  if (!allows_short_mixes_ || !IsMarginalDelay(pair.mouth_to_ear)) return;
  const auto extend_within_budget = [&](TimePoint& until) {
    if (until <= now + kJitterConfig.pair_timeout - ShortMixBudget::kRenewalInterval &&
        budget.AcquireGrant())
      until = now + kJitterConfig.pair_timeout;
  };
  if (has_distant_site_ || pair.best_route >= kMinLongRoute) {
    half_frames_until_ = now + kJitterConfig.pair_timeout;
  } else {
    extend_within_budget(half_frames_until_);
  }
  if (IsAtRisk(pair, kSlotsPerFrame / 2) && pair.IsFeasible() && !pair.has_congested_downlink &&
      pair.voice_count <= kMaxQuarterFrameVoices && now < half_frames_until_) {
    extend_within_budget(quarter_frames_until_);
  }
}

void MixLengthPolicy::ObserveFrameStart(TimePoint now, const PairDelay& pair,
                                        const MixWindow& window, int wait, ShortMixBudget& budget) {
  ObservePair(now, pair, budget);
  const Slot elapsed = std::clamp<Slot>(window.slot - start_slot_, 0, kSlotsPerFrame);
  start_mask_ = static_cast<uint8_t>(start_mask_ << elapsed | 1);
  start_slot_ = window.slot;
  if (wait >= kSlotsPerFrame / 4) long_wait_slots_[0] = window.slot;
  if (wait >= kSlotsPerFrame / 2) long_wait_slots_[1] = window.slot;
  if (wait >= GetLength(now) && wait * kSlotDuration > pair.GetSpareDelay().limit)
    urgent_slot_ = window.slot;
}

int MixLengthPolicy::GetNextLength(TimePoint now, const MixWindow& window) const {
  const int length = GetLength(now);
  const Slot slot = window.slot + window.length;
  if (length < window.length) {
    // A frame that has waited for `length` slots or more would skip ahead.
    const bool would_skip =
        slot - long_wait_slots_[length / (kSlotsPerFrame / 2)] <= kSlotsPerFrame;
    return would_skip && urgent_slot_ != window.slot ? window.length : length;
  }
  // Each speaker's next frame must start where one of the longer mixes does.
  for (Slot start = std::max(slot - kSlotsPerFrame, start_slot_ - kSlotsPerFrame) + 1;
       start <= start_slot_; ++start) {
    if ((start_mask_ >> (start_slot_ - start) & 1) != 0 && (slot - start) % length != 0)
      return window.length;
  }
  return length;
}

}  // namespace localemix
