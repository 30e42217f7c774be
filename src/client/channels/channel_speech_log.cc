#include "client/channels/channel_speech_log.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr size_t kMaxRunCount = kMaxRunBurstCount / 2;

}  // namespace

uint8_t ChannelSpeechLog::AddFrame(TimePoint capture_time, uint32_t sequence,
                                   const ChannelIds& channel_ids) {
  const bool has_same_channels = channel_ids == last_address_.channel_ids;
  if (open_run_ &&
      (!has_same_channels || sequence - open_run_->frames.first_sequence >= kMaxRunLength))
    CloseRun();
  if (!open_run_) open_run_ = {channel_ids, {sequence, 0, {capture_time, capture_time}}};
  FrameRun& frames = open_run_->frames;
  frames.frame_mask |= uint32_t{1} << (sequence - frames.first_sequence);
  frames.captures.end = std::max(frames.captures.end, capture_time);

  const bool continues_spurt = has_same_channels && sequence == last_sequence_ + 1;
  last_address_.spurt_index =
      continues_spurt ? std::min(last_address_.spurt_index + 1, UINT8_MAX) : 0;
  last_address_.channel_ids = channel_ids;
  last_sequence_ = sequence;
  return last_address_.spurt_index;
}

TimePoint ChannelSpeechLog::GetCloseTime() const {
  return open_run_ ? open_run_->frames.captures.start + kMaxRunDuration + 2 * kFrameDuration
                   : kDistantFuture;
}

void ChannelSpeechLog::CloseRun() {
  if (!open_run_) return;
  runs_.push_back(*std::exchange(open_run_, std::nullopt));
  if (runs_.size() > kMaxRunCount) MergeOldestRuns();
}

void ChannelSpeechLog::EraseSentRuns(TimePoint max_capture_time) {
  for (; sent_count_ > 0 && runs_.front().frames.captures.end <= max_capture_time; --sent_count_)
    runs_.pop_front();
}

void ChannelSpeechLog::MergeOldestRuns() {
  const SpokenRun oldest = runs_.front();
  runs_.pop_front();
  SpokenRun& merged = runs_.front();
  merged.frames = {.captures = merged.frames.captures.Unite(oldest.frames.captures)};
  for (const ChannelId channel_id : oldest.channel_ids) {
    if (!merged.channel_ids.full() && std::ranges::count(merged.channel_ids, channel_id) == 0)
      merged.channel_ids.push_back(channel_id);
  }
  sent_count_ = sent_count_ > 1 ? sent_count_ - 1 : 0;
}

}  // namespace localemix
