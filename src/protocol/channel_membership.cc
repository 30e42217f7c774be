#include "protocol/channel_membership.h"

#include <algorithm>
#include <string>

#include "base/ids.h"

namespace localemix {

Result<> ValidateMemberships(std::span<const ChannelMembership> memberships) {
  std::vector<ChannelId> channel_ids;
  for (const ChannelMembership& membership : memberships)
    channel_ids.push_back(membership.channel_id);
  return ValidateChannelIds("channels", channel_ids);
}

Result<> ValidateChannelIds(const char* field_name, std::span<const ChannelId> channel_ids) {
  if (channel_ids.size() > kMaxChannelMemberships) {
    return MakeError(std::string(field_name) + " has " + std::to_string(channel_ids.size()) +
                     " entries: expected at most " + std::to_string(kMaxChannelMemberships));
  }
  for (const ChannelId channel_id : channel_ids) {
    if (channel_id == ChannelId{})
      return MakeError(std::string(field_name) + " has channel_id 0: expected at least 1");
    if (std::ranges::count(channel_ids, channel_id) > 1) {
      return MakeError(std::string(field_name) + " has channel_id " +
                       std::to_string(ToInteger(channel_id)) + " twice: expected it once");
    }
  }
  return {};
}

}  // namespace localemix
