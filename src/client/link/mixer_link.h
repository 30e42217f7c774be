#pragma once

#include <optional>
#include <utility>

#include "base/prefetch.h"
#include "base/rate_limiter.h"
#include "client/client_session.h"
#include "client/link/jitter_detector.h"
#include "client/link/link_intervals.h"
#include "client/link/voice_repeater.h"
#include "client/player/pose_sender.h"
#include "lease/lease_grantor.h"
#include "protocol/control_channel.h"
#include "protocol/gap_tracker.h"

namespace localemix {

struct DuePacket {
  TimePoint time{};
  PacketClass packet_class{};
};

// The client's end of one attachment: the handshake, its packets and their timing.
class MixerLink {
 public:
  MixerLink(TimePoint now, ClientSession& session, const MixerEndpoint& mixer,
            Duration expected_round_trip);

  const MixerEndpoint& GetMixer() const { return mixer_; }
  ConnectionId GetConnectionId() const { return connection_id_; }
  bool IsAttached() const { return attach_time_ != kDistantFuture; }
  AttachmentId GetAttachmentId() const { return attachment_id_; }
  Grantee GetGrantee() const { return {attachment_id_, mixer_.id, clock_id_}; }
  const ClockSync& GetClock() const { return clock_; }
  const JitterDetector& GetJitterDetector() const { return jitter_; }
  // By how much a round trip can exceed the lowest one.
  Duration GetJitterBound() const {
    return std::max(2 * clock_.GetJitter(), session_.access.GetJitterBound());
  }
  // Includes jitter and the backlog, so that no timeout mistakes a slow mixer for a failed one.
  Duration GetRoundTrip() const;
  LoadSignal GetLoad() const { return readiness_.GetLoad(); }
  // The mixer has a standing queue, so it gets only essential packets and no further listener.
  bool IsOverloaded() const { return GetLoad().level >= OverloadLevel::kBacklogged; }
  // True if the mixer still answers, but is too short of CPU time to mix.
  bool IsFailing() const;
  // True if the mixer has lately left a packet unanswered for too long, whatever the network did.
  bool HasRecentStall(TimePoint now) const { return now < stall_time_ + kStallMemory; }
  // Ready for the voices of the sites that the mixer reaches.
  bool IsSubscribed() const { return readiness_.IsReady() && clock_.GetNewestEcho() >= role_time_; }
  bool IsReady() const { return IsSubscribed() && !IsIsolated(); }
  bool HasReceivedDownlink() const { return next_packet_number_ > 0; }
  bool IsIsolated() const { return readiness_.GetPartitionSites() != 0; }
  TimePoint GetIsolationTime() const { return isolation_time_; }
  // Grows with the sites that the mixer reaches. All clients order partitions of equal size alike.
  std::pair<int, SiteMask> GetPartitionRank() const;

  // When the first emission would arrive, after a grant that is sent at `now`.
  TimePoint PredictFirstEmission(TimePoint now) const;
  // How long the mixer has known of its listener without becoming ready, since any isolation.
  Duration GetUnreadyTime(TimePoint now) const;
  // How long an answer has been overdue. Negative while none is.
  Duration GetOverdueTime(TimePoint now) const;
  // Of the oldest packet that awaits an answer, or kDistantFuture.
  TimePoint GetUnansweredTime() const { return unanswered_time_; }
  // False once several packets in a row have gone unanswered.
  bool IsResponsive(TimePoint now) const;

  void SetRole(TimePoint now, AttachmentRole role);
  // A polled link exchanges a packet in every keepalive interval.
  void SetPolling(TimePoint now, bool is_polled);
  // The regular packets of an essential link wait for no budget. A client has at most two.
  void SetEssential(bool is_essential) {
    if (std::exchange(is_essential_, is_essential) != is_essential) idle_end_ = kDistantPast;
  }
  // kDistantFuture unless the link is polled.
  TimePoint GetPollingStart() const { return polling_start_; }
  // Without limits, the intervals stay at kKeepaliveInterval.
  void SetAllowanceLimits(const std::optional<AllowanceLimits>& limits) {
    allowance_limits_ = limits;
  }
  // Call before the lease fields of each packet are made.
  void UpdateIntervals(TimePoint now);
  const IntervalAllowance& GetIntervalAllowance() const { return intervals_.GetAllowance(); }
  // Dropped before the link is attached; it then starts from the session's current state.
  void QueueMessage(const ClientMessage& message);
  // The mixer applies the ascending `blocked` to an OutageReport that is queued next.
  void QueuePastBlocks(std::span<const PlayerId> blocked);

  // Makes the next packet due at once.
  void RequestPacket() {
    has_urgent_change_ = true;
    idle_end_ = kDistantPast;
  }
  // The first that is both due and admitted by the PacketScheduler.
  DuePacket GetNextPacket(TimePoint now) const;
  // After a refusal, the link pauses its copies: single frames on a slower route would be too late.
  bool AdmitVoice(TimePoint now, PacketClass packet_class);
  // The next packet, which must be sent at `now`, carries `voice`.
  void QueueVoice(TimePoint now, const UplinkVoice& voice);
  // Sends a Hello, or once attached, `uplink` with everything but its lease fields filled in.
  void SendPacket(TimePoint now, PacketClass packet_class, Uplink uplink);
  // A lease holder that misses the close reports an uplink gap until the attachment expires, so
  // on a lossy link it gets as many copies as of a voice packet.
  void SendClosingPackets(TimePoint now);

