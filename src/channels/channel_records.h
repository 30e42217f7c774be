#pragma once

// What mixers, and the threads of one mixer, exchange about channels. Times are on the sender's
// clock.

#include <variant>
#include <vector>

#include "protocol/channel_messages.h"

namespace localemix {

// What a mixer, or one of its attachments, does in a channel.
using ChannelRoles = uint8_t;
inline constexpr ChannelRoles kSubscriberRole = 1;  // It needs the frames.
inline constexpr ChannelRoles kIngressRole = 2;     // It may forward a speaker's frames.
inline constexpr ChannelRoles kSourceRole = 4;      // It may pass on a speaker's runs.
inline constexpr int kChannelRoleCount = 3;

// The rate limit of one speaker. The burst fits two of the largest microphone blocks.
inline constexpr Duration kMinChannelFrameInterval = 15ms;
inline constexpr int kMaxChannelFrameBurstCount = 100;

using MixerIds = std::vector<NodeId>;

// The player whom a frame or a run is from.
struct ChannelSpeaker {
  PlayerId player_id{};
  StreamId stream_id = 0;
  UnixTime issued_at{};  // These three are as in VoiceFrame.
  uint64_t block_list_digest = 0;
  SharedBlockList blocked;
  LOCALEMIX_FIELDS(player_id, stream_id, issued_at, block_list_digest)
};

// A message on PeerChannel::kChannelVoice.
struct ChannelVoice {
  ChannelSpeaker speaker;
  ChannelIds channel_ids;
  uint32_t sequence = 0;
  uint8_t spurt_index = 0;
  TimePoint unqueued_arrival{};  // At this mixer, if it had waited nowhere.
  Duration age{};                // From the capture until then.
  UplinkLead lead;
  BoundedVector<uint8_t, kMaxVoicePayloadSize> payload;
  LOCALEMIX_FIELDS(speaker, channel_ids, sequence, spurt_index, unqueued_arrival, age, lead,
                   payload)
  LOCALEMIX_OPTIONAL_FIELDS()

  TimePoint GetCaptureTime() const { return unqueued_arrival - age; }
};

// To a home of the channel. It replaces the sender's previous one, and no role ends it.
struct ChannelRegistration {
  ChannelId channel_id{};
  ChannelRoles roles = 0;
  LOCALEMIX_FIELDS(channel_id, roles)
};

// From a home, for each registration and whenever these lists change. Both are ascending.
struct ChannelRoster {
  ChannelId channel_id{};
  MixerIds subscribers;  // Empty unless the receiver is an ingress.
  MixerIds sources;      // Empty unless the receiver is a subscriber.
  LOCALEMIX_FIELDS(channel_id, subscribers, sources)
};

// From a source to the subscribers.
struct ChannelRun {
  ChannelSpeaker speaker;
  ChannelIds channel_ids;
  FrameRun frames;
  LOCALEMIX_FIELDS(speaker, channel_ids, frames)
};

// From a home or a source. Every roster and run that it had by `time` precedes it.
struct ChannelWatermark {
  TimePoint time{};
  LOCALEMIX_FIELDS(time)
};

// A message on PeerChannel::kChannelControl is a sequence of these.
using ChannelRecord =
    std::variant<UnknownMessage, ChannelRegistration, ChannelRoster, ChannelRun, ChannelWatermark>;

// From a core to the control.

struct RoleChange {  // Of one attachment.
  ChannelId channel_id{};
  ChannelRoles old_roles = 0;
  ChannelRoles new_roles = 0;
};
struct PublishedVoice {
  ChannelVoice voice;
  SiteMask destinations = kAllSites;
};
using ChannelRequest = std::variant<RoleChange, PublishedVoice, ChannelRun>;

// From the control to every core.

struct ChannelGap {  // Frames of any speaker are or may be missing.
  ChannelId channel_id{};
  TimeInterval captures;
  bool is_refused = false;
};
struct ChannelSites {  // Those with subscribers, for the second uplinks of the channel's speakers.
  ChannelId channel_id{};
  SiteMask sites = 0;
};
struct ChannelDeliveries {
  uint64_t number = 0;  // Counts from 1.
  TimePoint time{};
  std::vector<ChannelVoice> voices;
  std::vector<ChannelRun> runs;
  std::vector<ChannelGap> gaps;
  std::vector<ChannelSites> sites;
};

// A new subscriber, and a listener's new lease holder, repeat the runs and gaps of this long.
inline constexpr Duration kChannelHistoryDuration = 2 * kMaxRunDelay;

}  // namespace localemix
