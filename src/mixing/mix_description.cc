#include "mixing/mix_description.h"

#include <algorithm>

#include "base/prefetch.h"
#include "mixing/segment_summary.h"

namespace localemix {
namespace {

constexpr uint32_t kNearLevelPeriod = 4;  // Frames.

// `path` is a ManifestEntry::path, which ends at this mixer.
SiteId GetLastSite(uint32_t path) {
  while (path >= 64) path /= 64;
  return static_cast<SiteId>(path - 1);
}

}  // namespace

struct MixDescriber::Job {
  const Scene& scene;
  const VoiceSelection& selection;
  TimePoint now;
  MixListener& listener;

  SpeakerSummary SummarizeColumn(uint32_t column) const {
    const FrameRecord& frame = *scene.segments[column].frame;
    PairDelay delay = listener.EstimateDelay(frame);
    delay.voice_count = selection.voice_count;
    const Slot start_slot = scene.window.slot - scene.segments[column].part_index * kSlotsPerPart;
    const Slot wait = scene.window.aligned_voices.full() ? start_slot - frame.due_slot : 0;
    listener.planner.ObserveDueFrame(frame.speaker_id, frame.due_slot, listener.window);
    listener.planner.ObserveFrameStart(
        now, delay, start_slot, listener.is_crowded ? kSlotsPerFrame - 1 : static_cast<int>(wait));
    const SiteId site = GetLastSite(frame.path);
    listener.playing_pairs.ObservePair(
        now, delay,
        FromCompactDelay(frame.released->best_delays.GetDelay(site) +
                         listener.settings.site_delays.GetDelay(site)));
    return SummarizeSegment(scene.segments[column], delay.best_route);
  }

  TimePoint FindOldestCaptureTime() const {
    TimePoint time = kDistantFuture;
    selection.columns.VisitColumns([&](uint32_t column) {
      time = std::min(time, scene.segments[column].frame->capture_time);
    });
    return time;
  }

  CompactDelay BoundWait(Duration lag) const {
    // The scene's oldest frame may be one that the listener must learn nothing of.
    const TimePoint oldest_capture_time = FindOldestCaptureTime();
    if (now - oldest_capture_time <= kMaxPositionAge)
      return ToCompactDelay(std::max(now - lag - oldest_capture_time, 0us));
    CompactDelay max_wait = 0;
    selection.columns.VisitColumns(
        [&](uint32_t column) { max_wait = std::max(max_wait, scene.segments[column].max_wait); });
    return max_wait;
  }

  // Returns the columns whose levels a crowded mix shows, and prefetches their routes.
  auto SampleCrowd(std::span<const uint32_t> near_columns) const {
    BoundedVector<uint32_t, kMaxUncrowdedVoices> columns;
    for (const uint32_t column : near_columns) {
      const SceneSegment& segment = scene.segments[column];
      if (segment.part_index == 0 && segment.frame->sequence % kNearLevelPeriod == 0)
        columns.push_back(column);
    }
    // One further column for each part of the mix.
    for (int offset = 0; offset < scene.window.length; offset += kSlotsPerPart) {
      const size_t index = static_cast<size_t>(scene.window.slot + offset) / kSlotsPerPart;
      columns.push_back(selection.columns.FindRankedColumn(index % selection.voice_count));
    }
    for (const uint32_t column : columns)
      PrefetchObject(scene.segments[column].frame->released->best_delays);
    return columns;
  }
};

void MixDescriber::DescribeMix(const Scene& scene, const VoiceSelection& selection,
                               std::span<const uint32_t> near_columns, MixListener& listener,
                               Mix& mix) {
  mix.lag = context_.now - GetSlotTime(scene.window.slot);
  mix.slot_count = scene.window.length;
  mix.starts_spurt = listener.timeline_end < scene.window.slot;
  mix.expects_marginal_pair = listener.has_distant_site && listener.planner.AllowsShortMixes() &&
                              !context_.limits.uses_long_mixes;

  mix.speakers.clear();

  const Job job{scene, selection, context_.now, listener};
  const bool has_crowd_ages = crowd_.ConfirmAges(scene, listener);
  if (selection.voice_count > kMaxUncrowdedVoices) {
    const auto sample = job.SampleCrowd(near_columns);
    // A change matters to the listener's mix length only while the load allows short mixes.
    const auto summarize = [&](uint32_t column) {
      const SceneSegment& segment = scene.segments[column];
      return context_.limits.uses_long_mixes
                 ? SummarizeSegment(segment, listener.FindBestRoute(*segment.frame->released))
                 : job.SummarizeColumn(column);
    };
    // After a skip, listing every voice again would cause the next skip.
    const bool is_first = !has_crowd_ages || (mix.starts_spurt && !context_.limits.IsRefusing());
    crowd_.DescribeCrowd(scene, selection.columns, is_first, summarize, listener, mix);
    for (const uint32_t column : sample) mix.speakers.push_back(job.SummarizeColumn(column));
    return;
  }
  if (listener.crowd_ages) crowd_.EndCrowd(scene, listener);
  mix.crowd_update_number.reset();
  mix.max_wait = job.BoundWait(mix.lag);
  mix.newest_age = kUnreachable;
  mix.follows_cut = false;
  selection.columns.VisitColumns([&](uint32_t column) {
    mix.follows_cut |= FollowsCut(scene, column);
    mix.newest_age = std::min(mix.newest_age, scene.segments[column].age);
    if (scene.segments[column].part_index == 0) mix.speakers.push_back(job.SummarizeColumn(column));
  });
}

void WriteManifest(const Scene& scene, std::span<const ColumnGains> gains,
                   std::vector<ManifestEntry>& manifest) {
  for (const ColumnGains& entry : gains) {
    const SceneSegment& segment = scene.segments[entry.column];
    manifest.emplace_back() = {.speaker_id = segment.frame->speaker_id,
                               .sequence = segment.frame->sequence,
                               .part_index = segment.part_index,
                               .blend = ToInteger(segment.blend),
                               .path = segment.frame->path,
                               .gain_left = entry.gains[0],
                               .gain_right = entry.gains[1]};
  }
}

}  // namespace localemix
