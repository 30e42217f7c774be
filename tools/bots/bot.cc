#include "bots/bot.h"

#include "bots/bot_voice.h"
#include "bots/game_backend.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

// After its leave time, a bot still taps what mixers send it for this long.
constexpr Duration kLingerTime = 5s;
constexpr Duration kSampleInterval = 1s;
constexpr Duration kMaxRepeatAge = 300ms;
// Most datagrams reach the bot's group sooner. A later one only splits a run of emissions.
constexpr Duration kEmissionHoldTime = 50ms;

}  // namespace

Bot::Bot(BotContext& context, BotIndex index, const BotScript& script)
    : context_(context),
      index_(index),
      script_(script),
      city_index_(context.plan.GetCityIndex(*script.player)),
      access_link_{script.player->access_delay, script.player->jitter, script.player->loss_percent},
      schedule_(context.plan.GetConfig().seed, script.player->id),
      link_stall_{.length = script.player->stall,
                  .period = script.player->stall_period,
                  .origin = schedule_.GetClock().ToTraceTime({})},
      microphone_(std::make_unique<BotMicrophone>(schedule_, script.player->capture_block)),
      random_(
          HashInteger(ToInteger(script.player->id) ^ HashInteger(context.plan.GetConfig().seed)) +
          script.session.login),
      downlink_random_(random_()),
      auditor_(context, script.player->id, script.session.login,
               DeriveSessionKey(context, script.player->id, script.session.login)),
      time_(script.start_time),
      local_time_(schedule_.GetClock().ToLocalTime(time_)),
      next_step_time_(time_),
      next_sample_time_(time_ + kSampleInterval) {
  const TracePlayer& player = *script.player;
  const Vector3 position = *FindPosition(player, script.session.join_time);
  const ClientConfig config{
      .token = MintBotToken(context, player, script.session.login, time_, position),
      .started_at = context.credentials.wall_origin + time_,
      .seed = random_(),
      .cipher = context.credentials.cipher};
  client_.emplace(local_time_, config, static_cast<DatagramSink&>(*this),
                  static_cast<ClientObserver&>(*this));
  ScheduleFrame(script.session.join_time);
  ScheduleTeleport(0);
  ScheduleRoleChange(script.session.join_time);
  const auto mute = context.plan.GetMutes().find(player.id);
  if (mute != context.plan.GetMutes().end() && mute->second.start > script.session.join_time &&
      mute->second.end < script.session.leave_time) {
    next_mute_time_ = mute->second.start;
  }
}

BoundedVector<Duration, 2> Bot::TransmitDownlink(const LinkDatagram& sent) {
  BoundedVector<Duration, 2> delays;
  // Manifests are for the tap only.
  if (sent.queue_delay != kNever && PeekPacketType(sent.data) != PacketType::kManifest) {
    delays = context_.GetConditions(sent.time)
                 .GetClientLink(city_index_, access_link_, ToNodeId(sent.source))
                 .DrawDelays(downlink_random_);
  }
  for (Duration& delay : delays)
    delay = link_stall_.GetReleaseTime(sent.time + sent.queue_delay + delay) - sent.time;
  std::optional<Duration> arrival_time;
  if (!delays.empty()) arrival_time = sent.time + *std::min_element(delays.begin(), delays.end());
  auditor_.TapDatagram(sent, arrival_time);
  return delays;
}

void Bot::RunStep(Duration time, const LinkDatagram* arrival) {
  time_ = time;
  local_time_ = schedule_.GetClock().ToLocalTime(time);
  const Duration end_time = script_.session.leave_time + kLingerTime;
  auditor_.FlushEmissions(time < end_time ? time - kEmissionHoldTime : kNever);
  const Duration disconnect_time = script_.is_replaced ? end_time : script_.session.leave_time;
  if (time < disconnect_time) {
    RunClient(arrival);
    next_step_time_ = std::min(next_step_time_, disconnect_time);
    return;
  }
  if (client_) {
    client_->Disconnect(local_time_);
    client_->Poll(local_time_);
    client_.reset();
    context_.traffic.uplink_peaks.MergeFrom(uplink_monitor_.ComputePeaks());
    RecordOpenFrame();
  }
  next_step_time_ = time < end_time ? end_time : kNever;
}

void Bot::EndRun() {
  has_run_ended_ = true;
  if (client_) client_->Disconnect(local_time_);
  context_.traffic.uplink_peaks.MergeFrom(uplink_monitor_.ComputePeaks());
  RecordOpenFrame();
  auditor_.FlushEmissions(kNever);
}

