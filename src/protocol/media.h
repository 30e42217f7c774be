#pragma once

// Voice frames on their way to a mixer, and the mixes that come out of it.

#include <optional>
#include <vector>

#include "base/bounded_vector.h"
#include "base/geometry.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/block_list.h"
#include "protocol/site_delays.h"
#include "protocol/voice_reach.h"

namespace localemix {

inline constexpr int kSampleRate = 48000;
inline constexpr Duration kFrameDuration = 20ms;
inline constexpr size_t kFrameSamples = 960;
// Mixes start on a grid of slots, and last 8, 4 or 2 of them.
inline constexpr Duration kSlotDuration = 2500us;
inline constexpr size_t kSlotSamples = 120;
inline constexpr Duration kCodecLookAhead = 2500us;  // Of one leg, in Opus's low-delay mode.
inline constexpr Duration kDelayBudget = 150ms;
inline constexpr Duration kMaxPositionAge = 200ms;
// No frame is played after waiting longer than this in all queues and buffers of its route. It is
// the promised 500 ms, less the codec's look-ahead and the error of the clock offsets.
inline constexpr Duration kMaxFrameWait = 480ms;
// The part of it until the frame is mixed. The client's buffer needs the rest.
inline constexpr Duration kMaxMixerWait = kMaxFrameWait - 2 * kFrameDuration;
// A buffer shrinks by starting frames or mixes before their predecessors have ended. A run of such
// cuts is reported once it has removed this much speech.
inline constexpr Duration kMinReportedCut = kFrameDuration;
inline constexpr size_t kMaxVoicePayloadSize = 200;
inline constexpr size_t kMaxMixPayloadSize = 400;
// A mix with more segments of voice frames is crowded.
inline constexpr size_t kMaxUncrowdedVoices = 32;

enum class Codec : uint8_t { kOpus, kTagged, kMaxValue = kTagged };

enum class AttenuationCurve : uint8_t { kInverse, kLinear, kExponential, kMaxValue = kExponential };

// How far and how loudly voices carry. Part of the locale map.
struct WorldSettings {
  float hearing_range = 40;      // Metres.
  float reference_distance = 2;  // Metres. The curve's scale.
  AttenuationCurve curve = AttenuationCurve::kInverse;
  LOCALEMIX_FIELDS(hearing_range, reference_distance, curve)
  bool operator==(const WorldSettings&) const = default;
};

// A pose that a mixer has checked against the speed limit.
struct VerifiedPose {
  InstanceId instance{};
  Pose pose;
  TimePoint time{};  // The earliest time at which the player can have been there. Local clock.
  float max_speed = 0;
  CompactDelay time_uncertainty = 0;  // Above 0 only behind a queue. See ClockSync.
  LOCALEMIX_FIELDS(instance, pose, time, max_speed, time_uncertainty)

  // For extrapolation and for delays. Ages and margins count from `time`.
  TimePoint GetEstimatedTime() const { return time + FromCompactDelay(time_uncertainty); }
};

// How much later a frame could have reached its first mixer, by that mixer's estimate of the
// uplink. Keepalives maintain the estimate, so it is known before a jitter buffer has seen any
// frame.
struct UplinkLead {
  CompactDelay required = 0;   // By the jitter of the last few seconds.
  CompactDelay preferred = 0;  // With recurring stalls and the full margin.
  LOCALEMIX_FIELDS(required, preferred)
};

// 20 ms of one speaker. Times are on the local clock; each hop converts them.
struct VoiceFrame {
  PlayerId speaker_id{};
  StreamId stream_id = 0;   // Differs between logins, whose sequences are unrelated.
  uint32_t sequence = 0;    // Counts 20 ms periods, silent ones too. Wraps around.
  uint8_t spurt_index = 0;  // The number of earlier frames in the talk spurt, at most 255.
  bool is_performer = false;
  // Spoken before the speaker's first grant. No listener requires it, and its times are inexact.
  bool is_joining = false;
  UnixTime issued_at{};            // Of the speaker's ticket, which a kick may have revoked.
  TimePoint capture_time{};        // Of the first sample.
  VerifiedPose pose;               // When the frame was sent.
  SiteDelays best_delays;          // From the speaker to each site, through the best ingress site.
  BoundedVector<SiteId, 4> path;   // The site of each mixer that it has passed, this one included.
  SharedBlockList blocked;         // Listeners who must not hear it. Null if there are none.
  uint64_t block_list_digest = 0;  // Stands for `blocked` between mixers. 0 if that is null.
  VoiceReach reach;
  ByteView payload;
  UplinkLead lead;
  Duration hold_time{};  // Its wait in the mixers that have forwarded it. Each receiver derives it.
  CompactDelay queue_time = 0;  // Its wait in the network, beyond `hold_time`.
  CompactDelay pose_lead = 0;   // By how much `pose` is newer than the frame's uplink packet.
  // The sites that mix a stale pose only within kFrameDuration of a frame or a confirmation.
  SiteMask confirmed_sites = 0;
  SiteMask shortcut_sites = 0;  // At the lease holder: those that a second uplink serves sooner.

