#pragma once

#include <optional>

#include "client/link_pool.h"
#include "lease/lease_grantor.h"

namespace localemix {

struct VoiceTarget {
  MixerLink* link = nullptr;
  SiteMask destinations = kAllSites;
};
using VoiceTargets = BoundedVector<VoiceTarget, 1 + kMaxSecondUplinks>;

// Decides which mixer holds the lease and which others the client stays attached to: joins,
// handovers and failovers. LeaseGrantor keeps each decision safe.
class LeaseCoordinator {
 public:
  LeaseCoordinator(TimePoint now, const ClientSession& session, LinkPool& links, SiteProber& prober)
      : session_(session), links_(links), prober_(prober), grantor_(now), update_time_(now) {}

  // Returns whether the emission may be played.
  bool ReceiveEmission(TimePoint arrival, const MixerLink& link, uint32_t token);
  void ReceiveRelease(TimePoint now, const MixerLink& link, const Release& release);
  void ReceivePlan(TimePoint now, const MixerLink& link, const AttachmentPlan& plan);
  // Makes the next Poll reconsider the links, after one has attached or closed.
  void RequestUpdate() { update_time_ = kDistantPast; }
  TimePoint Poll(TimePoint now);

  // The lease fields of the next packet on `link`. `watermark` is as in Grant.
  Uplink MakeUplink(TimePoint now, const MixerLink& link, TimePoint watermark);
  VoiceTargets GetVoiceTargets(TimePoint now) const;

  MixerLink* FindHolder() const { return links_.FindLink(holder_.connection_id); }
  // The lowest token whose emissions may still be played.
  uint32_t GetOldestPlayableToken() const {
    return predecessor_.token != 0 ? predecessor_.token : holder_.token;
  }
  // Whether the holder got its lease in a handover.
  bool HasPredecessor() const { return predecessor_.token != 0; }
  bool IsOnOwner() const { return plan_.is_on_owner; }
  uint32_t GetHandoverCount() const { return handover_count_; }
  uint32_t GetFailoverCount() const { return failover_count_; }

 private:
  struct TokenHolder {
    ConnectionId connection_id{};
    NodeId mixer_id = kNoNode;
    uint32_t token = 0;  // 0: there is none.

    bool Matches(const MixerLink& link) const { return link.GetConnectionId() == connection_id; }
  };

  // When the failure timer fires, unless a packet under the current lease arrives first.
  TimePoint GetFailureTime() const;
  Duration GetLeaseDuration(const MixerLink& link) const;
  bool IsHolderSuspect(TimePoint now) const;
  MixerLink* SelectStandby(TimePoint now);
  // Keeps a link to a mixer outside the site of `first_choice`, in case that fails during the join.
  // Once any mixer has failed, it keeps links to several sites.
  void MaintainJoinBackups(TimePoint now, const MixerLink& first_choice);
  // False for the holder, and for a mixer that has recently failed to answer.
  bool MayAnswer(TimePoint now, const MixerEndpoint& mixer) const;
  // After repeated failures, this takes an answer to a recent packet.
  bool CanTakeOver(TimePoint now, const MixerLink* link) const;
  // Of those that have attached, returns the nearest one that reaches the most sites, or null.
  MixerLink* OpenFallbackLinks(TimePoint now);
  // Returns `standby`, unless it is isolated or may have failed too, and a fallback link is better.
  MixerLink* ReplaceDoubtfulStandby(TimePoint now, MixerLink* standby);
  bool IsFailingRepeatedly(TimePoint now) const;
  // Attaches to several mixers and polls them, so that the next grant goes to one that runs.
  void OpenSpareLinks(TimePoint now);
  bool CanOfferHandover(const MixerLink& holder, const MixerLink& target) const;
  // To the nearest mixer outside the holder's site, or else to any other that may answer.
  MixerLink* OpenNearestLink(TimePoint now, std::span<MixerLink* const> excluded);
  MixerLink* SelectSuccessor(TimePoint now);
  void AdvanceHandover(TimePoint now);
  void CompleteHandover(TimePoint now, const MixerLink& successor);
  // Returns when to try again.
  TimePoint AttemptFailover(TimePoint now, MixerLink* standby);

  const ClientSession& session_;
  LinkPool& links_;
  SiteProber& prober_;
  LeaseGrantor grantor_;
  TimePoint update_time_;
  TokenHolder holder_;
  TokenHolder successor_;
  TokenHolder predecessor_;  // Released its token; its last mixes may be in flight.
  ConnectionId standby_{};
  ConnectionId join_backup_{};
  NodeId evacuated_mixer_ = kNoNode;  // Isolated or draining, so the last choice for a failover.
  // The last packet under the current lease, or when the first is expected.
  TimePoint emission_time_ = kDistantPast;
  TimePoint grant_time_ = kDistantPast;
  TimePoint failure_time_ = kDistantPast;  // When a mixer was last found to have failed.

  TimePoint repeated_failure_end_ = kDistantPast;
  bool has_emitted_ = false;
  bool is_recovering_ = true;
  std::optional<uint32_t>
      offered_redirect_;  // The redirect_count that the holder has an offer for.
  AttachmentPlan plan_;
  uint32_t handover_count_ = 0;
  uint32_t failover_count_ = 0;
};

}  // namespace localemix
