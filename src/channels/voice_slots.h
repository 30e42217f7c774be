#pragma once

#include <algorithm>

#include "base/bounded_vector.h"
#include "base/ids.h"
#include "base/time.h"

namespace localemix {

// A speaker keeps its slot for this long after a frame, so that jitter and loss do not free it.
inline constexpr Duration kVoiceSlotTimeout = 100ms;

// Admits the frames of at most `Capacity` simultaneous speakers, in the order of their starts.
template <size_t Capacity>
class VoiceSlots {
 public:
  // A speaker with priority displaces the latest one without.
  bool AdmitFrame(TimePoint now, PlayerId speaker_id, bool has_priority = false) {
    const Slot* end = std::remove_if(slots_.begin(), slots_.end(), [&](const Slot& slot) {
      return now > slot.frame_time + kVoiceSlotTimeout;
    });
    slots_.resize(end - slots_.begin());
    Slot* slot = std::ranges::find(slots_, speaker_id, &Slot::speaker_id);
    if (slot == slots_.end() && !slots_.full()) slots_.push_back({});
    for (size_t index = slots_.size(); has_priority && slot == slots_.end() && index-- > 0;) {
      if (!slots_[index].has_priority) slot = &slots_[index];
    }
    if (slot == slots_.end()) return false;
    *slot = {speaker_id, now, has_priority};
    return true;
  }

  bool IsIdle(TimePoint now) const {
    return std::ranges::all_of(
        slots_, [&](const Slot& slot) { return now > slot.frame_time + kVoiceSlotTimeout; });
  }

 private:
  struct Slot {
    PlayerId speaker_id{};
    TimePoint frame_time{};
    bool has_priority = false;
  };

  BoundedVector<Slot, Capacity> slots_;
};

}  // namespace localemix
