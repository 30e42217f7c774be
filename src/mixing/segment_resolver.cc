#include "mixing/segment_resolver.h"

#include "base/prefetch.h"

namespace localemix {

void SegmentResolver::PrefetchSpeakers(std::span<const Voice* const> voices) {
  for (const Voice* voice : voices) voice->Prefetch();
  for (const Voice* voice : voices) {
    PrefetchObject(*voice->evidence);
    PrefetchObject(voice->frames.back());
    PrefetchObject(voice->frames[std::max(voice->due_count, 2U) - 2]);
    PrefetchObject(voice->GetLastDueFrame());
  }
  for (const Voice* voice : voices) {
    const ScheduledFrame& frame = voice->GetLastDueFrame();
    frame.released->PrefetchHeader();
    __builtin_prefetch(frame.decoded);
    PrefetchObject(voice->evidence->later_poses.back());
  }
}

const ResolvedSpeaker& SegmentResolver::ResolveSpeaker(const Voice& voice,
                                                       const MixWindow& window) {
  if (speaker_count_ == speakers_.size()) speakers_.emplace_back();
  ResolvedSpeaker& segments = speakers_[speaker_count_++];
  segments.clear();
  for (const SegmentChoice choice : SelectSegments(voice, window)) {
    const ScheduledFrame& frame = voice.frames[choice.frame_index];
    const VerifiedPose& pose = voice.GetPose(frame, context_.GetSendTime());
    FrameRecord record = MakeFrameRecord(voice, choice.frame_index, pose);
    // A frame is decoded if it is within any listener's reach.
    if (frame.decoded == nullptr || pose.instance != frame->pose.instance) continue;
    float stale_margin = GetStaleMargin(pose, context_.GetSendTime());
    // The client would skip a whole mix for one expired frame.
    const Duration wait = context_.now - frame->capture_time - voice.evidence->route_delay;
    const bool is_expired = wait > kMaxMixerWait;
    // A player whose speed limit is 0 has no margin, but can teleport.
    const bool is_stale = context_.now - pose.time > kStaleAge;
    const std::optional<uint32_t> path =
        is_stale ? voice.FindConfirmedPath(frame, pose, context_.now) : frame->path;
    const bool may_miss_deadline =
        context_.HasLongPolls() && context_.GetSendTime() - pose.time > kStaleAge;
    if (is_expired || may_miss_deadline || !path ||
        (is_stale && context_.MayHaveUnreadTeleport(voice, *path)))
      stale_margin = kUnusablePoseMargin;
    record.path = path.value_or(frame->path);
    const float travel =
        GetDistance(pose, frame->pose) + BoundEarlierTravel(frame->pose, frame->capture_time);
    segments.push_back(
        {record, MakeFrameSupplement(voice, choice.frame_index), choice, {stale_margin, travel}});
  }
  return segments;
}

}  // namespace localemix
