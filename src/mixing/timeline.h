#pragma once

#include <algorithm>
#include <bit>

#include "speakers/slot.h"

namespace localemix {

// The slots in which the frames of some voices start: each frame in the first one at or after its
// due slot. They are relative to one mix. An age counts the slots before it, and a lead those after
// it. Consecutive starts are at most kSlotsPerFrame apart.
class StartSlots {
 public:
  StartSlots() = default;
  // Starts at age 0 and in every `period` before it, but none at the ages from 1 to `width - 1`.
  StartSlots(int period, int width) {
    const uint64_t periodic = UINT32_MAX / ((1U << period) - 1);
    bits_ = (periodic >> width << width | 1) << kMaxLead;
    AddStart(period);
  }

  // The age of the start of a frame that fell due at `due_age`, or -1 if it has not started.
  int FindStartAge(Slot due_age) const {
    const int count = static_cast<int>(std::clamp<Slot>(due_age + 1, 0, kHistorySize));
    return static_cast<int>(std::bit_width(bits_ >> kMaxLead & ((uint64_t{1} << count) - 1))) - 1;
  }
  bool StartsAt(int lead) const { return (bits_ >> (kMaxLead - lead) & 1) != 0; }
  // The age of the last start before the mix.
  int GetPreviousAge() const { return std::countr_zero(bits_ >> (kMaxLead + 1)) + 1; }
  bool HasNextStart() const { return static_cast<uint16_t>(bits_) != 0; }
  // The lead of the first start after the mix's slot.
  int GetNextLead() const { return std::countl_zero(static_cast<uint16_t>(bits_)) + 1; }
  // The lead of the first start that is not mixed yet.
  int GetPendingLead() const { return StartsAt(0) ? 0 : GetNextLead(); }

  void AddStart(int lead) { bits_ |= uint64_t{1} << (kMaxLead - lead); }
  void ClearPendingStarts() { bits_ = bits_ >> (kMaxLead + 1) << (kMaxLead + 1); }
  // Makes the starts relative to a mix that is `slot_count` later, or earlier if that is negative.
  void MoveOrigin(int slot_count) {
    bits_ = (slot_count < 0 ? bits_ >> -slot_count : bits_ << slot_count) &
            ((uint64_t{1} << (kMaxLead + kHistorySize)) - 1);
  }

  uint64_t GetBits() const { return bits_; }
  bool operator==(const StartSlots&) const = default;

 private:
  static constexpr int kMaxLead = 16;
  static constexpr int kHistorySize = 32;  // Exceeds a frame's wait, its samples and its tail.

  uint64_t bits_ = 0;
};

// A voice whose frames cannot wait for the start slots that a listener's other voices share.
struct AlignedVoice {
  PlayerId speaker_id{};
  StartSlots starts;
  Slot last_due_slot = 0;  // Of its last frame that was aligned or mixed.
  bool operator==(const AlignedVoice&) const = default;
};

// The position of one mix on a listener's timeline. A mix begins at every start slot of any voice,
// so frames start only where mixes do, and each frame starts once.
struct MixWindow {
  // `width` is at most kSlotsPerFrame.
  static MixWindow MakeFirst(Slot slot, int length, int width) {
    return {slot, length, width, true, {length, width}};
  }

  Slot slot = 0;
  int length = kSlotsPerFrame;  // In slots: 8, 4 or 2.
  int width = kSlotsPerFrame;   // The slots since the start of the previous mix.
  // The listener comes out of silence. The mix holds only the frames due in (slot - width, slot].
  bool is_first = false;
  StartSlots shared_starts{kSlotsPerFrame, kSlotsPerFrame};
  BoundedVector<AlignedVoice, 4> aligned_voices;

  const StartSlots& GetStarts(PlayerId speaker_id) const {
    for (const AlignedVoice& voice : aligned_voices) {
      if (voice.speaker_id == speaker_id) return voice.starts;
    }
    return shared_starts;
  }
  // The speaker's frames that are due by this slot have had their mix.
  Slot GetPassedSlot(PlayerId speaker_id) const {
    return slot - (is_first ? width : GetStarts(speaker_id).GetPreviousAge());
  }
  // The same for all speakers.
  Slot GetPassedSlot() const {
    int age = is_first ? width : shared_starts.GetPreviousAge();
    for (const AlignedVoice& voice : aligned_voices)
      age = std::max(age, voice.starts.GetPreviousAge());
    return slot - age;
  }

  bool operator==(const MixWindow&) const = default;
};

}  // namespace localemix
