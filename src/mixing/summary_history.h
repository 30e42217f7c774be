#pragma once

#include <cstdlib>
#include <vector>

#include "protocol/site_delays.h"

namespace localemix {

// The age that one listener's client assumes for each speaker whom a mix does not summarize.
// It holds 4 bytes for each active speaker, and is used only for a listener in a crowd.
class SummaryHistory {
 public:
  // Records that a frame starts in a mix. `frame_number` counts the speaker's frames from an
  // arbitrary origin. Returns whether `age` differs from the last summary of the current run.
  bool ObserveFrame(uint32_t speaker_index, uint16_t frame_number, CompactDelay age) {
    if (speaker_index >= entries_.size()) entries_.resize(speaker_index + 1);
    Entry& entry = entries_[speaker_index];
    if (static_cast<uint16_t>(frame_number - entry.frame_number) > kMaxFrameGap) {
      entry.age = kUnknownAge;
    }
    entry.frame_number = frame_number;
    return std::abs(age - entry.age) > kAgeTolerance;
  }

  // Call after ObserveFrame for the same frame.
  void RecordSummary(uint32_t speaker_index, CompactDelay age) {
    entries_[speaker_index].age = age;
  }

 private:
  static constexpr CompactDelay kUnknownAge = UINT16_MAX;
  static constexpr int kAgeTolerance = ToCompactDelay(1ms);
  static constexpr int kMaxFrameGap = 4;  // Shorter than the client's speaking timeout.

  struct Entry {
    CompactDelay age = kUnknownAge;
    uint16_t frame_number = 0;
  };

  std::vector<Entry> entries_;  // By Speaker::active_index.
};

}  // namespace localemix
