#include "mixing/scene.h"

#include <algorithm>

#include "base/prefetch.h"

namespace localemix {
namespace {

// The cache misses of this many speakers overlap.
constexpr size_t kSpeakersPerPass = 32;

// Returns SceneSegment::max_wait. A low age is a sufficient bound.
CompactDelay BoundWait(const FrameRecord& frame, CompactDelay start_age, Duration lag) {
  const int age = start_age + frame.pose.time_uncertainty;
  const bool is_low = FromCompactDelay(age) + lag <= kMaxPositionAge;
  return std::clamp<int>(is_low ? age : age - frame.route_delay, 0, kUnreachable);
}

}  // namespace

const Scene& SceneBuilder::BuildScene(std::span<MixListener* const> listeners) {
  const MixListener& center = *listeners[listeners.size() / 2];
  float radius = 0;
  listener_speed_limit_ = listener_speed_ = path_speed_ = 0;
  listener_ids_.clear();
  for (const MixListener* listener : listeners) {
    listener_ids_.push_back(listener->settings.player_id);
    radius = std::max(radius, GetDistance(center.pose, listener->pose));
    listener_speed_limit_ = std::max(listener_speed_limit_, listener->pose.max_speed);
    listener_speed_ = std::max(listener_speed_, GetLength(listener->pose.pose.velocity));
    path_speed_ = std::max(path_speed_, listener->path.GetTopSpeed());
  }
  instance_ = center.pose.instance;

  scene_.window = center.window;
  scene_.oldest_position_time = scene_.oldest_capture_time = kDistantFuture;
  scene_.max_speed = 0;
  scene_.oldest_frame_pose_time = kDistantFuture;
  scene_.newest_capture_time = scene_.newest_frame_pose_time = kDistantPast;
  scene_.has_block_fade = false;
  scene_.current_time = GetSlotTime(FloorToSlot(context_.now));
  scene_.previous_time = scene_.current_time - center.window.width * kSlotDuration;
  FindSpeakers(center.pose.pose.position, radius + context_.GetSearchRadius());
  scene_.is_sorted = speakers_.size() > kBlockColumns;
  if (scene_.is_sorted) sorter_.SortSpeakers(speakers_);
  resolver_.ClearSpeakers();
  renderer_.StartScene(scene_.window);
  ResetColumns(2 * speakers_.size());
  std::span<const LocatedSpeaker> pass;
  for (std::span rest(speakers_); !pass.empty() || !rest.empty();) {
    const std::span next = rest.first(std::min(rest.size(), kSpeakersPerPass));
    rest = rest.subspan(next.size());
    AddSpeakers(std::exchange(pass, next), next);
  }
  scene_.ranges.column_count = scene_.segments.size();
  renderer_.RenderSegments(/*needs_mantissas=*/scene_.segments.size() > kMaxUncrowdedVoices,
                           scene_.sources, scene_.unrounded_columns);
  scene_.talking_columns.masks.clear();
  if (context_.limits.IsRefusing()) FindTalkingColumns();
  return scene_;
}

void SceneBuilder::FindSpeakers(Vector3 center, float radius) {
  const auto get_radius = [&](Duration age) {
    return radius + RecentPath::BoundTravel(path_speed_, age);
  };
  speakers_.clear();
  const SpatialGrid<Voice>& grid = context_.voices.GetGrid();
  const float near_square = (radius + grid.GetTolerance()) * (radius + grid.GetTolerance());
  const auto add_speaker = [&](uint32_t speaker_index, Vector3 position, float square) {
    // Only a fast listener makes the radius depend on the record.
    if (square > near_square) {
      const Duration age = context_.now - context_.voices.GetRecord(speaker_index).capture_time;
      if (std::sqrt(square) - grid.GetTolerance() > get_radius(age)) return;
    }
    speakers_.push_back({speaker_index, position.x, position.y});
  };
  grid.VisitTags(instance_, center, get_radius(RecentPath::kDuration), add_speaker);
}

void SceneBuilder::ResetColumns(size_t max_column_count) {
  scene_.segments.clear();
  scene_.sources.clear();
  scene_.unrounded_columns.Reset(max_column_count);
  scene_.performer_columns.Reset(max_column_count);
  scene_.unusable_columns.Reset(max_column_count);
  scene_.unusable_captures = {kDistantFuture, kDistantPast};
  scene_.unusable_reason = NoticeReason::kIncomplete;
  scene_.loud_columns.clear();
  scene_.ranges.irregular_columns.Reset(max_column_count);
  scene_.ranges.reaches.custom_columns.Reset(max_column_count);
  if (max_column_count <= scene_.ranges.tags.size()) return;
  const size_t size = RoundUp(max_column_count, kBlockColumns);
  scene_.ranges.Resize(size);
  scene_.refusal_margins.resize(size);
  scene_.current_positions.Resize(size);
  scene_.previous_positions.Resize(size);
}

// Also prefetches the records of `next`, which are the speakers of the next call.
[[gnu::flatten]] void SceneBuilder::AddSpeakers(std::span<const LocatedSpeaker> speakers,
                                                std::span<const LocatedSpeaker> next) {
  const VoiceTable& voices = context_.voices;
  std::array<std::optional<SegmentChoice>, kSpeakersPerPass> choices;
  BoundedVector<const Voice*, kSpeakersPerPass> unresolved;
  for (size_t index = 0; index < speakers.size(); ++index) {
    const uint32_t speaker_index = speakers[index].speaker_index;
    const FrameRecord& frame = voices.GetRecord(speaker_index);
    // Only a backlog holds older frames. Resolving a refused crowd would cost more than mixing it.
    choices[index] = frame.is_unheard && scene_.window.slot >= context_.slot
                         ? SegmentChoice{.part_index = kSilentPart}
                         : SelectSoleSegment(frame, voices.GetSupplement(speaker_index),
                                             scene_.window, context_.GetSendTime());
    if (!choices[index]) unresolved.push_back(frame.voice);
  }
  if (unresolved.size() > 1) SegmentResolver::PrefetchSpeakers(unresolved);
  for (size_t index = 0; index < std::max(speakers.size(), next.size()); ++index) {
    if (index < next.size()) voices.PrefetchRecord(next[index].speaker_index);
    if (index >= speakers.size()) continue;
    const uint32_t speaker_index = speakers[index].speaker_index;
    const FrameRecord& frame = voices.GetRecord(speaker_index);
    if (!choices[index]) {
      AddResolved(speaker_index, resolver_.ResolveSpeaker(*frame.voice, scene_.window));
    } else if (choices[index]->part_index != kSilentPart) {
      AddSegment(frame, voices.GetSupplement(speaker_index), speaker_index, *choices[index],
                 {.travel = BoundEarlierTravel(frame.pose, frame.capture_time)});
    }
  }
}

void SceneBuilder::FindTalkingColumns() {
  scene_.talking_columns.Reset(scene_.segments.size());
  if (scene_.segments.empty()) return;
  const TimePoint middle =
      scene_.oldest_capture_time + (scene_.newest_capture_time - scene_.oldest_capture_time) / 2;
  const int age = ToCompactDelay(GetSlotTime(scene_.window.slot) - middle);
  for (size_t column = 0; column < scene_.segments.size(); ++column) {
    const SceneSegment& segment = scene_.segments[column];
    if (segment.part_index < kPartsPerFrame && segment.blend != Blend::kFadeOut &&
        age <= segment.age + segment.spurt_index * ToCompactDelay(kFrameDuration))
      scene_.talking_columns.InsertColumn(column);
  }
}

[[gnu::noinline]] void SceneBuilder::AddResolved(uint32_t speaker_index,
                                                 const ResolvedSpeaker& segments) {
  for (const ResolvedSegment& segment : segments) {
    if (segment.frame.pose.instance != instance_) continue;
    if (segment.margins.stale == kUnusablePoseMargin) MarkUnusable(segment);
    AddSegment(segment.frame, segment.supplement, speaker_index, segment.choice, segment.margins);
  }
}

// Call before AddSegment.
void SceneBuilder::MarkUnusable(const ResolvedSegment& segment) {
  scene_.unusable_columns.InsertColumn(scene_.segments.size());
  if (segment.choice.part_index > 0) return;
  TimeInterval& captures = scene_.unusable_captures;
  captures = {std::min(captures.start, segment.frame.capture_time),
              std::max(captures.end, segment.frame.capture_time)};
  if (context_.now - segment.frame.pose.time > kStaleAge)
    scene_.unusable_reason = NoticeReason::kStalePosition;
}

bool SceneBuilder::BlocksAnyListener(const FrameRecord& frame) const {
  if (!frame.has_blocks) return false;
  const BlockList& list = *frame.released->content.blocked;
  return std::ranges::any_of(listener_ids_, [&](PlayerId id) { return list.ContainsPlayer(id); });
}

void SceneBuilder::AddSegment(const FrameRecord& frame, const FrameSupplement& supplement,
                              uint32_t speaker_index, SegmentChoice choice, PoseMargins margins) {
  const size_t column = scene_.segments.size();
  const CompactDelay age = ToCompactDelay(GetSlotTime(scene_.window.slot) - frame.capture_time);
  RangeArrays& ranges = scene_.ranges;
  if (BlocksAnyListener(frame) || frame.has_block_fade || frame.missing_count > 0 ||
      age == kUnreachable)
    ranges.irregular_columns.InsertColumn(column);
  ranges.tags[column] = GetSpeakerTag(frame.speaker_id);
  ranges.stale_margins[column] = margins.stale;
  ranges.notice_margins[column] = BoundNoticeMargin(frame, margins.travel);
  ranges.frame_positions.SetPosition(column, supplement.own_position);
  ranges.frame_pose_ages[column] = ToSeconds(context_.now - supplement.own_pose_time);
  ranges.capture_ages[column] = ToSeconds(context_.now - frame.capture_time);
  // A frame causes notices only in the mix in which it would start.
  ranges.frame_margins[column] = choice.part_index > 0 ? -INFINITY : supplement.own_travel;
  if (frame.has_custom_reach) SetReach(column, frame.released->content.reach);
  scene_.oldest_frame_pose_time = std::min(scene_.oldest_frame_pose_time, supplement.own_pose_time);
  scene_.newest_frame_pose_time = std::max(scene_.newest_frame_pose_time, supplement.own_pose_time);
  scene_.refusal_margins[column] =
      frame.is_performer ? INFINITY
                         : GetMaxTravel(frame.pose, frame.pose.time - frame.capture_time);
  SetPositions(column, frame, choice.part_index);
  scene_.oldest_capture_time = std::min(scene_.oldest_capture_time, frame.capture_time);
  scene_.oldest_position_time = std::min(scene_.oldest_position_time, frame.pose.time);
  scene_.max_speed = std::max(scene_.max_speed, frame.pose.max_speed);
  scene_.newest_capture_time = std::max(scene_.newest_capture_time, frame.capture_time);
  scene_.has_block_fade |= frame.has_block_fade;
  const Source source = renderer_.AddSegment(column, supplement.source, choice);
  scene_.sources.emplace_back() = source;
  if (source.step == 0) scene_.unrounded_columns.InsertColumn(column);
  if (frame.is_performer) scene_.performer_columns.InsertColumn(column);
  SceneSegment segment{.frame = &frame,
                       .speaker_index = speaker_index,
                       .age = age,
                       .part_index = choice.part_index,
                       .blend = choice.blend,
                       .spurt_index = frame.spurt_index,
                       .needs_fade_in = scene_.window.is_first && choice.follows_gap,
                       .follows_cut = frame.follows_cut};
  segment.max_wait =
      BoundWait(frame, segment.GetStartAge(), context_.now - GetSlotTime(scene_.window.slot));
  scene_.segments.push_back(segment);
}

void SceneBuilder::SetReach(size_t column, const VoiceReach& reach) {
  const WorldSettings& world = context_.world;
  RangeArrays& ranges = scene_.ranges;
  ReachArrays& reaches = ranges.reaches;
  reaches.custom_columns.InsertColumn(column);
  reaches.speak_masks[column] = reach.speak_mask;
  reaches.ranges[column] = reach.LimitRange(world.hearing_range);
  reaches.reference_distances[column] =
      reach.reference_distance > 0 ? reach.reference_distance : world.reference_distance;
  if (reach.reference_distance > world.reference_distance) scene_.loud_columns.push_back(column);
  const float reduction = world.hearing_range - reaches.ranges[column];
  ranges.stale_margins[column] += reduction;
  ranges.notice_margins[column] -= reduction;
  ranges.frame_margins[column] -= reduction;
}

// Every pair within the margin leaves the SIMD pass. The speed limits bound the margin of a gap,
// and the far lower actual speeds that of the frame itself.
float SceneBuilder::BoundNoticeMargin(const FrameRecord& frame, float speaker_travel) const {
  const float margin = GetNoticeMargin(frame.GetGapStart(),
                                       frame.pose.max_speed + listener_speed_limit_, context_.now);
  const Duration age = std::max(context_.now - frame.capture_time, Duration{});
  const float travel = speaker_travel + listener_speed_ * ToSeconds(age);
  return std::max(frame.missing_count > 0 ? margin : std::min(margin, travel),
                  RecentPath::BoundTravel(path_speed_, age));
}

void SceneBuilder::SetPositions(size_t column, const FrameRecord& frame, uint8_t part_index) {
  VerifiedPose pose = frame.pose;
  scene_.ranges.positions.SetPosition(column, pose.pose.position);
  scene_.current_positions.SetPosition(column, ExtrapolatePosition(pose, scene_.current_time));
  if (part_index == 0) pose.pose = {frame.previous_position, frame.previous_velocity};
  scene_.previous_positions.SetPosition(column, ExtrapolatePosition(pose, scene_.previous_time));
}

}  // namespace localemix
