#pragma once

#include "speakers/capture_clock.h"
#include "speakers/jitter_buffer.h"
#include "speakers/route_confirmations.h"
#include "speakers/route_delay.h"

namespace localemix {

// A shard's state for one login's stream of voice frames.
struct Speaker {
  PlayerId id{};
  StreamId stream_id = 0;
  bool is_admitted = false;  // By the StreamArbiter.
  bool has_new_evidence = false;
  Slot next_due_slot = kDistantFutureSlot;

  // What the audiences said at the frame with `hint_sequence`.
  bool needs_samples = false;
  bool has_foreign_audience = false;  // On a core other than the shard's.
  std::optional<uint32_t> hint_sequence;

  SharedFrame last_decoded;  // The last released frame's samples, or null.
  SharedFrame next_decoded;  // Those of its direct successor, or null.

  JitterBuffer buffer;
  SiteDelays best_delays;
  CaptureClock clock;
  RouteDelay route_delay;
  RouteConfirmations confirmations;
  TimePoint departure_time = kDistantPast;  // These three are as in PoseEvidence.
  TimePoint discontinuity_time = kDistantPast;
  VerifiedPose confirmed_pose{.time = kDistantPast};
  decltype(EvidenceUpdate::duplicate_paths) duplicate_paths;  // Since the last update.

  // Returns the next frame to release, or null.
  const BufferedFrame* FindWaitingFrame() const {
    const size_t index = buffer.GetReleasedCount();
    return index < buffer.GetFrames().size() ? &buffer.GetFrames()[index] : nullptr;
  }
  // Returns `last_decoded` if `frame` directly follows it in a talk spurt, or null.
  const DecodedFrame* FindPredecessor(const BufferedFrame& frame) const {
    const bool follows_directly = last_decoded && frame.spurt_index > 0 &&
                                  frame.sequence == buffer.GetLastReleased().sequence + 1;
    return follows_directly ? last_decoded.get() : nullptr;
  }

  // Call after `buffer` has accepted `frame`.
  void UpdateDiscontinuity(const VoiceFrame& frame);
  // `marker` is a teleport marker or a confirmation.
  void ApplyMarker(const VoiceFrame& marker);
  // Whether a mix may soon need a later pose than that of the last released frame.
  bool HasAgingPose(TimePoint now) const;
  // `buffer` must have a released frame.
  void WriteEvidence(TimePoint now, PoseEvidence& evidence) const;
};

}  // namespace localemix
