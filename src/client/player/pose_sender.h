#pragma once

#include "client/player/local_player.h"

namespace localemix {

// Writes the player's pose into the packets of one link, and finds the mixes that its mixer has
// made for a position which the player has left. The mixer cannot tell until it has the teleport.
class PoseSender {
 public:
  // `message_count` is the number of queued control messages, up to and including `signed_state`.
  // Returns true if that changes who may hear the player.
  bool AddState(ByteView signed_state, uint32_t message_count);
  void FillUplink(TimePoint now, const LocalPlayer& player, Uplink& uplink);
  // True if the player is audibly off the course of the last pose. The yaw counts if `is_hearing`.
  bool HasDeviated(TimePoint now, const LocalPlayer& player, bool is_hearing) const;
  // For a mix that left at `send_time`, when the mixer had `acknowledged_count` control messages.
  bool IsMixObsolete(TimePoint send_time, uint32_t acknowledged_count) const;

 private:
  struct SentTeleport {
    uint32_t message_count = 0;
    TimePoint send_time{};
    TimePoint position_expiry{};  // Of the position before it.
  };

  Pose pose_;  // In the last packet.
  Vector3 ear_offset_;
  TimePoint pose_time_{};
  PoseStatus pose_status_{};
  PlayerState state_;  // What the queued messages amount to.
  uint32_t teleport_count_ = 0;
  uint32_t departure_count_ = 0;                  // LocalPlayer's, in the last packet.
  std::optional<uint32_t> unsent_message_count_;  // Of a teleport since the last packet.
  std::vector<SentTeleport> teleports_;
  bool is_awaiting_teleport_ = false;  // In the last packet.
};

}  // namespace localemix
