#pragma once

// What a source tells a subscriber about the frames that it has published.

#include <vector>

#include "protocol/clock_sync.h"
#include "protocol/media.h"
#include "routing/grid.h"

namespace localemix {

// Subscription changes and watermarks leave in batches, this far apart.
inline constexpr Duration kWatermarkInterval = 250ms;
// A speaker whose newest packet was sent longer ago has an uplink gap. It exceeds the access delay
// and jitter of a satellite link.
inline constexpr Duration kUplinkTimeout = 500ms;
// From a capture until the source has logged the frame or an uplink gap. The addend covers the
// frame's own duration and the interval at which a mixer checks its attachments.
inline constexpr Duration kMaxLogDelay = kUplinkTimeout + 5 * kFrameDuration;

// Consecutive frames of one stream, all spoken in one cell.
struct PublishedRun {
  PlayerId speaker_id{};
  StreamId stream_id = 0;
  uint32_t first_sequence = 0;
  // 0 stands for an interruption of the speaker's uplink, in which any frame may be lost.
  uint8_t frame_count = 0;
  InstanceId instance{};
  Vector3 position;       // Of the first frame that the source has received.
  TimeInterval captures;  // Contains the capture time of each frame.
  float radius = 0;       // Bounds the speaker's distance from `position` at each frame, in metres.
  // These two are as in VoiceFrame. `blocked` is also null if the list has not arrived.
  uint64_t block_list_digest = 0;
  SharedBlockList blocked;
  std::optional<VoiceReach> reach;  // Absent if it is the default.
  LOCALEMIX_FIELDS(speaker_id, stream_id, first_sequence, frame_count, instance, position, captures,
                   radius, block_list_digest, reach)
};

// A speaker at `pose` may have captured frames in `captures` that have not arrived.
struct UplinkGap {
  VerifiedPose pose;
  TimeInterval captures;
  PlayerId speaker_id{};
  SharedBlockList blocked;
  VoiceReach reach;
};

// With its predecessors, lists each run of the last kEvidenceTimeout that lies in the receiver's
// subscription. The echoed stamp is the version of that subscription, because stamps and
// subscription changes share one ordered channel. Times are on the sender's clock.
struct WatermarkRecord {
  LinkTiming timing;
  std::vector<PublishedRun> runs;
  LOCALEMIX_FIELDS(timing, runs)
};

// A WatermarkRecord on the receiver's clock.
struct Watermark {
  NodeId source{};
  TimePoint send_time{};          // A lower bound.
  TimePoint subscription_time{};  // The source had applied all changes up to this time.
  std::vector<PublishedRun> runs;

  // With its predecessors, it lists each frame that was captured by this time. Until
  // `subscription_time`, the source knew every cell that a listener had in reach.
  TimePoint GetSettledTime() const { return std::min(send_time - kMaxLogDelay, subscription_time); }
};

}  // namespace localemix
