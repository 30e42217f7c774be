#include "routing/voice_loss_detector.h"

namespace localemix {
namespace {

// Covers the difference between a link's two paths, and a sudden decrease of its delay.
constexpr Duration kReorderTimeout = 250ms;
// On a quiet link, the previous packet may be seconds older than the few messages that were lost.
constexpr Duration kMinLossSpan = 1s;
constexpr Duration kMaxMessageSpacing = 100ms;

}  // namespace

void VoiceLossDetector::ReceivePacket(TimePoint arrival, TimePoint send_time,
                                      const VoiceTotal& total, uint32_t message_count) {
  const uint32_t first_index = total.message_count - message_count;
  const int32_t skipped_count = SubtractSequences(first_index, highest_count_);
  if (skipped_count < 0) return FillGap(first_index, message_count);
  if (skipped_count > 0) {
    const TimePoint end = send_time - std::chrono::milliseconds(total.idle_ms);
    const TimePoint earliest = end - std::max(kMinLossSpan, skipped_count * kMaxMessageSpacing);
    gaps_.push_back({.first_index = highest_count_,
                     .end_index = first_index,
                     .missing_count = static_cast<uint32_t>(skipped_count),
                     .loss = {std::clamp(newest_send_time_.value_or(end), earliest, end), end},
                     .deadline = arrival + kReorderTimeout});
  }
  highest_count_ = total.message_count;
  newest_send_time_ = send_time;
}

std::optional<VoiceLossDetector::Loss> VoiceLossDetector::TakeLoss(TimePoint now) {
  if (now < GetNextEvent()) return std::nullopt;
  const Loss loss = gaps_.front().loss;
  gaps_.erase(gaps_.begin());
  return loss;
}

void VoiceLossDetector::FillGap(uint32_t first_index, uint32_t message_count) {
  const auto gap = std::find_if(gaps_.begin(), gaps_.end(), [&](const Gap& candidate) {
    return first_index - candidate.first_index < candidate.end_index - candidate.first_index;
  });
  if (gap == gaps_.end()) return;
  gap->missing_count -= message_count;
  if (gap->missing_count == 0) gaps_.erase(gap);
}

}  // namespace localemix
