#pragma once

#include <optional>

#include "dsp/limiter.h"
#include "jitter/jitter_config.h"
#include "mixing/crowd_ages.h"
#include "mixing/decode_radius.h"
#include "mixing/mix_engine.h"
#include "mixing/mix_planner.h"
#include "mixing/odometer.h"
#include "mixing/playing_pairs.h"
#include "mixing/recent_path.h"
#include "mixing/resume_filter.h"
#include "mixing/speaker_filters.h"
#include "mixing/speaker_volumes.h"
#include "mixing/voice_table.h"

namespace localemix {

// The engine's state for one listener.
struct alignas(64) MixListener {
  enum class State : uint8_t {
    kStopped,
    kSilent,     // Mixing, with no mix scheduled. A frame that falls due nearby schedules one.
    kScheduled,  // `window` is its next mix.
  };

  // A teleport that has moved it.
  struct Jump {
    TimePoint time{};
    VerifiedPose origin;
  };

  // The hear mask until it gained a group at `time`. The frames from before must match it too.
  struct EndedMask {
    TimePoint time{};
    GroupMask mask = 0;
  };

  // The leading bytes that each nearby frame reads.
  static constexpr size_t kScheduleSize = 64;

  ListenerIndex index = 0;
  State state = State::kStopped;
  bool hears_default_groups : 1 = true;  // By the hear mask of `settings`.
  bool is_crowded : 1 = false;           // It is near too many voices to align any.
  int16_t nearby_frame_count = 0;        // Since its last mix.
  ShortDuration playout_delay{};         // These two are those of `settings`.
  ShortDuration stall_depth{};
  MixWindow window;
  Slot timeline_end = kDistantPastSlot;  // Where its last mix ends.
  std::optional<Slot> paused_slot;       // Set from PauseMixing until its backlog is mixed.
  GridHandle grid_handle;

  ListenerSettings settings;
  SpeakerVolumes volumes;
  VerifiedPose pose{.time = kDistantPast};
  Vector3 ear_offset;
  Odometer odometer;
  RecentPath path;
  DecodeRadius decode_radius;
  SpeakerFilters filters;
  // These three are those of its last mix, from which the next one ramps.
  VerifiedPose mixed_pose;
  Vector3 mixed_ear_offset;
  float cue_radius = 0;
  TimePoint teleport_time = kDistantPast;
  TimePoint previous_teleport_time = kDistantPast;
  VerifiedPose departure_pose{.time = kDistantPast};  // The last one before its latest teleport.
  bool is_teleporting = false;                        // Its next pose is the destination.
  std::vector<Jump> jumps;                            // The recent ones, oldest first.
  TimePoint listening_since = kDistantPast;  // Earlier frames precede a join or a failover.
  std::vector<EndedMask> ended_masks;        // The recent ones, oldest first.
  ResumeFilter resume_filter;
  std::optional<CrowdAges> crowd_ages;  // Present in a crowd.
  // The former entries of `crowd_ages` that its last mix has changed, with their indices.
  std::vector<std::pair<uint32_t, CompactDelay>> crowd_undo_log;
  Slot crowd_confirmed_slot = kDistantPastSlot;  // When `crowd_ages` last described a sent mix.
  uint32_t crowd_update_number = 0;

  MixPlanner planner;
  // It is so far from some site that a marginal pair may start at any time.
  bool has_distant_site = false;
  PlayingPairs playing_pairs;
  Limiter limiter;
  // For each ear, the last samples of the far voices if its last mix had them at half the rate.
  std::array<std::array<float, kInterpolationHistory>, 2> half_rate_history{};

  void SetSettings(const ListenerSettings& new_settings, Slot slot, int sample_rate);
  void SetPose(const VerifiedPose& new_pose);
  // These pass its recent jumps and mutes to its next holder.
  void ExportFilters(ResumePoint& point) const;
  void ImportFilters(const ResumePoint& point);
  // The frames due by this slot have had their mix. Those due by `released_slot` are released.
  Slot GetPassedSlot(Slot released_slot) const {
    return state == State::kScheduled ? window.GetPassedSlot()
                                      : paused_slot.value_or(released_slot);
  }
  // The same for the frames of one speaker.
  Slot GetPassedSlot(Slot released_slot, PlayerId speaker_id) const {
    return state == State::kScheduled ? window.GetPassedSlot(speaker_id)
                                      : GetPassedSlot(released_slot);
  }
  bool HasPose() const { return pose.time != kDistantPast; }

  // The volume at which it hears `frame` when in range. 0 for its own voice, a muted, masked or
  // blocking speaker, a frame that it has heard from another mixer, and one that was captured while
  // it muted the speaker or before it teleported into range. `hearing_range` is the world's.
  float GetVolume(const Voice& voice, const ScheduledFrame& frame, float hearing_range) const;
  // For a frame that is captured later, GetVolume equals GetSpeakerVolume.
  TimePoint GetFilterHorizon() const {
    return std::max({resume_filter.GetHorizon(), volumes.GetLastUnmuteTime(),
                     ended_masks.empty() ? kDistantPast : ended_masks.back().time,
                     jumps.empty() ? kDistantPast : jumps.back().time});
  }
  // As GetVolume, whenever the frame was captured.
  float GetSpeakerVolume(const Voice& voice, const ScheduledFrame& frame) const;
  Duration FindBestRoute(const ReleasedFrame& frame) const;
  // As PairDelay::mouth_to_ear, for a frame with that FrameContent::steady_delay.
  Duration GetBaseDelay(Duration steady_delay) const {
    return steady_delay + playout_delay + 2 * kCodecLookAhead;
  }
  PairDelay EstimateDelay(const ScheduledFrame& frame) const;
  PairDelay EstimateDelay(const FrameRecord& frame) const;
};

}  // namespace localemix
