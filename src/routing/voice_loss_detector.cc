#include "routing/voice_loss_detector.h"

namespace localemix {
namespace {

// Beyond the longest recent transit, which is that of the slower of a link's two paths.
constexpr Duration kReorderTimeout = 250ms;
constexpr Duration kMaxOrdinaryJitter = 20ms;
constexpr Duration kTransitWindow = 1s;
constexpr Duration kMaxTransit = 1s;
// On a quiet link, the previous packet may be seconds older than the few messages that were lost.
constexpr Duration kMinLossSpan = 1s;
constexpr Duration kMaxMessageSpacing = 100ms;

}  // namespace

void VoiceLossDetector::ReceivePacket(TimePoint arrival, TimePoint send_time,
                                      const VoiceTotal& total, uint32_t message_count) {
  const Duration transit = std::min(arrival - send_time, kMaxTransit);
  if (transit >= longest_transit_ || arrival >= longest_transit_expiry_) {
    longest_transit_ = transit;
    longest_transit_expiry_ = arrival + kTransitWindow;
  }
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
                     .next_send_time = arrival - transit});
  }
  highest_count_ = total.message_count;
  newest_send_time_ = send_time;
}

void VoiceLossDetector::SetSenderStall(TimePoint start, TimePoint end) {
  stall_start_ = start;
  stall_end_ = std::max(start, end);
}

std::optional<VoiceLossDetector::Loss> VoiceLossDetector::TakeLoss(TimePoint now) {
  if (now < GetNextEvent()) return std::nullopt;
  Loss& remainder = gaps_.front().loss;
  const TimePoint overlap_start = std::max(remainder.start, stall_start_);
  const TimePoint overlap_end = std::min(remainder.end, stall_end_);
  if (overlap_start < overlap_end)
    return Loss{std::exchange(remainder.start, overlap_end), overlap_start};
  const Loss loss = remainder;
  gaps_.erase(gaps_.begin());
  return loss;
}

bool VoiceLossDetector::HasPendingLoss(TimePoint now) const {
  return now >= GetNextEvent() - kReorderTimeout + kMaxOrdinaryJitter;
}

TimePoint VoiceLossDetector::GetNextEvent() const {
  return gaps_.empty() ? kDistantFuture
                       : gaps_.front().next_send_time + longest_transit_ + kReorderTimeout;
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
