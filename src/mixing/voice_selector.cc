#include "mixing/voice_selector.h"

#include <algorithm>
#include <array>

#include "mixing/omission_notices.h"

namespace localemix {
namespace {

// The nearest 32 speakers are never refused. The surplus covers those who move or fall silent
// while their frames are on the way.
constexpr size_t kProtectedVoiceCount = 64;

}  // namespace

VoiceSelection VoiceSelector::SelectVoices(const Scene& scene, const MixListener& listener) {
  volumes_.column_count = scene.segments.size();
  if (columns_.size() < volumes_.column_count) {
    const size_t size = RoundUp(volumes_.column_count, kMaxLanes);
    columns_.resize(size);
    near_columns_.resize(size);
    volumes_.volumes.resize(size);
    volumes_.distances.resize(size);
  }
  SetVolumes(scene, listener);
  const std::span audible(columns_.data(), ListHeardColumns(volumes_, INFINITY, columns_.data()));
  const size_t mixed_count = RefuseFarthest(scene, listener, audible);
  return {audible.first(mixed_count), volumes_, audible.size() - mixed_count};
}

std::span<const uint32_t> VoiceSelector::ListNearColumns(float radius) {
  return {near_columns_.data(), ListHeardColumns(volumes_, radius, near_columns_.data())};
}

// One SIMD pass decides nearly every column, and leaves the rest to CheckSegment.
void VoiceSelector::SetVolumes(const Scene& scene, const MixListener& listener) {
  excluded_tags_ = {kIrregularTag, GetSpeakerTag(listener.settings.player_id)};
  for (const SpeakerVolume& entry : listener.settings.volumes)
    excluded_tags_.push_back(GetSpeakerTag(entry.speaker_id));
  const float stale_margin = GetStaleMargin(listener.pose, context_.now);
  const float range = context_.world.hearing_range - stale_margin;
  const bool is_resuming = scene.oldest_capture_time <= listener.resume_filter.GetHorizon();
  const RangeQuery query{.center = listener.pose.pose.position,
                         .range = is_resuming ? -1 : range,
                         .notice_radius = context_.world.hearing_range + stale_margin,
                         .excluded_tags = excluded_tags_};
  const size_t count = ClassifyColumns(scene.ranges, query, volumes_, columns_.data());
  for (const uint32_t column : std::span(columns_).first(count)) {
    const float distance = volumes_.distances[column] + scene.ranges.stale_margins[column];
    volumes_.volumes[column] = CheckSegment(scene.segments[column], listener, distance <= range);
  }
}

// Returns the segment's volume. A frame causes notices only in the mix in which it would start.
float VoiceSelector::CheckSegment(const SceneSegment& segment, const MixListener& listener,
                                  bool is_in_range) const {
  if (!is_in_range && segment.part_index > 0) return 0;
  if (segment.frame->speaker_id == listener.settings.player_id) return 0;
  const Delivery delivery{listener, *segment.frame->speaker, segment.frame->GetFrame()};
  // The client could not tell the delay of a frame whose age overflows CompactDelay.
  const bool is_expired = segment.age == kUnreachable;
  if (segment.part_index == 0) {
    if (segment.frame->missing_count > 0)
      ReportGap(context_, delivery, segment.frame->missing_count);
    if (!is_in_range) ReportRangeExclusion(context_, delivery);
    if (is_in_range && is_expired) ReportDrop(context_, delivery);
  }
  return is_in_range && !is_expired ? listener.GetVolume(delivery.speaker, delivery.frame) : 0;
}

size_t VoiceSelector::RefuseFarthest(const Scene& scene, const MixListener& listener,
                                     std::span<uint32_t> columns) {
  if (context_.limits.range_share == 1 || columns.size() <= kProtectedVoiceCount) {
    return columns.size();
  }
  const auto [newest, oldest] = std::minmax_element(
      columns.begin(), columns.end(),
      [&](uint32_t a, uint32_t b) { return scene.segments[a].age < scene.segments[b].age; });
  const Duration min_age = FromCompactDelay(scene.segments[*newest].age);
  const Duration max_age = FromCompactDelay(scene.segments[*oldest].age + 1);
  Notice notice{.reason = NoticeReason::kRefusedForLoad,
                .start = GetSlotTime(scene.window.slot) - max_age,
                .end = GetSlotTime(scene.window.slot) - min_age,
                .beyond_distance = FindRefusalDistance(scene, columns, (min_age + max_age) / 2)};
  // The notice is about distances at capture, and the listener has moved since.
  const Duration pose_offset =
      std::max(listener.pose.time - notice.start, notice.end - listener.pose.time);
  const float kept_distance =
      notice.beyond_distance + GetMaxTravel(listener.pose, pose_offset + kFrameDuration);
  size_t count = 0;
  for (const uint32_t column : columns) {
    if (volumes_.distances[column] <= kept_distance || scene.segments[column].frame->is_performer) {
      columns[count++] = column;
    } else {
      volumes_.volumes[column] = 0;
    }
  }
  if (count < columns.size()) context_.output.EmitNotice(listener.index, notice);
  return count;
}

// Voices have different delays, so only those count who were talking at one instant, `age` ago.
float VoiceSelector::FindRefusalDistance(const Scene& scene, std::span<const uint32_t> columns,
                                         Duration age) const {
  constexpr size_t kBucketCount = 40;
  const float bucket_width = context_.world.hearing_range / kBucketCount;
  std::array<uint32_t, kBucketCount + 1> voice_counts{};
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    const Duration lead = age - FromCompactDelay(segment.age);
    const bool is_voice = segment.part_index < kPartsPerFrame && segment.blend != Blend::kFadeOut &&
                          lead > -kFrameDuration &&
                          lead <= segment.frame->spurt_index * kFrameDuration;
    voice_counts[static_cast<size_t>(volumes_.distances[column] / bucket_width)] +=
        is_voice ? 1 : 0;
  }
  size_t bucket = 0;
  for (size_t count = 0; count < kProtectedVoiceCount && bucket < voice_counts.size(); ++bucket) {
    count += voice_counts[bucket];
  }
  return std::max(static_cast<float>(bucket) * bucket_width,
                  context_.world.hearing_range * context_.limits.range_share);
}

}  // namespace localemix