  // Such a frame has no audio. It says that the speaker has teleported away from `pose`. With
  // `confirmed_sites` it instead confirms that no teleport was due to arrive by `capture_time`.
  bool IsTeleportMarker() const { return payload.empty(); }
  TimePoint GetSendTime() const { return pose.GetEstimatedTime() - FromCompactDelay(pose_lead); }
};

// What a client learns about a frame that starts in a mix.
struct SpeakerSummary {
  PlayerId speaker_id{};
  CompactDelay age = 0;       // From its capture until the mix's start time.
  uint8_t best_route_ms = 0;  // The pair's best route through any sites, at most 255.
  uint8_t level = 0;          // In dB below full scale, before attenuation. 127 is silence.
  uint8_t missing_count = 0;  // The frames of its spurt, directly before it, that the mixer lacks.
  uint8_t wait_slots = 0;  // The part of `age` that is the mixer's margin and the wait for the mix.
  LOCALEMIX_FIELDS(speaker_id, age, best_route_ms, level, missing_count, wait_slots)
};

// One frame whose first sample is in a mix, or with `part_index` above 0, its continuation.
struct ManifestEntry {
  PlayerId speaker_id{};
  uint32_t sequence = 0;
  uint8_t part_index = 0;  // The mix holds the frame's samples from part_index * 5 ms.
  uint8_t blend = 0;       // How overlapping segments are weighted. 0 is unweighted.
  uint32_t path = 0;       // VoiceFrame::path as base-64 digits `site + 1`, first site lowest.
  float gain_left = 0;     // Distance and pan, before ramps, other cues and the limiter.
  float gain_right = 0;
  LOCALEMIX_FIELDS(speaker_id, sequence, part_index, blend, path, gain_left, gain_right)
};

// What a mix leaves out because its mixer lacks the time.
struct MixRefusal {
  float hearing_radius = 0;  // Metres. No speaker who was nearer at the capture is refused.
  uint32_t voice_count = 0;  // Of the mix. It decides among speakers at the same distance.
  // Of the refused frames, from their capture until the mix's start time.
  CompactDelay oldest_age = 0;
  CompactDelay newest_age = 0;
  LOCALEMIX_FIELDS(hearing_radius, voice_count, oldest_age, newest_age)
};

struct Mix {
  Duration lag{};          // From its start on the mixer's timeline until it was mixed.
  uint8_t slot_count = 0;  // Its length.
  // The listener's previous mix ends before this one starts. Otherwise this one replaces whatever
  // they overlap.
  bool starts_spurt = false;
  bool expects_marginal_pair = false;  // One may start at any time, so the client's margin is low.
  bool follows_cut = false;  // A frame that starts in it follows cuts of kMinReportedCut or more.
  CompactDelay newest_age = 0;  // The lowest age of any frame in it.
  // The highest age of any frame in it, less the delay of that frame's route to the mixer.
  CompactDelay max_wait = 0;
  // Present if it is crowded: the CrowdUpdates up to this number tell its frames.
  std::optional<uint32_t> crowd_update_number;
  std::optional<MixRefusal> refusal;
  // Every frame that starts in it or, in a crowd, a rotating sample that shows the levels.
  BoundedVector<SpeakerSummary, kMaxUncrowdedVoices> speakers;
  ByteView payload;
  LOCALEMIX_FIELDS(lag, slot_count, starts_spurt, expects_marginal_pair, follows_cut, newest_age,
                   max_wait, crowd_update_number, refusal, speakers, payload)

  bool IsCrowded() const { return crowd_update_number.has_value(); }
};

struct SpeakerCursor {
  PlayerId speaker_id{};
  StreamId stream_id = 0;
  uint32_t sequence = 0;  // The last frame that was started in a mix.
  LOCALEMIX_FIELDS(speaker_id, stream_id, sequence)
};

// A listener's recent teleport, and a recently ended period with a speaker's volume at 0. Their
// ages are at ResumePoint::release_time.
struct PastJump {
  Duration age{};
  InstanceId instance{};  // Of `origin`.
  Vector3 origin;
  LOCALEMIX_FIELDS(age, instance, origin)
};
struct PastMute {
  PlayerId speaker_id{};
  Duration start_age{};
  Duration end_age{};
  LOCALEMIX_FIELDS(speaker_id, start_age, end_age)
};
// A hear mask that has since gained a group.
struct PastHearMask {
  Duration end_age{};
  GroupMask mask = 0;
  LOCALEMIX_FIELDS(end_age, mask)
};

// Where a new lease holder continues, so that no frame is repeated. A speaker with a cursor
// resumes after it; any other resumes with the first frame captured after `watermark`.
struct ResumePoint {
  TimePoint watermark = kDistantPast;
  std::vector<SpeakerCursor> cursors;
  // Those with a cursor for a new login. Frames of their previous one may be in flight.
  std::vector<PlayerId> joining_speakers;
  TimePoint release_time = kDistantPast;  // In a handover: when the predecessor stopped mixing.
  Duration max_frame_age{};               // In its last mixes.
  // A partition separates the predecessor from the successor, so its last mixes were incomplete.
  bool is_evacuation = false;
  // Frames that these exclude may still arrive.
  std::vector<PastJump> jumps;
  std::vector<PastMute> mutes;
  std::vector<PastHearMask> hear_masks;
  LOCALEMIX_FIELDS(watermark, cursors, joining_speakers, release_time, max_frame_age, is_evacuation,
                   jumps, mutes, hear_masks)
};

struct SpeakerVolume {
  PlayerId speaker_id{};
  float volume = 1;               // Linear, from 0 (muted) to kMaxSpeakerVolume.
  uint16_t cutoff_frequency = 0;  // Of a low-pass filter, in Hz. 0 without one.
  LOCALEMIX_FIELDS(speaker_id, volume, cutoff_frequency)
  bool operator==(const SpeakerVolume&) const = default;

  bool HasFilter() const { return cutoff_frequency > 0; }
  bool IsDefault() const { return volume == 1 && !HasFilter(); }
};
inline constexpr float kMaxSpeakerVolume = 4;
inline constexpr int kMinCutoffFrequency = 100;
inline constexpr int kMaxCutoffFrequency = 20000;
inline constexpr size_t kMaxSpeakerFilters = 32;  // Of one listener.

}  // namespace localemix
