#pragma once

#include "mixer/mixer_context.h"

namespace localemix {

// Starts and stops each listener's mixing as its lease allows, and carries out handovers.
class LeaseManager {
 public:
  explicit LeaseManager(MixerContext& context);

  void ApplyGrant(Attachment& attachment, const Grant& grant);
  void ApplyRelease(Attachment& attachment, const Release& release);

  // Call before the engine gets the new pose.
  void HandleTeleport(Attachment& attachment) const;

  // Starts or stops mixing, and checks what can be certified.
  void UpdateMixing(Attachment& attachment);
  // When UpdateMixing must run, to stop mixing before the lease ends.
  static TimePoint GetStopTime(const Attachment& attachment);
  // Returns once the last emission has left.
  void StopMixing(Attachment& attachment);
  // The client has withdrawn its listener, so the state needed to resume under this token is lost.
  void AbandonLease(Attachment& attachment);
  // Releases the lease to the offered successor, if this is a good moment.
  void AttemptRelease(Attachment& attachment);
  // Tells each successor how the listener's last time under this mixer's token was certified. Call
  // about every 100 ms.
  void FinishHandovers();

 private:
  struct ReleasedListener {
    Successor successor;
    ListenerCompleteness completeness;
  };
  // Follows a Release on PeerChannel::kLease.
  struct FinalCertificate {
    Successor successor;
    Duration duration{};  // See ListenerCompleteness::GetFinalDuration.
    LOCALEMIX_FIELDS(successor, duration)
  };
  using LeaseMessage = std::variant<Release, FinalCertificate>;

  void ReceiveMessage(const Release& release);
  void ReceiveMessage(const FinalCertificate& certificate) const;
  // Without a stamp of a predecessor's clock, the token waits for a grant that omits it.
  void CheckPredecessorExpiry(Attachment& attachment) const;
  bool IsReleaseDue(const Attachment& attachment) const;
  void AdoptToken(Attachment& attachment);
  void StartCompleteness(EmissionState& state) const;
  void UpdateCompleteness(Attachment& attachment) const;
  void CheckWindows(ListenerCompleteness& completeness, TimePoint mixed_time) const;

  MixerContext& context_;
  std::vector<ReleasedListener> released_listeners_;
  TimePoint next_release_time_ = kDistantPast;
};

}  // namespace localemix
