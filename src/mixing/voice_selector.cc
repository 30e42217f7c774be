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
  const size_t column_count = scene.segments.size();
  const size_t padded_count = RoundUp(column_count, kMaxLanes);
  if (columns_.size() < padded_count) {
    columns_.resize(padded_count);
    volumes_.resize(padded_count);
    distances_.resize(padded_count);
  }
  std::fill_n(volumes_.begin(), padded_count, 0.0F);

  const std::span<uint32_t> columns = columns_;
  const size_t nearby_count =
      FindWithinRadius(scene.reported_positions, {scene.notice_margins.data(), column_count},
                       listener.pose.pose.position,
                       context_.world.hearing_range + GetStaleMargin(listener.pose, context_.now),
                       distances_.data(), columns.data());
  const size_t audible_count = KeepAudible(scene, listener, columns.first(nearby_count));
  const size_t mixed_count = RefuseFarthest(scene, listener, columns.first(audible_count));
  return {.columns = columns.first(mixed_count),
          .volumes = {volumes_.data(), padded_count},
          .distances = {distances_.data(), column_count},
          .refused_count = audible_count - mixed_count};
}

size_t VoiceSelector::KeepAudible(const Scene& scene, const MixListener& listener,
                                  std::span<uint32_t> columns) {
  const float range = context_.world.hearing_range - GetStaleMargin(listener.pose, context_.now);
  const PlayerId listener_id = listener.settings.player_id;
  const bool is_unfiltered = listener.settings.volumes.empty() &&
                             scene.oldest_capture_time > listener.resume_filter.GetHorizon();
  size_t count = 0;
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    const bool is_in_range = distances_[column] + segment.stale_margin <= range;
    const bool is_plain =
        is_in_range && is_unfiltered && segment.is_ordinary && segment.speaker_id != listener_id;
    const float volume = is_plain ? 1 : CheckSegment(segment, listener, is_in_range);
    volumes_[column] = volume;
    if (volume > 0) columns[count++] = column;
  }
  return count;
}

// Returns the segment's volume. A frame causes notices only in the mix in which it would start.
float VoiceSelector::CheckSegment(const SceneSegment& segment, const MixListener& listener,
                                  bool is_in_range) const {
  const Delivery delivery{listener, *segment.speaker, *segment.frame};
  // The client could not tell the delay of a frame whose age overflows CompactDelay.
  const bool is_expired = segment.age == kUnreachable;
  if (segment.part_index == 0) {
    if (!segment.is_ordinary) ReportGap(context_, delivery, segment.frame->missing_count);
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
    if (distances_[column] <= kept_distance || scene.segments[column].is_performer) {
      columns[count++] = column;
    } else {
      volumes_[column] = 0;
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
                          lead > -kFrameDuration && lead <= segment.spurt_index * kFrameDuration;
    voice_counts[static_cast<size_t>(distances_[column] / bucket_width)] += is_voice ? 1 : 0;
  }
  size_t bucket = 0;
  for (size_t count = 0; count < kProtectedVoiceCount && bucket < voice_counts.size(); ++bucket) {
    count += voice_counts[bucket];
  }
  return std::max(static_cast<float>(bucket) * bucket_width,
                  context_.world.hearing_range * context_.limits.range_share);
}

}  // namespace localemix
