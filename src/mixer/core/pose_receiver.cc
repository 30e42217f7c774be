#include "mixer/core/pose_receiver.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kMaxTransitTime = 3s;
// A packet's send time can be wrong by half its round trip, of which the speed limit's burst covers
// 1 s. A slower pose would count as recent, and bind the player's other attachments to it.
constexpr Duration kMaxPoseRoundTrip = 2s;

// Returns `pose` unchanged unless `later` is newer and within the speed limit.
VerifiedPose AdvancePose(VerifiedPose pose, TimePoint time, const Pose& later) {
  const Duration elapsed = time - pose.GetEstimatedTime();
  if (GetLength(later.position - pose.pose.position) <= pose.max_speed * ToSeconds(elapsed)) {
    pose.pose.position = later.position;
    pose.time += elapsed;
  }
  return pose;
}

}  // namespace

TimePoint EstimateSendTime(TimePoint arrival, const ClientLink& link, const Uplink& uplink) {
  return std::clamp(link.GetClock().ToLocalTime(uplink.timing.stamp), arrival - kMaxTransitTime,
                    arrival);
}

bool PoseReceiver::ReceivePose(TimePoint arrival, Attachment& attachment, const Uplink& uplink) {
  // With another `teleport_count`, the pose belongs to a teleport other than the client's last.
  if (uplink.teleport_count != attachment.uplink.teleport_count ||
      uplink.timing.stamp <= attachment.uplink.pose_stamp ||
      arrival - uplink.timing.echoed_stamp - uplink.timing.hold_time > kMaxPoseRoundTrip)
    return false;
  attachment.uplink.ear_offset = uplink.ear_offset.value_or(Vector3{});
  UpdatePose(attachment, EstimateSendTime(arrival, attachment.link, uplink), uplink);
  return true;
}

void PoseReceiver::PublishVoice(TimePoint arrival, Attachment& attachment, const Uplink& uplink) {
  if (uplink.timing.stamp < attachment.uplink.min_voice_stamp) return;
  const TimePoint send_time = EstimateSendTime(arrival, attachment.link, uplink);
  const Duration previous_age = uplink.voice->previous_payload.empty() ? 0us : kFrameDuration;
  const Duration age = std::clamp<Duration>(uplink.voice->age, 0s, 1h) + previous_age;
  if (send_time - age < attachment.uplink.min_capture_time) return;
  if (uplink.voice->address) {
    channels_.GetPublisher().PublishVoice(arrival, attachment, send_time, *uplink.voice);
    if (!uplink.voice->address->is_proximity) return;
  }
  if (uplink.pose_status == PoseStatus::kAwaitingTeleport) return;
  if (uplink.teleport_count == attachment.uplink.teleport_count)
    return publisher_.PublishVoice(arrival, attachment, attachment.GetPose(), send_time,
                                   *uplink.voice);
  if (uplink.role == AttachmentRole::kClosing ||
      uplink.teleport_count + 1 != attachment.uplink.teleport_count)
    return;
  // The teleport has overtaken this frame.
  if (const VerifiedPose* pose = attachment.uplink.pose_verifier.FindDeparturePose(arrival)) {
    const VerifiedPose frame_pose = AdvancePose(*pose, send_time, uplink.pose);
    publisher_.PublishVoice(arrival, attachment, frame_pose, send_time, *uplink.voice);
    // The first marker covers only earlier poses.
    publisher_.PublishDeparture(attachment, frame_pose);
  }
}

void PoseReceiver::ApplySignedState(Attachment& attachment, const SignedState& message) {
  const auto state = VerifySignedUpdate(view_.token_keys, clock_.GetUnixTime(), message.bytes);
  if (!state || !IsStateOfToken(*state, attachment.identity)) {
    counters_.dropped_client_packets.CountError(PacketError::kForged);
    return admission_.DismissAttachment(attachment, {DisconnectReason::kInvalidUpdate});
  }
  if (MergeStamp(attachment.uplink.client_teleport, state->teleport)) {
    ++attachment.uplink.teleport_count;
    // Unless this update causes a reset, the departure pose is not that of the client's last
    // frames.
    attachment.uplink.pose_verifier.DiscardDeparturePose();
  }
  if (ApplyState(attachment, *state, nullptr)) propagator_.ReportState(attachment);
}

