#include "client/channels/channel_voice_buffer.h"

#include <algorithm>

namespace localemix {
namespace {

// The longest delay from capture to play time that meets the budget.
constexpr Duration kMaxTimelyDelay =
    kDelayBudget - kCodecLookAhead - kJitterConfig.estimate_error - kJitterConfig.min_margin;
// With fewer delays of its own, the buffer also relies on the jitter of the two access links.
constexpr uint64_t kMinSampleCount = 50;
constexpr Duration kMaxShrinkStep = kFrameDuration / 4;
constexpr size_t kMaxWaitingFrameCount = 64;  // A microphone block of 1 s.

}  // namespace

void ChannelVoiceBuffer::InsertFrame(const ReceivedChannelFrame& frame) {
  const uint32_t sequence = frame.output.sequence;
  const auto position = std::ranges::find_if(waiting_frames_, [&](const auto& waiting) {
    return SubtractSequences(waiting.output.sequence, sequence) >= 0;
  });
  if (HasPlayed(sequence) ||
      (position != waiting_frames_.end() && position->output.sequence == sequence))
    return;
  newest_capture_time_ = std::max(newest_capture_time_, frame.output.capture_time);
  delays_.AddSample(frame.arrival, frame.arrival - frame.output.capture_time);
  ++sample_count_;
  if (waiting_frames_.size() < kMaxWaitingFrameCount &&
      (!last_sequence_ || SubtractSequences(sequence, *last_sequence_) > 0))
    waiting_frames_.insert(position, frame);
}

TimePoint ChannelVoiceBuffer::PlayDueFrames(TimePoint now) {
  for (; !waiting_frames_.empty(); waiting_frames_.erase(waiting_frames_.begin())) {
    const ReceivedChannelFrame& frame = waiting_frames_.front();
    const TimePoint play_time = ChoosePlayTime(now, frame);
    // A missing predecessor has time until half of it would have been played.
    const bool lacks_predecessor = frame.spurt_index > 0 && GetSpurtDistance(frame) != 1;
    if (lacks_predecessor && now < play_time - kFrameDuration / 2)
      return play_time - kFrameDuration / 2;
    if (play_time <= frame.play_deadline) PlayFrame(play_time, frame);
  }
  return kDistantFuture;
}

bool ChannelVoiceBuffer::HasPlayed(uint32_t sequence) const {
  return last_sequence_ && *last_sequence_ - sequence < kHistoryLength &&
         played_[*last_sequence_ - sequence];
}

int32_t ChannelVoiceBuffer::GetSpurtDistance(const ReceivedChannelFrame& frame) const {
  if (!last_sequence_) return 0;
  const int32_t distance = SubtractSequences(frame.output.sequence, *last_sequence_);
  return distance <= frame.spurt_index ? distance : 0;
}

Duration ChannelVoiceBuffer::ChooseDelay(const ReceivedChannelFrame& frame) const {
  const Duration route_delay = frame.unqueued_arrival - frame.output.capture_time;
  Duration required = delays_.GetRequiredDelay();
  if (sample_count_ < kMinSampleCount)
    required = std::max(required, route_delay + frame.required_lead);
  const Duration preferred =
      std::max(delays_.GetPreferredDelay(), route_delay + frame.preferred_lead);
  required += kJitterConfig.min_margin;
  // A pair that misses the budget anyway gets the full margin.
  const bool is_feasible = required <= kMaxTimelyDelay + kJitterConfig.marginal_allowance;
  return std::max(required, is_feasible ? std::min(preferred, kMaxTimelyDelay) : preferred);
}

TimePoint ChannelVoiceBuffer::ChoosePlayTime(TimePoint now,
                                             const ReceivedChannelFrame& frame) const {
  const TimePoint target_time =
      std::min(frame.output.capture_time + ChooseDelay(frame), frame.play_deadline);
  const int32_t distance = GetSpurtDistance(frame);
  const TimePoint contiguous_time = last_play_time_ + distance * kFrameDuration;
  if (distance != 1 || contiguous_time < now)
    return std::max({now, target_time, last_play_time_ + kFrameDuration / 2});

  const Duration excess = contiguous_time - target_time;
  const TimePoint budget_time = frame.output.capture_time + kMaxTimelyDelay;
  const bool misses_budget =
      target_time <= budget_time && contiguous_time > budget_time + kJitterConfig.min_margin;
  const Duration max_drift = kFrameDuration / kJitterConfig.resampling_divisor;
  const Duration step = misses_budget || excess > delays_.GetMaxExcess()
                            ? std::min(excess, kMaxShrinkStep)
                            : std::clamp(excess, -max_drift, max_drift);
  return std::max(now, contiguous_time - step);
}

void ChannelVoiceBuffer::PlayFrame(TimePoint play_time, const ReceivedChannelFrame& frame) {
  ScheduledChannelFrame output = frame.output;
  output.play_time = last_play_time_ = play_time;
  output.starts_spurt = GetSpurtDistance(frame) == 0;
  output.payload = frame.payload;
  played_ <<= output.sequence - last_sequence_.value_or(output.sequence);
  played_[0] = true;
  last_sequence_ = output.sequence;
  observer_->PlayChannelFrame(output);
}

}  // namespace localemix
