#pragma once

#include "mixer/mixer_context.h"

namespace localemix {

// Starts and stops each listener's mixing as its lease allows, and carries out handovers.
class LeaseManager {
 public:
  explicit LeaseManager(MixerContext& context);

  void ApplyGrant(Attachment& attachment, const Grant& grant);
  void ApplyRelease(Attachment& attachment, const Release& release);

  // The mix is incomplete until the subscription at the new position is acknowledged.
  // Call before the engine gets the new pose.
  void HandleTeleport(Attachment& attachment) const;

  // Starts or stops mixing, and reports an incomplete mix.
  void UpdateMixing(Attachment& attachment);
  // When UpdateMixing must run, to stop mixing before the lease ends.
  static TimePoint GetStopTime(const Attachment& attachment);
  // Returns once the last emission has left.
  void StopMixing(Attachment& attachment);
  // The client has withdrawn its listener, so the state needed to resume under this token is lost.
  void AbandonLease(Attachment& attachment);
  // Releases the lease to the offered successor, if this is a good moment.
  void AttemptRelease(Attachment& attachment);

 private:
  // If the lease ended between mixing and sending, the cursors are past frames that nobody heard.
  void ReportWithheldMix(Attachment& attachment) const;
  bool IsReleaseDue(const Attachment& attachment) const;
  void AdoptToken(Attachment& attachment);
  void TrackSubscription(Attachment& attachment);

  MixerContext& context_;
  TimePoint next_release_time_ = kDistantPast;
};

}  // namespace localemix
