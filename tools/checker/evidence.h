#pragma once

// What a load test observes on the wire and at its clients. Every time is on the trace's clock,
// and is negative while placement settles.

#include <optional>
#include <string>
#include <vector>

#include "checker/interval.h"
#include "protocol/media.h"
#include "protocol/notice.h"
#include "workload/fault.h"

namespace localemix {

// A voice frame that a bot sent. `sequence` counts 20 ms periods through all of an ID's logins.
struct CapturedFrame {
  Duration capture_time{};
  PlayerId speaker_id{};
  uint32_t sequence = 0;
  uint8_t copy_count = 1;  // 0 if the client had no mixer to send it to.
  uint8_t dropped_copy_count = 0;
  LOCALEMIX_FIELDS(capture_time, speaker_id, sequence, copy_count, dropped_copy_count)
};

// Any uplink packet that injected loss dropped, with or without voice. It delays the pose.
struct DroppedUplink {
  Duration send_time{};
  PlayerId player_id{};
  LOCALEMIX_FIELDS(send_time, player_id)
};

// A mix or keepalive as it left the mixer, before injected delay and loss.
struct SentEmission {
  Duration send_time{};
  PlayerId listener_id{};
  NodeId mixer_id{};
  uint32_t login = 1;
  uint32_t fencing_token = 0;
  uint32_t mix_sequence = 0;
  std::optional<Duration> mix_time;      // Absent for a keepalive. Unique per listener.
  std::optional<Duration> arrival_time;  // At the client. Absent if it was dropped.
  LOCALEMIX_FIELDS(send_time, listener_id, mixer_id, login, fencing_token, mix_sequence, mix_time,
                   arrival_time)
};

struct MixedFrame {
  ManifestEntry entry;
  Duration capture_time{};
  LOCALEMIX_FIELDS(entry, capture_time)
};

// A mix that a client scheduled. `frames` and `payload` are read only for a checked listener.
struct PlayedMix {
  Duration play_time{};  // ScheduledMix::play_time. The checker adds the codecs' look-ahead.
  PlayerId listener_id{};
  uint32_t login = 1;
  uint32_t fencing_token = 0;
  uint32_t mix_sequence = 0;
  Duration mix_time{};
  Duration duration = kFrameDuration;
  bool starts_spurt = false;
  bool matches_manifest_digest = true;  // False if out-of-band entries differ from the digest.
  std::vector<MixedFrame> frames;
  ByteView payload;
  LOCALEMIX_FIELDS(play_time, listener_id, login, fencing_token, mix_sequence, mix_time, frames)
};

// A checked listener's mix that injected loss dropped.
struct DroppedMix {
  PlayerId listener_id{};
  Duration mix_time{};
  std::vector<MixedFrame> frames;
  LOCALEMIX_FIELDS(listener_id, mix_time, frames)
};

struct ReceivedNotice {
  Duration receive_time{};
  PlayerId listener_id{};
  Duration start{};  // Replace `notice.start` and `notice.end`, which are on the bot's clock.
  Duration end{};
  Notice notice;
  LOCALEMIX_FIELDS(receive_time, listener_id, start, end, notice)
};

// A channel's frame as it left the listener's mixer. The same packet is a SentEmission too.
struct SentChannelFrame {
  Duration send_time{};
  PlayerId listener_id{};
  PlayerId speaker_id{};
  uint64_t channel_id = 0;
  Duration capture_time{};
  bool is_dropped = false;  // By injected loss.
  bool has_original_payload = true;
  LOCALEMIX_FIELDS(send_time, listener_id, speaker_id, channel_id, capture_time, is_dropped,
                   has_original_payload)
};

struct PlayedChannelFrame {
  Duration play_time{};  // With the look-ahead of the speaker's codec.
  PlayerId listener_id{};
  PlayerId speaker_id{};
  Duration capture_time{};
  LOCALEMIX_FIELDS(play_time, listener_id, speaker_id, capture_time)
};

struct ReceivedChannelNotice {
  Duration receive_time{};
  PlayerId listener_id{};
  uint64_t channel_id = 0;
  Interval capture_times;
  bool is_full = false;  // The reason is `channel_full`, and otherwise `incomplete`.
  LOCALEMIX_FIELDS(receive_time, listener_id, channel_id, capture_times, is_full)
};

// Taken from each online client's ClientStatus once per second.
struct OwnerSample {
  Duration time{};
  PlayerId listener_id{};
  bool is_on_owner = true;
  LOCALEMIX_FIELDS(time, listener_id, is_on_owner)
};

// The client granted the lease of `failed_mixer_id` to another mixer.
struct FailoverGrant {
  Duration time{};
  PlayerId listener_id{};
  NodeId failed_mixer_id = kNoNode;
  LOCALEMIX_FIELDS(time, listener_id, failed_mixer_id)
};

// A mixer answered a player's join with DisconnectReason::kOverloaded, before the first mix or
// keepalive of that login. `time` is when the answer arrived.
struct JoinRefusal {
  Duration time{};
  PlayerId player_id{};
  NodeId mixer_id{};
  LOCALEMIX_FIELDS(time, player_id, mixer_id)
};

struct PlannedUplink {
  NodeId mixer_id{};
  SiteMask destinations = 0;
  LOCALEMIX_FIELDS(mixer_id, destinations)
  bool operator==(const PlannedUplink&) const = default;
};

// The second uplinks in an attachment plan that a lease holder sent.
struct PlannedUplinks {
  Duration send_time{};
  PlayerId player_id{};
  std::vector<PlannedUplink> uplinks;
  LOCALEMIX_FIELDS(send_time, player_id, uplinks)
};

// A lease holder sent the release of `fencing_token`. Retransmissions count too.
struct SentRelease {
  Duration send_time{};
  PlayerId player_id{};
  uint32_t fencing_token = 0;
  NodeId successor_id{};
  LOCALEMIX_FIELDS(send_time, player_id, fencing_token, successor_id)
};

// A packet to a checked listener named a player whose voice was in no recent mix sent to it.
struct DisclosedSpeaker {
  Duration send_time{};
  PlayerId listener_id{};
  PlayerId speaker_id{};
  LOCALEMIX_FIELDS(send_time, listener_id, speaker_id)
};

// One action on one node, or on the links between two cities, clients' links included. A kDelay
// on a node applies to all of its links, and replaces an earlier one. For kReorder,
// `added_delay` is the bound of the jitter.
struct FiredFault {
  Duration time{};
  FaultAction action{};
  NodeId node_id = kNoNode;  // A mixer, controller or etcd member. kNoNode for a link.
  std::string city;          // For a link.
  std::string other_city;
  Duration added_delay{};
  LOCALEMIX_FIELDS(time, action, node_id, city, other_city, added_delay)
};

enum class EpochEvidenceKind : uint8_t { kAcknowledged, kSeen, kApplied, kActed, kFinal };

struct EpochEvent {
  Duration time{};
  NodeId node_id{};
  EpochEvidenceKind kind{};
  Epoch epoch{};
  uint64_t digest = 0;
  LOCALEMIX_FIELDS(time, node_id, kind, epoch, digest)

