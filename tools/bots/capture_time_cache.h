#pragma once

#include <vector>

#include "workload/frame_schedule.h"

namespace localemix {

// Remembers results of FrameSchedule::GetCaptureTime, because every listener in a crowd asks for
// the same frames. It is direct-mapped, with two consecutive frames for each speaker.
class CaptureTimeCache {
 public:
  explicit CaptureTimeCache(uint64_t seed) : seed_(seed) {}

  Duration GetCaptureTime(PlayerId speaker_id, uint32_t sequence) {
    Entry& entry = entries_[(2 * ToInteger(speaker_id) + sequence % 2) % kEntryCount];
    if (entry.speaker_id != speaker_id || entry.sequence != sequence || !entry.is_valid)
      entry = {speaker_id, FrameSchedule(seed_, speaker_id).GetCaptureTime(sequence), sequence,
               true};
    return entry.capture_time;
  }

 private:
  static constexpr size_t kEntryCount = 16384;

  struct Entry {
    PlayerId speaker_id{};
    Duration capture_time{};
    uint32_t sequence = 0;
    bool is_valid = false;
  };

  uint64_t seed_;
  std::vector<Entry> entries_{kEntryCount};
};

}  // namespace localemix
