#include "mixing/voice_selector.h"

#include <algorithm>

#include "mixing/omission_notices.h"

namespace localemix {
namespace {

// The client could not tell the delay of a frame whose age overflows CompactDelay.
bool IsExpired(const SceneSegment& segment) { return segment.age == kUnreachable; }

float GetVolume(const SceneSegment& segment, const MixListener& listener) {
  const FrameRecord& frame = *segment.frame;
  if (IsExpired(segment) || frame.speaker_id == listener.settings.player_id) return 0;
  const bool is_filtered = frame.has_blocks || !listener.settings.volumes.empty() ||
                           frame.capture_time <= listener.resume_filter.GetHorizon();
  return is_filtered ? listener.GetVolume(*frame.speaker, frame.GetFrame()) : 1;
}

}  // namespace

VoiceSelection VoiceSelector::SelectVoices(const Scene& scene, const MixListener& listener) {
  volumes_.column_count = scene.segments.size();
  if (columns_.size() < volumes_.column_count) {
    const size_t size = RoundUp(volumes_.column_count, kMaxLanes);
    columns_.resize(size);
    near_columns_.resize(size);
    remaining_columns_.resize(size);
    volumes_.volumes.resize(size);
    volumes_.distances.resize(size);
  }
  const std::span<const uint32_t> remaining = SetVolumes(scene, listener);
  const std::span audible(columns_.data(), ListHeardColumns(volumes_, INFINITY, columns_.data()));
  Refusal refusal(context_, listener,
                  std::max(scene.oldest_gap_start, scene.oldest_capture_time - kMaxRefusedGap),
                  scene.newest_capture_time);
  const size_t mixed_count = RefuseFarthest(scene, audible, refusal);
  for (const uint32_t column : remaining) {
    // A frame causes notices only in the mix in which it would start.
    if (scene.segments[column].part_index == 0 && !RefuseColumn(scene, column, refusal))
      ReportOmissions(scene, column, listener);
  }
  refusal.EmitNotice();
  return {audible.first(mixed_count), volumes_, audible.size() - mixed_count};
}

std::span<const uint32_t> VoiceSelector::ListNearColumns(float radius) {
  return {near_columns_.data(), ListHeardColumns(volumes_, radius, near_columns_.data())};
}

// One SIMD pass decides nearly every column, and leaves the rest to GetVolume.
std::span<const uint32_t> VoiceSelector::SetVolumes(const Scene& scene,
                                                    const MixListener& listener) {
  excluded_tags_ = {kIrregularTag, GetSpeakerTag(listener.settings.player_id)};
  for (const SpeakerVolume& entry : listener.settings.volumes)
    excluded_tags_.push_back(GetSpeakerTag(entry.speaker_id));
  const float stale_margin = GetStaleMargin(listener.pose, context_.now);
  range_ = context_.world.hearing_range - stale_margin;
  const bool is_resuming = scene.oldest_capture_time <= listener.resume_filter.GetHorizon();
  const RangeQuery query{.center = listener.pose.pose.position,
                         .range = is_resuming ? -1 : range_,
                         .notice_radius = context_.world.hearing_range + stale_margin,
                         .excluded_tags = excluded_tags_};
  const std::span remaining(
      remaining_columns_.data(),
      ClassifyColumns(scene.ranges, query, volumes_, remaining_columns_.data()));
  for (const uint32_t column : remaining) {
    if (IsInRange(scene, column))
      volumes_.volumes[column] = GetVolume(scene.segments[column], listener);
  }
  return remaining;
}

bool VoiceSelector::IsInRange(const Scene& scene, uint32_t column) const {
  return volumes_.distances[column] + scene.ranges.stale_margins[column] <= range_;
}

void VoiceSelector::ReportOmissions(const Scene& scene, uint32_t column,
                                    const MixListener& listener) const {
  const FrameRecord& frame = *scene.segments[column].frame;
  if (frame.speaker_id == listener.settings.player_id) return;
  const Delivery delivery{listener, *frame.speaker, frame.GetFrame()};
  if (frame.missing_count > 0) ReportGap(context_, delivery, frame.missing_count);
  if (!IsInRange(scene, column)) {
    ReportRangeExclusion(context_, delivery);
  } else if (IsExpired(scene.segments[column])) {
    ReportDrop(context_, delivery);
  }
}

bool VoiceSelector::RefuseColumn(const Scene& scene, uint32_t column, Refusal& refusal) const {
  const FrameRecord& frame = *scene.segments[column].frame;
  return !frame.is_performer &&
         refusal.RefuseFrames(volumes_.distances[column], frame.pose, frame.GetGapStart());
}

size_t VoiceSelector::RefuseFarthest(const Scene& scene, std::span<uint32_t> columns,
                                     Refusal& refusal) {
  if (context_.limits.range_share == 1) return columns.size();
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    if (segment.part_index >= kPartsPerFrame || segment.blend == Blend::kFadeOut) continue;
    refusal.CountVoice(volumes_.distances[column], segment.frame->capture_time,
                       segment.frame->spurt_index);
  }
  refusal.ChooseDistance();
  size_t count = 0;
  for (const uint32_t column : columns) {
    // Without a branch, which would be unpredictable.
    const int kept_count = RefuseColumn(scene, column, refusal) ? 0 : 1;
    volumes_.volumes[column] *= static_cast<float>(kept_count);
    columns[count] = column;
    count += kept_count;
  }
  return count;
}

}  // namespace localemix
