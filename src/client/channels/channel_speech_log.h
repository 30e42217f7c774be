#pragma once

#include <deque>
#include <optional>

#include "protocol/channel_messages.h"

namespace localemix {

// Describes the player's channel frames in runs. It keeps each run until a working lease holder has
// had the time to pass it on, so listeners learn of the speech of any outage.
class ChannelSpeechLog {
 public:
  // Returns the frame's ChannelAddress::spurt_index.
  uint8_t AddFrame(TimePoint capture_time, uint32_t sequence, const ChannelIds& channel_ids);
  // When the open run is complete.
  TimePoint GetCloseTime() const;
  void CloseRun();

  bool HasUnsentRun() const { return sent_count_ < runs_.size(); }
  // Requires HasUnsentRun().
  const SpokenRun& TakeUnsentRun() { return runs_[sent_count_++]; }
  // The holder that has got the runs may have lost them.
  void ResendRuns() { sent_count_ = 0; }
  void EraseSentRuns(TimePoint max_capture_time);

 private:
  void MergeOldestRuns();

  std::optional<SpokenRun> open_run_;
  std::deque<SpokenRun> runs_;  // Oldest first.
  size_t sent_count_ = 0;
  ChannelAddress last_address_;
  uint32_t last_sequence_ = 0;
};

}  // namespace localemix
