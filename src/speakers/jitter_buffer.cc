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

void CopyFrame(const VoiceFrame& frame, BufferedFrame& buffered) {
  FrameContent& copy = buffered.content;
  copy.speaker_id = frame.speaker_id;
  copy.stream_id = frame.stream_id;
  copy.sequence = frame.sequence;
  copy.capture_time = frame.capture_time;
  copy.issued_at = frame.issued_at;
  copy.pose = frame.pose;
  copy.path = EncodePath(frame.path);
  copy.duplicate_path = 0;
  copy.spurt_index = frame.spurt_index;
  copy.is_performer = frame.is_performer;
  copy.is_joining = frame.is_joining;
  copy.reach = frame.reach;
  copy.payload = {buffered.payload.data(), frame.payload.size()};
  buffered.blocked = frame.blocked;
  std::ranges::copy(frame.payload, buffered.payload.begin());
}

}  // namespace

JitterBuffer::InsertResult JitterBuffer::InsertFrame(TimePoint arrival, const VoiceFrame& frame,
                                                     FrameStore& store) {
  if (has_released_ && SubtractSequences(frame.sequence, last_.sequence) <= 0)
    return RejectPastFrame(arrival, frame);
  const bool is_newest =
      waiting_.empty() || SubtractSequences(frame.sequence, newest_sequence_) > 0;
  auto* successor = waiting_.end();
  for (; !is_newest && successor != waiting_.begin(); --successor) {
    FrameContent& other = successor[-1].frame->content;
    if (SubtractSequences(other.sequence, frame.sequence) < 0) break;
    if (other.sequence != frame.sequence) continue;
    const uint32_t path = EncodePath(frame.path);
    if (other.duplicate_path == 0 && GetIngressSite(path) != GetIngressSite(other.path))
      other.duplicate_path = path;
    return InsertResult::kDuplicate;
  }

  estimator_.AddSample(arrival, arrival - frame.capture_time);
  UpdateNewestFrame(frame, is_newest);
  CopyFrame(frame, *waiting_.insert(successor, {store.TakeFrame(), arrival})->frame);
  if (is_newest) UpdateDelays(arrival, frame);
  if (waiting_.size() > kMaxWaitingCount) {
    store.ReturnFrame(std::move(waiting_.front().frame));  // Its successor reports the gap.
    waiting_.erase(waiting_.begin());
  }
  return InsertResult::kAccepted;
}

JitterBuffer::InsertResult JitterBuffer::RejectPastFrame(TimePoint arrival,
                                                         const VoiceFrame& frame) {
  ReleaseHistory::Entry* entry = history_.FindEntryFrom(frame.sequence);
  if (entry == nullptr) return InsertResult::kDuplicate;
  if (entry->sequence == frame.sequence) {
    if (entry->has_duplicate_path || GetIngressSite(EncodePath(frame.path)) == entry->ingress_site)
      return InsertResult::kDuplicate;
    entry->has_duplicate_path = true;
    return InsertResult::kNewRoute;
  }
  // A frame that is older than the history has either been played or been reported.
  if (!history_.StartsBefore(frame.sequence) &&
      entry->sequence - frame.sequence > entry->missing_count)
    return InsertResult::kDuplicate;
  estimator_.AddSample(arrival, arrival - frame.capture_time);
  return InsertResult::kLate;
}

void JitterBuffer::UpdateNewestFrame(const VoiceFrame& frame, bool is_newest) {
  const VerifiedPose& pose = frame.pose;
  if (!is_newest) {
    discontinuity_time_ =
        std::max({discontinuity_time_, previous_pose_time_, newest_pose_.time, pose.time});
    return;
  }
  const Duration interval = pose.time - newest_pose_.time;
  if (!IsEmpty() && (interval < 0us || pose.max_speed != newest_pose_.max_speed ||
                     !IsWithinDistance(newest_pose_, pose, GetMaxTravel(newest_pose_, interval))))
    discontinuity_time_ = std::max({discontinuity_time_, newest_pose_.time, pose.time});
  previous_pose_time_ = IsEmpty() ? kDistantPast : newest_pose_.time;
  newest_sequence_ = frame.sequence;
  newest_capture_time_ = frame.capture_time;
  newest_pose_ = pose;
}

void JitterBuffer::UpdateDelays(TimePoint arrival, const VoiceFrame& newest) {
  const JitterConfig& config = kJitterConfig;
  const UplinkLead lead = newest.lead;
  const Duration transit = arrival - newest.capture_time;
  // The newest frame is a lower bound even if it is an outlier, because its route may be new.
  const Duration min_delay = transit + std::max(FromCompactDelay(lead.required), config.min_margin);
  max_delay_ = std::max(min_delay, estimator_.GetRecentMaximum()) + config.max_mixer_margin;
  if (max_delay_ > transit + config.max_depth) {
    // A frame's wait for its microphone block is not part of its delay in the network.
    Duration max_send_age = history_.FindMaxSendAge();
    for (const WaitingFrame& waiting : waiting_) {
      const FrameContent& frame = waiting.frame->content;
      max_send_age = std::max(max_send_age, frame.pose.time - frame.capture_time);
    }
    max_delay_ = std::min(max_delay_, arrival - newest.pose.time + max_send_age + config.max_depth);
  }
  required_delay_ = std::min(std::max(estimator_.GetRequiredDelay(), min_delay), max_delay_);
  const Duration uplink_delay =
      transit + std::max(FromCompactDelay(lead.preferred), config.full_margin);
  preferred_delay_ = std::clamp(std::max(estimator_.GetPreferredDelay(), uplink_delay),
                                required_delay_, max_delay_);
}

