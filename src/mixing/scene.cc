#include "mixing/scene.h"

#include <algorithm>

namespace localemix {

void FadeIn(SampleLayout layout, float* samples) {
  const size_t size = layout.CountSamples(2ms);
  for (size_t index = 0; index < size; ++index) {
    samples[index] *= static_cast<float>(index) / static_cast<float>(size);
  }
}

const Scene& SceneBuilder::BuildScene(std::span<MixListener* const> listeners) {
  const MixListener& center = *listeners[listeners.size() / 2];
  float radius = 0;
  max_listener_speed_ = 0;
  for (const MixListener* listener : listeners) {
    radius = std::max(radius, GetDistance(center.pose, listener->pose));
    max_listener_speed_ = std::max(max_listener_speed_, listener->pose.max_speed);
  }
  instance_ = center.pose.instance;
  rendered_count_ = 0;

  scene_.window = center.window;
  scene_.oldest_gap_start = scene_.oldest_capture_time = kDistantFuture;
  scene_.newest_capture_time = kDistantPast;
  scene_.needs_fade_in = false;
  scene_.current_time = GetSlotTime(FloorToSlot(context_.now));
  scene_.previous_time = scene_.current_time - center.window.width * kSlotDuration;
  speaker_indices_.clear();
  context_.speakers.GetGrid().VisitTags(
      instance_, center.pose.pose.position, radius + context_.GetSearchRadius(),
      [&](uint32_t speaker_index) { speaker_indices_.push_back(speaker_index); });
  ResetColumns(2 * speaker_indices_.size());
  AddSpeakers();
  return scene_;
}

void SceneBuilder::ResetColumns(size_t max_column_count) {
  scene_.segments.clear();
  scene_.sources.clear();
  records_.clear();
  if (max_column_count <= scene_.ranges.tags.size()) return;
  const size_t size = RoundUp(max_column_count, kMaxLanes);
  records_.reserve(size);  // Segments point to the elements.
  scene_.ranges.Resize(size);
  scene_.current_positions.Resize(size);
  scene_.previous_positions.Resize(size);
}

[[gnu::flatten]] void SceneBuilder::AddSpeakers() {
  constexpr size_t kPrefetchDistance = 12;
  const SpeakerTable& speakers = context_.speakers;
  for (size_t index = 0; index < speaker_indices_.size(); ++index) {
    if (index + kPrefetchDistance < speaker_indices_.size()) {
      const FrameRecord& next = speakers.GetRecord(speaker_indices_[index + kPrefetchDistance]);
      __builtin_prefetch(&next.due_slot);
      __builtin_prefetch(&next.level);
    }
    const FrameRecord& frame = speakers.GetRecord(speaker_indices_[index]);
    const std::optional<uint8_t> part_index = SelectSteadyPart(frame, scene_.window);
    if (part_index == kSilentPart) continue;
    if (part_index && context_.now - frame.pose.time <= kStaleAge) {
      AddSegment(frame, speaker_indices_[index], {.part_index = *part_index});
    } else {
      AddFromBuffer(*frame.speaker);
    }
  }
}

[[gnu::noinline]] void SceneBuilder::AddFromBuffer(const Speaker& speaker) {
  for (const SegmentChoice choice : SelectSegments(speaker.buffer, scene_.window)) {
    const BufferedFrame& frame = speaker.buffer.GetFrames()[choice.frame_index];
    const VerifiedPose& pose = speaker.GetPose(frame, context_.now);
    const FrameRecord& record =
        records_.emplace_back(MakeFrameRecord(speaker, choice.frame_index, pose));
    // A frame is decoded if it is within any listener's reach.
    if (record.samples == nullptr || pose.instance != instance_ || frame.pose.instance != instance_)
      continue;
    AddSegment(record, speaker.active_index, choice);
    float stale_margin = GetStaleMargin(pose, context_.now);
    if (stale_margin > 0 && pose.time < speaker.departure_time) stale_margin = kMaxCoordinate;
    scene_.ranges.stale_margins[scene_.segments.size() - 1] = stale_margin;
  }
}

void SceneBuilder::AddSegment(const FrameRecord& frame, uint32_t speaker_index,
                              SegmentChoice choice) {
  const size_t column = scene_.segments.size();
  const CompactDelay age = ToCompactDelay(GetSlotTime(scene_.window.slot) - frame.capture_time);
  const bool is_regular = !frame.has_blocks && frame.missing_count == 0 && age < kUnreachable;
  RangeArrays& ranges = scene_.ranges;
  ranges.tags[column] = is_regular ? GetSpeakerTag(frame.speaker_id) : kIrregularTag;
  ranges.stale_margins[column] = 0;
  ranges.notice_margins[column] = GetNoticeMargin(
      frame.GetGapStart(), frame.pose.max_speed + max_listener_speed_, context_.now);
  SetPositions(column, frame, choice.part_index);
  scene_.oldest_capture_time = std::min(scene_.oldest_capture_time, frame.capture_time);
  scene_.oldest_gap_start = std::min(scene_.oldest_gap_start, frame.GetGapStart());
  scene_.newest_capture_time = std::max(scene_.newest_capture_time, frame.capture_time);
  // Fading a first mix is cheaper than fading each of its segments.
  if (scene_.window.is_first) scene_.needs_fade_in |= std::exchange(choice.follows_gap, false);
  scene_.sources.emplace_back() = PrepareSource(frame, speaker_index, choice);
  scene_.segments.emplace_back() = {&frame, speaker_index, age, choice.part_index, choice.blend};
}

void SceneBuilder::SetPositions(size_t column, const FrameRecord& frame, uint8_t part_index) {
  VerifiedPose pose = frame.pose;
  scene_.ranges.positions.SetPosition(column, pose.pose.position);
  scene_.current_positions.SetPosition(column, ExtrapolatePosition(pose, scene_.current_time));
  if (part_index == 0) pose.pose = {frame.previous_position, frame.previous_velocity};
  scene_.previous_positions.SetPosition(column, ExtrapolatePosition(pose, scene_.previous_time));
}

// Most segments are read in place. One that is faded, or reaches the tail, is rendered to a copy.
Source SceneBuilder::PrepareSource(const FrameRecord& frame, uint32_t speaker_index,
                                   SegmentChoice choice) {
  const bool is_unchanged =
      choice.blend == Blend::kNone && !choice.follows_gap &&
      choice.part_index * kSlotsPerPart + scene_.window.length <= kSlotsPerFrame;
  if (!is_unchanged) return {RenderSamples(frame.samples, choice)};
  const size_t offset = choice.part_index * part_size_;
  return {frame.samples + offset, frame.successor_count == 0
                                      ? context_.speakers.GetHalves(speaker_index) + offset
                                      : nullptr};
}

[[gnu::noinline]] const float* SceneBuilder::RenderSamples(const float* frame_samples,
                                                           SegmentChoice choice) {
  const std::span frame(frame_samples, kPartsPerFrame * part_size_);
  const size_t offset = choice.part_index * part_size_;
  const size_t size = scene_.window.length * frame.size() / kSlotsPerFrame;
  if (rendered_count_ == render_buffers_.size()) render_buffers_.emplace_back();
  float* samples = &render_buffers_[rendered_count_++].samples[kRenderOffset];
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
