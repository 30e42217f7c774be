#pragma once

#include "base/rate_limiter.h"
#include "channels/channel_records.h"
#include "channels/voice_slots.h"

namespace localemix {

// What an attachment of a player with channels keeps about them.
struct ChannelMember {
  struct Channel {
    ChannelMembership membership;
    ChannelRoles roles = 0;  // As the control knows them.
    SiteMask sites = 0;      // See ChannelSites.
    TimePoint start_time{};  // When this attachment learned of the membership.
    std::optional<TimeInterval> unreported_refusals;             // Capture times.
    TimeInterval reported_refusals{kDistantPast, kDistantPast};  // The latest period of them.
  };

  // The channel on which the player hears a frame for `channel_ids`, or null.
  Channel* SelectChannel(const ChannelIds& channel_ids) {
    const auto channel = std::ranges::find_if(channels, [&](const Channel& entry) {
      return std::ranges::count(channel_ids, entry.membership.channel_id) > 0;
    });
    return channel != channels.end() ? &*channel : nullptr;
  }

  SiteMask GetAudienceSites() const {
    SiteMask sites = 0;
    for (const Channel& channel : channels)
      sites |= channel.membership.may_speak ? channel.sites : 0;
    return sites;
  }

  // As a listener.
  VoiceSlots<kMaxChannelVoices> voices;
  std::vector<Channel> channels;  // Stages first.
  bool is_listed = false;         // Its core sends it the deliveries.
  uint32_t fencing_token = 0;     // Under which it last was.
  uint64_t delivery_number = 0;   // Of the last ChannelDeliveries before it was not.
  TimePoint refusal_report_time = kDistantFuture;
  TimePoint offer_time = kDistantFuture;  // Since when a successor has been ready.

  // As a speaker.
  std::array<std::optional<uint32_t>, 8> recent_sequences;  // Indexed by sequence modulo size.
  RateLimiter voice_limiter{kMinChannelFrameInterval, kMaxChannelFrameBurstCount};
  RateLimiter run_limiter{kMinRunInterval, kMaxRunBurstCount};
  TimePoint gap_end = kDistantPast;  // Of the last uplink gap that was published.

  // What `channels` was derived from.
  std::optional<UnixTime> role_version;
  ChannelRoles speaker_roles = 0;
};

}  // namespace localemix
