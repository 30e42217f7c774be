#include "mixing/mix_description.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/serialization.h"

namespace localemix {
namespace {

constexpr CompactDelay kAbsentAge = CrowdUpdate::kAbsentAge;
constexpr CompactDelay kAgeTolerance = ToCompactDelay(1ms);
constexpr uint32_t kNearLevelPeriod = 4;  // Frames.
constexpr size_t kAgeBlockSize = 32;
// The encoded size of CrowdUpdate::changes. Such an update fits into the packet of a usual mix.
constexpr size_t kMaxCrowdChangesSize = 520;

// The age that the segment's frame had in the mix in which it started.
CompactDelay GetStartAge(const SceneSegment& segment) {
  return std::max(segment.age - segment.part_index * ToCompactDelay(kPartDuration), 0);
}

bool FollowsCut(const Scene& scene, uint32_t column) {
  const SceneSegment& segment = scene.segments[column];
  if (segment.part_index > 0) return false;
  // A cut of one slot removes a whole frame's time if it makes two frames start in one mix.
  const bool starts_with_predecessor =
      segment.blend == Blend::kFadeIn && column > 0 &&
      scene.segments[column - 1].speaker_index == segment.speaker_index &&
      scene.segments[column - 1].part_index == 0 &&
      std::min(scene.segments[column - 1].frame->level, segment.frame->level) < kQuietLevel;
  return starts_with_predecessor || segment.frame->follows_cut;
}

// A low age is a sufficient bound.
Duration BoundSegmentWait(const SceneSegment& segment, Duration lag) {
  const Duration age = FromCompactDelay(GetStartAge(segment));
  if (age + lag <= kMaxPositionAge) return age;
  return std::max(age - FromCompactDelay(segment.frame->route_delay), 0us);
}

// `path` is a ManifestEntry::path, which ends at this mixer.
SiteId GetLastSite(uint32_t path) {
  while (path >= 64) path /= 64;
  return static_cast<SiteId>(path - 1);
}

bool IsAgeChange(CompactDelay from, CompactDelay to) {
  return static_cast<CompactDelay>(to - from + kAgeTolerance) > 2 * kAgeTolerance;
}

// Compares kAgeBlockSize ages. It has no early exit, so that the compiler vectorizes it.
bool HasAgeChange(const CompactDelay* from, const CompactDelay* to) {
  uint16_t change_count = 0;
  for (size_t index = 0; index < kAgeBlockSize; ++index) {
    change_count += IsAgeChange(from[index], to[index]) ? 1 : 0;
  }
  return change_count > 0;
}

}  // namespace

struct MixDescriber::Job {
  const Scene& scene;
  std::span<const uint32_t> columns;
  TimePoint now;
  MixListener& listener;
  ShortMixBudget& short_mixes;

  SpeakerSummary SummarizeColumn(uint32_t column) const {
    const FrameRecord& frame = *scene.segments[column].frame;
    PairDelay delay = listener.EstimateDelay(*frame.released, FromCompactDelay(frame.steady_delay));
    delay.voice_count = columns.size();
    listener.length_policy.ObserveFrameStart(
        now, delay, scene.window, (scene.window.slot - frame.due_slot) % scene.window.width,
        short_mixes);
    const SiteId site = GetLastSite(frame.path);
    listener.playing_pairs.ObservePair(
        now, delay,
        FromCompactDelay(frame.released->best_delays.GetDelay(site) +
                         listener.settings.site_delays.GetDelay(site)));
    // A route that is not yet measured is no evidence for the cause `physics`.
    const bool is_measured = delay.best_route < FromCompactDelay(kUnreachable);
    const uint8_t best_route_ms =
        is_measured ? std::min<int64_t>(delay.best_route / 1ms, UINT8_MAX) : 0;
    const CompactDelay age = GetStartAge(scene.segments[column]);
    const uint8_t wait_slots =
        std::clamp<int>((age - frame.steady_delay) / ToCompactDelay(kSlotDuration), 0, UINT8_MAX);
    return {frame.speaker_id, age, best_route_ms, frame.level, frame.missing_count, wait_slots};
  }

  CompactDelay BoundWait(Duration lag) const {
    if (now - scene.oldest_capture_time <= kMaxPositionAge)
      return ToCompactDelay(std::max(now - lag - scene.oldest_capture_time, 0us));
    Duration max_wait{};
    for (const uint32_t column : columns)
      max_wait = std::max(max_wait, BoundSegmentWait(scene.segments[column], lag));
    return ToCompactDelay(max_wait);
  }

