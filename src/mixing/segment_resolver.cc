#include "mixing/segment_resolver.h"

namespace localemix {

void FadeIn(SampleLayout layout, float* samples) {
  const size_t size = layout.CountSamples(2ms);
  for (size_t index = 0; index < size; ++index) {
    samples[index] *= static_cast<float>(index) / static_cast<float>(size);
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
      stale_margin = kMaxCoordinate;
    record.path = path.value_or(frame->path);
    const float travel =
        GetDistance(pose, frame->pose) + BoundEarlierTravel(frame->pose, frame->capture_time);
    // Fading a first mix is cheaper than fading each of its segments.
    SegmentChoice rendered = choice;
    rendered.follows_gap &= !window.is_first;
    const bool is_unchanged = choice.blend == Blend::kNone && !rendered.follows_gap &&
                              IsInsideFrame(choice.part_index, window);
    const Source& source = frame.decoded->GetSource();
    segments.push_back({record,
                        choice,
                        {stale_margin, travel},
                        is_unchanged
                            ? source.SkipSamples(choice.part_index * part_size_)
                            : Source{RenderSamples(source.samples, rendered, window.length)}});
  }
  return segments;
}

const float* SegmentResolver::RenderSamples(const float* frame_samples, SegmentChoice choice,
                                            int length) {
  const std::span frame(frame_samples, kPartsPerFrame * part_size_);
  const size_t offset = choice.part_index * part_size_;
  const size_t size = length * frame.size() / kSlotsPerFrame;
  if (rendered_count_ == render_buffers_.size())
    render_buffers_.emplace_back(kRenderOffset + frame.size());
  float* samples = &render_buffers_[rendered_count_++][kRenderOffset];
  RenderSegment(frame, choice.part_index, choice.blend, {samples, size});
  if (choice.follows_gap) FadeIn(context_.layout, samples);

  constexpr size_t kPadding = SampleLayout::kPadding;
  if (choice.follows_gap || choice.blend == Blend::kFadeIn) {
    std::fill_n(samples - kPadding, kPadding, 0.0F);
  } else if (offset <= frame.size()) {
    std::copy_n(frame_samples + offset - kPadding, kPadding, samples - kPadding);
  } else {
    RenderSegment(frame, choice.part_index - 1, Blend::kNone, {samples - part_size_, part_size_});
  }
  return samples;
}

}  // namespace localemix
