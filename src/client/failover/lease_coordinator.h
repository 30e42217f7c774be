#pragma once

#include <optional>

#include "client/failover/standby_selector.h"
#include "client/failover/voice_router.h"
#include "lease/lease_grantor.h"

namespace localemix {

// Decides which mixer holds the lease and which others the client stays attached to: joins,
// handovers and failovers. LeaseGrantor keeps each decision safe. lease_renewal.cc,
// lease_handover.cc and lease_failover.cc implement those parts.
class LeaseCoordinator {
 public:
  LeaseCoordinator(TimePoint now, ClientSession& session, LinkPool& links, SiteProber& prober)
      : session_(session),
        links_(links),
        prober_(prober),
        selector_(now, session, links, prober),
        grantor_(now),
        update_time_(now),
        gap_time_(now) {}

  // Returns whether the emission may be played.
  bool ReceiveEmission(TimePoint arrival, const MixerLink& link, uint32_t token);
  // Call for each downlink packet without a mix.
  void ReceiveKeepalive(TimePoint arrival, MixerLink& link);
  void ReceiveRelease(TimePoint now, const MixerLink& link, const Release& release);
  void ReceivePlan(TimePoint now, const MixerLink& link, const AttachmentPlan& plan);
  // Makes the next Poll reconsider the links, after one has attached or closed.
  void RequestUpdate() { update_time_ = kDistantPast; }
  TimePoint Poll(TimePoint now);

  // The lease fields of the next packet on `link`. `watermark` is as in Grant.
  Uplink MakeUplink(TimePoint now, const MixerLink& link, TimePoint watermark);
  // Call for each voice frame.
  VoiceTargets SelectVoiceTargets(TimePoint now, uint8_t spurt_index);

  NodeId GetHolderId() const { return holder_.mixer_id; }
  MixerLink* FindHolder() const { return links_.FindLink(holder_.connection_id); }
  MixerLink* FindStandby() const { return selector_.FindStandby(); }
  // The lowest token whose emissions may still be played.
  uint32_t GetOldestPlayableToken() const {
    return predecessor_.token != 0 ? predecessor_.token : holder_.token;
  }
  // Whether the holder got its lease in a handover.
  bool HasPredecessor() const { return predecessor_.token != 0; }
  // True while no mixer is emitting.
  bool IsRecovering() const { return is_recovering_; }
  bool IsOnOwner() const { return plan_.is_on_owner; }
  uint32_t GetHandoverCount() const { return handover_count_; }
  uint32_t GetFailoverCount() const { return failover_count_; }

 private:
  struct TokenHolder {
    ConnectionId connection_id{};
    NodeId mixer_id = kNoNode;
    uint32_t token = 0;            // 0: there is none.
    bool is_evacuation = false;    // The client has chosen this successor.
    bool is_offered = false;       // The holder may release to this successor.
    bool was_too_distant = false;  // HasBecomeTooDistant was true for this holder at the last Poll.
    bool was_silent = false;       // Since its last emission.
    bool has_resumed = false;      // It has had a renewal after that silence.

    bool Matches(const MixerLink& link) const { return link.GetConnectionId() == connection_id; }
  };

  // Once a holder has emitted for this long, its failure no longer extends the previous gap.
  static constexpr Duration kMinServiceTime = 250ms;

  struct Slowdown {
    uint32_t token = 0;  // Of the holder that has become too distant.
    TimePoint start_time{};
  };

