#pragma once

#include "mixer/core/attachment_table.h"
#include "mixer/core/request_queue.h"

namespace localemix {

// Starts and stops each listener's mixing as its lease allows, and carries out handovers.
class LeaseManager {
 public:
  LeaseManager(const MixerClock& clock, const MixerView& view, CompletenessTracker& tracker,
               CoreExchange& exchange, AttachmentTable& attachments, RequestQueue& requests,
               MixEngine& engine, MixerCounters& counters)
      : clock_(clock),
        view_(view),
        tracker_(tracker),
        exchange_(exchange),
        attachments_(attachments),
        requests_(requests),
        engine_(engine),
        counters_(counters) {}

  // The tracker lacks the watermarks that arrived before `time`.
  void SetEvidenceStart(TimePoint time) { evidence_start_ = time; }

  void ApplyGrant(Attachment& attachment, const Grant& grant);
  void ApplyRelease(Attachment& attachment, const Release& release);
  void ApplyEvictionResult(Attachment& attachment, const EvictionResult& result);
  void ApplyStamp(Attachment& attachment, const PredecessorStamp& stamp);
  static void ApplyCertificate(Attachment& attachment, const FinalCertificate& certificate);
  void ApplyResults(const MigrationResults& results);

  // Call before the engine gets the new pose.
  void HandleTeleport(Attachment& attachment) const;

  // Starts or stops mixing, and checks what can be certified.
  void UpdateMixing(Attachment& attachment);
  // When UpdateMixing must run, to stop mixing before the lease ends.
  static TimePoint GetStopTime(const Attachment& attachment) {
    const EmissionState& state = attachment.emission;
    return state.is_mixing ? state.lease.GetExpiry() - kSendAllowance : kDistantFuture;
  }
  void StopMixing(Attachment& attachment);
  // The client has withdrawn its listener, so the state needed to resume under this token is lost.
  void AbandonLease(Attachment& attachment);
  // Releases the lease to the offered successor, if this is a good moment.
  void AttemptRelease(Attachment& attachment);
  // Tells each successor how the listener's last time under this mixer's token was certified. Call
  // about every 100 ms.
  void FinishHandovers();

  // Whether a listener whose migration was ordered at `start_time` can move now.
  bool IsMigrationDue(const Attachment& attachment, TimePoint start_time, TimePoint deadline) const;
  // Both take a listener that is being mixed. It keeps its fencing token.
  std::shared_ptr<ListenerTransfer> ExportListener(Attachment& attachment, CoreIndex target);
  void ImportListener(Attachment& attachment, ListenerTransfer& listener);

 private:
  // Mixing stops this long before the lease ends, so that a mix that was begun can still leave.
  static constexpr Duration kSendAllowance = 5ms;

  struct ReleasedListener {
    AttachmentId attachment_id{};
    uint32_t fencing_token = 0;
    Successor successor;
    ListenerCompleteness completeness;
    std::optional<CoreIndex> target_core;  // Of a migration.
  };

  // Without a stamp of a predecessor's clock, the token waits for a grant that omits it.
  void CheckPredecessorExpiry(Attachment& attachment) const;
  bool IsReleaseDue(const Attachment& attachment) const;
  void AdoptToken(Attachment& attachment);
  void StartCompleteness(EmissionState& state) const;
  void UpdateCompleteness(Attachment& attachment);
  void CheckWindows(ListenerCompleteness& completeness, TimePoint mixed_time);
  void PaceRelease(size_t cursor_count);

  const MixerClock& clock_;
  const MixerView& view_;
  CompletenessTracker& tracker_;
  CoreExchange& exchange_;
  AttachmentTable& attachments_;
  RequestQueue& requests_;
  MixEngine& engine_;
  MixerCounters& counters_;
  TimePoint evidence_start_ = kDistantPast;
  std::vector<NodeId> sources_;  // Reused storage.
  std::vector<ReleasedListener> released_listeners_;
  TimePoint next_release_time_ = kDistantPast;
};

}  // namespace localemix