  // `reply` has an attachment ID.
  void CompleteHandshake(TimePoint arrival, const HelloReply& reply);
  // For a round trip after the handshake, only the replies to repeated Hellos bring new stamps.
  void ReceiveHelloTiming(TimePoint arrival, const HelloReply& reply);
  // Returns false after counting a bad packet. The views in `downlink` point into `buffer`.
  bool ReceiveDownlink(TimePoint arrival, ByteView datagram, DatagramBuffer& buffer,
                       Downlink& downlink);
  SecureChannel& GetChannel() { return *channel_; }  // Requires IsAttached().
  ControlChannel& GetControlChannel() { return control_; }

  // A poll of an idle link reads only its first members.
  void PrefetchHeader() const { PrefetchRange(this, &has_urgent_change_); }
  // All but the payloads of the last voice frames.
  void PrefetchState() const {
    PrefetchRange(this, &voice_);
    PrefetchBytes(&voice_, 1);
  }

 private:
  static constexpr Duration kStallMemory = 5s;

  bool IsPolled() const { return polling_start_ != kDistantFuture; }
  bool IsHearing() const { return mix_time_ != kDistantPast; }
  bool IsLoaded() const { return GetLoad().level >= OverloadLevel::kThrottled; }
  // A holder that is short of CPU time gets the fewest packets. A failover to it must stay prompt.
  bool IsThrottled() const { return has_emitted_ && IsLoaded(); }
  // Whether GetNextPacket would return the regular packet of an idle link, until the next change.
  bool IsIdle() const;
  LinkIntervals ChooseIntervals(TimePoint now) const;
  Duration GetPoseInterval(TimePoint now) const;
  // Call for each downlink packet, after its timing.
  bool IsPoseNeeded(TimePoint arrival, const Downlink& downlink, bool was_hearing);
  // Grows while the mixer is silent. Packets that wait in its socket would only delay its recovery.
  Duration GetRetryInterval() const;
  int ChooseRepeatCount(TimePoint now) const;
  // Call before the packet is counted.
  void MeasureSendInterval(uint64_t packet_number, const Downlink& downlink);
  void MeasureMixLag(TimePoint arrival, Duration lag);
  void CountLoss(TimePoint arrival, uint64_t packet_number, bool follows_stall);

  ClientSession& session_;
  ConnectionId connection_id_;
  AttachmentRole role_ = AttachmentRole::kIngress;
  Readiness readiness_;
  TimePoint attach_time_ = kDistantFuture;
  // Unless kDistantPast, only its regular packet at this time is due. Each change resets it.
  TimePoint idle_end_ = kDistantPast;

  bool has_urgent_change_ = true;
  bool has_new_voice_ = false;
  bool needs_pose_ = false;  // To renew the lease with a new stamp, or to replace a lost pose.
  bool is_essential_ = false;
  bool has_emitted_ = false;  // In the present role.
  uint32_t path_response_ = 0;
  TimePoint send_time_ = kDistantPast;
  TimePoint unanswered_time_;  // The stamp of a packet that has not been echoed, or kDistantFuture.
  TimePoint role_time_;
  TimePoint stall_time_ = kDistantPast;
  TimePoint mix_time_ = kDistantPast;        // The arrival of the newest emission, if it had a mix.
  TimePoint voice_time_ = kDistantPast;      // Of the last voice frame.
  TimePoint isolation_time_ = kDistantPast;  // The last arrival of a packet that stated isolation.
  TimePoint polling_start_ = kDistantFuture;
  TimePoint state_time_ = kDistantPast;  // When the last signed state was queued.

  TimePoint spurt_end_time_ =
      kDistantFuture;  // When the newest frame, if no other follows, is due again.
  TimePoint copy_resume_time_ = kDistantPast;
  int repeat_count_ = 0;  // The remaining repeats of the newest voice frame.
  // A slow sample is repeated soon. A long run of them is a queue, which more packets would
  // sustain.
  bool needs_extra_sample_ = false;
  RateLimiter extra_sample_limiter_{4s, 3};
  RateLimiter pose_retry_limiter_{500ms, 3};
  Duration mix_lag_{};  // The highest since `mix_lag_time_`.
  TimePoint mix_lag_time_ = kDistantPast;
  std::optional<AllowanceLimits> allowance_limits_;
  IntervalRequest intervals_;
  Duration late_time_{};  // Grows with late packets, and shrinks with punctual ones.
  uint64_t next_packet_number_ = 0;
  uint64_t sent_count_ = 0;  // Since the handshake.
  GapTracker downlink_gaps_;
  ControlChannel control_;
  ClockSync clock_;
  JitterDetector jitter_;
  MixerEndpoint mixer_;
  Duration expected_round_trip_;
  Duration eviction_delay_{};  // From `attach_time_` until an emission can arrive.
  AttachmentId attachment_id_{};
  ClockId clock_id_{};
  std::optional<SecureChannel> channel_;
  uint32_t message_count_ = 0;              // Of `control_`.
  uint32_t urgent_message_count_ = 0;       // `message_count_` after the latest that is no report.
  uint32_t block_message_count_ = 0;        // `message_count_` after the latest new block.
  std::vector<PlayerId> block_difference_;  // See BlockDifferenceUpdate. Ascending.
  PoseSender poses_;
  VoiceRepeater voice_;
};

inline bool IsUsableLink(TimePoint now, const MixerLink* link) {
  return link != nullptr && link->IsAttached() && link->IsResponsive(now);
}

// True if `link` has jitter that `other` does not share, so it is not the access link's.
inline bool HasOwnJitter(const MixerLink& link, const MixerLink& other) {
  const JitterDetector& jitter = link.GetJitterDetector();
  const JitterDetector& other_jitter = other.GetJitterDetector();
  return !jitter.IsSteady() && other_jitter.IsSteady() &&
         jitter.GetPeakRoundTrip() >=
             other_jitter.GetPeakRoundTrip() + kClientTiming.min_round_trip_excess;
}

}  // namespace localemix
