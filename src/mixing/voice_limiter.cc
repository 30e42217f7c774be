#include "mixing/voice_limiter.h"

#include <algorithm>
#include <tuple>

namespace localemix {
namespace {

// Voices that may have been within the radius are mixed too, up to this multiple of the limit.
constexpr size_t kMaxVoicesPerLimit = 4;
// That bound leaves this share of the radius, which holds over half of the voices.
constexpr float kMinRadiusShare = 0.9F;

}  // namespace

std::optional<MixRefusal> VoiceLimiter::RefuseFarthest(const Scene& scene,
                                                       const MixListener& listener,
                                                       float hearing_range, size_t voice_limit,
                                                       HeardColumns& heard) {
  const size_t audible_count = heard.columns.CountColumns();
  const DecodeRadius::SkippedFrames& skipped = listener.decode_radius.GetSkippedFrames();
  const TimePoint end = std::max(scene.newest_capture_time, skipped.captures.end);
  // After a teleport the radius holds only at the destination, where no earlier frame is required.
  const TimePoint start =
      std::clamp(listener.departure_pose.time + 2 * kFrameDuration,
                 std::min(scene.oldest_capture_time, skipped.captures.start), end);
  const float margin =
      DecodeRadius::BoundListenerTravel(listener.pose, listener.odometer, {start, end});
  candidates_ = scene.talking_columns;
  float radius = FindRankedDistance(heard, voice_limit, hearing_range, candidates_);
  size_t refused_count = EraseColumnsBeyond(scene.refusal_margins, radius + margin, heard);
  const size_t max_count = kMaxVoicesPerLimit * voice_limit;
  voices_.clear();
  if (audible_count - refused_count > max_count) {
    heard.columns.VisitColumns([&](uint32_t column) { AddVoice(scene, heard, column); });
  }
  float tie_distance = 0;
  if (voices_.size() > max_count) {
    const float min_radius = kMinRadiusShare * radius;
    const bool is_tie = PartitionVoices(max_count, &RankedVoice::distance) <= radius;
    // Only the count can decide a tie. The speed limits must not, because they would displace
    // nearer voices, and vary from frame to frame.
    if (is_tie) {
      tie_distance = radius;
    } else {
      PartitionVoices(max_count, &RankedVoice::min_distance);
    }
    const auto excess = std::span(voices_).subspan(max_count);
    const float boundary = std::ranges::min(excess, {}, &RankedVoice::min_distance).min_distance;
    if (!is_tie && boundary - margin < min_radius) {
      radius = min_radius;
      refused_count += EraseColumnsBeyond(scene.refusal_margins, radius + margin, heard);
    } else {
      radius = std::max(boundary - margin, 0.0F);
      for (const RankedVoice& voice : excess) heard.columns.EraseColumn(voice.column);
      refused_count += excess.size();
    }
  }
  if (refused_count + skipped.count == 0) return std::nullopt;
  kept_distance_ = std::max(radius + margin, tie_distance);
  const TimePoint mix_start = GetSlotTime(scene.window.slot);
  return MixRefusal{.hearing_radius = std::clamp(skipped.min_distance, 0.0F, radius),
                    .voice_count = static_cast<uint32_t>(audible_count - refused_count),
                    .oldest_age = ToCompactDelay(mix_start - start),
                    .newest_age = ToCompactDelay(mix_start - end)};
}

void VoiceLimiter::AddVoice(const Scene& scene, const HeardColumns& heard, uint32_t column) {
  const SceneSegment& segment = scene.segments[column];
  if (segment.frame->is_performer) return;
  voices_.push_back({.distance = heard.GetDistance(column),
                     .min_distance = heard.GetDistance(column) - scene.refusal_margins[column],
                     .speaker_index = segment.speaker_index,
                     .column = column});
}

float VoiceLimiter::PartitionVoices(size_t count, float RankedVoice::*key) {
  const auto boundary = voices_.begin() + static_cast<ptrdiff_t>(count);
  std::ranges::nth_element(voices_, boundary, {}, [&](const RankedVoice& voice) {
    return std::tuple(voice.*key, voice.speaker_index, voice.column);
  });
  return (*boundary).*key;
}

}  // namespace localemix
