#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "protocol/recording.h"

namespace localemix {

// The frames of recorded players that this mixer has received in the last kRecordingDuration.
// Beyond `max_frame_count`, the oldest go early.
class RecordingBuffer {
 public:
  // 330 players who speak all the time, in at most 300 MB.
  static constexpr size_t kDefaultMaxFrameCount = 1'000'000;

  explicit RecordingBuffer(size_t max_frame_count = kDefaultMaxFrameCount)
      : max_frame_count_(max_frame_count) {}

  void AddFrame(TimePoint now, const RecordedFrame& frame);
  // Call regularly from the mixer's start on.
  void EraseExpiredFrames(TimePoint now);
  RecordingReply AnswerQuery(TimePoint now, const RecordingQuery& query);

 private:
  struct Entry {
    RecordedFrame frame;
    TimePoint arrival{};
    uint64_t previous_number = 0;  // Of the same speaker's previous entry.
  };

  void EraseOldestEntry();

  size_t max_frame_count_;
  std::deque<Entry> entries_;
  uint64_t first_number_ = 1;  // Entries are numbered consecutively.
  std::unordered_map<PlayerId, uint64_t> last_numbers_;
  std::optional<TimePoint> complete_since_;
};

}  // namespace localemix