NodeId Bot::GetMixerId() const { return HasLeft() ? kNoNode : client_->GetStatus().mixer_id; }

void Bot::RunClient(const LinkDatagram* arrival) {
  UpdatePose();
  if (time_ >= next_mute_time_) ToggleMute();
  if (time_ >= next_role_time_) {
    const TraceRole& role = FindChange(script_.player->roles, time_);
    LOCALEMIX_CHECK(
        client_->ApplySignedState(local_time_, SignRole(context_, *script_.player, role)));
    ScheduleRoleChange(time_);
  }
  if (arrival != nullptr) {
    if (join_state_ != JoinState::kAdmitted && auditor_.HasSeenOverloadRefusal() &&
        PeekPacketType(arrival->data) == PacketType::kHelloReply)
      TapRefusal(arrival->data);
    const bool was_joining = join_state_ == JoinState::kJoining;
    client_->ReceiveDatagram(local_time_, ToVirtualAddress(arrival->source), arrival->data);
    if (was_joining && join_state_ == JoinState::kRefused &&
        PeekPacketType(arrival->data) == PacketType::kDownlink) {  // It contains a Dismissal.
      context_.checker.AddEvidence(
          JoinRefusal{time_, script_.player->id, ToNodeId(arrival->source)});
    }
  }
  if (open_frame_ && time_ > open_frame_->capture_time + kMaxRepeatAge) RecordOpenFrame();
  while (time_ >= next_frame_time_) SendVoiceFrame();
  const TimePoint poll_time =
      std::clamp(client_->Poll(local_time_), local_time_ + 1us, local_time_ + kSampleInterval);
  if (time_ >= next_sample_time_) SampleStatus();
  next_step_time_ =
      std::min({schedule_.GetClock().ToTraceTime(poll_time), next_frame_time_, next_teleport_time_,
                next_mute_time_, next_role_time_, next_sample_time_});
}

void Bot::UpdatePose() {
  const TracePlayer& player = *script_.player;
  if (time_ >= next_teleport_time_) {
    const Bytes state = SignTeleport(context_, player, player.waypoints[next_teleport_index_],
                                     script_.session.login, ++teleport_id_);
    LOCALEMIX_CHECK(client_->ApplySignedState(local_time_, state));
    ScheduleTeleport(next_teleport_index_ + 1);
  }
  if (HasLeft()) return;
  if (time_ >= segment_.end_time) StartSegment();
  Pose pose = segment_.pose;
  pose.position = pose.position + pose.velocity * ToSeconds(time_ - segment_.start_time);
  // The client refuses only a speed above kMaxSpeedLimit, whose effect the checker reports.
  std::ignore = client_->SetPose(local_time_, pose, teleport_id_);
}

void Bot::StartSegment() {
  const std::vector<Waypoint>& waypoints = script_.player->waypoints;
  const auto next =
      std::partition_point(waypoints.begin(), waypoints.end(),
                           [&](const Waypoint& waypoint) { return waypoint.time <= time_; });
  segment_ = {time_, next == waypoints.end() ? kNever : next->time,
              *FindPose(*script_.player, std::max(time_, script_.session.join_time))};
  if (time_ < script_.session.join_time) segment_.pose.velocity = {};
}

void Bot::ToggleMute() {
  const MuteInterval& mute = context_.plan.GetMutes().at(script_.player->id);
  const bool is_start = next_mute_time_ == mute.start;
  next_mute_time_ = is_start ? mute.end : kNever;
  if (!mute.is_block) {
    LOCALEMIX_CHECK(client_->SetSpeakerVolume(mute.target_id, is_start ? 0 : 1));
  } else if (is_start) {
    LOCALEMIX_CHECK(client_->BlockPlayer(mute.target_id));
  } else {
    client_->UnblockPlayer(mute.target_id);
  }
}

void Bot::ScheduleRoleChange(Duration after_time) {
  const std::vector<TraceRole>& roles = script_.player->roles;
  const auto next = std::ranges::upper_bound(roles, after_time, {}, &TraceRole::time);
  const bool is_in_session = next != roles.end() && next->time < script_.session.leave_time;
  next_role_time_ = is_in_session ? next->time : kNever;
}

