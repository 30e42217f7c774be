#include "mixing/mix_description.h"

#include <algorithm>
#include <bit>

#include "base/random.h"
#include "base/serialization.h"

namespace localemix {
namespace {

// In a crowd, each speaker is summarized once in a period of frames, which is a power of 2.
constexpr size_t kNearPeriod = 4;
constexpr size_t kMaxPeriod = 64;
// The codecs' look-ahead, and the error of the listener's reported playout delay.
constexpr Duration kDelayMargin = 15ms;

size_t ChoosePeriod(size_t voice_count) {
  // The rotation takes up to half of its summaries, and all of them before it slows further.
  return std::max(std::min(std::bit_ceil(2 * voice_count / kMaxUncrowdedVoices), kMaxPeriod),
                  std::bit_ceil(voice_count / kMaxUncrowdedVoices));
}

// A speaker whose delay changes has two segments, of which one fades out.
bool IsCrowded(const Scene& scene, std::span<const uint32_t> columns) {
  size_t voice_count = 0;
  for (const uint32_t column : columns) {
    if (scene.segments[column].blend != Blend::kFadeOut) ++voice_count;
    if (voice_count > kMaxUncrowdedVoices) return true;
  }
  return false;
}

// Keeps a pseudorandom subset if more columns are offered than fit, so that none always loses.
template <size_t Capacity>
struct ColumnSample {
  BoundedVector<uint32_t, Capacity> columns;
  size_t offered_count = 0;

  void OfferColumn(uint32_t column, Slot slot) {
    if (++offered_count <= Capacity) return columns.push_back(column);
    const size_t index = HashInteger(slot ^ (uint64_t{column} << 32)) % offered_count;
    if (index < columns.size()) columns[index] = column;
  }
};

// Appends the summaries of one mix.
struct SummaryWriter {
  const Scene& scene;
  const VoiceSelection& selection;
  TimePoint now;
  MixListener& listener;
  Mix& mix;
  size_t encoded_size = 0;

  // Returns false if the summary does not fit.
  bool AddSummary(const SceneSegment& segment) {
    PairDelay delay = listener.EstimateDelay(*segment.speaker, *segment.frame);
    delay.voice_count = selection.columns.size();
    listener.length_policy.ObservePair(now, delay);
    // A route that is not yet measured is no evidence for the cause `physics`.
    const bool is_measured = delay.best_route < FromCompactDelay(kUnreachable);
    const uint8_t best_route_ms =
        is_measured ? std::min<int64_t>(delay.best_route / 1ms, UINT8_MAX) : 0;
    const SpeakerSummary summary{segment.speaker_id, segment.age, best_route_ms, segment.level};
    encoded_size += GetSerializedSize(summary);
    if (mix.speakers.full() || encoded_size > kMaxSummariesSize) return false;
    mix.speakers.push_back(summary);
    return true;
  }

  void SummarizeAllFrames() {
    listener.summary_history = {};
    for (const uint32_t column : selection.columns) {
      if (scene.segments[column].part_index == 0) AddSummary(scene.segments[column]);
    }
  }

  // The client assumes that an age holds until the speaker's next summary. So changed ages come
  // first, led by those that may be over budget. One that does not fit is offered again.
  void SummarizeCrowd(float near_radius) {
    const Slot slot = scene.window.slot;
    const size_t period = ChoosePeriod(selection.columns.size());
    const Duration safe_age = kDelayBudget - kDelayMargin - listener.settings.playout_delay;
    ColumnSample<kMaxSpeakerSummaries> at_risk;
    ColumnSample<kMaxSpeakerSummaries> changed;
    ColumnSample<kMaxUncrowdedVoices> rotating;
    for (const uint32_t column : selection.columns) {
      const SceneSegment& segment = scene.segments[column];
      if (segment.part_index != 0) continue;
      const bool is_near = selection.distances[column] <= near_radius;
      const size_t speaker_period = is_near ? std::min(period, kNearPeriod) : period;
      // A frame that fades out must not replace the summary of its successor.
      const bool is_due =
          (segment.rotation & (speaker_period - 1)) == 0 && segment.blend != Blend::kFadeOut;
      if (listener.summary_history.ObserveFrame(segment.speaker_index, segment.rotation,
                                                segment.age)) {
        (FromCompactDelay(segment.age) > safe_age ? at_risk : changed).OfferColumn(column, slot);
      } else if (is_due) {
        rotating.OfferColumn(column, slot);
      }
    }
    AddCrowdSummaries(at_risk.columns);
    AddCrowdSummaries(changed.columns);
    AddCrowdSummaries(rotating.columns);
  }

  void AddCrowdSummaries(std::span<const uint32_t> columns) {
    for (const uint32_t column : columns) {
      const SceneSegment& segment = scene.segments[column];
      if (!AddSummary(segment)) return;
      listener.summary_history.RecordSummary(segment.speaker_index, segment.age);
    }
  }
};

}  // namespace

void DescribeMix(const Scene& scene, const VoiceSelection& selection, float near_radius,
                 TimePoint now, MixListener& listener, Mix& mix) {
  CompactDelay newest_age = kUnreachable;
  for (const uint32_t column : selection.columns) {
    newest_age = std::min(newest_age, scene.segments[column].age);
  }

  mix.lag = now - GetSlotTime(scene.window.slot);
  mix.slot_count = scene.window.length;
  mix.starts_spurt = listener.timeline_end != scene.window.slot;
  mix.newest_age = newest_age;
  mix.speakers.clear();
  SummaryWriter writer{scene, selection, now, listener, mix};
  if (IsCrowded(scene, selection.columns)) {
    writer.SummarizeCrowd(near_radius);
  } else {
    writer.SummarizeAllFrames();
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
