#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <memory>

#include "base/prefetch.h"
#include "jitter/delay_estimator.h"
#include "jitter/spare_delay.h"
#include "mixing/timeline.h"

namespace localemix {

// Frames fall due this often while their delay shrinks.
inline constexpr int kMinSlotsBetweenFrames = kSlotsPerFrame / 2;

// The first site of `path`, which is as in ManifestEntry. Site 0 if `path` is empty.
SiteId GetIngressSite(uint32_t path);

// A copy of a VoiceFrame, with its position on the mixer's timeline.
struct BufferedFrame {
  Slot due_slot = kDistantFutureSlot;  // Until it is released.
  uint32_t sequence = 0;
  uint8_t spurt_index = 0;
  uint8_t missing_count = 0;  // The frames of its spurt, directly before it, that were skipped.
  bool is_performer = false;
  bool is_joining = false;
  bool has_new_delay = false;    // It starts a spurt, or is not due 20 ms after its predecessor.
  uint8_t block_fade_count = 0;  // The frames, from this one on, that fade to `blocked`.
  uint8_t cut_slot_count =
      0;  // What the run of early starts that ends with this frame has removed.
  TimePoint capture_time{};
  VerifiedPose pose;
  SharedBlockList blocked;
  SharedBlockList previous_blocked;  // Where that fade starts.
  uint32_t path = 0;                 // As in ManifestEntry.
  uint32_t duplicate_path = 0;       // Of the first copy from another ingress site, or 0.
  uint32_t payload_size = 0;
  Duration steady_delay{};  // From capture to due time, without a margin or a passing stall.
  TimePoint arrival{};
  std::array<uint8_t, kMaxVoicePayloadSize> payload;

  // The capture time of the first skipped frame, or this frame's if none was skipped.
  TimePoint GetGapStart() const { return capture_time - missing_count * kFrameDuration; }
  // What the speaker's blocks leave of its volume for `listener_id`, at the start of a 5 ms part. A
  // change fades over the first two frames that have it.
  float GetBlockGain(PlayerId listener_id, int part_index) const;
};

// Orders one speaker's frames and gives each a due slot. A spurt keeps the delay with which it
// starts, unless a frame is late, the excess is large, or a pair needs the time. Due slots are at
// least 10 ms apart while the delay shrinks, so that a mix holds at most two of them. Released
// frames stay as history until newer ones displace them.
class JitterBuffer {
 public:
  static constexpr size_t kCapacity = 32;
  // It grows to this many frames, which hold a microphone block of 1 s and half of the next.
  static constexpr size_t kMaxCapacity = 3 * kCapacity;

  enum class InsertResult : uint8_t {
    kAccepted,
    kDuplicate,
    kLate,  // Dropped, because a later frame has been released.
  };

  // `frame.payload` holds at most kMaxVoicePayloadSize bytes.
  InsertResult InsertFrame(TimePoint arrival, const VoiceFrame& frame);
  // How much later than the required delay `frame` is, if it directly follows the newest frame.
  std::optional<Duration> FindLateness(TimePoint arrival, const VoiceFrame& frame) const {
    if (frames_.empty() || frame.sequence != frames_.back().sequence + 1) return std::nullopt;
    return arrival - frame.capture_time - required_delay_;
  }
  // Speeds up a following InsertFrame.
  void PrefetchNewestFrames() const {
    if (!frames_.empty()) PrefetchBytes(&frames_.back(), 2 * sizeof(BufferedFrame));
  }
  // Returns what InsertFrame would store.
  BufferedFrame CopyFrame(TimePoint arrival, const VoiceFrame& frame) const;
  // The slot, at least `earliest_slot`, in which to release the next frame, or kDistantFutureSlot.
  Slot FindNextDueSlot(Slot earliest_slot) const;
  void ReleaseNextFrame(Slot slot);
  // Undoes the release of the frames after `frame_index`, and gives the other released frames the
  // delay that makes that one due at `due_slot`.
  void RewindTo(size_t frame_index, Slot due_slot);
  std::optional<size_t> FindFrameIndex(uint32_t sequence) const;

  // True if the newest frame starts a spurt, and at intervals during one.
  bool NeedsSpareDelay() const;
  // Sets what the speaker's listeners allow beyond GetRequiredDelay.
  void SetSpareDelay(const SpareDelay& spare);
  // Tells whether the last decoded frame is a pause. With an open microphone, only such a frame
  // lets the delay follow the drift of the speaker's clock inaudibly.
  void SetQuiet(bool is_quiet) { is_quiet_ = is_quiet; }
  // From the newest frame's capture to its due time, without a margin.
  Duration GetRequiredDelay() const {
    return GetSlotTime(GetRequiredSlot(frames_.back())) - frames_.back().capture_time;
  }

  // Frees the frames, which must all be released. The delay estimate and the order are kept.
  void FreeHistory();

  // In sequence order. The first GetReleasedCount() of them are released.
  const boost::circular_buffer<BufferedFrame>& GetFrames() const { return frames_; }
  size_t GetReleasedCount() const { return released_count_; }
  const BufferedFrame& GetLastReleased() const { return frames_[released_count_ - 1]; }
  std::optional<uint32_t> GetLastSequence() const { return last_sequence_; }
  Slot GetLastDueSlot() const { return last_due_slot_; }
  size_t CountFramesDueBy(Slot slot) const {
    size_t count = released_count_;
    while (count > 0 && frames_[count - 1].due_slot > slot) --count;
    return count;
  }

 private:
  // The slot at which `frame` continues its spurt with an unchanged delay, if it continues one.
  std::optional<Slot> FindSteadySlot(const BufferedFrame& frame) const;
  // The earliest slot that the jitter allows.
  Slot GetRequiredSlot(const BufferedFrame& frame) const;
  // The slot with the margin that the listeners allow.
  Slot GetTargetSlot(const BufferedFrame& frame) const;
  // Returns the slot of a frame that has arrived in time for `steady_slot`.
  Slot ContinueSpurt(const BufferedFrame& frame, Slot steady_slot) const;
  void UpdateDelays(UplinkLead lead);
  // Leaves room for one more frame.
  void TrimFrames();

  boost::circular_buffer<BufferedFrame> frames_;
  size_t released_count_ = 0;
  std::optional<uint32_t> last_sequence_;  // Of the last released frame.
  Slot last_due_slot_ = kDistantPastSlot;
  DelayEstimator estimator_;
  // As in DelayEstimator, combined with the UplinkLead of the newest frame.
  Duration required_delay_{};
  Duration preferred_delay_{};
  Duration
      max_delay_{};  // Bounds both, so that past faults between servers delay no frame for long.
  bool is_quiet_ = false;
  SpareDelay spare_;
  std::optional<uint32_t> spare_sequence_;  // Of the newest frame when `spare_` was set.
};

}  // namespace localemix
