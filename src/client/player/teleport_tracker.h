#pragma once

#include <optional>
#include <vector>

#include "protocol/media.h"
#include "protocol/token.h"

namespace localemix {

// Finds the mixes that one mixer has made for a position from which the player has teleported. The
// mixer cannot tell, because the signed state is still on its way or was lost.
class TeleportTracker {
 public:
  // `message_count` is the number of queued control messages, up to and including `state`.
  void AddState(const PlayerState& state, uint32_t message_count);
  // Call for each uplink packet.
  void AddPacket(TimePoint now, Vector3 position);
  // Whether a mix that left at `send_time`, when the mixer had `acknowledged_count` control
  // messages, is for a position that is over kMaxPositionAge old.
  bool IsMixObsolete(TimePoint send_time, uint32_t acknowledged_count) const;

 private:
  struct Teleport {
    TimePoint time{};
    uint32_t message_count = 0;
  };

  std::vector<Teleport> teleports_;
  std::optional<uint32_t> unsent_message_count_;  // Of a state since the last packet.
  std::optional<InstanceId> instance_;
  float max_speed_ = 0;
  // Since the last state was sent. The game may report a destination before its update.
  bool has_jumped_ = false;
  Vector3 position_;
  std::optional<TimePoint> packet_time_;
};

}  // namespace localemix
