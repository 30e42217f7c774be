#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace localemix {

enum class ChannelId : uint64_t {};  // Picked by the backend. Never 0.

inline constexpr size_t kMaxChannelMemberships = 8;

// The backend's permission to hear a channel. See docs/channels.md.
struct ChannelMembership {
  ChannelId channel_id{};
  bool may_speak = false;
  bool is_stage = false;  // Its voices displace those of this player's other channels.
  LOCALEMIX_FIELDS(channel_id, may_speak, is_stage)
  bool operator==(const ChannelMembership&) const = default;
};

using ChannelMemberships = std::vector<ChannelMembership>;

Result<> ValidateMemberships(std::span<const ChannelMembership> memberships);
// `field_name` is for the error message.
Result<> ValidateChannelIds(const char* field_name, std::span<const ChannelId> channel_ids);

}  // namespace localemix
