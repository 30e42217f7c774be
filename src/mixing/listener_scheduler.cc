#include "mixing/listener_scheduler.h"

#include <algorithm>
#include <numeric>

#include "base/prefetch.h"
#include "mixing/handover.h"
#include "mixing/omissions.h"

namespace localemix {
namespace {

using State = MixListener::State;

// So few mixes delay each other too little to be worth staggering.
constexpr int kUnstaggeredMixCount = 48;
constexpr size_t kUnstaggeredCrowdMixCount = 12;  // Its mixes take several times as long.
// When a crowd with this many speakers cheers, each slot with any mix is expensive.
constexpr size_t kMinAlignedSpeakers = 128;
constexpr size_t kMinLargeCrowdListeners = 160;  // Mixing on one core.
// Decoding a frame costs less than refusing it for more listeners than this, one at a time.
constexpr size_t kMaxExcludingListeners = 8;
// With more listeners than this, nearly every voice of a crowd is near one of them.
constexpr size_t kMaxExcludingCoreSize = 128;

size_t GetPhase(Slot slot) { return static_cast<size_t>(slot) % kSlotsPerFrame; }

// A large crowd is mixed in four evenly spaced phases, because each reads all of its samples. A mix
// of 10 ms leads from any other phase to one of them.
bool IsLargeCrowdPhase(Slot slot) { return (0b10100101U >> GetPhase(slot) & 1) != 0; }

size_t GetLengthIndex(int length) { return length / (kSlotsPerFrame / 2); }

// Orders by window, then by instance, then along a Z-order curve over 2 m cells.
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
  const uint64_t window_key = window.length << 5 | window.width << 1 | (window.is_first ? 1 : 0);
  const uint64_t instance_key = static_cast<uint16_t>(ToInteger(listener.pose.instance));
  return window_key << 48 | instance_key << 32 | spread_bits(position.x) << 1 |
         spread_bits(position.y);
}

}  // namespace

void ListenerScheduler::SetCellSize(float cell_size) {
  silent_.SetCellSize(cell_size);
  scheduled_.SetCellSize(cell_size);
}

void ListenerScheduler::SetState(MixListener& listener, State state) {
  if (listener.state != State::kStopped) GetGrid(listener).RemoveItem(listener);
  if (listener.state == State::kScheduled) {
    std::erase(buckets_[GetPhase(listener.window.slot)], &listener);
    AddLoad(listener.window, -1);
    --scheduled_count_;
  }
  has_membership_change_ |= (listener.state == State::kStopped) != (state == State::kStopped);
  listener.state = state;
  // The radius outlasts a skip, after which the mixer can least afford to decode the whole crowd.
  listener.decode_radius.ClearSkippedFrames();
  if (state == State::kStopped || !context_.limits.IsRefusing())
    listener.decode_radius.RemoveLimit();
  if (state == State::kScheduled) {
    buckets_[GetPhase(listener.window.slot)].push_back(&listener);
    AddLoad(listener.window, 1);
    ++scheduled_count_;
  }
  if (state != State::kStopped) {
    listener.paused_slot.reset();
    GetGrid(listener).InsertItem(listener, listener.pose.instance, listener.pose.pose.position);
  }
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

MixWindow ListenerScheduler::ChooseFirstWindow(MixListener& listener, const Voice& voice,
                                               const ScheduledFrame& frame) const {
  const PairDelay pair = listener.EstimateDelay(*frame.released, frame->steady_delay);
  listener.length_policy.ObservePair(context_.now, pair, context_.short_mixes);
  const int length = ChooseLength(listener);
  const bool is_marginal = length < kSlotsPerFrame;
  // Alignment is worth more imbalance to a listener with a marginal pair.
  const int mean_count = std::reduce(mix_counts_.begin(), mix_counts_.end()) / kSlotsPerFrame;
  const bool has_crowd =
      context_.voices.GetActiveVoices().size() > kMinAlignedSpeakers + 2 * scheduled_count_;
  const int max_count = std::max<int>(has_crowd ? kUnstaggeredCrowdMixCount : kUnstaggeredMixCount,
                                      mean_count + mean_count / (is_marginal ? 3 : 16) + 4);
  int wait = ChooseFirstWait(pair, frame, length);
  int max_wait = GetMaxFirstWait(pair, frame, length);
  // The margin must not make a fresh pose stale, which would shrink the range.
  const Slot max_fresh_wait = FloorToSlot(frame->pose.time + kStaleAge) - frame.due_slot;
  if (max_fresh_wait >= 0) wait = static_cast<int>(std::clamp<Slot>(max_fresh_wait - 1, 0, wait));
  max_wait = static_cast<int>(std::min<Slot>(max_wait, max_fresh_wait - 1));
  wait = std::max(wait, FindResumedWait(context_, {listener, voice, frame}, length));
  // Mixes of one length share a wake-up and an encoder batch, so the fullest phase is the cheapest.
  const auto& equal_counts = mix_counts_by_length_[GetLengthIndex(length)];
  for (int other = wait + 1; other <= max_wait; ++other) {
    const size_t phase = GetPhase(frame.due_slot + other);
    if (mix_counts_[phase] < max_count &&
        equal_counts[phase] > equal_counts[GetPhase(frame.due_slot + wait)])
      wait = other;
  }
  for (int attempt = 0; attempt < length; ++attempt) {
    if (mix_counts_[GetPhase(frame.due_slot + wait)] < max_count) break;
    wait = (wait + 1) % length;
  }
  while (IsInLargeCrowd(listener) && !IsLargeCrowdPhase(frame.due_slot + wait))
    wait = (wait + 1) % length;
  const Slot slot = std::max(frame.due_slot + wait, listener.timeline_end);
  return {slot, length, static_cast<int>(slot - frame.due_slot) + 1, true};
}

MixWindow ListenerScheduler::GetNextWindow(const MixListener& listener) const {
  const Slot slot = listener.window.slot + listener.window.length;
  const auto choose_length = [&] {
    if (IsInLargeCrowd(listener))
      return IsLargeCrowdPhase(slot) ? kSlotsPerFrame : kSlotsPerFrame / 2;
    if (listener.crowd_ages) return AlignCrowdMix(slot, ChooseLength(listener));
    return std::max(listener.length_policy.GetNextLength(context_.now, listener.window),
                    context_.limits.GetMinMixLength());
  };
  return {slot, choose_length(), listener.window.length, listener.timeline_end != slot};
}

void ListenerScheduler::WakeListeners(const Voice& voice) {
  const ScheduledFrame& frame = voice.GetLastDueFrame();
  const VerifiedPose& pose = frame->pose;
  const float radius = GetFrameRadius(frame->capture_time);
  scratch_listeners_.clear();
  silent_.VisitItems(pose.instance, pose.pose.position, radius, [&](MixListener& listener) {
    if (IsWithinReach(context_, {listener, voice, frame})) scratch_listeners_.push_back(&listener);
  });
  for (MixListener* listener : scratch_listeners_) {
    listener->window = ChooseFirstWindow(*listener, voice, frame);
    SetState(*listener, State::kScheduled);
  }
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
  if (scheduled_.HasMatch(frame->pose.instance, frame->pose.pose.position,
                          GetFrameRadius(frame->capture_time), needs_frame))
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
    PrefetchObject(listener->window);
    PrefetchObject(listener->pose);
  }
  for (MixListener* listener : bucket) sort_keys_.emplace_back(MakeSortKey(*listener), listener);
  std::sort(sort_keys_.begin(), sort_keys_.end(),
            [](const auto& a, const auto& b) { return a.first < b.first; });
  for (size_t index = 0; index < bucket.size(); ++index) bucket[index] = sort_keys_[index].second;
  return bucket;
}

