#pragma once

#include "client/player/local_player.h"
#include "client/player/teleport_tracker.h"

namespace localemix {

// Writes the player's pose into the packets of one link.
class PoseSender {
 public:
  // `message_count` is the number of queued control messages, up to and including `signed_state`.
  void AddState(ByteView signed_state, uint32_t message_count) {
    if (const Result<PlayerState> state = ReadPlayerState(signed_state))
      teleports_.AddState(*state, message_count);
    ++state_count_;
  }

  void FillUplink(TimePoint now, const LocalPlayer& player, Uplink& uplink) {
    uplink.state_count = state_count_;
    uplink.pose = player.ExtrapolatePose(now);
    uplink.pose_status = player.GetPoseStatus(now);
    teleports_.AddPacket(now, player.GetPose().position);
  }

  // See TeleportTracker.
  bool IsMixObsolete(TimePoint send_time, uint32_t acknowledged_count) const {
    return teleports_.IsMixObsolete(send_time, acknowledged_count);
  }

 private:
  TeleportTracker teleports_;
  uint8_t state_count_ = 0;
};

}  // namespace localemix
