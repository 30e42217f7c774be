#pragma once

#include <absl/container/inlined_vector.h>

#include "jitter/delay_estimator.h"
#include "jitter/spare_delay.h"
#include "speakers/frame_store.h"
#include "speakers/release_history.h"

namespace localemix {

// Orders one speaker's frames and gives each a due slot. A spurt keeps the delay with which it
// starts, unless a frame is late, the excess is large, or a pair needs the time. Due slots are at
// least 10 ms apart while the delay shrinks, so that a mix holds at most two of them.
class JitterBuffer {
 public:
  // A microphone block of 1 s and most of the next. A further frame displaces the oldest.
  static constexpr size_t kMaxWaitingCount = 93;

  enum class InsertResult : uint8_t {
    kAccepted,
    kDuplicate,
    kNewRoute,  // The first copy of a released frame from another ingress site.
    kLate,      // Dropped, because a later frame has been released.
  };
  struct WaitingFrame {
    std::unique_ptr<BufferedFrame> frame;
    TimePoint arrival{};
  };
  // What its successor needs of a released frame.
  struct Release {
    uint32_t sequence = 0;
    uint32_t path = 0;
    Slot due_slot = kDistantPastSlot;
    VerifiedPose pose;
    bool continues_with_new_delay = false;  // It is inside a spurt, and has changed the delay.
    uint8_t block_fade_count = 0;           // These three are as in FrameContent.
    SharedBlockList blocked;
    SharedBlockList previous_blocked;
  };

  // `frame.payload` holds at most kMaxVoicePayloadSize bytes.
  InsertResult InsertFrame(TimePoint arrival, const VoiceFrame& frame, FrameStore& store);
  // How much later than the required delay `frame` is, if it directly follows the newest frame.
  std::optional<Duration> FindLateness(TimePoint arrival, const VoiceFrame& frame) const {
    if (IsEmpty() || frame.sequence != newest_sequence_ + 1) return std::nullopt;
    return arrival - frame.capture_time - required_delay_;
  }
  // The slot, at least `earliest_slot`, in which to release the next frame, or kDistantFutureSlot.
  Slot FindNextDueSlot(Slot earliest_slot) const;
  // Moves the frame to the arena of `store`. Sets only its `content` and its previous motion.
  ReleasedFrame& ReleaseNextFrame(Slot slot, FrameStore& store);

  // Sets what the speaker's listeners allow beyond GetRequiredDelay.
  void SetSpareDelay(const SpareDelay& spare) { spare_ = spare; }
  // Tells whether the last decoded frame is a pause. With an open microphone, only such a frame
  // lets the delay follow the drift of the speaker's clock inaudibly.
  void SetQuiet(bool is_quiet) { is_quiet_ = is_quiet; }
  // From the newest frame's capture to its due time, without a margin.
  Duration GetRequiredDelay() const {
    return GetSlotTime(CeilToSlot(newest_capture_time_ + required_delay_)) - newest_capture_time_;
  }

  // Forgets the frames, which must all be released. The delay estimate and the order are kept.
  void ClearHistory();
  bool HasHistory() const { return !history_.IsEmpty(); }
  const Release& GetLastRelease() const { return last_; }
  std::span<const WaitingFrame> GetWaitingFrames() const { return waiting_; }  // In sequence order.
  const VerifiedPose& GetNewestPose() const { return newest_pose_; }
  TimePoint GetDiscontinuityTime() const { return discontinuity_time_; }  // As in PoseEvidence.

  // Every frame needs the bytes of this object up to the returned address.
  const void* GetHeaderEnd() const { return reinterpret_cast<const char*>(&history_) + 8; }
  // Prefetches the rest of what InsertFrame and ReleaseNextFrame read.
  void PrefetchFrames() const {
    if (!waiting_.empty()) waiting_.front().frame->Prefetch();
    history_.PrefetchNewestEntry();
  }

 private:
  bool IsEmpty() const { return waiting_.empty() && history_.IsEmpty(); }
  // `frame` does not follow the last released one.
  InsertResult RejectPastFrame(TimePoint arrival, const VoiceFrame& frame);
  void UpdateNewestFrame(const VoiceFrame& frame, bool is_newest);
  void UpdateDelays(TimePoint arrival, const VoiceFrame& newest);
  void FadeBlockList(const SharedBlockList& blocked, FrameContent& frame);
  // The slot at which `frame` continues its spurt with an unchanged delay, if it continues one.
  std::optional<Slot> FindSteadySlot(const FrameContent& frame) const;
  // The earliest slot that the jitter allows.
  Slot GetRequiredSlot(const FrameContent& frame) const;
  // The slot with the margin that the listeners allow.
  Slot GetTargetSlot(const FrameContent& frame) const;
  // Returns the slot of a frame that has arrived in time for `steady_slot`.
  Slot ContinueSpurt(const FrameContent& frame, Slot steady_slot) const;

  absl::InlinedVector<WaitingFrame, 4> waiting_;
  bool has_released_ = false;  // Otherwise `last_.sequence` is not set.
  bool is_quiet_ = false;
  // Of the frame with the highest sequence, released or not.
  uint32_t newest_sequence_ = 0;
  TimePoint newest_capture_time_{};
  VerifiedPose newest_pose_;
  TimePoint previous_pose_time_ = kDistantPast;  // At least that of the frame before it.
  TimePoint discontinuity_time_ = kDistantPast;
  Release last_;
  // As in DelayEstimator, combined with the UplinkLead of the newest frame.
  Duration required_delay_{};
  Duration preferred_delay_{};
  // Bounds both, so that past faults between servers delay no frame for long.
  Duration max_delay_{};
  SpareDelay spare_;
  DelayEstimator estimator_;
  ReleaseHistory history_;
};

}  // namespace localemix
