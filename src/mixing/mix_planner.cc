#include "mixing/mix_planner.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

// A voice has ended if no frame has fallen due for this long. It outlasts a lost frame.
constexpr Slot kSilenceSlots = 3 * kSlotsPerFrame;
constexpr Duration kShortPeriodTimeout = 10s;

template <typename Visitor>
void VisitStarts(MixWindow& window, const Visitor& visitor) {
  visitor(window.shared_starts);
  for (AlignedVoice& voice : window.aligned_voices) visitor(voice.starts);
}

void MoveWindow(int slot_count, MixWindow& window) {
  window.slot += slot_count;
  VisitStarts(window, [&](StartSlots& starts) { starts.MoveOrigin(slot_count); });
}

// Opus has no frames of 15 ms.
void UpdateLength(MixWindow& window) {
  int lead = kSlotsPerFrame;
  VisitStarts(window,
              [&](const StartSlots& starts) { lead = std::min(lead, starts.GetNextLead()); });
  window.length = static_cast<int>(std::bit_floor(static_cast<unsigned>(lead)));
}

// The mixes that a start in `slot` adds to each 20 ms.
int CountAddedMixes(Slot slot, MixWindow& window) {
  int count = 2;
  VisitStarts(window, [&](const StartSlots& starts) {
    const Slot distance = window.slot + starts.GetPendingLead() - slot;
    if (distance % (kSlotsPerFrame / 2) == 0)
      count = std::min(count, distance % kSlotsPerFrame == 0 ? 0 : 1);
  });
  return count;
}

}  // namespace

void MixPlanner::AllowShortMixes(bool is_allowed) {
  allows_short_mixes_ = is_allowed;
  if (!is_allowed) short_period_end_ = kDistantPast;
}

void MixPlanner::ObserveDueFrame(PlayerId speaker_id, Slot due_slot, MixWindow& window) {
  const auto voice =
      std::ranges::find(window.aligned_voices, speaker_id, &AlignedVoice::speaker_id);
  (voice != window.aligned_voices.end() ? voice->last_due_slot : shared_due_slot_) = due_slot;
}

void MixPlanner::AlignVoice(PlayerId speaker_id, Slot due_slot, int max_wait, MixWindow& window) {
  auto& voices = window.aligned_voices;
  AlignedVoice* voice = std::ranges::find(voices, speaker_id, &AlignedVoice::speaker_id);
  if (voice == voices.end()) {
    if (voices.full()) return;
    voices.push_back({speaker_id, window.shared_starts});
  }
  voice->last_due_slot = due_slot;
  // All mixes of a run are on one grid of 5 ms. The longest wait is the best margin.
  Slot start = due_slot + max_wait - ((due_slot + max_wait - window.slot) & 1);
  for (Slot other = start - 2; other >= due_slot; other -= 2) {
    if (CountAddedMixes(other, window) < CountAddedMixes(start, window)) start = other;
  }
  voice->starts.ClearPendingStarts();
  if (const int shift = static_cast<int>(start - window.slot); shift < 0) {
    MoveWindow(shift, window);
    window.width += shift;
  }
  voice->starts.AddStart(static_cast<int>(start - window.slot));
  if (start == window.slot) voice->starts.AddStart(kSlotsPerFrame);
  UpdateLength(window);
}

void MixPlanner::ObserveFrameStart(TimePoint now, const PairDelay& pair, Slot slot,
                                   int unavoidable_wait) {
  if ((slot - start_slot_) % kSlotsPerFrame != 0) other_start_slot_ = start_slot_;
  start_slot_ = slot;
  if (allows_short_mixes_ && unavoidable_wait >= kSlotsPerFrame / 2 &&
      pair.IsLateAfter(unavoidable_wait))
    short_period_end_ = now + kShortPeriodTimeout;
}

int MixPlanner::GetNextPeriod(TimePoint now, Slot slot) const {
  if (now < short_period_end_) return kSlotsPerFrame / 2;
  const bool are_starts_in_phase =
      (slot - start_slot_) % kSlotsPerFrame == 0 && slot - other_start_slot_ > kSilenceSlots;
  return period_ == kSlotsPerFrame / 2 && allows_short_mixes_ && !are_starts_in_phase
             ? period_
             : kSlotsPerFrame;
}

void MixPlanner::AdvanceWindow(int period, bool keeps_alignment, MixWindow& window) {
  window.width = window.length;
  if (std::exchange(window.is_first, false)) period_ = window.length;
  MoveWindow(window.length, window);
  StartSlots& shared = window.shared_starts;
  auto& voices = window.aligned_voices;
  const auto is_active = [&](const AlignedVoice& voice) {
    return keeps_alignment && window.slot - voice.last_due_slot <= kSilenceSlots;
  };
  for (AlignedVoice& voice : voices) {
    if (!voice.starts.HasNextStart() && is_active(voice)) voice.starts.AddStart(kSlotsPerFrame);
  }
  if (!shared.HasNextStart()) {
    // Shared starts that no voice uses move to those of an aligned voice.
    const AlignedVoice* leader = std::ranges::find_if(voices, is_active);
    const bool follows_leader =
        leader != voices.end() && window.slot - shared_due_slot_ > kSilenceSlots;
    period_ = period;
    shared.AddStart(follows_leader ? leader->starts.GetNextLead() : period);
  }
  size_t kept_count = 0;
  for (AlignedVoice& voice : voices) {
    if (!voice.starts.HasNextStart()) voice.starts.AddStart(shared.GetNextLead());
    if (voice.starts != shared) {
      voices[kept_count++] = voice;
    } else {
      shared_due_slot_ = std::max(shared_due_slot_, voice.last_due_slot);
    }
  }
  voices.resize(kept_count);
  UpdateLength(window);
}

}  // namespace localemix
