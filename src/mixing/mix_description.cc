#include "mixing/mix_description.h"

#include <algorithm>
#include <bit>

#include "base/random.h"

namespace localemix {
namespace {

// In a crowd, each speaker is summarized once in a period of frames, which is a power of 2.
constexpr size_t kNearPeriod = 4;
constexpr size_t kMaxPeriod = 64;
// The codecs' look-ahead, and the error of the listener's reported playout delay.
constexpr Duration kDelayMargin = 15ms;
// A new phase or mix length changes every age, so for this long spare summaries show the high ones.
constexpr Slot kRealignmentSlots = 160ms / kSlotDuration;

using SummaryColumns = BoundedVector<uint32_t, kMaxSpeakerSummaries>;

size_t ChoosePeriod(size_t voice_count) {
  if (voice_count <= kMaxSpeakerSummaries) return 1;
  // The rotation takes up to half of the summaries, and all of them before it slows further.
  return std::max(std::min(std::bit_ceil(2 * voice_count / kMaxSpeakerSummaries), kMaxPeriod),
                  std::bit_ceil(voice_count / kMaxSpeakerSummaries));
}

// Keeps a pseudorandom subset if more columns are offered than fit, so that none always loses.
struct ColumnSample {
  SummaryColumns columns;
  size_t offered_count = 0;

  void OfferColumn(uint32_t column, Slot slot) {
    if (++offered_count <= kMaxSpeakerSummaries) return columns.push_back(column);
    const size_t index = HashInteger(slot ^ (uint64_t{column} << 32)) % offered_count;
    if (index < columns.size()) columns[index] = column;
  }
};

// The client reports only the delays that summaries show. So speakers who may be over budget take
// precedence, together with the near ones.
SummaryColumns SelectSummaries(const Scene& scene, const VoiceSelection& selection,
                               float near_radius, const MixListener& listener) {
  const Slot slot = scene.window.slot;
  const size_t period = ChoosePeriod(selection.columns.size());
  const Duration safe_age = kDelayBudget - kDelayMargin - listener.settings.playout_delay;
  const bool is_realigned = slot < listener.alignment_slot + kRealignmentSlots;
  ColumnSample urgent;
  ColumnSample others;
  for (const uint32_t column : selection.columns) {
    const SceneSegment& segment = scene.segments[column];
    const bool is_near =
        selection.distances[column] <= near_radius && segment.rotation % kNearPeriod == 0;
    const bool is_due = (segment.rotation & (period - 1)) == 0 || segment.has_new_delay || is_near;
    if (!(is_due || is_realigned) || segment.part_index != 0) continue;
    const bool is_at_risk = FromCompactDelay(segment.age) > safe_age;
    if (is_near || (is_due && is_at_risk)) {
      urgent.OfferColumn(column, slot);
    } else if (is_due || is_at_risk) {
      others.OfferColumn(column, slot);
    }
  }
  for (size_t index = 0; index < others.columns.size() && !urgent.columns.full(); ++index) {
    const size_t offset = HashInteger(slot) % others.columns.size();
    urgent.columns.push_back(others.columns[(offset + index) % others.columns.size()]);
  }
  return urgent.columns;
}

}  // namespace

void DescribeMix(const Scene& scene, const VoiceSelection& selection, float near_radius,
                 TimePoint now, MixListener& listener, Mix& mix) {
  const MixWindow& window = scene.window;
  if (window.is_first || window.length != window.width) listener.alignment_slot = window.slot;
  const SummaryColumns columns = SelectSummaries(scene, selection, near_radius, listener);
  CompactDelay newest_age = kUnreachable;
  for (const uint32_t column : selection.columns) {
    newest_age = std::min(newest_age, scene.segments[column].age);
  }

  mix.lag = now - GetSlotTime(scene.window.slot);
  mix.slot_count = scene.window.length;
  mix.starts_spurt = listener.timeline_end != scene.window.slot;
  mix.newest_age = newest_age;
  mix.speakers.clear();
  for (const uint32_t column : columns) {
    const SceneSegment& segment = scene.segments[column];
    PairDelay delay = listener.EstimateDelay(*segment.speaker, *segment.frame);
    delay.voice_count = selection.columns.size();
    listener.length_policy.ObservePair(now, delay);
    // A route that is not yet measured is no evidence for the cause `physics`.
    const bool is_measured = delay.best_route < FromCompactDelay(kUnreachable);
    const uint8_t best_route_ms =
        is_measured ? std::min<int64_t>(delay.best_route / 1ms, UINT8_MAX) : 0;
    mix.speakers.push_back({segment.speaker_id, segment.age, best_route_ms, segment.level});
  }
}

void WriteManifest(const Scene& scene, const VoiceSelection& selection, MatrixView gains,
                   std::vector<ManifestEntry>& manifest) {
  for (const uint32_t column : selection.columns) {
    const SceneSegment& segment = scene.segments[column];
    manifest.push_back({.speaker_id = segment.speaker_id,
                        .sequence = segment.frame->sequence,
                        .part_index = segment.part_index,
                        .blend = ToInteger(segment.blend),
                        .path = segment.frame->path,
                        .gain_left = gains.GetRow(0)[column],
                        .gain_right = gains.GetRow(1)[column]});
  }
}

}  // namespace localemix
