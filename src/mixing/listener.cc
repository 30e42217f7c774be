#include "mixing/listener.h"

#include <algorithm>
#include <utility>

#include "codec/segment.h"
#include "jitter/jitter_config.h"
#include "speakers/audience.h"

namespace localemix {
namespace {

constexpr size_t kMaxJumpCount = 8;
constexpr size_t kMaxEndedMaskCount = 3;

// How far a listener at `pose` moves during kMaxFrameWait, by its reported or measured speed.
float EstimateTravel(const VerifiedPose& pose, const RecentPath& path) {
  constexpr float kMinSpeed = 12;  // Metres per second. RecentPath measures no lower speed.
  return std::max({kMinSpeed, GetLength(pose.pose.velocity), path.GetTopSpeed()}) *
         ToSeconds(kMaxFrameWait);
}

// `due_delay` is from the frame's capture to its due slot.
PairDelay MakePairDelay(const MixListener& listener, const ReleasedFrame& frame,
                        Duration steady_delay, Duration due_delay) {
  return {.mouth_to_ear = listener.GetBaseDelay(steady_delay),
          .best_route = listener.FindBestRoute(frame),
          .has_congested_downlink = listener.settings.has_congested_downlink,
          .margin = due_delay - steady_delay,
          .stall_depth = listener.stall_depth};
}

}  // namespace

void MixListener::SetSettings(const ListenerSettings& new_settings, Slot slot, int sample_rate) {
  const bool has_running_mix = state == State::kScheduled && !window.is_first;
  if (new_settings.volumes != settings.volumes) {
    volumes.SetTargets(new_settings.volumes, has_running_mix ? window.slot : slot);
    filters.SetTargets(new_settings.volumes, sample_rate);
  }
  if (HasPose() && (new_settings.hear_mask & ~settings.hear_mask) != 0) {
    const TimePoint time = std::max(GetSlotTime(slot), pose.time);
    std::erase_if(ended_masks,
                  [&](const EndedMask& ended) { return ended.time < time - kMaxPlayableAge; });
    if (ended_masks.size() >= kMaxEndedMaskCount) {
      ended_masks[1].mask &= ended_masks[0].mask;
      ended_masks.erase(ended_masks.begin());
    }
    ended_masks.push_back({time, settings.hear_mask});
  }
  settings = new_settings;
  hears_default_groups = VoiceReach{}.IsAudibleWith(settings.hear_mask);
  playout_delay = settings.playout_delay;
  stall_depth = settings.stall_depth;
  planner.AllowShortMixes(settings.allows_short_mixes);
  has_distant_site = std::ranges::any_of(settings.site_delays.delays, [](CompactDelay delay) {
    return delay != kUnreachable && FromCompactDelay(delay) >= kJitterConfig.min_distant_site_delay;
  });
  if (!has_running_mix) volumes.FinishRamps();
}

void MixListener::SetPose(const VerifiedPose& new_pose) {
  // The packet that changes a volume also has a pose, which is dated by its send time.
  volumes.DateMutes(new_pose.time);
  // Most signed states leave the player where it is.
  if (std::exchange(is_teleporting, false) && HasPose() &&
      !IsWithinDistance(
          pose, new_pose,
          std::min(GetMaxTravel(new_pose, kMaxFrameWait), EstimateTravel(pose, path)))) {
    if (jumps.size() >= kMaxJumpCount) jumps.erase(jumps.begin() + 1);
    jumps.push_back({teleport_time, pose});
  }
  std::erase_if(jumps,
                [&](const Jump& jump) { return jump.time < new_pose.time - kMaxPlayableAge; });
  path.AddStep(pose, new_pose, teleport_time);
  odometer.AddStep(std::exchange(pose, new_pose), new_pose);
}

void MixListener::ExportFilters(ResumePoint& point) const {
  for (const auto& [time, origin] : jumps)
    point.jumps.push_back({point.release_time - time, origin.instance, origin.pose.position});
  point.mutes = volumes.ListPastMutes(point.release_time);
  for (const auto& [time, mask] : ended_masks) {
    if (time >= point.release_time - kMaxPlayableAge)
      point.hear_masks.push_back({point.release_time - time, mask});
  }
}

void MixListener::ImportFilters(const ResumePoint& point) {
  for (const auto& [age, instance, origin] : point.jumps)
    jumps.push_back({point.release_time - age, {instance, {origin}}});
  std::ranges::sort(jumps, {}, &Jump::time);
  volumes.AddPastMutes(point.release_time, point.mutes);
  for (const auto& [end_age, mask] : point.hear_masks)
    ended_masks.push_back({point.release_time - end_age, mask});
  std::ranges::sort(ended_masks, {}, &EndedMask::time);
}

float MixListener::GetVolume(const Voice& voice, const ScheduledFrame& frame,
                             float hearing_range) const {
  if (frame->capture_time > GetFilterHorizon()) return GetSpeakerVolume(voice, frame);
  const auto was_out_of_range = [&](const Jump& jump) {
    return frame->capture_time < jump.time &&
           !IsWithinDistance(jump.origin, frame->pose, frame->reach.LimitRange(hearing_range));
  };
  const auto ended =
      std::ranges::upper_bound(ended_masks, frame->capture_time, {}, &EndedMask::time);
  if (volumes.WasMuted(voice.id, frame->capture_time) ||
      (ended != ended_masks.end() && !frame->reach.IsAudibleWith(ended->mask)) ||
      std::ranges::any_of(jumps, was_out_of_range))
    return 0;
  const bool is_repeated = frame->capture_time <= resume_filter.GetHorizon() &&
                           resume_filter.CountNewFrames(voice, frame) <= 0;
  return is_repeated ? 0 : GetSpeakerVolume(voice, frame);
}

float MixListener::GetSpeakerVolume(const Voice& voice, const ScheduledFrame& frame) const {
  const PlayerId id = settings.player_id;
  if (voice.id == id || !frame->reach.IsAudibleWith(settings.hear_mask)) return 0;
  // A speaker who fades in or out is part of the mix.
  if (frame->GetBlockGain(id, 0) == 0 && frame->GetBlockGain(id, kPartsPerFrame) == 0) return 0;
  return std::max(volumes.GetVolume(voice.id, window.slot),
                  volumes.GetVolume(voice.id, window.slot + window.length));
}

Duration MixListener::FindBestRoute(const ReleasedFrame& frame) const {
  return localemix::FindBestRoute(frame.best_delays, settings.site_delays);
}

PairDelay MixListener::EstimateDelay(const ScheduledFrame& frame) const {
  return MakePairDelay(*this, *frame.released, frame->steady_delay,
                       GetSlotTime(frame.due_slot) - frame->capture_time);
}

PairDelay MixListener::EstimateDelay(const FrameRecord& frame) const {
  return MakePairDelay(*this, *frame.released, FromCompactDelay(frame.steady_delay),
                       GetSlotTime(frame.due_slot) - frame.capture_time);
}

}  // namespace localemix
