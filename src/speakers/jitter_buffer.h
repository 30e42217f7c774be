#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <memory>

#include "base/prefetch.h"
#include "jitter/delay_estimator.h"
#include "jitter/spare_delay.h"
#include "speakers/slot_batch.h"

namespace localemix {

// A copy of a VoiceFrame in a JitterBuffer.
struct BufferedFrame : FrameContent {
  bool has_new_delay = false;  // It starts a spurt, or is not due 20 ms after its predecessor.
  TimePoint arrival{};
};

// Orders one speaker's frames and gives each a due slot. A spurt keeps the delay with which it
// starts, unless a frame is late, the excess is large, or a pair needs the time. Due slots are at
// least 10 ms apart while the delay shrinks, so that a mix holds at most two of them. Released
// frames stay as history, which identifies duplicates, until newer ones displace them.
class JitterBuffer {
 public:
  static constexpr size_t kCapacity = 32;
  // It grows to this many frames, which hold a microphone block of 1 s and half of the next.
  static constexpr size_t kMaxCapacity = 3 * kCapacity;

  enum class InsertResult : uint8_t {
    kAccepted,
    kDuplicate,
    kNewRoute,  // A duplicate that has set FrameContent::duplicate_path.
    kLate,      // Dropped, because a later frame has been released.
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
  // The slot, at least `earliest_slot`, in which to release the next frame, or kDistantFutureSlot.
  Slot FindNextDueSlot(Slot earliest_slot) const;
  void ReleaseNextFrame(Slot slot);
  std::optional<size_t> FindFrameIndex(uint32_t sequence) const;

  // Sets what the speaker's listeners allow beyond GetRequiredDelay.
  void SetSpareDelay(const SpareDelay& spare) { spare_ = spare; }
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
  Slot GetLastDueSlot() const { return last_due_slot_; }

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
  // Bounds both, so that past faults between servers delay no frame for long.
  Duration max_delay_{};
  bool is_quiet_ = false;
  SpareDelay spare_;
};

}  // namespace localemix
