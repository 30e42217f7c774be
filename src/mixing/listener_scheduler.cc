#include "mixing/listener_scheduler.h"

#include <algorithm>
#include <numeric>

#include "base/prefetch.h"
#include "base/random.h"
#include "jitter/jitter_config.h"
#include "mixing/handover.h"
#include "mixing/mix_encoder.h"
#include "mixing/omissions.h"

namespace localemix {
namespace {

using State = MixListener::State;

// So few mixes delay each other too little to be worth staggering.
constexpr int kUnstaggeredMixCount = 48;
constexpr size_t kUnstaggeredCrowdMixCount = 12;  // Its mixes take several times as long.
// When a crowd with this many speakers cheers, each slot with any mix is expensive.
constexpr size_t kMinAlignedSpeakers = 128;
// With this many, even two listeners of a core share a phase, and no number takes all eight.
constexpr size_t kMinLargeCrowdSpeakers = 256;
constexpr size_t kMaxAlignedListeners = 4 * kUnstaggeredCrowdMixCount;  // In crowds, on one core.
constexpr size_t kMinLargeCrowdListeners = 160;
// Decoding a frame costs less than refusing it for more listeners than this, one at a time.
constexpr size_t kMaxExcludingListeners = 8;
// With more listeners than this, nearly every voice of a crowd is near one of them.
constexpr size_t kMaxExcludingCoreSize = 128;
// A listener with more frames nearby in one mix is in a crowd, whose mixes must share their scenes.
constexpr int kMaxAlignedFrameCount = 24;
constexpr int kMaxResumedWait = kJitterConfig.distant_margin / kSlotDuration;

size_t GetPhase(Slot slot) { return static_cast<size_t>(slot) % kSlotsPerFrame; }

// A large crowd is mixed in four evenly spaced phases, because each reads all of its samples. A mix
// of 10 ms leads from any other phase to one of them.
bool IsLargeCrowdPhase(Slot slot) { return (0b10100101U >> GetPhase(slot) & 1) != 0; }

// The mixes of a slot share a wake-up and the encoder's batches, which cost nearly the same however
// full they are. So the best phase has the fullest last batch that is not complete, and the worst
// has no mix.
int RankPhase(int mix_count) {
  return mix_count == 0 ? -1 : mix_count % static_cast<int>(MixEncoder::kBatchSize);
}

// Orders by window, then by instance, then along a Z-order curve over 2 m cells. The listeners in
// crowds come apart from the others, who could split a crowd's scene in four.
uint64_t MakeSortKey(const MixListener& listener) {
  const auto spread_bits = [](float coordinate) {
    uint32_t bits = static_cast<uint16_t>(static_cast<int32_t>((coordinate + kMaxCoordinate) / 2));
    bits = (bits | bits << 8) & 0x00FF00FF;
    bits = (bits | bits << 4) & 0x0F0F0F0F;
    bits = (bits | bits << 2) & 0x33333333;
    return (bits | bits << 1) & 0x55555555;
  };
  const MixWindow& window = listener.window;
  const Vector3 position = listener.pose.pose.position;
  const uint64_t window_key =
      HashInteger(window.shared_starts.GetBits() << 8 | window.aligned_voices.size() << 5 |
                  window.width << 1 | (window.is_first ? 1 : 0)) +
      (listener.is_crowded ? 1 : 0);
  const uint64_t instance_key = static_cast<uint16_t>(ToInteger(listener.pose.instance));
  return window_key << 48 | instance_key << 32 | spread_bits(position.x) << 1 |
         spread_bits(position.y);
}

}  // namespace

void ListenerScheduler::SetCellSize(float cell_size) {
  watching_.SetCellSize(cell_size);
  crowded_.SetCellSize(cell_size);
}

void ListenerScheduler::SetState(MixListener& listener, State state) {
  if (listener.state == State::kScheduled) {
    RemoveFromBucket(listener);
    --scheduled_count_;
  }
  if (listener.state != State::kStopped) SetCrowded(listener, false);
  if ((listener.state == State::kStopped) != (state == State::kStopped)) {
    has_membership_change_ = true;
    if (state == State::kStopped) {
      watching_.RemoveItem(listener);
    } else {
      watching_.InsertItem(listener, listener.pose.instance, listener.pose.pose.position);
    }
  }
  listener.state = state;
  // The radius outlasts a skip, after which the mixer can least afford to decode the whole crowd.
  listener.decode_radius.ClearSkippedFrames();
  if (state == State::kStopped || !context_.limits.IsRefusing())
    listener.decode_radius.RemoveLimit();
  if (state == State::kScheduled) {
    AddToBucket(listener);
    ++scheduled_count_;
  }
  if (state != State::kStopped) listener.paused_slot.reset();
}

void ListenerScheduler::AddToBucket(MixListener& listener) {
  buckets_[GetPhase(listener.window.slot)].push_back(&listener);
  AddLoad(listener.window, 1);
}

void ListenerScheduler::RemoveFromBucket(const MixListener& listener) {
  std::erase(buckets_[GetPhase(listener.window.slot)], &listener);
  AddLoad(listener.window, -1);
}

void ListenerScheduler::SetCrowded(MixListener& listener, bool is_crowded) {
  listener.nearby_frame_count = 0;
  if (listener.is_crowded == is_crowded) return;
  GetGrid(listener).RemoveItem(listener);
  listener.is_crowded = is_crowded;
  GetGrid(listener).InsertItem(listener, listener.pose.instance, listener.pose.pose.position);
}

float ListenerScheduler::GetFrameRadius(TimePoint capture_time) const {
  return GetSearchRadius() +
         RecentPath::BoundTravel(std::ranges::max(top_speeds_), context_.now - capture_time);
}

bool ListenerScheduler::UpdatePosition(MixListener& listener) {
  if (context_.now >= speed_period_end_) {
    top_speeds_ = {0, top_speeds_[0]};
    speed_period_end_ = context_.now + RecentPath::kDuration;
  }
  top_speeds_[0] = std::max(top_speeds_[0], listener.path.GetTopSpeed());
  const VerifiedPose& pose = listener.pose;
  const GridHandle& handle = listener.grid_handle;
  const bool has_moved = handle.instance != pose.instance ||
                         GetLength(handle.position - pose.pose.position) > kGridTolerance;
  if (listener.state == State::kStopped || !has_moved) return false;
  GetGrid(listener).MoveItem(listener, pose.instance, pose.pose.position);
  return true;
}

MixWindow ListenerScheduler::ChooseFirstWindow(const MixListener& listener, const Voice& voice,
                                               const ScheduledFrame& frame) const {
  const PairDelay pair = listener.EstimateDelay(frame);
  const int length = GetFirstPeriod(listener);
  const int wait_count =
      AllowsAlignment(listener) ? std::min(pair.GetMaxWait() + 1, length) : length;
  // Alignment is worth more imbalance to a listener with a marginal pair.
  const int mean_count = std::reduce(mix_counts_.begin(), mix_counts_.end()) / kSlotsPerFrame;
  const bool has_crowd =
      context_.voices.GetActiveVoices().size() > kMinAlignedSpeakers + 2 * scheduled_count_;
  const int max_count =
      std::max<int>(has_crowd ? kUnstaggeredCrowdMixCount : kUnstaggeredMixCount,
                    mean_count + mean_count / (wait_count < kSlotsPerFrame ? 3 : 16) + 4);
  const auto get_count = [&](int wait) { return mix_counts_[GetPhase(frame.due_slot + wait)]; };

  int wait = pair.GetPreferredFirstWait();
  // After a late frame, the mixes take the phase that suits the speaker once it has caught up.
  if (frame.has_new_delay && frame->spurt_index > 0 && wait < 0) wait &= length - 1;
  wait = std::clamp(wait, 0, std::min(wait_count - 1, length - 2));
  // The margin must not make a fresh pose stale, which would shrink the range.
  const Slot max_fresh_wait = FloorToSlot(frame->pose.time + kStaleAge) - frame.due_slot;
  if (max_fresh_wait >= 0) wait = static_cast<int>(std::clamp<Slot>(max_fresh_wait - 1, 0, wait));
  Slot max_wait = std::min<Slot>({pair.GetMaxFirstWait(), wait_count - 1, max_fresh_wait - 1});
  if (frame->spurt_index > 0 && listener.resume_filter.FindCursor(voice) != nullptr) {
    // The client keeps the predecessor's delay only if its margin covers this wait.
    if (IsMarginalDelay(pair.mouth_to_ear)) max_wait = wait = 0;
    if (listener.has_distant_site) max_wait = wait = std::min(wait, kMaxResumedWait);
  }
  wait = std::max(wait, FindResumedWait(context_, {listener, voice, frame}, length));
  for (int other = wait + 1; other <= max_wait; ++other) {
    if (get_count(other) < max_count && RankPhase(get_count(other)) > RankPhase(get_count(wait)))
      wait = other;
  }
  for (int attempt = 0; attempt < wait_count && get_count(wait) >= max_count; ++attempt)
    wait = (wait + 1) % wait_count;
  while (IsInLargeCrowd(listener) && !IsLargeCrowdPhase(frame.due_slot + wait))
    wait = (wait + 1) % length;
  const Slot slot = std::max(frame.due_slot + wait, listener.timeline_end);
  return MixWindow::MakeFirst(slot, length, static_cast<int>(slot - frame.due_slot) + 1);
}

void ListenerScheduler::AdvanceWindow(MixListener& listener) const {
  MixWindow& window = listener.window;
  const Slot slot = window.slot + window.length;
  // In a mix with aligned voices, frames that are due may wait for the next one.
  const bool has_ended = listener.timeline_end != slot && window.aligned_voices.empty() &&
                         window.shared_starts.StartsAt(0);
  if (has_ended) {
    window = MixWindow::MakeFirst(slot, GetFirstPeriod(listener), window.length);
  } else {
    listener.planner.AdvanceWindow(ChoosePeriod(listener, slot),
                                   AllowsAlignment(listener) && !listener.crowd_ages, window);
  }
}

void ListenerScheduler::WakeListeners(const Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  const VerifiedPose& pose = frame->pose;
  nearby_listeners_.clear();
  watching_.VisitItems(pose.instance, pose.pose.position, GetFrameRadius(frame->capture_time),
                       [&](MixListener& listener) {
                         PrefetchBytes(&listener, MixListener::kScheduleSize);
                         nearby_listeners_.push_back(&listener);
                       });
  for (MixListener* listener : nearby_listeners_) {
    if (listener->state == State::kScheduled) {
      ObserveFrame({*listener, voice, frame}, *listener);
    } else if (IsWithinReach(context_, {*listener, voice, frame})) {
      listener->window = ChooseFirstWindow(*listener, voice, frame);
      SetState(*listener, State::kScheduled);
    }
  }
}

void ListenerScheduler::ObserveFrame(const Delivery& delivery, MixListener& listener) {
  const ScheduledFrame& frame = delivery.frame;
  const PlayerId speaker_id = delivery.voice.id;
  MixWindow& window = listener.window;
  // A whisper or a masked voice must not change the delays of a listener who cannot hear it.
  if ((!listener.hears_default_groups || !frame->reach.IsDefault()) &&
      !IsWithinReach(context_, delivery))
    return;
  if (++listener.nearby_frame_count > kMaxAlignedFrameCount && window.aligned_voices.empty())
    return SetCrowded(listener, true);
  if (!IsMarginalDelay(listener.GetBaseDelay(frame->steady_delay), listener.stall_depth) ||
      listener.crowd_ages || !AllowsAlignment(listener))
    return;

  const Slot start = window.slot + window.GetStarts(speaker_id).GetPendingLead();
  const int wait = static_cast<int>(start - frame.due_slot);
  if (wait <= 1) return;
  const PairDelay pair = listener.EstimateDelay(frame);
  const int max_wait = pair.GetMaxWait();
  if (wait <= max_wait || !(pair.IsLateAfter(wait) || CanChangeDelay(delivery, start)) ||
      !IsWithinReach(context_, delivery))
    return;
  RemoveFromBucket(listener);
  if (window.is_first) {
    const Slot slot = std::max(frame.due_slot + std::min(max_wait, 2), listener.timeline_end);
    window = MixWindow::MakeFirst(slot, window.length,
                                  window.width - static_cast<int>(window.slot - slot));
  } else {
    listener.planner.AlignVoice(speaker_id, frame.due_slot, max_wait, window);
  }
  AddToBucket(listener);
}

bool ListenerScheduler::CanChangeDelay(const Delivery& delivery, Slot start) const {
  const auto& [listener, voice, frame] = delivery;
  if (frame->spurt_index == 0 || voice.due_count == 1 ||
      !IsWithinDistance(frame->pose, listener.pose, context_.GetRange(frame)))
    return true;
  const MixWindow& window = listener.window;
  // After a handover, the client continues the predecessor's timeline.
  if (window.is_first) return listener.resume_filter.FindCursor(voice) == nullptr;
  const ScheduledFrame& previous = voice.frames[voice.due_count - 2];
  // A step directly after another is part of the same audible event.
  if (previous.has_new_delay && previous->spurt_index > 0) return frame.has_new_delay;
  const Slot previous_start =
      window.slot - window.GetStarts(voice.id).FindStartAge(window.slot - previous.due_slot);
  return frame.has_new_delay && previous_start + kSlotsPerFrame != start;
}

bool ListenerScheduler::IsSelective() const {
  return context_.limits.IsRefusing() && scheduled_count_ <= kMaxExcludingCoreSize;
}

bool ListenerScheduler::NeedsSamples(const Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  scratch_listeners_.clear();
  const auto needs_frame = [&](MixListener& listener) {
    if (!IsWithinReach(context_, {listener, voice, frame}, 2 * kGridTolerance)) return false;
    scratch_listeners_.push_back(&listener);
    return scratch_listeners_.size() > kMaxExcludingListeners ||
           listener.path.EstimateDistance(frame->pose) < listener.decode_radius.GetRadius() ||
           !listener.decode_radius.ExcludesFrame(listener.pose, frame);
  };
  const auto watches_frame = [&](MixListener& listener) {
    return listener.state == State::kScheduled && needs_frame(listener);
  };
  const VerifiedPose& pose = frame->pose;
  const float radius = GetFrameRadius(frame->capture_time);
  if (crowded_.HasMatch(pose.instance, pose.pose.position, radius, needs_frame) ||
      watching_.HasMatch(pose.instance, pose.pose.position, radius, watches_frame))
    return true;
  for (MixListener* listener : scratch_listeners_)
    listener->decode_radius.SkipFrame(listener->pose, listener->odometer, frame);
  return false;
}

Slot ListenerScheduler::FindNextSlot() const {
  for (Slot slot = context_.slot + 1; slot <= context_.slot + kSlotsPerFrame; ++slot) {
    if (!buckets_[GetPhase(slot)].empty()) return slot;
  }
  return kDistantFutureSlot;
}

std::span<MixListener* const> ListenerScheduler::SortDueListeners() {
  Bucket& bucket = buckets_[GetPhase(context_.slot)];
  sort_keys_.clear();
  for (const MixListener* listener : bucket) {
    PrefetchBytes(listener, MixListener::kScheduleSize);
    PrefetchObject(listener->pose);
  }
  for (MixListener* listener : bucket) sort_keys_.emplace_back(MakeSortKey(*listener), listener);
  std::sort(sort_keys_.begin(), sort_keys_.end(),
            [](const auto& a, const auto& b) { return a.first < b.first; });
  for (size_t index = 0; index < bucket.size(); ++index) bucket[index] = sort_keys_[index].second;
  return bucket;
}

void ListenerScheduler::FinishSlot() {
  scratch_listeners_.clear();
  scratch_listeners_.swap(buckets_[GetPhase(context_.slot)]);
  for (MixListener* listener : scratch_listeners_) {
    AddLoad(listener->window, -1);
    AdvanceWindow(*listener);
    AddToBucket(*listener);
    if (listener->window.is_first) {
      SetState(*listener, State::kSilent);
    } else {
      SetCrowded(*listener, listener->is_crowded &&
                                (listener->crowd_ages || listener->playing_pairs.HasCrowd()));
    }
  }
}

void ListenerScheduler::SkipSlot() {
  for (MixListener* listener : buckets_[GetPhase(context_.slot)]) {
    AddLoad(listener->window, -1);
    listener->window =
        MixWindow::MakeFirst(context_.slot + kSlotsPerFrame, kSlotsPerFrame, kSlotsPerFrame);
    AddLoad(listener->window, 1);
    listener->decode_radius.ClearSkippedFrames();
  }
}

// Listeners who all left 10 ms mixes at once would share four consecutive phases.
bool ListenerScheduler::IsInLargeCrowd(const MixListener& listener) const {
  if (!listener.crowd_ages || context_.limits.GetMinMixLength() != kSlotsPerFrame) return false;
  const bool has_many_speakers = context_.voices.GetActiveVoices().size() >= kMinLargeCrowdSpeakers;
  return crowded_.GetItemCount() >
         (has_many_speakers ? kMaxAlignedListeners : kMinLargeCrowdListeners);
}

bool ListenerScheduler::AllowsAlignment(const MixListener& listener) const {
  return listener.planner.AllowsShortMixes() && !listener.settings.has_congested_downlink &&
         !context_.limits.uses_long_mixes;
}

int ListenerScheduler::ChoosePeriod(const MixListener& listener, Slot slot) const {
  if (IsInLargeCrowd(listener))
    return IsLargeCrowdPhase(slot) ? kSlotsPerFrame : kSlotsPerFrame / 2;
  if (listener.crowd_ages) return AlignCrowdMix(slot, GetFirstPeriod(listener));
  return std::max(listener.planner.GetNextPeriod(context_.now, slot),
                  context_.limits.GetMinMixLength());
}

int ListenerScheduler::GetFirstPeriod(const MixListener& listener) const {
  return std::max(listener.planner.GetFirstPeriod(context_.now), context_.limits.GetMinMixLength());
}

// Lengths are even, so even and odd slots each have their phases: one, two or all four.
int ListenerScheduler::AlignCrowdMix(Slot slot, int length) const {
  constexpr Slot kOddPhase = 5;
  const size_t speaker_count = context_.voices.GetActiveVoices().size();
  const size_t listener_count = crowded_.GetItemCount();
  if (speaker_count < kMinAlignedSpeakers || listener_count > kMaxAlignedListeners ||
      listener_count < (speaker_count < kMinLargeCrowdSpeakers ? kSlotsPerFrame : 2))
    return length;
  const int period = std::min(length, listener_count > 2 * kUnstaggeredCrowdMixCount ? 4 : 8);
  const int offset = static_cast<int>(GetPhase(slot % 2 == 0 ? slot : slot - kOddPhase)) % period;
  return offset == 0 ? length : offset & -offset;
}

void ListenerScheduler::AddLoad(const MixWindow& window, int change) {
  for (int offset = 0; offset < kSlotsPerFrame; offset += window.length)
    mix_counts_[GetPhase(window.slot + offset)] += change;
}

SpatialGrid<MixListener>& ListenerScheduler::GetGrid(const MixListener& listener) {
  return listener.is_crowded ? crowded_ : watching_;
}

}  // namespace localemix
