#include "mixing/voice_selector.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixing/omissions.h"

namespace localemix {
namespace {

// Metres. Exceeds the rounding error of a distance from the SIMD pass.
constexpr float kRoundingMargin = 1e-3F;
// Metres. Some voice of a crowd is always this near to the edge of the range.
constexpr float kEdgeTolerance = 0.02F;
// Exceeds the rounding error of an age in single precision.
constexpr Duration kAgeRoundingMargin = 1ms;
// The SIMD pass compares each column with each tag. With more, a lookup for each column is faster.
constexpr size_t kMaxUnfilteredVolumes = 64;
// A lag makes the poses of hundreds of voices unusable. After this many, one notice covers all.
constexpr size_t kMaxUnusableReports = 8;

// The client could not tell the delay of a frame whose age overflows CompactDelay.
bool IsExpired(const SceneSegment& segment) { return segment.age == kUnreachable; }

float GetRange(const MixContext& context, const FrameRecord& frame) {
  return frame.has_custom_reach ? context.GetRange(frame.GetFrame()) : context.world.hearing_range;
}

float GetVolume(const SceneSegment& segment, const MixListener& listener, float hearing_range) {
  const FrameRecord& frame = *segment.frame;
  const bool is_filtered = frame.has_blocks || !listener.settings.volumes.empty() ||
                           frame.capture_time <= listener.GetFilterHorizon();
  return is_filtered ? listener.GetVolume(*frame.voice, frame.GetFrame(), hearing_range) : 1;
}

// The ramp of an unmute can end before the first frame that was captured after it is due.
void FadeInUnmutedVoices(const Scene& scene, const ColumnSet& columns, SpeakerVolumes& volumes) {
  if (scene.oldest_capture_time >= volumes.GetLastUnmuteTime() + kFrameDuration) return;
  columns.VisitColumns([&](uint32_t column) {
    const FrameRecord& frame = *scene.segments[column].frame;
    if (scene.segments[column].part_index == 0 && frame.spurt_index > 0 &&
        volumes.WasMuted(frame.speaker_id, frame.capture_time - kFrameDuration))
      volumes.StartFadeIn(frame.speaker_id, scene.window.slot);
  });
}

// Whether a fast listener was in range when `frame` was spoken. That is an estimate, so a reported
// position of each player must confirm it. `stale_margin` is that of `frame.pose`.
bool IsCompanion(const MixContext& context, const FrameRecord& frame, float stale_margin,
                 const MixListener& listener) {
  const float range = GetRange(context, frame);
  if (listener.path.GetPoses().empty() || stale_margin > range ||
      listener.path.EstimateDistance(GetOwnPose(frame)) > range)
    return false;
  const TimePoint send_deadline = context.GetSendTime() + kFrameDuration;
  const auto is_near_path = [&](const VerifiedPose& pose, float margin) {
    const std::span path = listener.path.GetPoses();
    for (auto past = path.rbegin(); past != path.rend(); ++past) {
      const float past_margin = GetStaleMargin(*past, send_deadline);
      if (GetDistance(*past, pose) + margin + past_margin < range - kRoundingMargin) return true;
      // The margin of older poses grows at least as fast as the listener has moved.
      if (past_margin > 0) break;
    }
    return false;
  };
  if (is_near_path(frame.pose, stale_margin)) return true;
  // The listener's newest pose can be older than the frame.
  const auto is_fresh = [&](const VerifiedPose& pose) {
    return send_deadline - pose.time <= kStaleAge;
  };
  const auto confirms_range = [&](const VerifiedPose& pose) {
    return pose.instance == frame.pose.instance && is_fresh(pose) && is_near_path(pose, 0);
  };
  const auto& frames = frame.voice->frames;
  for (size_t index = frames.size(); index-- > 0 && is_fresh(frames[index]->pose);) {
    if (confirms_range(frames[index]->pose)) return true;
  }
  return std::ranges::any_of(frame.voice->evidence->later_poses, confirms_range);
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
  ClassifyColumns(scene.ranges, MakeQuery(scene, listener), heard_, remaining_columns_);
  has_marginal_voice_ = false;
  volumes_.clear();
  const auto is_usable = [&](uint32_t column) {
    return !scene.unusable_columns.ContainsColumn(column);
  };
  for (const uint32_t column : remaining_columns_) {
    if (is_usable(column)) PrefetchObject(*scene.segments[column].frame);
  }
  std::erase_if(remaining_columns_, [&](uint32_t column) {
    return is_usable(column) && ResolveColumn(scene, column, listener);
  });
  const size_t audible_count = heard_.columns.CountColumns();
  std::optional<MixRefusal> refusal;
  const DecodeRadius::SkippedFrames skipped = listener.decode_radius.GetSkippedFrames();
  if (audible_count == 0 && skipped.count > 0) {  // No mix will carry a refusal.
    context_.output.ReportOmission(listener.index, skipped.captures, NoticeReason::kIncomplete);
  } else if (audible_count > context_.limits.voice_limit || skipped.count > 0) {
    refusal = limiter_.RefuseFarthest(scene, listener, context_.world.hearing_range,
                                      context_.limits.voice_limit, heard_);
  }
  if (refusal) {
    listener.decode_radius.FinishMix(limiter_.GetKeptDistance());
  } else {
    listener.decode_radius = {};
  }
  const size_t mixed_count = refusal ? heard_.columns.CountColumns() : audible_count;
  ReportExclusions(scene, listener, refusal ? limiter_.GetKeptDistance() : INFINITY);
  FadeInUnmutedVoices(scene, heard_.columns, listener.volumes);
  return {heard_.columns, mixed_count, volumes_, audible_count - mixed_count + skipped.count,
          refusal};
}

void VoiceSelector::ReportExclusions(const Scene& scene, const MixListener& listener,
                                     float kept_distance) const {
  size_t unusable_count = 0;  // Of the frames that the listener would otherwise have heard.
  for (const uint32_t column : remaining_columns_) {
    const bool is_unusable = scene.unusable_columns.ContainsColumn(column);
    if (is_unusable && unusable_count == kMaxUnusableReports) continue;
    const float distance = heard_.GetDistance(column);
    // A frame causes notices only in the mix in which it would start.
    if (distance - scene.refusal_margins[column] > kept_distance ||
        scene.segments[column].part_index > 0)
      continue;
    const FrameRecord& frame = *scene.segments[column].frame;
    if (frame.speaker_id == listener.settings.player_id) continue;
    ReportRangeExclusion(context_, {listener, *frame.voice, frame.GetFrame()});
    if (is_unusable && distance < GetRange(context_, frame) &&
        GetVolume(scene.segments[column], listener, context_.world.hearing_range) > 0 &&
        ++unusable_count == kMaxUnusableReports)
      context_.output.ReportOmission(listener.index, scene.unusable_captures,
                                     scene.unusable_reason);
  }
}

std::span<const uint32_t> VoiceSelector::ListNearColumns(const Scene& scene, float radius,
                                                         size_t max_count) {
  ListHeardColumns(heard_, radius, near_columns_);
  const std::span columns(near_columns_);
  if (columns.size() <= max_count) return columns;
  const std::span kept = columns.first(max_count);
  // The order of a sorted scene varies, but consecutive mixes must choose the same speakers.
  if (scene.is_sorted) {
    std::ranges::partial_sort(
        columns, columns.begin() + std::ssize(kept), {},
        [&](uint32_t column) { return scene.segments[column].speaker_index; });
    std::ranges::sort(kept);
  }
  return kept;
}

TimePoint VoiceSelector::FindRangeExpiry(const Scene& scene, const MixListener& listener) const {
  const float tolerance = scene.is_sorted ? kEdgeTolerance : 0;
  const float max_distance =
      has_marginal_voice_ ? range_
                          : FindMaxDistance(heard_, scene.ranges.stale_margins, range_, tolerance);
  const float spare_distance = std::max(range_ - max_distance, 0.0F);
  const float speed = scene.max_speed + listener.pose.max_speed;
  const Duration travel_time = spare_distance < speed * ToSeconds(kMaxStaleSendDelay)
                                   ? FromMilliseconds(1000 * spare_distance / speed)
                                   : kMaxStaleSendDelay;
  // The margins count from kStaleAge. A deadline excludes its own instant.
  return std::min(context_.GetSendTime() + (kMaxPositionAge - kStaleAge) + travel_time + 1us,
                  context_.now + kMaxStaleSendDelay);
}

// The SIMD pass decides nearly every column, and leaves the rest to ResolveColumn.
RangeQuery VoiceSelector::MakeQuery(const Scene& scene, const MixListener& listener) {
  excluded_tags_.assign(1, GetSpeakerTag(listener.settings.player_id));
  if (listener.settings.volumes.size() <= kMaxUnfilteredVolumes) {
    for (const SpeakerVolume& entry : listener.settings.volumes)
      excluded_tags_.push_back(GetSpeakerTag(entry.speaker_id));
  } else {
    for (const SceneSegment& segment : scene.segments) {
      if (listener.volumes.HasTarget(segment.frame->speaker_id))
        excluded_tags_.push_back(GetSpeakerTag(segment.frame->speaker_id));
    }
  }
  const VerifiedPose& pose = listener.pose;
  const float stale_margin = GetStaleMargin(pose, context_.GetSendTime());
  const float outer_range = context_.world.hearing_range + kRoundingMargin;
  range_ = context_.world.hearing_range - stale_margin;
  witnesses_ = ListWitnesses(context_.now, listener);
  RangeQuery query{.center = pose.pose.position,
                   .range = range_ - kRoundingMargin,
                   .outer_range = range_ + kRoundingMargin,
                   .notice_radius = outer_range + stale_margin,
                   .excluded_tags = excluded_tags_,
                   .witness_range = outer_range,
                   .witnesses = witnesses_,
                   .hear_mask = listener.settings.hear_mask};
  if (const TimePoint horizon = listener.GetFilterHorizon(); scene.oldest_capture_time <= horizon)
    query.min_excluded_age = ToSeconds(context_.now - horizon - kAgeRoundingMargin);
  if (!listener.path.GetPoses().empty()) {
    query.corridor = {pose.pose.position + pose.pose.velocity * ToSeconds(context_.now - pose.time),
                      pose.pose.velocity,
                      outer_range + kEdgeTolerance +
                          listener.path.BoundDeviation(pose, scene.oldest_frame_pose_time,
                                                       scene.newest_frame_pose_time)};
  }
  return query;
}

bool VoiceSelector::ResolveColumn(const Scene& scene, uint32_t column,
                                  const MixListener& listener) {
  const SceneSegment& segment = scene.segments[column];
  const FrameRecord& frame = *segment.frame;
  if (frame.speaker_id == listener.settings.player_id) return true;
  float distance = heard_.GetDistance(column);
  const float frame_range = GetRange(context_, frame);
  const float range = frame_range - (context_.world.hearing_range - range_);
  if (std::abs(distance - range) <= kRoundingMargin) {
    const VerifiedPose& pose = frame.voice->GetPose(frame.GetFrame(), context_.GetSendTime());
    distance = IsWithinDistance(pose, listener.pose, range) ? range : range + kRoundingMargin;
  }
  const float margin =
      scene.ranges.stale_margins[column] - (context_.world.hearing_range - frame_range);
  const bool is_within_range = distance + margin <= range;
  if (!is_within_range && !IsNearPastPose(frame, distance <= range, listener, margin)) return false;
  if (IsExpired(segment)) {
    if (segment.part_index == 0)
      ReportOmission(context_, {listener, *frame.voice, frame.GetFrame()});
    return true;
  }
  SetVolume(column, GetVolume(segment, listener, context_.world.hearing_range));
  has_marginal_voice_ =
      has_marginal_voice_ ||
      (!is_within_range && !IsNearPastPose(frame, distance <= range, listener,
                                           margin + GetMaxTravel(frame.pose, kMaxStaleSendDelay)));
  // The voice limit and the ear cues must not take a fast companion for a far speaker.
  if (distance > range) distance = listener.path.EstimateDistance(GetOwnPose(frame));
  heard_.squares[column] = distance * distance;
  return true;
}

void VoiceSelector::SetVolume(uint32_t column, float volume) {
  if (volume == 0) return;
  heard_.columns.InsertColumn(column);
  if (volume == 1) return;
  volumes_.resize(heard_.columns.masks.size() * kBlockColumns, 1);
  volumes_[column] = volume;
}

bool VoiceSelector::IsNearPastPose(const FrameRecord& frame, bool is_near,
                                   const MixListener& listener, float margin) const {
  if (IsCompanion(context_, frame, margin, listener)) return true;
  // A listener who travels with the speaker was nearer to its stale pose a moment ago.
  return is_near &&
         listener.odometer.WasRecentlyWithin(frame.pose, GetRange(context_, frame) - margin,
                                             listener.teleport_time, context_.now);
}

}  // namespace localemix
