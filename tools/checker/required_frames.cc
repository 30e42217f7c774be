#include "checker/required_frames.h"

#include "checker/thresholds.h"

namespace localemix {
namespace {

// Whether no frame of `frames` is in a grace period of `player`, who stays until `online_until`.
bool IsSettled(const PlayerFacts& player, const CaptureRun& frames, Duration online_until) {
  const Interval* session = player.FindLatestSession(frames.first_capture);
  const Interval recent{frames.first_capture - thresholds::kTeleportGrace + 1us,
                        frames.last_capture};
  return session && frames.first_capture >= session->start + thresholds::kJoinGrace &&
         online_until <= session->end && FindTimes(player.teleport_times, recent).empty();
}

// Tests all of `frames` at once over the union of their windows, and bisects while that is
// inconclusive. The result equals that of testing each frame.
void AppendRequiredFrames(const RunFacts& facts, const PlayerFacts& speaker,
                          const PlayerFacts& listener, const CaptureRun& frames,
                          std::vector<CaptureRun>& required) {
  if (facts.GetNetwork(frames.last_capture).GetStartTime() <= frames.first_capture) {
    const Duration best_route = facts.GetBestRoute(speaker, listener, frames.first_capture);
    if (best_route >= InjectedNetwork::kNoRoute) return;
    const Interval window{frames.first_capture - thresholds::kPositionAge,
                          frames.last_capture + best_route + thresholds::kRouteMargin};
    const Trajectory speaker_positions = GetTrajectory(*speaker.trace, window);
    const Trajectory listener_positions = GetTrajectory(*listener.trace, window);
    const double range = facts.GetVoiceRange(speaker, frames.first_capture);
    if (GetMaxDistance(speaker_positions, listener_positions) <= range) {
      if (IsSettled(speaker, frames, window.end) &&
          IsSettled(listener, frames, frames.last_capture + thresholds::kLeaveGrace) &&
          !facts.MayBeMuted(speaker, listener, {frames.first_capture, frames.last_capture})) {
        required.push_back(frames);
        return;
      }
    } else if (GetMinDistance(speaker_positions, listener_positions) > range) {
      return;
    }
  }
  if (frames.frame_count == 1) return;
  const int64_t half = frames.frame_count / 2;
  for (const CaptureRun& slice :
       {frames.GetSlice(0, half), frames.GetSlice(half, frames.frame_count - half)}) {
    AppendRequiredFrames(facts, speaker, listener, slice, required);
  }
}

}  // namespace

std::vector<CaptureRun> FindRequiredFrames(const RunFacts& facts, const PlayerFacts& speaker,
                                           const PlayerFacts& listener, Interval interval) {
  std::vector<CaptureRun> required;
  for (const CaptureRun& spurt : speaker.history.FindSpurts(interval)) {
    AppendRequiredFrames(facts, speaker, listener, spurt, required);
  }
  return required;
}

}  // namespace localemix