  template <typename Visitor>
  void VisitSample(std::span<const uint32_t> near_columns, const Visitor& visitor) const {
    for (const uint32_t column : near_columns) {
      const SceneSegment& segment = scene.segments[column];
      if (segment.part_index == 0 && segment.frame->sequence % kNearLevelPeriod == 0)
        visitor(column);
    }
    // One further column for each part of the mix.
    for (int offset = 0; offset < scene.window.length; offset += kSlotsPerPart) {
      const size_t index = static_cast<size_t>(scene.window.slot + offset) / kSlotsPerPart;
      visitor(columns[index % columns.size()]);
    }
  }

  void PrefetchSample(std::span<const uint32_t> near_columns) const {
    VisitSample(near_columns, [&](uint32_t column) {
      PrefetchObject(scene.segments[column].frame->released->best_delays);
    });
  }

  void SampleCrowd(std::span<const uint32_t> near_columns, Mix& mix) const {
    VisitSample(near_columns,
                [&](uint32_t column) { mix.speakers.push_back(SummarizeColumn(column)); });
  }
};

void MixDescriber::DescribeMix(const Scene& scene, const VoiceSelection& selection,
                               std::span<const uint32_t> near_columns, MixListener& listener,
                               Mix& mix) {
  const std::span<const uint32_t> columns = selection.columns;
  mix.lag = context_.now - GetSlotTime(scene.window.slot);
  mix.slot_count = scene.window.length;
  mix.starts_spurt = listener.timeline_end != scene.window.slot;

  mix.speakers.clear();

  const Job job{scene, columns, context_.now, listener, context_.short_mixes};
  // After StartMixing, the updates of an earlier lease may still be held.
  const bool has_crowd_ages =
      (listener.crowd_ages || scene.window.is_first) && ConfirmCrowdAges(job);
  if (columns.size() > kMaxUncrowdedVoices) {
    if (listener.crowd_ages) {
      PrefetchBytes(listener.crowd_ages->data(), std::span(*listener.crowd_ages).size_bytes());
    }
    job.PrefetchSample(near_columns);
    CollectAges(job, selection.volumes, mix);
    job.SampleCrowd(near_columns, mix);
    // After a skip, listing every voice again would cause the next skip.
    EmitCrowdUpdates(job, !has_crowd_ages || (mix.starts_spurt && !context_.limits.IsRefusing()));
    mix.crowd_update_number = listener.crowd_update_number;
    return;
  }
  if (listener.crowd_ages) EndCrowd(job);
  mix.crowd_update_number.reset();
  mix.max_wait = job.BoundWait(mix.lag);
  mix.newest_age = kUnreachable;
  mix.follows_cut = false;
  for (const uint32_t column : columns) {
    mix.follows_cut |= FollowsCut(scene, column);
    mix.newest_age = std::min(mix.newest_age, scene.segments[column].age);
    if (scene.segments[column].part_index == 0) mix.speakers.push_back(job.SummarizeColumn(column));
  }
}

bool MixDescriber::ConfirmCrowdAges(const Job& job) const {
  MixListener& listener = job.listener;
  const bool is_sent = context_.output.ConfirmLastMix(listener.index);
  if (!listener.crowd_ages) return false;
  if (is_sent) {
    listener.crowd_confirmed_slot = listener.timeline_end;
  } else {
    for (const auto& [index, age] : listener.crowd_undo_log) (*listener.crowd_ages)[index] = age;
  }
  // A silent speaker keeps its index for longer than this.
  return context_.now - GetSlotTime(listener.crowd_confirmed_slot) <= 2 * kMaxPositionAge;
}

void MixDescriber::CollectSceneAges(const Scene& scene, Duration lag) {
  const uint32_t unused_index = RoundUp(context_.voices.GetIndexCount(), kAgeBlockSize);
  ages_.resize(unused_index + 1);
  last_columns_.resize(unused_index + 1);
  column_ages_.resize(scene.segments.size());
  for (AlignedSamples& array : column_bounds_)
    array.resize(RoundUp(column_ages_.size(), kMaxLanes));
  for (uint32_t column = 0; column < column_ages_.size(); ++column) {
    const SceneSegment& segment = scene.segments[column];
    // A frame that skips ahead is described by the segment that fades out.
    const bool skips_ahead = segment.blend == Blend::kFadeIn && segment.part_index > 0;
    const uint32_t index = skips_ahead ? unused_index : segment.speaker_index;
    // A tail only conceals the absence of a frame.
    const bool is_tail = segment.part_index >= kPartsPerFrame;
    column_ages_[column] = {is_tail ? kAbsentAge : GetStartAge(segment), index};
    column_bounds_[0][column] = -static_cast<float>(segment.age);
    column_bounds_[1][column] = ToCompactDelay(BoundSegmentWait(segment, lag));
    column_bounds_[2][column] = FollowsCut(scene, column) ? 1 : 0;
    last_columns_[index] = column;
  }
}

void MixDescriber::CollectAges(const Job& job, const ColumnVolumes& volumes, Mix& mix) {
  if (column_ages_.empty()) CollectSceneAges(job.scene, mix.lag);
  std::ranges::fill(ages_, kAbsentAge);
  CompactDelay* ages = ages_.data();
  const ColumnAges* entries = column_ages_.data();
#pragma GCC unroll 4
  for (const uint32_t column : job.columns) ages[entries[column].index] = entries[column].start_age;
  const auto [negated_age, max_wait, cut_flag] = FindHeardMaxima(volumes, column_bounds_);
  mix.newest_age = static_cast<CompactDelay>(-negated_age);
  mix.max_wait = static_cast<CompactDelay>(max_wait);
  mix.follows_cut = cut_flag > 0;
}

void MixDescriber::EmitCrowdUpdates(const Job& job, bool is_first) {
  const size_t size = ages_.size() - 1;
  if (is_first) job.listener.crowd_ages.emplace();
  job.listener.crowd_undo_log.clear();
  std::vector<CompactDelay>& known_ages = *job.listener.crowd_ages;
  known_ages.resize(size, kAbsentAge);
  update_.mix_start = GetSlotTime(job.scene.window.slot);
  update_.is_first = is_first;
  for (size_t first = 0; first < size; first += kAgeBlockSize) {
    if (!HasAgeChange(&known_ages[first], &ages_[first])) continue;
    for (size_t index = first; index < first + kAgeBlockSize; ++index) {
      if (IsAgeChange(known_ages[index], ages_[index])) ReportChange(job, index);
    }
  }
  FlushUpdate(job);
}

void MixDescriber::EndCrowd(const Job& job) {
  job.listener.crowd_ages.reset();
  update_.mix_start = GetSlotTime(job.scene.window.slot);
  update_.is_first = true;
  FlushUpdate(job);
}

void MixDescriber::ReportChange(const Job& job, uint32_t speaker_index) {
  if (ages_[speaker_index] == kAbsentAge) {
    AddChange(job, {context_.voices.GetRecord(speaker_index).speaker_id, kAbsentAge});
  } else {
    const auto starts_frame = [&](uint32_t column) {
      const SceneSegment& segment = job.scene.segments[column];
      return segment.speaker_index == speaker_index && segment.part_index == 0;
    };
    const auto is_heard = [&](uint32_t column) {
      return std::ranges::binary_search(job.columns, column);
    };
    uint32_t column = last_columns_[speaker_index];
    if (column > 0 && column_ages_[column - 1].index == speaker_index && !is_heard(column))
      --column;
    if (!starts_frame(column)) return;
    // Two frames start in one mix while a speaker's delay shrinks.
    if (column > 0 && starts_frame(column - 1) && is_heard(column - 1)) {
      AddChange(job, job.SummarizeColumn(column - 1));
    }
    AddChange(job, job.SummarizeColumn(column));
  }
  CompactDelay& known_age = (*job.listener.crowd_ages)[speaker_index];
  job.listener.crowd_undo_log.emplace_back(speaker_index, known_age);
  known_age = ages_[speaker_index];
}

void MixDescriber::AddChange(const Job& job, const SpeakerSummary& change) {
  const size_t size = GetSerializedSize(change);
  if (update_.changes.full() || changes_size_ + size > kMaxCrowdChangesSize) FlushUpdate(job);
  update_.changes.push_back(change);
  changes_size_ += size;
}

void MixDescriber::FlushUpdate(const Job& job) {
  if (update_.is_first || !update_.changes.empty()) {
    update_.number = ++job.listener.crowd_update_number;
    context_.output.EmitCrowdUpdate(job.listener.index, update_);
  }
  update_.is_first = false;
  update_.changes.clear();
  changes_size_ = 0;
}

void WriteManifest(const Scene& scene, std::span<const uint32_t> columns,
                   std::span<const ColumnGains> gains, const GainRow& row,
                   std::vector<ManifestEntry>& manifest) {
  auto next = gains.begin();
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    const auto [left, right] = next != gains.end() && next->column == column
                                   ? next++->gains
                                   : row.steady.GetGains(row.index, column);
    manifest.emplace_back() = {.speaker_id = segment.frame->speaker_id,
                               .sequence = segment.frame->sequence,
                               .part_index = segment.part_index,
                               .blend = ToInteger(segment.blend),
                               .path = segment.frame->path,
                               .gain_left = left,
                               .gain_right = right};
  }
}

}  // namespace localemix
