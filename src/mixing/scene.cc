#include "mixing/scene.h"

#include <algorithm>

#include "base/random.h"

namespace localemix {
namespace {

constexpr Duration kOnsetDuration = 2ms;

// The fields that a scene needs are in the first three cache lines of a speaker or a frame.
template <typename Object>
void PrefetchFront(const Object& object) {
  for (const size_t offset : {0, 64, 128}) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

void FadeIn(std::span<float> samples) {
  for (size_t index = 0; index < samples.size(); ++index) {
    samples[index] *= static_cast<float>(index) / static_cast<float>(samples.size());
  }
}

}  // namespace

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
  scene_.oldest_capture_time = kDistantFuture;
  scene_.current_time = GetSlotTime(FloorToSlot(context_.now));
  scene_.previous_time = scene_.current_time - center.window.width * kSlotDuration;
  scene_.segments.clear();
  scene_.sources.clear();
  speakers_.clear();
  context_.speakers.GetGrid().VisitItems(
      instance_, center.pose.pose.position, radius + context_.GetSearchRadius(),
      [&](const Speaker& speaker) { speakers_.push_back(&speaker); });
  AddSpeakers();
  return scene_;
}

// In a crowd this loop would wait for a cache miss on each speaker, and then on its frames.
void SceneBuilder::AddSpeakers() {
  constexpr size_t kPrefetchDistance = 6;
  for (size_t index = 0; index < speakers_.size(); ++index) {
    if (index + 2 * kPrefetchDistance < speakers_.size()) {
      PrefetchFront(*speakers_[index + 2 * kPrefetchDistance]);
      const JitterBuffer& buffer = speakers_[index + kPrefetchDistance]->buffer;
      const size_t count = buffer.GetReleasedCount();
      PrefetchFront(buffer.GetFrames()[count - 1]);
      if (count > 1) PrefetchFront(buffer.GetFrames()[count - 2]);
    }
    const Speaker& speaker = *speakers_[index];
    for (const SegmentChoice choice : SelectSegments(speaker.buffer, scene_.window)) {
      AddSegment(speaker, choice);
    }
  }
}

void SceneBuilder::AddSegment(const Speaker& speaker, SegmentChoice choice) {
  const DecodedFrame decoded = speaker.decoder.FindFrame(speaker.buffer, choice.frame_index);
  const BufferedFrame& frame = speaker.buffer.GetFrames()[choice.frame_index];
  const VerifiedPose& pose = GetSpeakerPose(speaker.buffer, frame, context_.now);
  // A frame is decoded if it is within any listener's reach.
  if (decoded.samples == nullptr || pose.instance != instance_) return;
  if (frame.pose.instance != instance_) return;

  float stale_margin = GetStaleMargin(pose, context_.now);
  if (stale_margin > 0 && pose.time < speaker.departure_time) stale_margin = kMaxCoordinate;
  AddPositions(speaker, choice, pose);
  scene_.oldest_capture_time = std::min(scene_.oldest_capture_time, frame.capture_time);
  scene_.sources.push_back(PrepareSamples(decoded.samples, choice));
  const CompactDelay age = ToCompactDelay(GetSlotTime(scene_.window.slot) - frame.capture_time);
  scene_.segments.push_back({
      .speaker_id = speaker.id,
      .speaker = &speaker,
      .frame = &frame,
      .speaker_index = speaker.active_index,
      .stale_margin = stale_margin,
      .age = age,
      .part_index = choice.part_index,
      .blend = choice.blend,
      .level = decoded.level,
      .spurt_index = frame.spurt_index,
      .rotation = static_cast<uint16_t>(frame.sequence + HashInteger(ToInteger(speaker.id))),
      .is_performer = frame.is_performer,
      .is_ordinary = !frame.blocked && frame.missing_count == 0 && age < kUnreachable,
  });
}

void SceneBuilder::AddPositions(const Speaker& speaker, SegmentChoice choice,
                                const VerifiedPose& pose) {
  const size_t column = scene_.segments.size();
  if (column == scene_.notice_margins.size()) {
    scene_.notice_margins.resize(column + kMaxLanes);
    scene_.reported_positions.Resize(column + kMaxLanes);
    scene_.current_positions.Resize(column + kMaxLanes);
    scene_.previous_positions.Resize(column + kMaxLanes);
  }
  const auto& frames = speaker.buffer.GetFrames();
  const BufferedFrame& frame = frames[choice.frame_index];
  const bool follows_frame =
      choice.part_index == 0 && choice.frame_index > 0 && frame.spurt_index > 0;
  const VerifiedPose& previous_pose = follows_frame ? frames[choice.frame_index - 1].pose : pose;

  scene_.notice_margins[column] =
      GetNoticeMargin(frame, pose.max_speed + max_listener_speed_, context_.now);
  scene_.reported_positions.SetPosition(column, pose.pose.position);
  scene_.current_positions.SetPosition(column, ExtrapolatePosition(pose, scene_.current_time));
  scene_.previous_positions.SetPosition(column,
                                        ExtrapolatePosition(previous_pose, scene_.previous_time));
}

// Most segments are read in place. One that is faded, or reaches the tail, is rendered to a copy.
const float* SceneBuilder::PrepareSamples(const float* frame_samples, SegmentChoice choice) {
  const std::span frame(frame_samples, kPartsPerFrame * part_size_);
  const size_t offset = choice.part_index * part_size_;
  const size_t size = scene_.window.length * frame.size() / kSlotsPerFrame;
  if (choice.blend == Blend::kNone && !choice.follows_gap && offset + size <= frame.size()) {
    return frame_samples + offset;
  }

  if (rendered_count_ == render_buffers_.size()) render_buffers_.emplace_back();
  float* samples = &render_buffers_[rendered_count_++].samples[kRenderOffset];
  RenderSegment(frame, choice.part_index, choice.blend, {samples, size});
  if (choice.follows_gap) FadeIn({samples, context_.layout.CountSamples(kOnsetDuration)});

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