void ListenerScheduler::FinishSlot() {
  context_.short_mixes.AddTime(context_.now, scheduled_count_);
  scratch_listeners_.clear();
  scratch_listeners_.swap(buckets_[GetPhase(context_.slot)]);
  for (const MixListener* listener : scratch_listeners_) {
    PrefetchObject(listener->window);
    PrefetchObject(listener->length_policy);
  }
  for (MixListener* listener : scratch_listeners_) {
    const MixWindow next_window = GetNextWindow(*listener);
    if (next_window.is_first) {
      SetState(*listener, State::kSilent);
      continue;
    }
    AddLoad(listener->window, -1);
    AddLoad(next_window, 1);
    listener->window = next_window;
    buckets_[GetPhase(next_window.slot)].push_back(listener);
  }
}

void ListenerScheduler::SkipSlot() {
  for (MixListener* listener : buckets_[GetPhase(context_.slot)]) {
    AddLoad(listener->window, -1);
    listener->window = {.slot = context_.slot + kSlotsPerFrame, .is_first = true};
    AddLoad(listener->window, 1);
    listener->decode_radius.ClearSkippedFrames();
  }
}

// Listeners who all left 10 ms mixes at once would share four consecutive phases.
bool ListenerScheduler::IsInLargeCrowd(const MixListener& listener) const {
  return listener.crowd_ages && context_.limits.GetMinMixLength() == kSlotsPerFrame &&
         scheduled_count_ >= kMinLargeCrowdListeners;
}

int ListenerScheduler::ChooseLength(const MixListener& listener) const {
  return std::max(listener.length_policy.GetLength(context_.now),
                  context_.limits.GetMinMixLength());
}

// Lengths are even, so even and odd slots each have their phases: one, two or all four.
int ListenerScheduler::AlignCrowdMix(Slot slot, int length) const {
  constexpr Slot kOddPhase = 5;
  if (context_.voices.GetActiveVoices().size() < kMinAlignedSpeakers ||
      scheduled_count_ < kSlotsPerFrame || scheduled_count_ > 4 * kUnstaggeredCrowdMixCount)
    return length;
  const int period = std::min(length, scheduled_count_ > 2 * kUnstaggeredCrowdMixCount ? 4 : 8);
  const int offset = static_cast<int>(GetPhase(slot % 2 == 0 ? slot : slot - kOddPhase)) % period;
  return offset == 0 ? length : offset & -offset;
}

void ListenerScheduler::AddLoad(const MixWindow& window, int change) {
  for (int offset = 0; offset < kSlotsPerFrame; offset += window.length) {
    mix_counts_[GetPhase(window.slot + offset)] += change;
    mix_counts_by_length_[GetLengthIndex(window.length)][GetPhase(window.slot + offset)] += change;
  }
}

SpatialGrid<MixListener>& ListenerScheduler::GetGrid(const MixListener& listener) {
  return listener.state == State::kSilent ? silent_ : scheduled_;
}

}  // namespace localemix