Slot JitterBuffer::FindNextDueSlot(Slot earliest_slot) const {
  if (waiting_.empty()) return kDistantFutureSlot;
  const FrameContent& frame = waiting_.front().frame->content;
  earliest_slot = std::max(earliest_slot, last_.due_slot + kMinSlotsBetweenFrames);
  const std::optional<Slot> steady_slot = FindSteadySlot(frame);
  // An engine that is behind has not yet mixed that slot, even if the frame arrived after it.
  const bool is_awaited =
      steady_slot == last_.due_slot + kSlotsPerFrame && *steady_slot >= earliest_slot;
  earliest_slot = std::max(earliest_slot, std::min(CeilToSlot(waiting_.front().arrival),
                                                   is_awaited ? *steady_slot : kDistantFutureSlot));
  const bool is_in_time = steady_slot && *steady_slot >= earliest_slot;
  return std::max(earliest_slot,
                  is_in_time ? ContinueSpurt(frame, *steady_slot) : GetTargetSlot(frame));
}

Slot JitterBuffer::ContinueSpurt(const FrameContent& frame, Slot steady_slot) const {
  const Slot target_slot = GetTargetSlot(frame);
  const Slot excess = steady_slot - target_slot;
  // The first frame on a faster route waits for the predecessors that it has overtaken.
  const bool has_new_path = HasHistory() && last_.path != frame.path;
  const Slot max_saving = has_new_path ? kMaxPathSaving : kMaxLinkSaving;
  if (frame.sequence != last_.sequence + 1 && excess <= max_saving) return steady_slot;
  // A change directly after another is part of the same audible event. One slot of growth is only
  // the rounding of a noisy estimate.
  if (HasHistory() && last_.continues_with_new_delay)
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

ReleasedFrame& JitterBuffer::ReleaseNextFrame(Slot slot, FrameStore& store) {
  std::unique_ptr<BufferedFrame> buffered = std::move(waiting_.front().frame);
  waiting_.erase(waiting_.begin());
  auto* released = new (store.GetArena().Allocate<ReleasedFrame>()) ReleasedFrame;
  FrameContent& frame = released->content = buffered->content;
  frame.payload = store.GetArena().CopyObjects(frame.payload);
  frame.due_slot = slot;
  frame.steady_delay = GetSlotTime(std::min(slot, GetRequiredSlot(frame))) - frame.capture_time;
  frame.missing_count = std::min<uint32_t>(
      frame.spurt_index, has_released_ ? frame.sequence - last_.sequence - 1 : UINT32_MAX);
  const VerifiedPose& previous = HasHistory() && frame.spurt_index > 0 ? last_.pose : frame.pose;
  released->previous_position = ExtrapolatePosition(previous, frame.pose.GetEstimatedTime());
  released->previous_velocity = previous.pose.velocity;
  FadeBlockList(buffered->blocked, frame);
  store.KeepBlockList(last_.blocked);
  store.KeepBlockList(last_.previous_blocked);
  store.ReturnFrame(std::move(buffered));

  last_.continues_with_new_delay = frame.spurt_index > 0 && FindSteadySlot(frame) != slot;
  last_.sequence = frame.sequence;
  last_.path = frame.path;
  last_.due_slot = slot;
  last_.pose = frame.pose;
  has_released_ = true;
  history_.AddFrame(frame);
  return *released;
}

void JitterBuffer::FadeBlockList(const SharedBlockList& blocked, FrameContent& frame) {
  const auto get_digest = [](const SharedBlockList& list) { return list ? list->digest : 0; };
  const bool has_predecessor = HasHistory() && frame.spurt_index > 0 && frame.missing_count == 0;
  if (has_predecessor && last_.blocked != blocked &&
      get_digest(last_.blocked) != get_digest(blocked)) {
    last_.block_fade_count = kBlockFadeFrames;
    last_.previous_blocked = last_.blocked;
  } else if (has_predecessor && last_.block_fade_count > 1) {
    --last_.block_fade_count;
  } else {
    last_.block_fade_count = 0;
    last_.previous_blocked = nullptr;
  }
  last_.blocked = blocked;
  frame.blocked = blocked.get();
  frame.block_fade_count = last_.block_fade_count;
  frame.previous_blocked = last_.previous_blocked.get();
}

void JitterBuffer::ClearHistory() {
  LOCALEMIX_CHECK(waiting_.empty());
  history_.Clear();
  last_.blocked = last_.previous_blocked = nullptr;
}

std::optional<Slot> JitterBuffer::FindSteadySlot(const FrameContent& frame) const {
  if (!has_released_) return std::nullopt;
  const uint32_t distance = frame.sequence - last_.sequence;
  if (distance > frame.spurt_index) return std::nullopt;
  return last_.due_slot + Slot{distance} * kSlotsPerFrame;
}

Slot JitterBuffer::GetRequiredSlot(const FrameContent& frame) const {
  return CeilToSlot(frame.capture_time + required_delay_);
}

Slot JitterBuffer::GetTargetSlot(const FrameContent& frame) const {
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
