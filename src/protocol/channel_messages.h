#pragma once

// What a client and its mixers exchange about channels. See docs/channels.md.

#include "base/random.h"
#include "base/serialization.h"
#include "protocol/channel_membership.h"
#include "protocol/clock_sync.h"
#include "protocol/media.h"
#include "protocol/notice.h"

namespace localemix {

inline constexpr size_t kMaxChannelVoices = 4;  // Of one listener, in all of its channels.
// A speaker describes its frames in runs, each of which spans at most this many sequences.
inline constexpr uint32_t kMaxRunLength = 25;
inline constexpr Duration kMaxRunDuration = kMaxRunLength * kFrameDuration;
// The rate limit of one link for SpokenRuns.
inline constexpr Duration kMinRunInterval = 100ms;
inline constexpr int kMaxRunBurstCount = 48;
// After a failure, the runs of speech from this long before it may have been lost.
inline constexpr Duration kMaxRunDelay = 3 * kMaxRunDuration;

using ChannelIds = BoundedVector<ChannelId, kMaxChannelMemberships>;

// The targets of an uplink frame that is not only for proximity.
struct ChannelAddress {
  ChannelIds channel_ids;
  bool is_proximity = false;
  uint8_t spurt_index = 0;  // The number of directly preceding frames to the same channels.
  LOCALEMIX_FIELDS(channel_ids, is_proximity, spurt_index)
};

struct ChannelFrame {
  ChannelId channel_id{};
  PlayerId speaker_id{};
  StreamId stream_id = 0;
  uint32_t sequence = 0;
  uint8_t spurt_index = 0;
  Duration age{};   // From the capture of the first sample until the packet's stamp.
  Duration wait{};  // The part of `age` that the frame has spent in queues.
  UplinkLead lead;  // Beyond an arrival without any `wait`.
  ByteView payload;
  LOCALEMIX_FIELDS(channel_id, speaker_id, stream_id, sequence, spurt_index, age, wait, lead,
                   payload)
};

// The body of a kChannelFrame packet. Only the lease holder sends it.
struct ChannelPacket {
  uint32_t fencing_token = 0;
  TimePoint stamp{};  // The mixer's clock.
  BoundedVector<ChannelFrame, kMaxChannelVoices> frames;
  LOCALEMIX_FIELDS(fencing_token, stamp, frames)
  LOCALEMIX_OPTIONAL_FIELDS()
};

// Some frames of one speaker.
struct FrameRun {
  uint32_t first_sequence = 0;
  // Bit `i` stands for the frame `first_sequence + i`. 0 stands for unknown frames.
  uint32_t frame_mask = 0;
  TimeInterval captures;  // Of the first and the last frame, on the sender's clock.
  Duration time_error{};  // Of `captures`, from the clock offsets on their route.
  LOCALEMIX_FIELDS(first_sequence, frame_mask, captures, time_error)

  // From the remote clock of `clock` to the local one.
  void ConvertTimes(const ClockSync& clock) {
    const TimeInterval start = clock.ToLocalInterval({captures.start, captures.start});
    captures = {clock.ToLocalTime(captures.start), clock.ToLocalTime(captures.end)};
    time_error += std::max(captures.start - start.start, start.end - captures.start);
  }
};

// The frames that a client has addressed to channels, whether or not they have left it.
struct SpokenRun {
  ChannelIds channel_ids;
  FrameRun frames;
  LOCALEMIX_FIELDS(channel_ids, frames)
};

// Tells a listener which frames it should have played.
struct ChannelEvidence {
  ChannelId channel_id{};
  uint32_t voice_tag = 0;  // See ComputeVoiceTag.
  FrameRun frames;
  bool is_refused = false;  // The frames, which are unknown, have exceeded a limit of voices.
  LOCALEMIX_FIELDS(channel_id, voice_tag, frames, is_refused)
};

// Names a speaker only to a listener that has received one of its frames.
inline uint32_t ComputeVoiceTag(PlayerId speaker_id, StreamId stream_id) {
  return static_cast<uint32_t>(HashInteger(HashInteger(ToInteger(speaker_id)) + stream_id));
}

}  // namespace localemix
