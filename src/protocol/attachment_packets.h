#pragma once

// The bodies of the packets of an attachment.

#include <optional>

#include "base/serialization.h"
#include "protocol/channel_messages.h"
#include "protocol/clock_sync.h"
#include "protocol/completeness.h"
#include "protocol/media.h"
#include "protocol/overload_level.h"

namespace localemix {

// What a client asks of a mixer. Every role accepts voice.
enum class AttachmentRole : uint8_t {
  kIngress,   // Only forward this player's voice.
  kStandby,   // Also be ready to take over the lease.
  kListener,  // Subscribe, and mix while a lease allows it.
  kClosing,   // Forget the attachment.
  kMaxValue = kClosing,
};

// The expiry of a lease on another mixer, on that mixer's clock.
struct LeaseExpiry {
  NodeId mixer_id{};
  ClockId clock_id{};
  TimePoint not_after = kDistantPast;
  LOCALEMIX_FIELDS(mixer_id, clock_id, not_after)
  bool operator==(const LeaseExpiry&) const = default;
};

inline constexpr size_t kMaxPredecessors = 3;
using LeaseExpiries = BoundedVector<LeaseExpiry, kMaxPredecessors>;

// The right to emit a listener's mix until `not_after`, on the mixer's clock.
struct Grant {
  uint32_t fencing_token = 0;  // Counts from 1 within a login.
  TimePoint not_after{};
  bool is_conditional = false;  // On a release that names this token and attachment.
  // Sent until the first packet under an unconditional token arrives: the client may have played
  // any frame captured up to this time on its own clock.
  std::optional<TimePoint> watermark;
  // The mixer emits only after these expiries. Each is sent until the client knows it has passed.
  LeaseExpiries predecessors;
  LOCALEMIX_FIELDS(fencing_token, not_after, is_conditional, watermark, predecessors)
};

// A piece of the reliable, ordered stream of control messages. See ControlChannel.
struct ControlSegment {
  uint32_t acknowledged_count = 0;  // Messages received from the other end.
  uint32_t first_index = 0;
  ByteView messages;
  LOCALEMIX_FIELDS(acknowledged_count, first_index, messages)
};

struct UplinkVoice {
  uint32_t sequence = 0;
  uint8_t spurt_index = 0;
  Duration age{};  // From the capture of the first sample until the packet's stamp.
  SiteMask destinations = kAllSites;
  ByteView payload;  // Empty in a repeat that is too late to be played.
  // The sequences without a frame before this talk spurt, at most 255. It shows where the previous
  // spurt ended.
  uint8_t pause_length = UINT8_MAX;
  ByteView previous_payload;  // Of the spurt's previous frame, in case it was lost. May be empty.
  float range = kMaxVoiceRange;           // Of both payloads. Uplink::voice_range carries it.
  std::optional<ChannelAddress> address;  // Uplink::voice_address carries it.
  // The destinations of the working second uplinks that have carried the spurt's previous frame.
  SiteMask shortcut_sites = 0;
  LOCALEMIX_FIELDS(sequence, spurt_index, age, destinations, payload, pause_length,
                   previous_payload, shortcut_sites)

