#include "client/link/mixer_link.h"

#include <algorithm>
#include <bit>
#include <iterator>

#include "client/client_timing.h"

namespace localemix {
namespace {

// Metres per second. A faster player moves over 20 m between two keepalives.
constexpr float kMinFrameRatePoseSpeed = 500;

// A new link exchanges packets quickly until it has sent this many, for an accurate offset.
constexpr uint64_t kMinClockSampleCount = 6;
constexpr std::array<uint8_t, kMaxEvictionAddresses * sizeof(Address)> kPadding{};
constexpr size_t kMaxPaddedStateSize = 928;  // The rest of a Hello fits a datagram with it.

// How a link repeats what it cannot afford to lose.
struct RedundancyConfig {
  Duration control_resend_timeout = 2 * kKeepaliveInterval;
  // A longer backlog, such as a block list, is not repeated while its first copy is in flight.
  size_t max_eager_backlog = 128;
  size_t max_block_repeat_backlog =
      16;  // With a longer one, the next packets do not repeat a block.
  // Until a teleport arrives, the mixer uses the old position.
  Duration state_resend_timeout = kFrameDuration;
  Duration state_resend_period = 500ms;
  // For this long after a loss, each voice packet is sent twice. The repeat follows so closely that
  // it adds at most one slot of delay.
  Duration loss_memory = 30s;
  Duration repeat_delay = 500us;
  float heavy_loss_rate = 0.02F;  // From this rate on, it is sent three times.
  // The last frame of a spurt is repeated before the first of the next spurt can replace it.
  Duration spurt_end_repeat_delay = 2 * kFrameDuration - 5ms;
  // Listeners have then received the first frames on the remaining routes, and wait for the others.
  Duration copy_pause = 500ms;
};
constexpr RedundancyConfig kRedundancy;

}  // namespace

MixerLink::MixerLink(TimePoint now, ClientSession& session, const MixerEndpoint& mixer,
                     Duration expected_round_trip)
    : session_(session),
      connection_id_(ConnectionId{session.random() & ~kProbeConnectionBit}),
      unanswered_time_(now),
      role_time_(now),
      mixer_(mixer),
      expected_round_trip_(expected_round_trip) {}

Duration MixerLink::GetRoundTrip() const {
  if (!clock_.IsSynchronized()) return expected_round_trip_ + session_.access.GetJitterBound();
  // The backlog may grow until the answer.
  return clock_.GetRoundTrip() + 2 * GetLoad().receive_queue_delay + GetJitterBound();
}

std::pair<int, SiteMask> MixerLink::GetPartitionRank() const {
  const SiteMask sites = IsIsolated() ? readiness_.GetPartitionSites() : kAllSites;
  return {std::popcount(sites), sites};
}

TimePoint MixerLink::PredictFirstEmission(TimePoint now) const {
  return std::max(now + GetRoundTrip(), attach_time_ + eviction_delay_);
}

Duration MixerLink::GetUnreadyTime(TimePoint now) const {
  if (role_ != AttachmentRole::kListener || IsReady()) return 0us;
  return now - std::max(role_time_ + GetRoundTrip(), isolation_time_);
}

Duration MixerLink::GetOverdueTime(TimePoint now) const {
  // GetRoundTrip takes 400 ms to follow a slower route.
  const Duration round_trip =
      std::max(GetRoundTrip(), std::min(clock_.GetLatestRoundTrip(), kMaxLeaseDuration));
  // Under congestion, only the next regular pose replaces a lost one.
  const Duration allowance =
      std::max(GetIntervalAllowance().timeout,
               session_.scheduler.HasFullBudget(now) ? 0us : GetIntervalAllowance().lease);
  return now - unanswered_time_ - round_trip - kClientTiming.max_reply_delay - allowance;
}

bool MixerLink::IsResponsive(TimePoint now) const {
  return GetOverdueTime(now) <
         2 * kClientTiming.max_reply_delay + session_.access.GetLossAllowance();
}

void MixerLink::SetRole(TimePoint now, AttachmentRole role) {
  if (role == role_) return;
  role_ = role;
  idle_end_ = kDistantPast;
  allowance_limits_.reset();
  has_emitted_ = false;
  role_time_ = now;
  has_urgent_change_ |= IsAttached();
}

void MixerLink::SetPolling(TimePoint now, bool is_polled) {
  if (is_polled) idle_end_ = kDistantPast;
  polling_start_ = is_polled ? std::min(polling_start_, now) : kDistantFuture;
}

LinkIntervals MixerLink::ChooseIntervals(TimePoint now) const {
  if (role_ != AttachmentRole::kListener) {
    const bool forwards_voice = now < voice_time_ + kMaxFrameWait && !IsPolled() &&
                                clock_.IsSettled(now) && control_.GetBacklogSize() == 0;
    return {.keepalive =
                forwards_voice ? kClientTiming.ingress_reply_interval : kKeepaliveInterval};
  }
  const float speed = GetLength(session_.player.GetPose().velocity);
  // The flight window and the reports of lost speech need frequent answers.
  if (now < voice_time_ + kClientTiming.min_silence_time && !IsThrottled()) return {};
  // Neither a queue nor a slow mixer may cause further packets.
  if (IsThrottled() || session_.scheduler.HasConfirmedCongestion(now)) {
    const AllowanceLimits limits = allowance_limits_.value_or(AllowanceLimits{});
    return ChooseHolderIntervals(
        {.round_trip = session_.GetRouteRoundTrip(mixer_.site).GetFloor(),
         .allowances = {std::max(limits.timeout, kClientTiming.congested_allowance),
                        std::max(limits.lease,
                                 kClientTiming.congested_allowance - kKeepaliveInterval)},
         .speed = speed,
         .is_hearing = now < mix_time_ + kMaxKeepaliveInterval});
  }
  if (!allowance_limits_ || now < state_time_ + kRedundancy.state_resend_period ||
      session_.access.GetRouteLossRate() >= kClientTiming.max_relaxed_loss_rate)
    return {};
  // The round trip then includes a wait, which further packets would lengthen.
  if (late_time_ > 0us || session_.scheduler.HasStandingQueue(now)) {
    if (session_.access.GetLossRate() >= kClientTiming.max_relaxed_loss_rate) return {};
    return {intervals_.GetIntervals().pose,
            IsHearing() ? kKeepaliveInterval : intervals_.GetIntervals().keepalive};
  }
  const Duration jitter_bound = GetJitterBound();
  const Duration round_trip = std::max(clock_.GetRoundTrip() + clock_.GetJitter(),
                                       clock_.GetLatestRoundTrip() - jitter_bound);
  const Duration stall = jitter_bound + mix_lag_ + kFrameDuration;
  return ChooseHolderIntervals({round_trip, stall, *allowance_limits_, speed, IsHearing()});
}

void MixerLink::UpdateIntervals(TimePoint now) {
  intervals_.SetIntervals(std::max(now, send_time_ + 1us), ChooseIntervals(now), GetRoundTrip());
}

Duration MixerLink::GetPoseInterval(TimePoint now) const {
  if (role_ != AttachmentRole::kListener) return kKeepaliveInterval;
  Duration interval = intervals_.GetIntervals().pose;
  // A queue drains only by what its senders stay below their normal rate.
  if (session_.scheduler.HasStandingQueue(send_time_))
    return std::max(interval, kClientTiming.congested_pose_interval);
  if (IsThrottled() && !needs_pose_ && interval > kKeepaliveInterval)
    return poses_.HasDeviated(now, session_.player, IsHearing()) ? kKeepaliveInterval : interval;
  if (kMaxPositionAge - (clock_.GetRoundTrip() + GetJitterBound()) / 2 <
      kClientTiming.max_packet_interval)
    return kClientTiming.distant_pose_interval;
  // The first frame of a companion's spurt is mixed only if a reported position is in its range.
  if (GetLength(session_.player.GetPose().velocity) > kMinFrameRatePoseSpeed) return kFrameDuration;
  if (interval == kKeepaliveInterval) return interval;
  if (needs_pose_) return kClientTiming.distant_pose_interval;
  // If the client's address has changed, only its next packet shows the mixer the new one.
  if (const Duration timeout = mix_time_ + kKeepaliveInterval + kSlotDuration - send_time_;
      timeout > 0us && timeout < interval && session_.scheduler.HasFullBudget(now))
    interval = std::max(timeout, kKeepaliveInterval);
  const bool is_urgent = (!allowance_limits_ && !session_.scheduler.HasConfirmedCongestion(now)) ||
                         poses_.HasDeviated(now, session_.player, IsHearing());
  return is_urgent ? kKeepaliveInterval : interval;
}

bool MixerLink::IsPoseNeeded(TimePoint arrival, const Downlink& downlink, bool was_hearing) {
  if (role_ != AttachmentRole::kListener || intervals_.GetIntervals().pose == kKeepaliveInterval)
    return false;
  // A grant on the previous stamp would expire before the next keepalive has renewed it.
  // After the last mix, the next pose asks for fewer keepalives.
  if (downlink.emission && !downlink.emission->mix &&
      (was_hearing || GetIntervalAllowance().keepalive > 0us))
    return true;
  const bool is_lost = clock_.GetNewestEcho() < send_time_ &&
                       arrival > send_time_ + clock_.GetRoundTrip() + clock_.GetJitter() +
                                     kPoseTimeoutMargin - kSlotDuration;
  return is_lost && !needs_pose_ && !IsThrottled() && session_.scheduler.HasFullBudget(arrival) &&
         pose_retry_limiter_.AdmitEvent(arrival);
}

void MixerLink::QueueMessage(const ClientMessage& message) {
  if (!IsAttached()) return;
  idle_end_ = kDistantPast;
  ++message_count_;
  if (!std::holds_alternative<ClientReport>(message)) urgent_message_count_ = message_count_;
  if (const auto* signed_state = std::get_if<SignedState>(&message)) {
    state_time_ = send_time_;
    if (poses_.AddState(signed_state->bytes, message_count_)) {
      block_message_count_ = message_count_;
      voice_ = {};  // It was spoken to other listeners.
    }
  }
  if (const auto* change = std::get_if<BlockChange>(&message)) {
    if (change->is_blocked) {
      block_message_count_ = message_count_;
    } else {
      voice_ = {};  // It was spoken during the block.
    }
  }
  control_.QueueMessage(message);
}

void MixerLink::QueuePastBlocks(std::span<const PlayerId> blocked) {
  const std::vector<PlayerId> previous = std::exchange(block_difference_, {});
  std::ranges::set_symmetric_difference(blocked, session_.preferences.GetBlockedPlayers(),
                                        std::back_inserter(block_difference_));
  std::vector<PlayerId> changed;
  std::ranges::set_symmetric_difference(previous, block_difference_, std::back_inserter(changed));
  BlockDifferenceUpdate update;
  for (const PlayerId player_id : changed) {
    update.players.push_back(player_id);
    if (update.players.full() || player_id == changed.back())
      QueueMessage(std::exchange(update, {}));
  }
}

Duration MixerLink::GetRetryInterval() const {
  return std::clamp<Duration>(GetOverdueTime(send_time_), 0us,
                              is_essential_ && IsAttached() && role_ == AttachmentRole::kListener
                                  ? kClientTiming.max_holder_retry_interval
                                  : kClientTiming.max_retry_interval);
}

bool MixerLink::IsIdle() const {
  return role_ != AttachmentRole::kListener && !is_essential_ && !IsPolled() &&
         unanswered_time_ == kDistantFuture && sent_count_ >= kMinClockSampleCount &&
         !has_urgent_change_ && !needs_extra_sample_ && repeat_count_ == 0 &&
         state_time_ != send_time_ && send_time_ >= voice_time_ + kMaxFrameWait &&
         message_count_ - control_.GetBacklogSize() >= urgent_message_count_;
}

DuePacket MixerLink::GetNextPacket(TimePoint now) const {
  if (now < idle_end_) return {idle_end_, PacketClass::kEssential};
  DuePacket next{kDistantFuture};
  // Of two that are due together, the earlier call takes less of the budget.
  const auto consider = [&](TimePoint due_time, PacketClass packet_class) {
    if (due_time >= next.time) return;
    const TimePoint time =
        std::max({now, due_time, session_.scheduler.GetAdmissionTime(packet_class)});
    if (time < next.time) next = {time, packet_class};
  };
  const TimePoint retry_time = send_time_ + GetRetryInterval();
  if (!IsAttached()) {
    const Duration interval = IsPolled() && role_ != AttachmentRole::kListener
                                  ? kKeepaliveInterval
                                  : kClientTiming.hello_interval;
    consider(has_urgent_change_ ? send_time_ : std::max(send_time_ + interval, retry_time),
             PacketClass::kRecovery);
    return next;
  }
  const TimePoint regular_time = std::max(send_time_ + GetPoseInterval(now), retry_time);
  if (is_essential_) {
    consider(std::min(regular_time, spurt_end_time_), PacketClass::kEssential);
    if (has_urgent_change_ && !session_.scheduler.HasStandingQueue(now))
      consider(send_time_ + kClientTiming.distant_pose_interval, PacketClass::kEssential);
  } else {
    consider(send_time_ + kIdleLinkInterval, PacketClass::kEssential);
    // An idle link speeds up while an answer is overdue, to tell one loss from a failure.
    const bool needs_answer = IsPolled() || sent_count_ < kMinClockSampleCount;
    consider(needs_answer ? regular_time : std::max(regular_time, now - GetOverdueTime(now)),
             PacketClass::kSearch);
  }
  // In a queue, the regular packet of an essential link is soon enough.
  if (has_urgent_change_ && !(is_essential_ && session_.scheduler.HasStandingQueue(now)))
    consider(send_time_, PacketClass::kRecovery);
  // Until a teleport arrives, the mixer confirms the old position to distant listeners.
  if (state_time_ == send_time_) consider(send_time_, PacketClass::kRecovery);
  if (IsOverloaded()) return next;
  // The mixer confirms the position for frames that still wait, but only while packets arrive.
  if (needs_extra_sample_ || send_time_ < voice_time_ + kMaxFrameWait - kKeepaliveInterval) {
    const TimePoint time = std::max(send_time_ + kKeepaliveInterval, retry_time);
    consider(
        std::min(is_essential_ && session_.scheduler.HasStandingQueue(now) ? regular_time : time,
                 spurt_end_time_),
        PacketClass::kOptional);
  }
  if (message_count_ - control_.GetBacklogSize() < urgent_message_count_)
    consider(std::max(control_.GetSendTime(), retry_time), PacketClass::kOptional);
  if (repeat_count_ > 0) consider(send_time_ + kRedundancy.repeat_delay, PacketClass::kRepeat);
  return next;
}

bool MixerLink::AdmitVoice(TimePoint now, PacketClass packet_class) {
  const bool is_copy = packet_class != PacketClass::kEssential;
  // A copy to a listener's link may be the only one that arrives.
  if (is_copy && role_ != AttachmentRole::kListener && now < copy_resume_time_) return false;
  if (session_.scheduler.AdmitsPacket(now, packet_class)) return true;
  copy_resume_time_ = now + kRedundancy.copy_pause;
  return false;
}

void MixerLink::QueueVoice(TimePoint now, const UplinkVoice& voice) {
  voice_.SetFrame(std::max(now, send_time_ + 1us), voice);
  has_new_voice_ = true;
  voice_time_ = now;
}

int MixerLink::ChooseRepeatCount(TimePoint now) const {
  // In congestion, loss is no reason to send more.
  if (now >= session_.loss_time + kRedundancy.loss_memory || IsLoaded() ||
      !session_.scheduler.HasFullBudget(now))
    return 0;
  return session_.access.GetLossRate() < kRedundancy.heavy_loss_rate ? 1 : 2;
}

void MixerLink::SendPacket(TimePoint now, PacketClass packet_class, Uplink uplink) {
  idle_end_ = kDistantPast;
  has_urgent_change_ = needs_extra_sample_ = needs_pose_ = false;
  send_time_ = std::max(now, send_time_ + 1us);
  unanswered_time_ = std::min(unanswered_time_, send_time_);
  if (!IsAttached()) {
    AttachRequest request{session_.player.GetSignedState(), session_.is_joining,
                          now >= session_.announcement_time,
                          (session_.referring_sites & ToSiteMask(mixer_.site)) != 0};
    request.client_age = std::min(now - session_.start_time, kMaxEvictionDelay);
    request.has_spare_time =
        request.client_age + 2 * expected_round_trip_ <= kClientTiming.max_referred_attach_time;
    request.is_failing_over = session_.is_failing_over;
    request.preferred_suite = session_.cipher.GetPreferredSuite();
    // Only a distant client's join would wait for the first downlink packet.
    if (session_.is_joining && GetRoundTrip() > kDistantRoundTrip) {
      request.padding = ByteView(kPadding).first(
          std::min(kPadding.size(), kMaxPaddedStateSize - request.signed_state.size()));
    }
    session_.SendHello(now, packet_class, mixer_.address, connection_id_,
                       request.is_failing_over ? HelloKind::kFailover : HelloKind::kAttach,
                       request);
    return;
  }
  ++sent_count_;
  uplink.timing = clock_.MakeTiming(send_time_);
  uplink.role = role_;
  const LinkIntervals& intervals = intervals_.GetIntervals();
  if (intervals.keepalive > kKeepaliveInterval)
    uplink.keepalive_slots = intervals.keepalive / kSlotDuration;
  if (intervals.pose > kKeepaliveInterval && !IsThrottled() &&
      session_.scheduler.HasFullBudget(now)) {
    uplink.pose_timeout_slots =
        (intervals.pose + clock_.GetJitter() + kPoseTimeoutMargin) / kSlotDuration;
  }
  uplink.voice = voice_.GetFrame(send_time_, clock_.GetNewestEcho());
  if (uplink.voice && uplink.voice->range < kMaxVoiceRange)
    uplink.voice_range = uplink.voice->range;
  if (uplink.voice) uplink.voice_address = uplink.voice->address;
  // On further links, the previous frame would take the window that their own frames need.
  if (uplink.voice &&
      (packet_class != PacketClass::kEssential || !session_.scheduler.AdmitsRedundantPayload(now)))
    uplink.voice->previous_payload = {};
  const bool has_new_voice = std::exchange(has_new_voice_, false);
  repeat_count_ = has_new_voice ? ChooseRepeatCount(now) : std::max(repeat_count_ - 1, 0);
  if (has_new_voice && role_ == AttachmentRole::kListener) {
    spurt_end_time_ = now + kRedundancy.spurt_end_repeat_delay;
  } else {
    spurt_end_time_ = kDistantFuture;
  }
  uplink.path_response = path_response_;
  poses_.FillUplink(now, session_.player, uplink);
  const bool has_new_state = now < state_time_ + kRedundancy.state_resend_period;
  Duration resend_timeout =
      has_new_state ? kRedundancy.state_resend_timeout : kRedundancy.control_resend_timeout;
  if (control_.GetBacklogSize() > kRedundancy.max_eager_backlog) resend_timeout += GetRoundTrip();
  const bool has_new_block = message_count_ - control_.GetBacklogSize() < block_message_count_;
  if (has_new_block && uplink.voice) uplink.voice->previous_payload = {};
  uplink.block_message_count = has_new_block ? block_message_count_ : 0;
  const bool repeats_block =
      has_new_block && control_.GetBacklogSize() <= kRedundancy.max_block_repeat_backlog;
  ControlBuffer control_storage;
  const MutableByteView control_buffer =
      MutableByteView(control_storage)
          .subspan((uplink.grant ? GetSerializedSize(uplink.grant->predecessors) : 0) +
                   (uplink.voice ? uplink.voice->GetExcessSize() : 0));
  // A mixer drops a frame that overtakes its signed state or a block, and a grant is void until the
  // preferences have arrived. So the next packets repeat those.
  uplink.control = has_new_state || repeats_block || (uplink.grant && !HasReceivedDownlink())
                       ? control_.MakeRedundantSegment(now, resend_timeout, control_buffer)
                       : control_.MakeSegment(now, resend_timeout, control_buffer);

  DatagramBuffer body;
  DatagramBuffer datagram;
  session_.scheduler.SendPacket(
      now, packet_class, mixer_.address,
      channel_->SealPacket(PacketType::kUplink, SerializeTo(uplink, body).value(), datagram));
}

void MixerLink::SendClosingPackets(TimePoint now) {
  // A holder that misses the leave reports an uplink gap until the attachment expires.
  const int repeat_count = role_ == AttachmentRole::kListener ? 2 : 0;
  SetRole(now, AttachmentRole::kClosing);
  for (int index = 0; index <= repeat_count; ++index) SendPacket(now, PacketClass::kEssential, {});
}

void MixerLink::CompleteHandshake(TimePoint arrival, const HelloReply& reply) {
  session_.evidence.AddAnswer(arrival, reply.client_time, GetOverdueTime(arrival) > 0us);
  attachment_id_ = *reply.attachment_id;
  clock_id_ = reply.clock_id;
  mixer_.id = reply.mixer_id;
  mixer_.site = reply.site;
  readiness_ = Readiness::Pack(false, reply.partition_sites);
  attach_time_ = arrival;
  if (IsPolled()) polling_start_ = arrival;
  eviction_delay_ = std::clamp(reply.eviction_delay, 0us, kMaxEvictionDelay);
  channel_.emplace(session_.cipher, Endpoint::kClient, session_.token.session_key, connection_id_,
                   attachment_id_,
                   NegotiateSuite(reply.suite, session_.cipher.GetPreferredSuite()));
  ReceiveHelloTiming(arrival, reply);
  unanswered_time_ = kDistantFuture;
  has_urgent_change_ = true;
  for (const Address& address : reply.eviction_addresses)
    session_.eviction_probes.AddMixer(arrival, address);
  if (!reply.has_eviction_requests)
    session_.RecordAnnouncement(arrival, !reply.eviction_addresses.empty());

  const Duration route_round_trip = session_.GetRouteRoundTrip(reply.site).GetFloor();
  if (clock_.GetRoundTrip() - route_round_trip > kFrameDuration) {
    clock_.AssumeRoute(route_round_trip);
    QueueMessage(RouteReport{route_round_trip});
  }
  // The state may have changed since the Hello that the mixer accepted.
  for (const Bytes& bytes : session_.player.ListSignedStates()) QueueMessage(SignedState{bytes});
  state_time_ = kDistantPast;  // That is rare, and fast resends would multiply a burst of joins.
  for (const SpeakerVolume& volume : session_.preferences.GetVolumes()) QueueMessage(volume);
  for (const PlayerId player_id : session_.preferences.GetBlockedPlayers()) {
    QueueMessage(BlockChange{player_id, true});
  }
  QueueMessage(PreferencesComplete{});
  block_message_count_ = 0;  // The mixer publishes no frame before that message.
}

void MixerLink::ReceiveHelloTiming(TimePoint arrival, const HelloReply& reply) {
  if (reply.attachment_id == attachment_id_ && reply.stamp > clock_.GetNewestStamp())
    clock_.ReceiveTiming(arrival, {reply.stamp, reply.client_time, reply.hold_time});
}

bool MixerLink::ReceiveDownlink(TimePoint arrival, ByteView datagram, DatagramBuffer& buffer,
                                Downlink& downlink) {
  if (!IsAttached()) return false;
  PrefetchState();
  const auto body = channel_->OpenPacket(datagram, buffer);
  if (!body || !Deserialize(*body, downlink)) {
    session_.dropped_packets.CountError(body ? PacketError::kMalformed : body.error());
    return false;
  }
  const uint64_t packet_number = PeekPacketHeader(datagram)->packet_number;
  // On a lossy link, a late answer is no sign of a stall that all mixers share.
  const bool was_overdue =
      GetOverdueTime(arrival) >
      std::max<Duration>(session_.access.GetLossAllowance() - kKeepaliveInterval, 0us);
  MeasureSendInterval(packet_number, downlink);
  if (downlink.timing.echoed_stamp > clock_.GetNewestEcho() &&
      downlink.timing.hold_time >
          kClientTiming.max_packet_interval + GetIntervalAllowance().keepalive)
    stall_time_ = arrival;
  const bool was_hearing = IsHearing();
  has_emitted_ |= downlink.emission.has_value();
  if (downlink.emission && packet_number >= next_packet_number_)
    mix_time_ = downlink.emission->mix ? arrival : kDistantPast;
  if (downlink.emission && downlink.emission->mix)
    MeasureMixLag(arrival, downlink.emission->mix->lag);
  // A queue before the mixer drops only uplink packets.
  const bool follows_loss =
      packet_number > next_packet_number_ || downlink.readiness.HasUplinkLoss();
  if (downlink.readiness.HasUplinkLoss() && !IsOverloaded()) session_.loss_time = arrival;
  CountLoss(arrival, packet_number, downlink.readiness.FollowsStall());
  session_.RecordAnnouncement(arrival, true);
  if (downlink.timing.stamp > clock_.GetNewestStamp()) readiness_ = downlink.readiness;
  if (IsIsolated()) isolation_time_ = arrival;
  clock_.ReceiveTiming(arrival, downlink.timing);
  jitter_.AddSample(arrival, clock_.GetLatestRoundTrip());
  intervals_.ObserveEcho(clock_.GetNewestEcho());
  // MixReceiver skips a mix that has waited too long, and reports it.
  if (downlink.emission && downlink.emission->mix &&
      poses_.IsMixObsolete(clock_.ToLocalTime(downlink.timing.stamp),
                           downlink.control.acknowledged_count))
    downlink.emission->mix->max_wait = kUnreachable;
  needs_extra_sample_ = clock_.IsLatestSampleSlow() && !IsLoaded() &&
                        session_.scheduler.HasFullBudget(arrival) &&
                        extra_sample_limiter_.AdmitEvent(arrival);
  session_.evidence.AddAnswer(arrival, clock_.GetNewestEcho(), was_overdue);
  session_.ObserveAnswer(
      {arrival, mixer_.site, clock_.GetNewestEcho(), clock_.GetLatestRoundTrip(), follows_loss});
  if (role_ == AttachmentRole::kListener) {
    session_.access.AddRoundTripExcess(arrival,
                                       clock_.GetLatestRoundTrip() - clock_.GetRoundTrip());
  }
  if (clock_.GetNewestEcho() >= unanswered_time_) {
    session_.sink.ConfirmDelivery();
    // With more packets in flight, the next one left within a keepalive interval of the echoed one.
    unanswered_time_ = clock_.GetNewestEcho() >= send_time_ ? kDistantFuture
                       : IsPolled() ? std::clamp(clock_.GetNewestEcho() + kKeepaliveInterval,
                                                 std::min(polling_start_, send_time_), send_time_)
                                    : send_time_;
  }
  if (downlink.path_challenge != 0 && downlink.path_challenge != path_response_) {
    path_response_ = downlink.path_challenge;
    has_urgent_change_ = true;
  }
  needs_pose_ |= IsPoseNeeded(arrival, downlink, was_hearing);
  has_urgent_change_ |= role_ != AttachmentRole::kListener && !downlink.control.messages.empty();
  idle_end_ = IsIdle() ? send_time_ + kIdleLinkInterval : kDistantPast;
  return true;
}

bool MixerLink::IsFailing() const {
  // A degraded holder hands its listeners over, which loses no audio.
  const OverloadLevel failing_level =
      role_ == AttachmentRole::kListener ? OverloadLevel::kFailing : OverloadLevel::kDegraded;
  return GetLoad().level >= failing_level || late_time_ > kMaxPositionAge;
}

void MixerLink::MeasureSendInterval(uint64_t packet_number, const Downlink& downlink) {
  if (packet_number != next_packet_number_ || !HasReceivedDownlink()) return;
  // The stamps of consecutive packets show the mixer's timing, whatever the network does.
  const Duration interval = downlink.timing.stamp - clock_.GetNewestStamp();
  const bool is_late =
      role_ == AttachmentRole::kListener && clock_.GetNewestEcho() >= role_time_ &&
      interval > kClientTiming.max_packet_interval +
                     (downlink.readiness.FollowsStall() ? 0us : GetIntervalAllowance().keepalive);
  // So it takes three late packets, however long a single pause is.
  const Duration step = std::clamp(interval, 0us, kClientTiming.failure_timeout);
  late_time_ =
      std::clamp<Duration>(late_time_ + (is_late ? step : -step), 0us, 2 * kMaxPositionAge);
}

void MixerLink::MeasureMixLag(TimePoint arrival, Duration lag) {
  if (lag < mix_lag_ && arrival < mix_lag_time_ + kStallMemory) return;
  mix_lag_ = std::clamp<Duration>(lag, 0us, kMaxPositionAge / 2);
  mix_lag_time_ = arrival;
}

void MixerLink::CountLoss(TimePoint arrival, uint64_t packet_number, bool follows_stall) {
  const auto skipped_count = static_cast<int64_t>(packet_number - next_packet_number_);
  next_packet_number_ = std::max(next_packet_number_, packet_number + 1);
  clock_.CountPacket(skipped_count + 1);
  // A longer gap is an outage or a slow mixer, which repeats would only make worse.
  if (skipped_count <= 1 && !IsOverloaded() && !follows_stall)
    downlink_gaps_.AddPacket(arrival, packet_number, skipped_count + 1);
  if (downlink_gaps_.TakeLossBefore(arrival - GetJitterBound() - kFrameDuration))
    session_.loss_time = arrival;
  if (!session_.scheduler.HasFullBudget(arrival)) session_.loss_time = kDistantPast;
  if (session_.scheduler.HasConfirmedCongestion(arrival)) session_.access.ResetRouteLossRate();
  // A late mixer withholds packets, which says nothing about the route either.
  if (role_ == AttachmentRole::kListener)
    session_.access.AddPacket(skipped_count,
                              follows_stall || !session_.scheduler.HasFullBudget(arrival));
}

}  // namespace localemix
