#pragma once

#include "speakers/capture_clock.h"
#include "speakers/jitter_buffer.h"
#include "speakers/route_confirmations.h"
#include "speakers/route_delay.h"

namespace localemix {

// A shard's state for one login's stream of voice frames.
struct alignas(64) Speaker {
  PlayerId id{};
  StreamId stream_id = 0;
  SpeakerIndex index = 0;
  bool is_admitted = false;  // By the StreamArbiter.
  bool has_new_evidence = false;

  // What the audiences said at the frame with `hint_sequence`.
  bool needs_samples = false;
  bool has_foreign_audience = false;  // On a core other than the shard's.
  std::optional<uint32_t> hint_sequence;

  uint32_t schedule_index = 0;  // These two belong to the ReleaseSchedule.
  Slot next_due_slot = kDistantFutureSlot;
  DecodedReference last_decoded;  // The last released frame's samples, or null.
  DecodedReference next_decoded;  // Those of its direct successor, or null.

  CaptureClock clock;
  RouteDelay route_delay;
  RouteConfirmations confirmations;
  TimePoint departure_time = kDistantPast;  // These two are as in PoseEvidence.
  VerifiedPose confirmed_pose{.time = kDistantPast};
  UnixTime issued_at{};  // These two are the last that any frame had.
  SiteDelays best_delays;
  JitterBuffer buffer;  // Last, because a frame needs little of its end.

  void PrefetchState() const {
    PrefetchBytes(this, static_cast<const char*>(buffer.GetHeaderEnd()) -
                            reinterpret_cast<const char*>(this));
  }
  // Prefetches what decoding and releasing the next frame needs beyond the state.
  void PrefetchRelease() const {
    buffer.PrefetchFrames();
    __builtin_prefetch(last_decoded.get());
  }
  // The next frame to release, which must exist.
  const FrameContent& GetNextFrame() const {
    return buffer.GetWaitingFrames().front().frame->content;
  }
  // Returns `last_decoded` if `frame` directly follows it in a talk spurt, or null.
  const DecodedFrame* FindPredecessor(const FrameContent& frame) const {
    const bool follows_directly =
        frame.spurt_index > 0 && frame.sequence == buffer.GetLastRelease().sequence + 1;
    return follows_directly ? last_decoded.get() : nullptr;
  }
  // Whether the next frame needs samples that no frame which has yet to arrive can change.
  bool CanDecodeEarly() const {
    return needs_samples && !next_decoded && FindPredecessor(GetNextFrame()) != nullptr;
  }

  // `marker` is a teleport marker or a confirmation.
  void ApplyMarker(const VoiceFrame& marker);
  // Whether a mix may soon need a later pose than that of the last released frame.
  bool HasAgingPose(TimePoint now) const;
  // `buffer` must have a history. The arrays of `evidence` are allocated from `arena`.
  void WriteEvidence(TimePoint now, Arena& arena, PoseEvidence& evidence) const;
};

}  // namespace localemix