  // By how much the address, as an optional field, and the payloads together exceed
  // kMaxVoicePayloadSize.
  size_t GetExcessSize() const {
    if (!address) return 0;
    const size_t size = 2 + GetSerializedSize(*address) + payload.size() + previous_payload.size();
    return size - std::min(size, kMaxVoicePayloadSize);
  }
};

enum class PoseStatus : uint8_t {
  kCurrent,
  kOld,     // The game has not repeated it in time. The player may stand, or the game be paused.
  kAbsent,  // The game has set none since the last teleport. Only the yaw counts.
  kAwaitingTeleport,  // The player has left, by a teleport whose update the client lacks.
  kMaxValue = kAwaitingTeleport,
};

struct Uplink {
  LinkTiming timing;
  AttachmentRole role{};
  // The interval that the mixer may leave between its packets. 0 stands for kKeepaliveInterval.
  uint8_t keepalive_slots = 0;
  // Unless 0, the mixer sends a packet if no further uplink packet arrives within this time.
  uint8_t pose_timeout_slots = 0;
  NodeId lease_holder{};
  uint32_t path_response = 0;   // Echoes Downlink::path_challenge.
  uint32_t teleport_count = 0;  // Teleports in this link's SignedStates. `pose` follows the last.
  Pose pose;                    // At the packet's stamp.
  PoseStatus pose_status{};
  std::optional<Grant> grant;
  std::optional<UplinkVoice> voice;
  ControlSegment control;
  uint32_t block_message_count =
      0;  // Control messages up to the last block, which `voice` follows.
  std::optional<Vector3> ear_offset;  // From `pose.position`. Absent if zero, or without a mix.
  std::optional<float> voice_range;   // Absent for kMaxVoiceRange.
  std::optional<ChannelAddress> voice_address;  // Absent if `voice` is only for proximity.
  LOCALEMIX_FIELDS(timing, role, keepalive_slots, pose_timeout_slots, lease_holder, path_response,
                   teleport_count, pose, pose_status, grant, voice, control, block_message_count)
  LOCALEMIX_OPTIONAL_FIELDS(ear_offset, voice_range, voice_address)
};

// The full contents of a mix, for an audited listener.
struct Manifest {
  uint32_t entry_count = 0;
  uint64_t digest = 0;  // Where `entries` is empty: the sum of DigestManifestEntry over them.
  ByteView entries;     // Consecutive ManifestEntry values. Empty if ManifestParts carry them.
  LOCALEMIX_FIELDS(entry_count, digest, entries)
};

// The body of a kManifest packet. The parts of a manifest are sent before their mix.
struct ManifestPart {
  uint32_t fencing_token = 0;
  uint32_t mix_sequence = 0;
  ByteView entries;
  LOCALEMIX_FIELDS(fencing_token, mix_sequence, entries)
  LOCALEMIX_OPTIONAL_FIELDS()
};

uint64_t DigestManifestEntry(const ManifestEntry& entry);

// What only the lease holder may send: a mix, or in silence a keepalive.
struct Emission {
  uint32_t fencing_token = 0;
  uint32_t mix_sequence = 0;  // Counts mixes and keepalives under one token. Wraps around.
  std::optional<Mix> mix;
  std::optional<Manifest> manifest;
  CompletenessReport completeness;
  LOCALEMIX_FIELDS(fencing_token, mix_sequence, mix, manifest, completeness)
};

struct LoadSignal {
  OverloadLevel level = OverloadLevel::kNormal;
  bool is_full = false;  // It has no capacity for this client as a further listener.
  // The measured wait of datagrams in a standing queue in its sockets, for timeouts. Normally 0.
  Duration receive_queue_delay{};
};

// What a client needs to know of a mixer's state for handovers and failovers. It takes one byte
// unless the mixer is isolated or has a standing receive queue.
struct Readiness {
  static constexpr Readiness Pack(bool is_ready, SiteMask partition_sites, LoadSignal load = {}) {
    const auto delay_ms =
        static_cast<uint64_t>(std::min<Duration>(load.receive_queue_delay, 1s) / 1ms);
    return {uint64_t{is_ready} | uint64_t{ToInteger(load.level)} << kLevelShift |
            uint64_t{load.is_full} << kFullShift | delay_ms << kDelayShift |
            uint64_t{partition_sites} << kSitesShift};
  }
  // Subscribed, so that a mix would be complete.
  bool IsReady() const { return (bits & 1) != 0; }
  // The sites that an isolated mixer reaches, its own included. 0 if it is not isolated.
  SiteMask GetPartitionSites() const { return static_cast<SiteMask>(bits >> kSitesShift); }
  LoadSignal GetLoad() const {
    return {static_cast<OverloadLevel>(GetField(kLevelShift, kFullShift)),
            GetField(kFullShift, kLossShift) != 0,
            static_cast<int64_t>(GetField(kDelayShift, kSitesShift)) * 1ms};
  }

  // Set in one packet for each detected loss. The client notices if that packet is lost too.
  bool HasUplinkLoss() const { return GetField(kLossShift, kStallShift) != 0; }
  void SetUplinkLoss() { bits |= uint64_t{1} << kLossShift; }
  // The mixer's core has just resumed from a stall, which sparse packets would not show.
  bool FollowsStall() const { return GetField(kStallShift, kDelayShift) != 0; }
  void SetStall() { bits |= uint64_t{1} << kStallShift; }

  uint64_t GetField(int start_bit, int end_bit) const {
    return (bits & ((uint64_t{1} << end_bit) - 1)) >> start_bit;
  }

  static constexpr int kLevelShift = 1;
  static constexpr int kFullShift = 4;
  static constexpr int kLossShift = 5;
  static constexpr int kStallShift = 6;
  static constexpr int kDelayShift = 7;
  static constexpr int kSitesShift = 17;
  uint64_t bits = 0;
  LOCALEMIX_FIELDS(bits)
};

struct Downlink {
  LinkTiming timing;  // Stamps strictly increase. A mix's contents were selected at its stamp.
  Epoch epoch{};
  uint32_t path_challenge = 0;  // Nonzero while the client's address is unverified.
  Readiness readiness;
  std::optional<Emission> emission;
  ControlSegment control;
  LOCALEMIX_FIELDS(timing, epoch, path_challenge, readiness, emission, control)
  LOCALEMIX_OPTIONAL_FIELDS()
};
// Bounds the encoded size of a Downlink without its Mix, manifest entries and control messages.
inline constexpr size_t kMaxDownlinkOverhead = 112;

}  // namespace localemix