  // When the failure timer fires, unless a packet under the current lease arrives first.
  TimePoint GetFailureTime() const;
  Duration GetLeaseDuration(const MixerLink& link) const;
  Duration GetShortLeaseMargin() const;
  // Absent without a standby.
  std::optional<AllowanceLimits> ComputeAllowanceLimits(const MixerLink& holder) const;
  // Null unless the standby can take over and is not isolated.
  const MixerLink* FindHealthyStandby(TimePoint now) const;
  Duration GetLatestRoundTrip(const MixerLink& link) const;  // Without the mean jitter.
  // If no standby has replaced a slowed holder within a lease, its mixes have resumed, and a
  // failover would interrupt them again. Its round trip then becomes the baseline.
  void AcceptLastingRoundTrip(TimePoint now, const MixerLink& holder);
  // True if the route has slowed until every pose is stale on arrival, and the standby's has not.
  // A failover is then faster than a handover over that route.
  bool HasBecomeTooDistant(TimePoint now, const MixerLink& holder) const;
  // True if the holder is failing, and a failover would not overload the standby too.
  bool HasFallenBehind(TimePoint now, const MixerLink& holder) const;
  // True if a new, distant holder is isolated. A handover to a new link takes two round trips,
  // and the lease expires within about one.
  bool IsSlowToEvacuate(TimePoint now, const MixerLink& holder) const;
  // True if the holder has lasting jitter, and the standby has had none while it was polled.
  bool HasAvoidableJitter(TimePoint now, const MixerLink& holder) const;
  // True if `holder` gets no renewal, although it may still emit.
  bool NeedsReplacement(TimePoint now, const MixerLink& holder) const;
  bool IsJoining(TimePoint now) const { return session_.is_joining || now < join_end_time_; }
  // No lease is then short enough to fit a second failure in the longest permitted gap.
  bool IsFarFromAllMixers() const { return nearest_round_trip_ > 2 * kDistantRoundTrip; }
  // They end with the search budget, because overloaded mixers need long ones.
  bool UsesShortLeases(TimePoint now) const;
  // Such mixers stall in turn, and a failover between them only adds to their load.
  bool AreMostMixersSaturated() const;
  bool IsHolderSuspect(TimePoint now) const;
  void UpdateAlarmAllowance(TimePoint now);
  // Call while the holder is suspect, and once when it has ceased to be.
  void UpdateSuspicion(TimePoint now);
  // When `target` may replace a silent holder: once it has answered a later packet than the
  // holder's last, and the holder has had time to resume from a stall that they shared.
  TimePoint GetEvidenceTime(const MixerLink& target) const;
  // Whether `standby` subscribes as a listener, so that its first mix would be complete.
  bool MayTakeOver(TimePoint now, const MixerLink& standby) const;
  // Beyond it, a lease of the longest duration would lapse between two renewals.
  Duration GetMaxSustainableRoundTrip() const;
  void UpdateLinks(TimePoint now);
  bool IsTooDistantSuccessor(const MixerLink& holder, const MixerLink& target) const;
  bool CanOfferHandover(const MixerLink& holder, const MixerLink& target) const;
  // By a handover. Otherwise `standby` would occupy its mixer's capacity as a listener in vain.
  bool CanSucceedHolder(const MixerLink& standby) const;
  MixerLink* SelectSuccessor(TimePoint now);
  void AdvanceHandover(TimePoint now);
  void CompleteHandover(TimePoint now, const MixerLink& successor);
  // Up to a round trip before the client knows that a distant holder's lease has expired.
  TimePoint GetGrantTime(TimePoint now, const MixerLink& target) const;
  // For a failover during the handover to `successor`.
  bool IsStandbyPreferred(TimePoint now, const MixerLink& successor) const;
  // Returns when to try again.
  TimePoint AttemptFailover(TimePoint now, MixerLink* standby);

  ClientSession& session_;
  LinkPool& links_;
  const SiteProber& prober_;
  StandbySelector selector_;
  VoiceRouter router_{session_, links_};
  LeaseGrantor grantor_;
  TimePoint update_time_;
  Duration nearest_round_trip_{};
  TokenHolder holder_;
  TokenHolder successor_;
  TokenHolder predecessor_;           // Released its token; its last mixes may be in flight.
  NodeId evacuated_mixer_ = kNoNode;  // Isolated or draining, so the last choice for a failover.
  // The last packet under the current lease, or when the first is expected.
  TimePoint emission_time_ = kDistantPast;
  TimePoint grant_time_ = kDistantPast;
  // Of the first emission after a silence of over a round trip under one token.
  TimePoint resume_time_ = kDistantPast;
  // When the emission is overdue that answers the last renewal of a lapsed lease.
  TimePoint renewal_answer_time_ = kDistantPast;
  Duration grant_round_trip_{};  // To the holder, when it got the lease or after `slowdown_`.
  Slowdown slowdown_;
  Duration renewal_round_trip_{};  // To the holder at its last renewal, without jitter and backlog.
  // From when a holder that is suspect by its silence owes a packet. Otherwise kDistantPast.
  TimePoint silence_time_ = kDistantPast;
  FalseAlarmAllowance false_alarms_;
  ConnectionId
      silent_holder_{};  // Replaced for its silence. If it answers again, it had not failed.
  // Of failovers from a holder that is only slow. They add to the load of all mixers.
  RateLimiter replacement_limiter_{10s, 2};
  Duration alarm_allowance_{};  // Its value at the last Poll.
  TimePoint join_end_time_ = kDistantPast;
  TimePoint gap_time_;  // Of the client's start, or of the last failover or evacuation.
  TimePoint evacuation_time_ = kDistantPast;  // When the holder asked for the current evacuation.
  bool has_emitted_ = false;
  bool is_recovering_ = true;
  std::optional<uint32_t>
      offered_redirect_;  // The redirect_count that the holder has an offer for.
  AttachmentPlan plan_;
  uint32_t handover_count_ = 0;
  uint32_t failover_count_ = 0;
};

}  // namespace localemix
