#pragma once

#include <optional>

#include "client/player/signed_parts.h"
#include "protocol/attachment_packets.h"

namespace localemix {

enum class PoseVerdict : uint8_t {
  kAccepted,
  kObsolete,     // It is tagged with an earlier teleport.
  kLacksUpdate,  // It is tagged with a later one, or untagged after one that the game has not
                 // applied.
};

// The signed state and the pose that a client presents to its mixers. The pose always belongs to
// the teleport of that state.
class LocalPlayer {
 public:
  explicit LocalPlayer(ByteView signed_state);

  PoseVerdict SetPose(TimePoint now, const Pose& pose, std::optional<uint32_t> teleport_id);
  void SetEarOffset(Vector3 offset) { ear_offset_ = offset; }
  // From the game. `update` is the content of `signed_state`.
  void ApplyUpdate(ByteView signed_state, const PlayerState& update);
  // From a mixer.
  void ApplyCheckpoint(ByteView signed_state);

  const PlayerState& GetState() const { return parts_.GetState(); }
  // See SignedParts::ListSignedStates.
  const std::vector<Bytes>& ListSignedStates() const { return parts_.ListSignedStates(); }
  const Bytes& GetSignedState() const { return ListSignedStates().front(); }
  // The game has reported a later teleport. Meanwhile the player neither hears nor is heard.
  bool IsAwaitingTeleport() const { return early_pose_.has_value(); }
  bool IsInaudible() const { return IsAwaitingTeleport() || GetState().is_muted; }

  // Counts the teleports, except full updates that restate the position in order to change the
  // role.
  uint32_t GetDepartureCount() const { return departure_count_; }

  const Pose& GetPose() const { return pose_; }
  PoseStatus GetPoseStatus(TimePoint now) const;
  Pose ExtrapolatePose(TimePoint now) const;
  // Zero while the role allows none, which saves its bytes. The mixer shortens any other.
  Vector3 GetEarOffset() const {
    return GetState().voice.max_ear_offset > 0 ? ear_offset_ : Vector3{};
  }

 private:
  struct EarlyPose {
    TimePoint time{};
    Pose pose;
    uint32_t teleport_id = 0;
  };

  TeleportStamp GetTeleport() const { return GetState().teleport.value_or(TeleportStamp{}); }
  void AcceptPose(TimePoint time, const Pose& pose);
  void CountDeparture(InstanceId previous_instance);
  // Moves the player to the position of its state, or to the game's pose for that teleport.
  void FollowTeleport();

  SignedParts parts_;
  Pose pose_;
  Vector3 ear_offset_;
  std::optional<TimePoint> pose_time_;  // Absent while `pose_` is not the game's.
  bool is_pose_tagged_ = false;
  // False from a direct teleport until the game applies it.
  bool accepts_untagged_poses_ = true;
  std::optional<EarlyPose> early_pose_;
  uint32_t departure_count_ = 0;
  bool has_jumped_ = false;  // Since the last teleport. An untagged pose may precede its update.
};

}  // namespace localemix
