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
  if (GetLength(later.position - pose.pose.position) <=
      pose.max_speed * ToSeconds(time - pose.time)) {
    pose.pose.position = later.position;
    pose.time = time;
  }
  return pose;
}

}  // namespace

TimePoint EstimateSendTime(TimePoint arrival, const ClientLink& link, const Uplink& uplink) {
  return std::clamp(link.GetClock().ToLocalTime(uplink.timing.stamp), arrival - kMaxTransitTime,
                    arrival);
}

bool PoseReceiver::ReceivePose(TimePoint arrival, Attachment& attachment, const Uplink& uplink) {
  // With another `state_count`, the pose belongs to a signed state other than the current one.
  if (uplink.state_count != attachment.uplink.state_count ||
      uplink.timing.stamp <= attachment.uplink.pose_stamp ||
      arrival - uplink.timing.echoed_stamp - uplink.timing.hold_time > kMaxPoseRoundTrip)
    return false;
  UpdatePose(attachment, EstimateSendTime(arrival, attachment.link, uplink), uplink);
  return true;
}

void PoseReceiver::PublishVoice(TimePoint arrival, Attachment& attachment, const Uplink& uplink) {
  const TimePoint send_time = EstimateSendTime(arrival, attachment.link, uplink);
  if (uplink.state_count == attachment.uplink.state_count)
    return publisher_.PublishVoice(arrival, attachment, attachment.GetPose(), send_time,
                                   *uplink.voice);
  if (uplink.role == AttachmentRole::kClosing ||
      static_cast<uint8_t>(uplink.state_count + 1) != attachment.uplink.state_count)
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
  ++attachment.uplink.state_count;
  const auto state = VerifyPlayerState(view_.token_keys, clock_.GetUnixTime(), message.bytes);
  if (!state || state->player_id != attachment.identity.player_id) {
    counters_.dropped_client_packets.CountError(PacketError::kForged);
    return admission_.DismissAttachment(attachment, {DisconnectReason::kInvalidUpdate});
  }
  if (state->version >= attachment.state.version) attachment.uplink.is_state_unconfirmed = false;
  if (state->version <= attachment.state.version) return;
  publisher_.PublishDeparture(attachment);
  attachment.SetState(clock_.now, clock_.GetUnixTime(), *state);
  FinishTeleport(attachment);
  propagator_.ReportState(attachment);
}

bool PoseReceiver::ApplyStateRecord(Attachment& attachment, const StateRecord& record) {
  if (!record.AppliesTo(attachment.identity, attachment.state.version)) return false;
  const bool is_newer = record.state.version > attachment.state.version;
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  if (is_newer)
    verifier.ResetToState(clock_.now, record.state,
                          clock_.GetUnixTime() - record.state.position_time);
  const bool is_moved = verifier.ApplyBound(clock_.now, record.bound) || is_newer;
  const bool is_teleport = is_moved && attachment.uplink.pose_stamp != kDistantPast;
  if (is_teleport) publisher_.PublishDeparture(attachment);
  attachment.uplink.pose_verifier = verifier;
  if (record.is_update &&
      (is_newer || (record.progress.is_complete && !verifier.GetProgress().is_complete)))
    attachment.link.QueueMessage(UpdateStatus{record.state.version, record.progress});
  if (record.progress.is_complete) attachment.uplink.pose_verifier.CompleteUpdate();
  if (is_newer) {
    attachment.state = record.state;
    attachment.uplink.is_state_unconfirmed = true;
    attachment.admission.checkpoint_time = kDistantPast;
    admission_.RenewCredentials(attachment);
  }
  if (is_teleport) FinishTeleport(attachment);
  return is_newer;
}

void PoseReceiver::UpdatePose(Attachment& attachment, TimePoint time, const Uplink& uplink) {
  PoseVerifier verifier = attachment.uplink.pose_verifier;
  const bool is_update = attachment.state.version > attachment.identity.issued_at;
  const bool is_awaiting_arrival = !verifier.HasGamePose() && is_update;
  auto result = verifier.UpdatePose(
      time, uplink.pose,
      attachment.uplink.is_state_unconfirmed ? PoseStatus::kAbsent : uplink.pose_status);
  if (result.is_clamped && is_awaiting_arrival) {
    // A client that has reconnected during a loading screen reports the origin of the teleport. The
    // player stays at the destination and keeps its allowance, so a legal pose is reached no later.
    verifier = attachment.uplink.pose_verifier;
    verifier.UpdatePose(time, uplink.pose, PoseStatus::kAbsent);
    result.is_discontinuous = false;
  }
  // The margins of stale positions and of subscriptions assume the speed limit.
  if (result.is_discontinuous) publisher_.PublishDeparture(attachment);
  attachment.uplink.pose_verifier = verifier;
  if (result.is_discontinuous) FinishTeleport(attachment);
  const bool has_arrived = is_awaiting_arrival && verifier.HasGamePose();
  if ((verifier.HasGamePose() || is_update) &&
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