float Bot::SetVoiceTargets(Duration capture_time) {
  if (script_.player->targets.empty()) return kMaxVoiceRange;
  const TraceTargets& targets = FindChange(script_.player->targets, capture_time);
  ChannelIds channel_ids;
  for (const uint64_t id : targets.channel_ids) channel_ids.push_back(ChannelId{id});
  LOCALEMIX_CHECK(client_->SetVoiceTargets(targets.range > 0, channel_ids));
  return targets.range > 0 ? std::min(targets.range, kMaxVoiceRange) : kMaxVoiceRange;
}

void Bot::TapRefusal(ByteView hello_reply) {
  const PlayerId player_id = script_.player->id;
  const auto reply =
      OpenHelloReply(DeriveSessionKey(context_, player_id, script_.session.login), hello_reply);
  if (!reply || reply->refusal != DisconnectReason::kOverloaded) return;
  refusal_ = {time_, player_id, reply->mixer_id};
  RecordRefusal();
}

// A join counts as refused only once the client reports it, and not while it follows a referral.
void Bot::RecordRefusal() {
  if (join_state_ == JoinState::kRefused && refusal_)
    context_.checker.AddEvidence(*std::exchange(refusal_, std::nullopt));
}

void Bot::SendVoiceFrame() {
  const PlayerId player_id = script_.player->id;
  const Duration capture_time = schedule_.GetCaptureTime(next_sequence_);
  const BotVoiceFrame frame(context_.plan.GetSetup(), player_id, next_sequence_);
  const float range = SetVoiceTargets(capture_time);

  RecordOpenFrame();
  last_frame_time_ = time_;
  is_sending_frame_ = true;
  const int copy_count = client_->SendVoiceFrame(local_time_, microphone_->TakeFrame(),
                                                 next_sequence_, frame.GetPayload(), range);
  is_sending_frame_ = false;
  open_frame_ = {capture_time, player_id, next_sequence_, static_cast<uint8_t>(copy_count)};
  if (dropped_copies_.empty()) RecordOpenFrame();
  ScheduleFrame(schedule_.GetCaptureTime(next_sequence_ + 1));
}

// A copy counts as dropped only if its repeats are dropped too.
void Bot::TrackCopy(EndpointId mixer, ByteView datagram, bool is_dropped) {
  if (is_sending_frame_ && is_dropped) dropped_copies_.push_back(mixer);
  if (open_frame_ && !is_dropped && auditor_.CarriesFrame(datagram, open_frame_->sequence)) {
    std::erase(dropped_copies_, mixer);
  }
}

ClientPacketKind Bot::ClassifyUplink(EndpointId mixer, const PacketHeader& header) const {
  using enum ClientPacketKind;
  if (header.type != PacketType::kUplink)
    return (ToInteger(header.connection_id) & kProbeConnectionBit) != 0 ? kProbe : kHandshake;
  const bool is_to_holder = ToNodeId(mixer) == auditor_.GetHolderId();
  if (is_sending_frame_) return is_to_holder ? kVoice : kSecondaryVoice;
  if (time_ < last_frame_time_ + kSlotDuration) return kVoiceRepeat;
  return is_to_holder ? kPoseAndGrant : kSecondaryPose;
}

void Bot::RecordOpenFrame() {
  if (!open_frame_) return;
  open_frame_->dropped_copy_count = dropped_copies_.size();
  context_.checker.AddEvidence(*std::exchange(open_frame_, std::nullopt));
  dropped_copies_.clear();
}

void Bot::SampleStatus() {
  next_sample_time_ += kSampleInterval;
  if (HasLeft()) return;
  const ClientStatus status = client_->GetStatus();
  context_.checker.AddEvidence(OwnerSample{time_, script_.player->id, status.is_on_owner});
}

void Bot::OnFailover(NodeId failed_mixer_id) {
  if (!HasLeft())
    context_.checker.AddEvidence(FailoverGrant{time_, script_.player->id, failed_mixer_id});
}

void Bot::ScheduleFrame(Duration earliest_capture_time) {
  const std::vector<TalkSpurt>& spurts = script_.player->talk_spurts;
  auto spurt = std::partition_point(spurts.begin(), spurts.end(), [&](const TalkSpurt& candidate) {
    return candidate.end <= earliest_capture_time;
  });
  for (; spurt != spurts.end(); ++spurt) {
    next_sequence_ = schedule_.FindFirstSequence(std::max(spurt->start, earliest_capture_time));
    if (schedule_.GetCaptureTime(next_sequence_) < spurt->end) break;
  }
  next_frame_time_ = microphone_->PrepareFrame(next_sequence_);
  if (spurt == spurts.end() || next_frame_time_ >= script_.session.leave_time) {
    next_frame_time_ = kNever;
  }
}

