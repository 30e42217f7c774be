#pragma once

#include "base/random.h"
#include "base/rate_limiter.h"
#include "channels/channel_member.h"
#include "completeness/listener_completeness.h"
#include "completeness/player_location.h"
#include "lease/lease_holder.h"
#include "map/locale.h"
#include "mixer/client_link.h"
#include "mixer/pending_downlink.h"
#include "mixer/state_record.h"
#include "mixer/uplink_delay.h"
#include "protocol/preferences.h"

namespace localemix {

// A measured delay that moves by more than this is on another route.
inline constexpr Duration kRouteChangeThreshold = 15ms;

// From a successor's subscription until it is ready. Frames that a peer forwarded just before the
// subscription may still be on their way to the predecessor, which must mix them before it
// releases.
inline constexpr Duration kWarmUpTime = 200ms;

inline StreamId ComputeStreamId(const Login& login) {
  return static_cast<StreamId>(
      HashInteger(HashInteger(login.generation) + login.started_at.time_since_epoch().count()));
}

// See AttachmentAdmission.
struct AdmissionState {
  uint32_t ticket_key_id = 0;
  bool is_joining = false;
  bool is_candidate = false;     // Of a join, for which the client may still choose this mixer.
  bool is_muted = false;         // By a moderator.
  bool has_reservation = false;  // In the ReservationLedger.
  bool has_preferences = false;
  bool has_lookup_result = false;     // See HomeLookups.
  bool has_unreported_voice = false;  // Since the last StateReport.
  DisconnectReason dismissal = DisconnectReason::kNone;
  TimePoint checkpoint_time = kDistantPast;
  TimePoint unmute_time = kDistantPast;  // When `is_muted` last ended.
};

// See UplinkReceiver.
struct UplinkState {
  // Each pose reads these.
  TimePoint hello_arrival{};
  TimePoint hello_stamp{};                       // On the client's clock.
  bool has_changed_delay = false;                // Since the Hello.
  bool is_awaiting_teleport = false;             // See PoseStatus.
  Vector3 ear_offset;                            // As the client has sent it.
  uint32_t teleport_count = 0;                   // The changes of `client_teleport`.
  std::optional<TeleportStamp> client_teleport;  // The newest that the client has sent.
  TimePoint record_time = kDistantPast;          // When the next StateReport is due.
  TimePoint pose_stamp = kDistantPast;  // The client's stamp of the packet with the newest pose.
  RateLimiter packet_limiter{4ms, 500};
  TimePoint gap_end = kDistantPast;  // Of the last uplink gap that was logged.
  PoseVerifier pose_verifier;
  UplinkDelay delay;

  // Each voice frame reads these.
  // Packets before this stamp have voice from under a mute or a block that has since been lifted.
  TimePoint min_voice_stamp = kDistantPast;
  // When a direct update last did so. The client learns of it later, and has discarded nothing.
  TimePoint min_capture_time = kDistantPast;
  // The client repeats frames, and jitter interleaves the repeats. Indexed by sequence modulo size.
  std::array<std::optional<uint32_t>, 8> voice_sequences;
  std::optional<uint32_t> suppressed_sequence;  // The newest frame that the player could not speak.
  RateLimiter voice_limiter{15ms, 100};
  RateLimiter best_delays_limiter{500ms, 1};
  SiteDelays best_delays;  // As in VoiceFrame.

  std::vector<PlayerId> block_difference;  // See BlockDifferenceUpdate. Ascending.
  // Another mixer has received a packet with this stamp that names a different lease holder.
  TimePoint holder_change_stamp = kDistantPast;
  RateLimiter outage_limiter{OutageReport::kMinInterval, OutageReport::kMaxBurstCount};
  RateLimiter quality_limiter{kQualityReportInterval / 2, 4};
  RateLimiter clamp_limiter{1s, 1};

  // Call with the arrival and the client's stamp of each packet.
  void CheckTransitTime(TimePoint arrival, TimePoint stamp) {
    has_changed_delay |= std::chrono::abs((arrival - hello_arrival) - (stamp - hello_stamp)) > 16ms;
  }
  // True soon after a change of delay during the first exchanges, which falsifies the clock offset.
  bool IsOffsetUncertain(TimePoint now) const {
    return has_changed_delay && now - hello_arrival < 1500ms;
  }
};

// A reading of the clock on which a predecessor's lease expires.
struct PredecessorStamp {
  NodeId mixer_id{};
  ClockId clock_id{};
  ReceivedStamp stamp;
};

// What a mixer keeps about emitting one listener's mix.
struct EmissionState {
  // Each emission reads the members up to `stream`.
  bool is_mixing = false;
  uint32_t token = 0;  // The token that `next_mix_sequence` counts under.
  uint32_t next_mix_sequence = 0;
  TimePoint last_emission_time = kDistantPast;
  TimePoint earliest_time = kDistantFuture;  // When an older login has been evicted.
  TimePoint handover_time = kDistantPast;    // When a planned handover last brought the lease here.
  LeaseHolder lease;
  ListenerCompleteness completeness;  // Under `token`.
  MixStream stream;

  TimePoint release_time = kDistantPast;
  std::vector<PredecessorStamp> predecessor_stamps;
  TimePoint teleport_time = kDistantPast;  // When the last one arrived.
  uint32_t resume_token = 0;               // The token that `resume_point` is for.
  ResumePoint resume_point;
  std::optional<Successor> successor;
};

// What the lease holder keeps about its client's other attachments.
struct PlanState {
  AttachmentPlan plan;
  TimePoint start_time{};  // Of the lease.