bool PoseReceiver::ApplyStateRecord(Attachment& attachment, const StateRecord& record) {
  const StateChange change =
      ApplyState(attachment, record.SelectBindingParts(attachment.identity), &record);
  if (!change) return false;
  attachment.admission.checkpoint_time = kDistantPast;
  admission_.RenewCredentials(attachment);
  // No other mixer may know to which token a direct update belongs.
  if (record.is_direct) propagator_.ReportState(attachment);
  return change.has_role;
}

StateChange PoseReceiver::ApplyState(Attachment& attachment, const PlayerState& state,
                                     const StateRecord* record) {
  const StateChange change = MergeState(attachment.state, state);
  attachment.subscription.has_new_lists |= change.has_role;
  if (change.widens_audience) {
    attachment.uplink.min_voice_stamp = attachment.link.GetClock().GetNewestStamp();
    if (record != nullptr && record->is_direct) attachment.uplink.min_capture_time = clock_.now;
  }
  const UnixTime unix_time = clock_.GetUnixTime();
  const Duration state_age = unix_time - attachment.state.position_time;
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  bool is_moved = change.has_teleport;
  if (change.has_teleport) {
    verifier.ResetToState(clock_.now, attachment.state, state_age);
  } else if (change.has_role) {
    verifier.ChangeSpeedLimit(clock_.now, attachment.state, state_age,
                              unix_time - state.role_version.value());
  }
  if (record != nullptr && state.teleport &&
      !attachment.state.teleport.value().Supersedes(*state.teleport))
    is_moved |= verifier.ApplyBound(clock_.now,
                                    record->WidenBound(clock_.now, unix_time, attachment.state));
  // A new attachment has no position to leave.
  const bool has_pose =
      attachment.uplink.pose_stamp != kDistantPast || attachment.role != AttachmentRole::kIngress;
  if (is_moved && has_pose) PublishDeparture(attachment);
  attachment.uplink.pose_verifier = verifier;
  if (is_moved && has_pose) {
    FinishTeleport(attachment);
  } else if (change && has_pose) {
    propagator_.PropagatePose(attachment);
  }
  return change;
}

void PoseReceiver::PublishDeparture(Attachment& attachment) {
  // A second marker would confirm the old position for the time in between.
  if (!attachment.uplink.is_awaiting_teleport) publisher_.PublishDeparture(attachment);
}

void PoseReceiver::UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink) {
  const PoseStatus status =
      attachment.HasClientTeleport() ? uplink.pose_status : PoseStatus::kAbsent;
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  const bool is_awaiting_arrival =
      !verifier.HasGamePose() &&
      attachment.state.teleport.value().version > attachment.identity.issued_at;
  const CompactDelay uncertainty = ToCompactDelay(attachment.link.GetClock().GetUncertainty());
  auto result = verifier.UpdatePose(time, uplink.pose, status, uncertainty);
  if (result.is_clamped && is_awaiting_arrival) {
    // The player stays at the destination and keeps its allowance, so a legal pose is reached no
    // later than by moving toward this one.
    verifier = attachment.uplink.pose_verifier;
    verifier.UpdatePose(time, uplink.pose, PoseStatus::kAbsent, uncertainty);
    result.is_discontinuous = false;
  }
  // The margins of stale positions and of subscriptions assume the speed limit.
  if (result.is_discontinuous || status == PoseStatus::kAwaitingTeleport)
    PublishDeparture(attachment);
  attachment.uplink.is_awaiting_teleport = status == PoseStatus::kAwaitingTeleport;
  attachment.uplink.pose_verifier = verifier;
  if (result.is_discontinuous) FinishTeleport(attachment);
  const bool has_arrived = is_awaiting_arrival && verifier.HasGamePose();
  if (has_arrived) attachment.state.teleport->is_direct = false;  // The game knows of it.
  if ((verifier.HasGamePose() || attachment.state.version > attachment.identity.issued_at) &&
      (result.is_discontinuous || has_arrived || clock_.now >= attachment.uplink.record_time))
    propagator_.ReportState(attachment);
  if (result.is_clamped) {
    ++counters_.clamped_positions;
    if (attachment.emission.is_mixing && attachment.uplink.clamp_limiter.AdmitEvent(clock_.now)) {
      attachment.link.QueueMessage(ClampedPosition{attachment.GetPose().pose.position});
    }
  }
  attachment.uplink.pose_stamp = uplink.timing.stamp;
}

void PoseReceiver::FinishTeleport(Attachment& attachment) {
  leases_.HandleTeleport(attachment);
  propagator_.PropagatePose(attachment);
  attachment.planning.relocate_time = attachment.planning.review_time =
      attachment.planning.report_time = kDistantPast;
}

}  // namespace localemix
