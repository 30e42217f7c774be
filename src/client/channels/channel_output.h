#pragma once

// What a client tells its observer about channels.

#include "base/ids.h"
#include "base/time.h"
#include "protocol/channel_membership.h"

namespace localemix {

// 20 ms of one speaker, as that player has encoded them. A speaker's play times strictly increase.
// Inside a spurt, a frame normally starts where the previous one ends. It starts later after a loss
// or when the buffer grows, and up to half a frame earlier when the buffer shrinks.
struct ScheduledChannelFrame {
  TimePoint play_time{};     // Of the decoder's first output sample. Never in the past.
  TimePoint capture_time{};  // An estimate on the local clock.
  ChannelId channel_id{};
  PlayerId speaker_id{};
  uint32_t sequence = 0;
  NodeId mixer_id{};
  uint32_t fencing_token = 0;
  bool starts_spurt = false;
  float volume = 1;  // The listener's setting for this speaker. Above 0.
  ByteView payload;  // Valid during the call.
};

enum class ChannelNoticeReason : uint8_t { kIncomplete, kChannelFull };

// Frames of a channel are or may be missing. It names no speaker.
struct ChannelNotice {
  ChannelNoticeReason reason{};
  ChannelId channel_id{};
  TimePoint start{};  // An inclusive interval of capture times, on the local clock.
  TimePoint end{};
};

}  // namespace localemix