  TimePoint update_time = kDistantPast;    // When the plan is next reconsidered.
  TimePoint review_time = kDistantPast;    // When its standby and uplinks are, if nothing changes.
  TimePoint relocate_time = kDistantPast;  // When they may next move inside their sites.
  TimePoint report_time = kDistantPast;    // When the controller's next report is due.
  TimePoint redirect_time{};
  TimePoint redirect_pause_end = kDistantPast;  // Until then, a drain uses the standby.
  TimePoint dwell_end = kDistantFuture;         // When a listener off its owner may be redirected.
  LocaleId owned_locale;                        // Where the listener last was on its owner.
  SiteId owned_cohort{};                        // Its cohort at that time.
  bool is_outside_shards = false;  // The map has its position on another mixer of this site.
  bool has_failed_owner = false;   // Another mixer of the owner's site replaces it.
  std::optional<SiteId> standby_hint;
  SiteMask subscribed_sites = 0;
  Epoch epoch{};  // Of the map at the last update.
  uint32_t roster_version = 0;
  uint64_t directory_digest = 0;
  // `roster_version` and `plan` reflect only each mixer's first address.
  uint64_t translated_members_digest = 0;  // Of the map whose addresses the client has been told.
  uint64_t translated_plan_digest = 0;
  // For SendReserveMixers.
  TimePoint reserve_time = kDistantPast;
  uint64_t members_digest = 0;
  size_t reserve_index = 0;  // Of the next member to send.
};

// What the core has last told the control about the voices that an attachment needs.
struct SubscriptionState {
  TimePoint acknowledgement_time = kDistantFuture;  // When every nearby peer had applied `number`.
  CellBox cells;                                    // The result of MakeSubscriptionBox.
  CellBox selected_cells;     // In the core's FrameReceiver. Empty for an ingress.
  uint32_t number = 0;        // Counts the changes of role and the teleports.
  bool is_distant = false;    // As in the last PlayerUpdate.
  bool is_changed = true;     // Regardless of `cells`.
  bool has_new_lists = true;  // The player's blocks or mutes may differ from those in `location`.
  std::optional<PlayerLocation> location;  // Of the last LocationUpdate.

  void Restart() {
    *this = {.cells = cells, .selected_cells = selected_cells, .number = number + 1};
  }
};

// See PoseConfirmer.
struct ConfirmationState {
  SiteMask sites = 0;  // 0 unless confirmations are being sent.
  TimePoint send_time{};
  TimePoint expiry_time{};
};

// One client's connection to this mixer, in any role. It belongs to one core at a time. The
// members are ordered by the work that reads them: see attachment_prefetch.h.
struct Attachment {
  uint32_t index = 0;           // In the table and the mix engine of its core.
  uint32_t player_index = 0;    // In the control's registry and router.
  uint64_t command_number = 0;  // Of the last AttachmentCommand that was applied.
  ConnectionId connection_id{};
  AttachmentId attachment_id{};
  ClientLink link;
  Identity identity;
  Login login;
  AttachmentRole role = AttachmentRole::kIngress;
  NodeId lease_holder = kNoNode;  // According to the client.
  NodeId previous_holder = kNoNode;
  TimePoint expiry_time{};  // When the attachment is removed, unless a packet arrives.
  TimePoint reply_time = kDistantFuture;
  std::unique_ptr<ChannelMember> channels;  // Null until the player has one.

  // A review checks the lease, the completeness, the plan and the timeouts.
  TimePoint review_time = kDistantPast;        // Mixes postpone the next one until then.
  TimePoint review_deadline = kDistantFuture;  // See AttachmentTable::ScheduleService.
  AdmissionState admission;
  SubscriptionState subscription;
  ConfirmationState confirmation;
  UplinkState uplink;

  PlayerState state;
  Preferences preferences;
  SharedBlockList silenced;  // The speakers whom this listener has muted or blocked.
  ClientReport report;
  EmissionState emission;
  PlanState planning;

  void SetState(TimePoint now, UnixTime unix_time, const PlayerState& new_state) {
    state = new_state;
    uplink.pose_verifier.ResetToState(now, state, unix_time - state.position_time);
  }
  StateRecord MakeStateRecord(UnixTime unix_time) const {
    return {.state = state,
            .bound = uplink.pose_verifier.GetBound(),
            .token_digest = DigestToken(identity),
            .login_generation = identity.login_generation,
            .expires_at = identity.expires_at,
            .is_update = state.version > identity.issued_at || state.teleport.value().id > 0,
            .is_postdated = state.version > unix_time + kMaxWallClockSkew};
  }
  const VerifiedPose& GetPose() const { return uplink.pose_verifier.GetPose(); }
  // False while the client's poses and voice belong to an earlier teleport than this mixer's.
  bool HasClientTeleport() const {
    return uplink.client_teleport && state.teleport &&
           uplink.client_teleport->IsSameTeleport(*state.teleport);
  }
  // Whether the attachment may carry voice in either direction.
  bool IsAdmitted() const {
    return admission.has_preferences && admission.has_lookup_result &&
           !IsFinalReason(admission.dismissal);
  }
  // A refused join publishes no voice: its scattered frames would cause notices nearby.
  bool IsAudible() const {
    return IsAdmitted() && (admission.has_reservation || !admission.is_candidate) &&
           !admission.is_muted && !state.is_muted;
  }
  bool CanSpeak() const { return IsAudible() && HasClientTeleport(); }

  // A frame without audio, from the player's latest pose. `site` is this mixer's.
  VoiceFrame MakeEmptyFrame(SiteId site) const {
    return {.speaker_id = identity.player_id,
            .stream_id = ComputeStreamId(login),
            .is_performer = state.is_performer,
            .issued_at = identity.issued_at,
            .capture_time = GetPose().time,
            .pose = GetPose(),
            .best_delays = uplink.best_delays,
            .path = {site}};
  }
};

}  // namespace localemix