  bool HasDigest() const {
    return kind == EpochEvidenceKind::kActed ? digest != 0 : kind != EpochEvidenceKind::kSeen;
  }
};

// A sample of the map epoch that a mixer's emissions cite. Mixing never waits for the map, so this
// epoch may briefly be below one that the mixer has seen.
struct ServedEpoch {
  Duration time{};
  NodeId mixer_id{};
  Epoch epoch{};
  LOCALEMIX_FIELDS(time, mixer_id, epoch)
};

// A write to the map or the membership. A write with an unknown outcome is not acknowledged.
struct MapWrite {
  Duration time{};
  std::string key;    // Such as "sanction:17" or "member:900".
  std::string value;  // Empty for a removal.
  bool is_acknowledged = true;
};

// An interval in which a mixer's CPU was saturated, as measured from outside the mixer.
struct MixerOverload {
  NodeId mixer_id{};
  Duration start{};
  Duration end{};
  LOCALEMIX_FIELDS(mixer_id, start, end)
};

// An interval in which a probe outside the product got no CPU time on a host of the run.
using HostStall = Interval;

// What one load host ran, and when it stalled.
struct HostEvidence {
  std::vector<NodeId> node_ids;
  std::vector<PlayerId> player_ids;
  std::vector<HostStall> stalls;  // In any order.
  LOCALEMIX_FIELDS(node_ids, player_ids, stalls)
};

// A datagram between two servers that FaultAction::kLose dropped. `time` is its send time.
struct ServerDrop {
  Duration time{};
  NodeId source{};
  NodeId destination{};
  LOCALEMIX_FIELDS(time, source, destination)
};

// A client's call that mutes or blocks a speaker, or that undoes it. A block is mutual, so it is
// one change for each direction.
struct AudibilityChange {
  Duration time{};
  PlayerId listener_id{};
  PlayerId speaker_id{};
  bool is_audible = false;
  LOCALEMIX_FIELDS(time, listener_id, speaker_id, is_audible)
};

}  // namespace localemix
