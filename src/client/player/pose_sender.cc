#include "client/player/pose_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

// Outlasts the lease of a mixer that receives nothing, and the flight of its last mix.
constexpr Duration kTeleportRetention = 5s;
constexpr float kMaxPositionError = 0.2F;  // Metres.
constexpr float kMaxYawError = 0.02F;      // Radians: about the least audible angle.

}  // namespace

bool PoseSender::AddState(ByteView signed_state, uint32_t message_count) {
  const Result<PlayerState> update = ReadSignedUpdate(signed_state);
  if (!update) return false;
  const PlayerState previous = state_;
  const StateChange change = MergeState(state_, *update);
  if (change.has_teleport) {
    ++teleport_count_;
    if (previous.teleport) unsent_message_count_ = message_count;
  }
  return change.has_teleport || state_.is_muted != previous.is_muted ||
         state_.blocked != previous.blocked || state_.voice.speak_mask != previous.voice.speak_mask;
}

void PoseSender::FillUplink(TimePoint now, const LocalPlayer& player, Uplink& uplink) {
  uplink.teleport_count = teleport_count_;
  uplink.pose = pose_ = player.ExtrapolatePose(now);
  uplink.pose_status = pose_status_ = player.GetPoseStatus(now);
  pose_time_ = now;
  ear_offset_ = player.GetEarOffset();
  if (ear_offset_ != Vector3{} && uplink.role == AttachmentRole::kListener)
    uplink.ear_offset = ear_offset_;
  const bool has_departed =
      std::exchange(departure_count_, player.GetDepartureCount()) != player.GetDepartureCount();
  if (const auto message_count = std::exchange(unsent_message_count_, std::nullopt);
      message_count && has_departed)
    teleports_.push_back(
        {*message_count, now, is_awaiting_teleport_ ? kDistantPast : now + kMaxPositionAge});
  is_awaiting_teleport_ = player.IsAwaitingTeleport();
  std::erase_if(teleports_, [&](const SentTeleport& teleport) {
    return now > teleport.send_time + kTeleportRetention;
  });
}

bool PoseSender::HasDeviated(TimePoint now, const LocalPlayer& player, bool is_hearing) const {
  const Pose pose = player.ExtrapolatePose(now);
  const Vector3 expected = pose_.position + pose_.velocity * ToSeconds(now - pose_time_);
  return GetLength(pose.position - expected) > kMaxPositionError ||
         (is_hearing && std::abs(pose.yaw - pose_.yaw) > kMaxYawError) ||
         (is_hearing && GetLength(player.GetEarOffset() - ear_offset_) > kMaxPositionError) ||
         std::max(player.GetPoseStatus(now), PoseStatus::kOld) !=
             std::max(pose_status_, PoseStatus::kOld);
}

bool PoseSender::IsMixObsolete(TimePoint send_time, uint32_t acknowledged_count) const {
  return is_awaiting_teleport_ ||
         std::ranges::any_of(teleports_, [&](const SentTeleport& teleport) {
           return send_time > teleport.position_expiry &&
                  SubtractSequences(teleport.message_count, acknowledged_count) > 0;
         });
}

}  // namespace localemix
