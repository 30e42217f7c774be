#include "mixing/voice_selector.h"

#include <algorithm>

#include "mixing/omissions.h"

namespace localemix {
namespace {

// Metres. Exceeds the rounding error of a distance from the SIMD pass.
constexpr float kRoundingMargin = 1e-3F;
// The SIMD pass compares each column with each tag. With more, a lookup for each column is faster.
constexpr size_t kMaxUnfilteredVolumes = 64;

// The client could not tell the delay of a frame whose age overflows CompactDelay.
bool IsExpired(const SceneSegment& segment) { return segment.age == kUnreachable; }

float GetVolume(const SceneSegment& segment, const MixListener& listener, float hearing_range) {
  const FrameRecord& frame = *segment.frame;
  if (IsExpired(segment) || frame.speaker_id == listener.settings.player_id) return 0;
  const bool is_filtered = frame.has_blocks || !listener.settings.volumes.empty() ||
                           frame.capture_time <= listener.GetFilterHorizon();
  return is_filtered ? listener.GetVolume(*frame.voice, frame.GetFrame(), hearing_range) : 1;
}

// The ramp of an unmute can end before the first frame that was captured after it is due.
void FadeInUnmutedVoices(const Scene& scene, std::span<const uint32_t> columns,
                         SpeakerVolumes& volumes) {
  if (scene.oldest_capture_time >= volumes.GetLastUnmuteTime() + kFrameDuration) return;
  for (const uint32_t column : columns) {
    const FrameRecord& frame = *scene.segments[column].frame;
    if (scene.segments[column].part_index == 0 && frame.spurt_index > 0 &&
        volumes.WasMuted(frame.speaker_id, frame.capture_time - kFrameDuration))
      volumes.StartFadeIn(frame.speaker_id, scene.window.slot);
  }
}

// Whether a fast listener was in range when `frame` was spoken. That is an estimate, so a reported
// position of each player must confirm it. `stale_margin` is that of `frame.pose`.
bool IsCompanion(const MixContext& context, const FrameRecord& frame, float stale_margin,
                 const MixListener& listener) {
  const float range = context.world.hearing_range;
  if (listener.path.GetPoses().empty() || stale_margin > range ||
      listener.path.EstimateDistance(frame.released->content.pose) > range)
    return false;
  const TimePoint send_deadline = context.GetSendTime() + kFrameDuration;
  const auto is_near_path = [&](const VerifiedPose& pose, float margin) {
    return std::ranges::any_of(listener.path.GetPoses(), [&](const VerifiedPose& past) {
      return GetDistance(past, pose) + margin + GetStaleMargin(past, send_deadline) <
             range - kRoundingMargin;
    });
  };
  // The listener's newest pose can be older than the frame.
  return is_near_path(frame.pose, stale_margin) ||
         frame.voice->HasPose([&](const VerifiedPose& other) {
           return other.instance == frame.pose.instance &&
                  send_deadline - other.time <= kStaleAge && is_near_path(other, 0);
         });
}

using WitnessList = BoundedVector<RangeWitness, 4>;

// The poses by which ReportRangeExclusion would find a frame out of range, even if the pair had no
// route delay.
WitnessList ListWitnesses(TimePoint now, const MixListener& listener) {
  constexpr TimePoint kCaptureTime{};
  const Duration latest_offset = GetLatestRangeTime(kCaptureTime) - kCaptureTime;
  const Duration earliest_offset = GetEarliestRangeTime(kCaptureTime) - kCaptureTime;
  const VerifiedPose& newest = listener.pose;
  WitnessList witnesses{{newest.pose.position, ToSeconds(now - newest.time - kStaleAge),
                         ToSeconds(now - newest.time + latest_offset), newest.max_speed}};
  for (const VerifiedPose& pose : listener.odometer.GetPastPoses()) {
    if (pose.time == kDistantPast || pose.instance != newest.instance) continue;
    witnesses.push_back({pose.pose.position, ToSeconds(now - pose.time + earliest_offset),
                         ToSeconds(now - pose.time + latest_offset)});
  }
  return witnesses;
}

}  // namespace

VoiceSelection VoiceSelector::SelectVoices(const Scene& scene, MixListener& listener) {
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
  const size_t audible_count = ListHeardColumns(volumes_, INFINITY, columns_.data());
  std::optional<MixRefusal> refusal;
  const DecodeRadius::SkippedFrames skipped = listener.decode_radius.GetSkippedFrames();
  if (audible_count == 0 && skipped.count > 0) {  // No mix will carry a refusal.
    context_.output.ReportOmission(listener.index, skipped.captures, NoticeReason::kIncomplete);
  } else if (audible_count > context_.limits.voice_limit || skipped.count > 0) {
    refusal = limiter_.RefuseFarthest(scene, listener, {columns_.data(), audible_count},
                                      context_.limits.voice_limit, volumes_);
  }
  if (refusal) {
    listener.decode_radius.FinishMix(limiter_.GetKeptDistance());
  } else {
    listener.decode_radius = {};
  }
  const size_t mixed_count =
      refusal ? ListHeardColumns(volumes_, INFINITY, columns_.data()) : audible_count;
  for (const uint32_t column : remaining) {
    const bool is_refused = refusal && volumes_.distances[column] - scene.refusal_margins[column] >
                                           limiter_.GetKeptDistance();
    // A frame causes notices only in the mix in which it would start.
    if (!is_refused && scene.segments[column].part_index == 0)
      ReportOmissions(scene, column, listener);
  }
  FadeInUnmutedVoices(scene, {columns_.data(), mixed_count}, listener.volumes);
  return {{columns_.data(), mixed_count},
          volumes_,
          audible_count - mixed_count + skipped.count,
          refusal};
}

std::span<const uint32_t> VoiceSelector::ListNearColumns(const Scene& scene, float radius,
                                                         size_t max_count) {
  const std::span columns(near_columns_.data(),
                          ListHeardColumns(volumes_, radius, near_columns_.data()));
  if (columns.size() <= max_count) return columns;
  const std::span kept = columns.first(max_count);
  // The order of a sorted scene varies, but consecutive mixes must choose the same speakers.
  if (scene.is_sorted) {
    std::ranges::nth_element(columns, columns.begin() + std::ssize(kept), {},
                             [&](uint32_t column) { return scene.segments[column].speaker_index; });
    std::ranges::sort(kept);
  }
  return kept;
}

TimePoint VoiceSelector::FindRangeExpiry(const Scene& scene, const MixListener& listener) const {
  const float max_distance = FindMaxDistance(volumes_, scene.ranges.stale_margins, range_);
  const float spare_distance = has_marginal_voice_ ? 0 : std::max(range_ - max_distance, 0.0F);
  const float speed = scene.max_speed + listener.pose.max_speed;
  const Duration travel_time = spare_distance < speed * ToSeconds(kMaxStaleSendDelay)
                                   ? FromMilliseconds(1000 * spare_distance / speed)
                                   : kMaxStaleSendDelay;
  // The margins count from kStaleAge. A deadline excludes its own instant.
  return std::min(context_.GetSendTime() + (kMaxPositionAge - kStaleAge) + travel_time + 1us,
                  context_.now + kMaxStaleSendDelay);
}

// One SIMD pass decides nearly every column, and leaves the rest to GetVolume.
std::span<const uint32_t> VoiceSelector::SetVolumes(const Scene& scene,
                                                    const MixListener& listener) {
  excluded_tags_ = {kIrregularTag, GetSpeakerTag(listener.settings.player_id)};
  if (listener.settings.volumes.size() <= kMaxUnfilteredVolumes) {
    for (const SpeakerVolume& entry : listener.settings.volumes)
      excluded_tags_.push_back(GetSpeakerTag(entry.speaker_id));
  } else {
    for (const SceneSegment& segment : scene.segments) {
      if (listener.volumes.HasTarget(segment.frame->speaker_id))
        excluded_tags_.push_back(GetSpeakerTag(segment.frame->speaker_id));
    }
  }
  const float stale_margin = GetStaleMargin(listener.pose, context_.GetSendTime());
  range_ = context_.world.hearing_range - stale_margin;
  has_marginal_voice_ = false;
  const bool is_resuming = scene.oldest_capture_time <= listener.GetFilterHorizon();
  const WitnessList witnesses = ListWitnesses(context_.now, listener);
  const RangeQuery query{
      .center = listener.pose.pose.position,
      .range = is_resuming ? -1 : range_ - kRoundingMargin,
      .outer_range = range_ + kRoundingMargin,
      .notice_radius = context_.world.hearing_range + stale_margin + kRoundingMargin,
      .excluded_tags = excluded_tags_,
      .witness_range = context_.world.hearing_range + kRoundingMargin,
      .witnesses = witnesses,
      .frame_radius = listener.path.GetPoses().empty()
                          ? -1
                          : context_.world.hearing_range + kRoundingMargin +
                                listener.path.BoundDeviation(listener.pose.pose.position,
                                                             scene.oldest_frame_pose_time,
                                                             scene.newest_frame_pose_time)};
  const std::span remaining(
      remaining_columns_.data(),
      ClassifyColumns(scene.ranges, query, volumes_, remaining_columns_.data()));
  for (const uint32_t column : remaining) {
    const FrameRecord& frame = *scene.segments[column].frame;
    if (float& distance = volumes_.distances[column];
        std::abs(distance - range_) <= kRoundingMargin) {
      const VerifiedPose& pose = frame.voice->GetPose(frame.GetFrame(), context_.GetSendTime());
      distance = IsWithinDistance(pose, listener.pose, range_) ? range_ : range_ + kRoundingMargin;
    }
    if (!IsInRange(scene, column, listener)) continue;
    volumes_.volumes[column] =
        GetVolume(scene.segments[column], listener, context_.world.hearing_range);
    const float margin = scene.ranges.stale_margins[column];
    has_marginal_voice_ |= volumes_.distances[column] + margin > range_ &&
                           !IsNearPastPose(scene, column, listener,
                                           margin + GetMaxTravel(frame.pose, kMaxStaleSendDelay));
    // The voice limit and the ear cues must not take a fast companion for a far speaker.
    if (float& distance = volumes_.distances[column]; distance > range_)
      distance = listener.path.EstimateDistance(frame.released->content.pose);
  }
  return remaining;
}

bool VoiceSelector::IsInRange(const Scene& scene, uint32_t column,
                              const MixListener& listener) const {
  const float margin = scene.ranges.stale_margins[column];
  return volumes_.distances[column] + margin <= range_ ||
         IsNearPastPose(scene, column, listener, margin);
}

bool VoiceSelector::IsNearPastPose(const Scene& scene, uint32_t column, const MixListener& listener,
                                   float margin) const {
  if (IsCompanion(context_, *scene.segments[column].frame, margin, listener)) return true;
  // A listener who travels with the speaker was nearer to its stale pose a moment ago.
  return volumes_.distances[column] <= range_ &&
         listener.odometer.WasRecentlyWithin(scene.segments[column].frame->pose,
                                             context_.world.hearing_range - margin,
                                             listener.teleport_time, context_.now);
}

void VoiceSelector::ReportOmissions(const Scene& scene, uint32_t column,
                                    const MixListener& listener) const {
  const FrameRecord& frame = *scene.segments[column].frame;
  if (frame.speaker_id == listener.settings.player_id) return;
  const Delivery delivery{listener, *frame.voice, frame.GetFrame()};
  if (!IsInRange(scene, column, listener)) {
    ReportRangeExclusion(context_, delivery);
  } else if (IsExpired(scene.segments[column])) {
    ReportOmission(context_, delivery);
  }
}

}  // namespace localemix
