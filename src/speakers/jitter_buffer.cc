#include "speakers/jitter_buffer.h"

#include <algorithm>

#include "jitter/jitter_config.h"
#include "speakers/pose_bounds.h"

namespace localemix {
namespace {

// The longest waits for overtaken frames. On an unchanged path, a larger step is the end of a
// stall.
constexpr Slot kMaxLinkSaving = 8 * kSlotsPerFrame;
constexpr Slot kMaxPathSaving = 20 * kSlotsPerFrame;
constexpr size_t kMinHistorySize = 2;

BufferedFrame CopyFrame(TimePoint arrival, const VoiceFrame& frame) {
  BufferedFrame copy{{.speaker_id = frame.speaker_id,
                      .stream_id = frame.stream_id,
                      .sequence = frame.sequence,
                      .capture_time = frame.capture_time,
                      .issued_at = frame.issued_at,
                      .pose = frame.pose,
                      .path = EncodePath(frame.path),
                      .spurt_index = frame.spurt_index,
                      .is_performer = frame.is_performer,
                      .is_joining = frame.is_joining,
                      .blocked = frame.blocked}};
  copy.arrival = arrival;
  copy.payload.SetBytes(frame.payload);
  return copy;
}

}  // namespace

JitterBuffer::InsertResult JitterBuffer::InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
  size_t index = frames_.size();
  while (index > 0 && SubtractSequences(frames_[index - 1].sequence, frame.sequence) > 0) --index;
  if (index > 0 && frames_[index - 1].sequence == frame.sequence) {
    BufferedFrame& original = frames_[index - 1];
    const uint32_t path = EncodePath(frame.path);
    if (original.duplicate_path != 0 || GetIngressSite(path) == GetIngressSite(original.path))
      return InsertResult::kDuplicate;
    original.duplicate_path = path;
    return InsertResult::kNewRoute;
  }

  if (last_sequence_ && SubtractSequences(frame.sequence, *last_sequence_) <= 0) {
    const bool is_in_gap = index < released_count_ &&
                           frames_[index].sequence - frame.sequence <= frames_[index].missing_count;
    // A frame that is older than the history has either been played or been reported.
    if (index == 0 && !is_in_gap) return InsertResult::kDuplicate;
    estimator_.AddSample(arrival, arrival - frame.capture_time);
    return InsertResult::kLate;
  }

  estimator_.AddSample(arrival, arrival - frame.capture_time);
  const bool is_newest = index == frames_.size();
  if (frames_.capacity() == 0) frames_.set_capacity(kCapacity);
  frames_.insert(frames_.begin() + index, CopyFrame(arrival, frame));
  if (is_newest) UpdateDelays(frame.lead);
  TrimFrames();
  return InsertResult::kAccepted;
}

void JitterBuffer::UpdateDelays(UplinkLead lead) {
  const JitterConfig& config = kJitterConfig;
  const BufferedFrame& newest = frames_.back();
  const Duration transit = newest.arrival - newest.capture_time;
  // The newest frame is a lower bound even if it is an outlier, because its route may be new.
  const Duration min_delay = transit + std::max(FromCompactDelay(lead.required), config.min_margin);
  max_delay_ = std::max(min_delay, estimator_.GetRecentMaximum()) + config.max_mixer_margin;
  if (max_delay_ > transit + config.max_depth) {
    // A frame's wait for its microphone block is not part of its delay in the network.
    Duration max_send_age{};
    for (const BufferedFrame& frame : frames_)
      max_send_age = std::max(max_send_age, frame.pose.time - frame.capture_time);
    max_delay_ =
        std::min(max_delay_, newest.arrival - newest.pose.time + max_send_age + config.max_depth);
  }
  required_delay_ = std::min(std::max(estimator_.GetRequiredDelay(), min_delay), max_delay_);
  const Duration uplink_delay =
      transit + std::max(FromCompactDelay(lead.preferred), config.full_margin);
  preferred_delay_ = std::clamp(std::max(estimator_.GetPreferredDelay(), uplink_delay),
                                required_delay_, max_delay_);
}

void JitterBuffer::TrimFrames() {
  if (!frames_.full()) return;
  // Waiting frames displace only half of the history.
  if (released_count_ < kCapacity / 2 && frames_.capacity() < kMaxCapacity) {
    frames_.set_capacity(frames_.capacity() + kCapacity);
  } else if (released_count_ > kMinHistorySize) {
    frames_.pop_front();
    --released_count_;
  } else {
    frames_.rerase(frames_.begin() + released_count_);  // Its successor reports the gap.
  }
}

Slot JitterBuffer::FindNextDueSlot(Slot earliest_slot) const {
  if (released_count_ == frames_.size()) return kDistantFutureSlot;
  const BufferedFrame& frame = frames_[released_count_];
  earliest_slot = std::max(earliest_slot, last_due_slot_ + kMinSlotsBetweenFrames);
  const std::optional<Slot> steady_slot = FindSteadySlot(frame);
  // An engine that is behind has not yet mixed that slot, even if the frame arrived after it.
  const bool is_awaited =
      steady_slot == last_due_slot_ + kSlotsPerFrame && *steady_slot >= earliest_slot;
  earliest_slot = std::max(earliest_slot, std::min(CeilToSlot(frame.arrival),
                                                   is_awaited ? *steady_slot : kDistantFutureSlot));
  const bool is_in_time = steady_slot && *steady_slot >= earliest_slot;
  return std::max(earliest_slot,
                  is_in_time ? ContinueSpurt(frame, *steady_slot) : GetTargetSlot(frame));
}

