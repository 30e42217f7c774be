#include "client/player/teleport_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/speed_limit.h"

namespace localemix {
namespace {

// A game's poses can be this far apart, and then move the player in one step.
constexpr Duration kMaxGameTick = 250ms;
// Outlasts the lease of a mixer that receives nothing, and the flight of its last mix.
constexpr Duration kTeleportMemory = 5s;

}  // namespace

void TeleportTracker::AddState(const PlayerState& state, uint32_t message_count) {
  has_jumped_ |= instance_ && instance_ != state.instance;
  instance_ = state.instance;
  max_speed_ = state.max_speed;
  unsent_message_count_ = message_count;
}

void TeleportTracker::AddPacket(TimePoint now, Vector3 position) {
  has_jumped_ |=
      packet_time_ && GetLength(position - position_) >
                          ComputeAllowedDistance(max_speed_, now - *packet_time_ + kMaxGameTick);
  position_ = position;
  packet_time_ = now;
  const std::optional<uint32_t> message_count = std::exchange(unsent_message_count_, std::nullopt);
  if (message_count && std::exchange(has_jumped_, false))
    teleports_.push_back({now, *message_count});
  std::erase_if(teleports_,
                [&](const Teleport& teleport) { return now > teleport.time + kTeleportMemory; });
}

bool TeleportTracker::IsMixObsolete(TimePoint send_time, uint32_t acknowledged_count) const {
  return std::ranges::any_of(teleports_, [&](const Teleport& teleport) {
    return send_time > teleport.time + kMaxPositionAge &&
           SubtractSequences(teleport.message_count, acknowledged_count) > 0;
  });
}

}  // namespace localemix
