#pragma once

// What a SpeakerShard publishes. All of it is immutable while a core holds its batch, so every core
// of the mixer reads it without a lock.

#include <span>
#include <vector>

#include "speakers/decoded_frame.h"

namespace localemix {

// Each core has one shard, and is a reader of all shards.
using ShardIndex = uint8_t;
using ShardMask = uint64_t;
using StreamKey = std::pair<PlayerId, StreamId>;

constexpr ShardMask ToShardMask(ShardIndex shard) { return ShardMask{1} << shard; }

// A frame that took longer to arrive is refused. State that detects repeats outlives this.
inline constexpr Duration kMaxFrameAge = 10s;
// After this much silence, a stream's frames are freed.
inline constexpr Duration kFrameHistoryTimeout = 600ms;
// After this much, the stream is forgotten. Most pauses between talk spurts are shorter, so a spurt
// starts with a known delay.
inline constexpr Duration kStreamTimeout = 60s;
static_assert(kStreamTimeout > kMaxFrameAge);

inline constexpr int kBlockFadeFrames = 2;  // As long as a ramp of SpeakerVolumes.

// These convert to and from ManifestEntry::path. The ingress site of an empty path is site 0.
uint32_t EncodePath(std::span<const SiteId> path);
SiteId GetIngressSite(uint32_t path);

// One frame of a speaker, with its position on the mixer's timeline. An attribute of the speaker
// that decides who hears the frame belongs here.
struct FrameContent {
  PlayerId speaker_id{};
  StreamId stream_id = 0;
  uint32_t sequence = 0;
  Slot due_slot = kDistantFutureSlot;  // Until the jitter buffer releases it.
  TimePoint capture_time{};
  VerifiedPose pose;
  uint32_t path = 0;            // As in ManifestEntry.
  uint32_t duplicate_path = 0;  // Of the first copy from another ingress site, or 0.
  Duration steady_delay{};      // From capture to due time, without a margin or a passing stall.
  uint8_t spurt_index = 0;
  uint8_t missing_count = 0;     // The frames of its spurt, directly before it, that were skipped.
  uint8_t block_fade_count = 0;  // The frames, from this one on, that fade to `blocked`.
  bool is_performer = false;
  bool is_joining = false;
  VoiceReach reach;
  const BlockList* blocked = nullptr;
  const BlockList* previous_blocked = nullptr;  // Where that fade starts.
  UnixTime issued_at{};
  ByteView payload;

  // What the speaker's blocks leave of its volume for `listener_id`, at the start of a 5 ms part. A
  // change fades over the first two frames that have it.
  float GetBlockGain(PlayerId listener_id, int part_index) const;
};

// For each ingress site of a speaker, the last time at which no teleport marker from it is overdue.
struct ConfirmedRoutes {
  struct Route {
    SiteId ingress_site{};
    TimePoint expiry_time{};
  };

  std::span<const Route> routes;

  // False if a stall may be delaying a teleport marker on `path`, which is as in ManifestEntry.
  bool IsConfirmed(uint32_t path, TimePoint now) const;
};

// Everything beyond its released frames that says where a speaker is. It replaces all earlier
// evidence, and its confirmations expire, so a reader that misses a batch only uses fewer poses.
struct PoseEvidence {
  ShardIndex shard = 0;
  TimePoint departure_time = kDistantPast;  // The speed limit does not extend an earlier pose.
  // The frames' poses after this time are in order, and each is within the speed limit of the last.
  TimePoint discontinuity_time = kDistantPast;
  Duration route_delay{};                             // See RouteDelay.
  VerifiedPose confirmed_pose{.time = kDistantPast};  // The newest of a confirmation.
  ConfirmedRoutes routes;
  // The newest frame's pose, released or not. If a released pose is about to turn stale, the first
  // fresh poses of the waiting frames precede it.
  std::span<const VerifiedPose> later_poses;
};

// Its payload and the arrays of its evidence follow it in memory.
struct alignas(64) ReleasedFrame {
  // Valid only while SlotBatch::sample_owner is held. Null if no Audience has asked for the
  // samples. A reader then decodes the payload if it must.
  const DecodedFrame* decoded = nullptr;
  // The motion in the spurt's previous frame, extrapolated to the time of this frame's pose.
  Vector3 previous_position;
  Vector3 previous_velocity;
  Duration route_delay{};  // A copy of that in `evidence`, which saves a cache miss.
  FrameContent content;
  SiteDelays best_delays;  // As in VoiceFrame.
  PoseEvidence evidence;

  // Prefetches what a core reads of nearly every frame.
  void PrefetchHeader() const {
    PrefetchBytes(this, offsetof(ReleasedFrame, best_delays) + sizeof(SiteDelays) / 2);
  }
};

// Identifies a stream among those of one shard. It is dense, and reused after kStreamTimeout.
using SpeakerIndex = uint32_t;

// The frames that one shard has released in one step, by due slot. No update is older than the
// evidence of its speaker's frames.
struct SlotBatch {
  // A core that has no listener near `position` reads nothing else of the frame.
  struct Entry {
    const ReleasedFrame* frame = nullptr;
    SpeakerIndex speaker_index = 0;
    InstanceId instance{};
    Vector3 position;
  };
  // Evidence that has changed between two releases of a speaker.
  struct Update {
    const PoseEvidence* evidence = nullptr;
    SpeakerIndex speaker_index = 0;
    StreamId stream_id = 0;
  };
  // A copy of a released frame has arrived from another ingress site.
  struct Duplicate {
    SpeakerIndex speaker_index = 0;
    StreamId stream_id = 0;
    uint32_t sequence = 0;
    uint32_t path = 0;
  };

  ShardIndex shard = 0;
  std::vector<Entry> entries;
  std::vector<Update> updates;
  std::vector<Duplicate> duplicates;
  // Never null. Consecutive batches share these two, and change both at once. A core keeps the
  // frames for longer than their samples, which are five times as large.
  std::shared_ptr<const void> frame_owner;  // Also owns the updates.
  std::shared_ptr<const void> sample_owner;
};

using SharedBatch = std::shared_ptr<const SlotBatch>;

}  // namespace localemix