Slot JitterBuffer::ContinueSpurt(const BufferedFrame& frame, Slot steady_slot) const {
  const Slot target_slot = GetTargetSlot(frame);
  const Slot excess = steady_slot - target_slot;
  // The first frame on a faster route waits for the predecessors that it has overtaken.
  const bool has_new_path = released_count_ > 0 && GetLastReleased().path != frame.path;
  const Slot max_saving = has_new_path ? kMaxPathSaving : kMaxLinkSaving;
  if (frame.sequence != *last_sequence_ + 1 && excess <= max_saving) return steady_slot;
  // A change directly after another is part of the same audible event. One slot of growth is only
  // the rounding of a noisy estimate.
  if (released_count_ > 0 && GetLastReleased().has_new_delay && GetLastReleased().spurt_index > 0)
    return excess == -1 ? steady_slot : target_slot;
  const bool is_long_spurt = frame.spurt_index == UINT8_MAX;
  if (is_long_spurt && is_quiet_ && std::abs(excess) > 1) return target_slot;
  const bool exceeds_limit =
      (steady_slot - GetRequiredSlot(frame) - 1) * kSlotDuration > spare_.limit;
  // Most spurts end before their index saturates at 5 s, and the pause then removes any excess.
  const Duration max_excess = estimator_.GetMaxExcess();
  // A margin that the listeners no longer allow is worth a step only beyond their limit.
  const Slot preferred_slot = CeilToSlot(frame.capture_time + preferred_delay_);
  const bool must_shrink =
      exceeds_limit ||
      (steady_slot - preferred_slot) * kSlotDuration > max_excess * (is_long_spurt ? 1 : 4) ||
      GetSlotTime(steady_slot) - frame.capture_time > max_delay_ + max_excess;
  return must_shrink ? std::min(steady_slot, target_slot) : steady_slot;
}

void JitterBuffer::ReleaseNextFrame(Slot slot) {
  BufferedFrame& frame = frames_[released_count_++];
  frame.due_slot = slot;
  frame.has_new_delay = FindSteadySlot(frame) != slot;
  frame.steady_delay = GetSlotTime(std::min(slot, GetRequiredSlot(frame))) - frame.capture_time;
  frame.missing_count = std::min<uint32_t>(
      frame.spurt_index, last_sequence_ ? frame.sequence - *last_sequence_ - 1 : UINT32_MAX);
  last_sequence_ = frame.sequence;
  last_due_slot_ = slot;
  if (released_count_ == 1 || frame.spurt_index == 0 || frame.missing_count > 0) return;
  const BufferedFrame& previous = frames_[released_count_ - 2];
  const auto get_digest = [](const SharedBlockList& list) { return list ? list->digest : 0; };
  if (previous.blocked != frame.blocked &&
      get_digest(previous.blocked) != get_digest(frame.blocked)) {
    frame.block_fade_count = kBlockFadeFrames;
    frame.previous_blocked = previous.blocked;
  } else if (previous.block_fade_count > 1) {
    frame.block_fade_count = previous.block_fade_count - 1;
    frame.previous_blocked = previous.previous_blocked;
  }
}

std::optional<size_t> JitterBuffer::FindFrameIndex(uint32_t sequence) const {
  for (size_t index = frames_.size(); index-- > 0;) {
    if (frames_[index].sequence == sequence) return index;
  }
  return std::nullopt;
}

void JitterBuffer::FreeHistory() {
  LOCALEMIX_CHECK(released_count_ == frames_.size());
  frames_.set_capacity(0);
  released_count_ = 0;
}

std::optional<Slot> JitterBuffer::FindSteadySlot(const BufferedFrame& frame) const {
  if (!last_sequence_) return std::nullopt;
  const uint32_t distance = frame.sequence - *last_sequence_;
  if (distance > frame.spurt_index) return std::nullopt;
  return last_due_slot_ + Slot{distance} * kSlotsPerFrame;
}

Slot JitterBuffer::GetRequiredSlot(const BufferedFrame& frame) const {
  return CeilToSlot(frame.capture_time + required_delay_);
}

Slot JitterBuffer::GetTargetSlot(const BufferedFrame& frame) const {
  const Slot required_slot = GetRequiredSlot(frame);
  const auto limit_slot = [&](Duration delay, Duration max_margin) {
    return std::min(CeilToSlot(frame.capture_time + std::min(delay, max_delay_)),
                    required_slot + max_margin / kSlotDuration);
  };
  // The wait for a short mix and the client's buffer need their shares of the limit.
  const Duration stall_margin = spare_.Subtract(kFrameDuration / 2 - kSlotDuration).limit / 2;
  const Slot slot = std::max(limit_slot(preferred_delay_, spare_.allowance),
                             limit_slot(estimator_.GetRepeatedDelay(), stall_margin));
  // A margin must not make the pose stale by the time of a listener's mix, which follows within a
  // frame. It does no such harm to a pose that is stale anyway.
  const Slot stale_slot = FloorToSlot(frame.pose.time + kStaleAge);
  if (required_slot > stale_slot) return slot;
  return std::max(required_slot, std::min(slot, stale_slot - kSlotsPerFrame));
}

}  // namespace localemix
