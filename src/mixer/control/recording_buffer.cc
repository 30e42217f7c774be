#include "mixer/control/recording_buffer.h"

#include <utility>

namespace localemix {

void RecordingBuffer::AddFrame(TimePoint now, const RecordedFrame& frame) {
  EraseExpiredFrames(now);
  if (entries_.size() == max_frame_count_) {
    complete_since_ = entries_.front().arrival;
    EraseOldestEntry();
  }
  const uint64_t number = first_number_ + entries_.size();
  entries_.push_back({frame, now, std::exchange(last_numbers_[frame.speaker_id], number)});
}

void RecordingBuffer::EraseExpiredFrames(TimePoint now) {
  if (!complete_since_) complete_since_ = now;
  while (!entries_.empty() && entries_.front().arrival < now - kRecordingDuration)
    EraseOldestEntry();
}

RecordingReply RecordingBuffer::AnswerQuery(TimePoint now, const RecordingQuery& query) {
  EraseExpiredFrames(now);
  RecordingReply reply{query.id, complete_since_ < now - kRecordingDuration};
  const auto last = last_numbers_.find(query.player_id);
  for (uint64_t number = last != last_numbers_.end() ? last->second : 0; number >= first_number_;) {
    const Entry& entry = entries_[number - first_number_];
    reply.frames.push_back(entry.frame);
    number = entry.previous_number;
  }
  return reply;
}

void RecordingBuffer::EraseOldestEntry() {
  const auto last = last_numbers_.find(entries_.front().frame.speaker_id);
  if (last->second == first_number_) last_numbers_.erase(last);
  entries_.pop_front();
  ++first_number_;
}

}  // namespace localemix
