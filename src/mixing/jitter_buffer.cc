#include "mixing/jitter_buffer.h"

#include <algorithm>

#include "mixing/hearing_range.h"

namespace localemix {
namespace {

constexpr Duration kSafetyMargin = 750us;
constexpr Duration kShrinkHysteresis = 400us;
constexpr Duration kMaxRouteSaving = 160ms;  // A larger step is the end of a stall.
constexpr Duration kMinFreshWait = 50ms;     // Ordinary jitter needs less.
constexpr size_t kPlayingFrameCount = 2;     // The released frames that future mixes can hold.
constexpr int kPathDigitBits = 6;

uint32_t EncodePath(std::span<const SiteId> path) {
  uint32_t digits = 0;
  for (size_t index = 0; index < path.size(); ++index) {
    digits |= (ToInteger(path[index]) + 1U) << (index * kPathDigitBits);
  }
  return digits;
}

}  // namespace

JitterBuffer::InsertResult JitterBuffer::InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
  size_t index = frames_.size();
  while (index > 0 && SubtractSequences(frames_[index - 1].sequence, frame.sequence) > 0) --index;
  if (index > 0 && frames_[index - 1].sequence == frame.sequence) return InsertResult::kDuplicate;

  if (last_sequence_ && SubtractSequences(frame.sequence, *last_sequence_) <= 0) {
    const bool is_in_gap = index < released_count_ &&
                           frames_[index].sequence - frame.sequence <= frames_[index].missing_count;
    // A frame that is older than the history has either been played or been reported.
    if (index == 0 && !is_in_gap) return InsertResult::kDuplicate;
    estimator_.AddTransit(arrival - frame.capture_time);
    return is_in_gap ? InsertResult::kLateInGap : InsertResult::kLateAfterSpurt;
  }

  estimator_.AddTransit(arrival - frame.capture_time);
  frames_.set_capacity(kCapacity);
  frames_.insert(frames_.begin() + index, CopyFrame(arrival, frame));
  if (frames_.full() && released_count_ > kPlayingFrameCount) {
    frames_.pop_front();
    --released_count_;
  } else if (frames_.full()) {
    frames_.rerase(frames_.begin() + released_count_);  // Its successor reports the gap.
  }
  return InsertResult::kAccepted;
}

Slot JitterBuffer::FindNextDueSlot(Slot earliest_slot) const {
  if (released_count_ == frames_.size()) return kDistantFutureSlot;
  const BufferedFrame& frame = frames_[released_count_];
  earliest_slot = std::max(earliest_slot, last_due_slot_ + kMinSlotsBetweenFrames);
  // Inside a spurt the delay grows only when a frame misses its slot, since each change is audible.
  const std::optional<Slot> steady_slot = FindSteadySlot(frame);
  // An engine that is behind has not yet mixed that slot, even if the frame arrived after it.
  const bool is_awaited =
      steady_slot == last_due_slot_ + kSlotsPerFrame && *steady_slot >= earliest_slot;
  earliest_slot = std::max(earliest_slot, std::min(CeilToSlot(frame.arrival),
                                                   is_awaited ? *steady_slot : kDistantFutureSlot));
  const bool is_in_time = steady_slot && *steady_slot >= earliest_slot;
  // The first frame on a faster route waits for the predecessors that it has overtaken.
  if (is_in_time && frame.sequence != *last_sequence_ + 1 &&
      GetSlotTime(*steady_slot) <= GetTargetTime(frame) + kMaxRouteSaving)
    return *steady_slot;
  return std::max(earliest_slot,
                  is_in_time ? std::min(*steady_slot, GetLatestSlot(frame)) : GetFirstSlot(frame));
}

void JitterBuffer::ReleaseNextFrame(Slot slot) {
  BufferedFrame& frame = frames_[released_count_++];
  frame.due_slot = slot;
  frame.has_new_delay = FindSteadySlot(frame) != slot;
  frame.steady_delay = GetSlotTime(std::min(slot, GetLatestSlot(frame))) - frame.capture_time;
  frame.missing_count = std::min<uint32_t>(
      frame.spurt_index, last_sequence_ ? frame.sequence - *last_sequence_ - 1 : UINT32_MAX);
  last_sequence_ = frame.sequence;
  last_due_slot_ = slot;
}

void JitterBuffer::FreeHistory() {
  LOCALEMIX_CHECK(released_count_ == frames_.size());
  frames_.set_capacity(0);
  released_count_ = 0;
}

BufferedFrame JitterBuffer::CopyFrame(TimePoint arrival, const VoiceFrame& frame) const {
  BufferedFrame copy{.sequence = frame.sequence,
                     .spurt_index = frame.spurt_index,
                     .is_performer = frame.is_performer,
                     .is_joining = frame.is_joining,
                     .capture_time = frame.capture_time,
                     .pose = frame.pose,
                     .path = EncodePath(frame.path),
                     .payload_size = static_cast<uint32_t>(frame.payload.size()),
                     .arrival = arrival};
  std::copy(frame.payload.begin(), frame.payload.end(), copy.payload.begin());
  if (frame.blocked.empty()) return copy;
  if (!frames_.empty()) copy.blocked = frames_.back().blocked;
  if (!copy.blocked || *copy.blocked != frame.blocked) {
    copy.blocked = std::make_shared<const BufferedFrame::BlockList>(frame.blocked);
  }
  return copy;
}

std::optional<Slot> JitterBuffer::FindSteadySlot(const BufferedFrame& frame) const {
  if (!last_sequence_) return std::nullopt;
  const uint32_t distance = frame.sequence - *last_sequence_;
  if (distance > frame.spurt_index) return std::nullopt;
  return last_due_slot_ + Slot{distance} * kSlotsPerFrame;
}

TimePoint JitterBuffer::GetTargetTime(const BufferedFrame& frame) const {
  return frame.capture_time + estimator_.GetUpperBound() + kSafetyMargin;
}

Slot JitterBuffer::GetFirstSlot(const BufferedFrame& frame) const {
  const Slot slot = CeilToSlot(GetTargetTime(frame));
  // An estimate that an earlier route change has inflated must not make a fresh pose stale by the
  // time of a listener's mix, which follows within a frame.
  const TimePoint deadline = frame.pose.time + kStaleAge - kFrameDuration;
  return frame.arrival + kMinFreshWait < deadline ? std::min(slot, FloorToSlot(deadline)) : slot;
}

Slot JitterBuffer::GetLatestSlot(const BufferedFrame& frame) const {
  return CeilToSlot(GetTargetTime(frame) + kShrinkHysteresis + estimator_.GetSpread() / 8);
}

}  // namespace localemix