void Bot::ScheduleTeleport(size_t first_waypoint_index) {
  const std::vector<Waypoint>& waypoints = script_.player->waypoints;
  next_teleport_time_ = kNever;
  for (size_t index = first_waypoint_index; index < waypoints.size(); ++index) {
    const Waypoint& waypoint = waypoints[index];
    if (waypoint.time >= script_.session.leave_time || waypoint.time > next_teleport_time_) return;
    if (waypoint.kind != MoveKind::kTeleport || waypoint.time <= script_.session.join_time)
      continue;
    // Of several teleports at one time, the last one holds.
    next_teleport_index_ = index;
    next_teleport_time_ = waypoint.time;
  }
}

void Bot::SendBefore(const Address& destination, ByteView datagram, TimePoint /*deadline*/) {
  if (has_run_ended_) return;
  const EndpointId mixer = FromVirtualAddress(destination);
  if (!context_.plan.IsServer(mixer)) return;
  const PacketHeader header = PeekPacketHeader(datagram).value_or(PacketHeader{});
  if (header.type == PacketType::kHello) context_.connections[header.connection_id] = index_;
  context_.traffic.CountUplink(time_, ClassifyUplink(mixer, header));
  uplink_monitor_.AddDatagram(time_, header.connection_id, datagram.size());
  const Link link =
      context_.GetConditions(time_).GetClientLink(city_index_, access_link_, ToNodeId(mixer));
  const auto delays = link.DrawDelays(random_);
  for (const Duration delay : delays) {
    // The jitter precedes the stall, so that held packets leave in order.
    const Duration arrival_time =
        link_stall_.GetReleaseTime(time_ + delay - link.delay) + link.delay;
    context_.uplinks.ForwardDatagram({arrival_time, context_.endpoint, mixer, datagram});
  }
  TrackCopy(mixer, datagram, delays.empty());
  if (delays.empty()) context_.checker.AddEvidence(DroppedUplink{time_, script_.player->id});
}

void Bot::PlayMix(const ScheduledMix& mix) {
  if (HasLeft()) return;
  const TimePoint play_time = playout_.PlaceMix(local_time_, mix);
  auditor_.RecordPlayout(schedule_.GetClock().ToTraceTime(play_time), mix);
}

void Bot::OnStateChange(ConnectionState state, DisconnectReason reason) {
  if (state == ConnectionState::kConnected) join_state_ = JoinState::kAdmitted;
  if (join_state_ == JoinState::kJoining && reason == DisconnectReason::kOverloaded) {
    join_state_ = JoinState::kRefused;
    RecordRefusal();
  }
}

// A cheer causes millions of kOverBudget notices a second, and the checker reads only those of a
// checked listener.
bool Bot::NeedsAllCrowdSpeakers() const {
  return auditor_.IsChecked() || context_.plan.GetConfig().writes_spools;
}

void Bot::OnNotice(const Notice& notice) {
  if (notice.reason == NoticeReason::kOverBudget && !NeedsAllCrowdSpeakers()) return;
  const auto [start, end] = ToNoticeInterval(notice.start, notice.end);
  if (start <= end)
    context_.checker.AddEvidence(ReceivedNotice{time_, script_.player->id, start, end, notice});
}

void Bot::PlayChannelFrame(const ScheduledChannelFrame& frame) {
  if (HasLeft()) return;
  context_.checker.AddEvidence(PlayedChannelFrame{
      schedule_.GetClock().ToTraceTime(frame.play_time) + thresholds::kLookAhead / 2,
      script_.player->id, frame.speaker_id,
      context_.capture_times.GetCaptureTime(frame.speaker_id, frame.sequence)});
}

void Bot::OnChannelNotice(const ChannelNotice& notice) {
  const Interval times = ToNoticeInterval(notice.start, notice.end);
  if (times.start > times.end) return;
  context_.checker.AddEvidence(
      ReceivedChannelNotice{time_, script_.player->id, ToInteger(notice.channel_id), times,
                            notice.reason == ChannelNoticeReason::kChannelFull});
}

Interval Bot::ToNoticeInterval(TimePoint start, TimePoint end) const {
  const DriftingClock& clock = schedule_.GetClock();
  // A client reports its pending losses as it disconnects. They excuse nothing for the next login.
  return {clock.ToTraceTime(start),
          std::min(clock.ToTraceTime(end), HasLeft() ? script_.session.leave_time : kNever)};
}

}  // namespace localemix
