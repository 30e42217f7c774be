#include "mixing/crowd_describer.h"

#include "base/prefetch.h"
#include "mixing/segment_summary.h"

namespace localemix {
namespace {

constexpr CompactDelay kAbsentAge = CrowdUpdate::kAbsentAge;
constexpr CompactDelay kAgeTolerance = ToCompactDelay(1ms);
// The encoded size of CrowdUpdate::changes. A mix's first update fits into the packet of a usual
// mix, and each further one fills a packet of its own.
constexpr size_t kMaxFirstChangesSize = 520;
constexpr size_t kMaxChangesSize = 760;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kMinRestartSaving = 128;  // Changes.

// Whether a list of all `speakers` saves many changes, as when a refusal starts. A shorter mix
// could list only the speakers whose frames start in it.
bool IsRestartShorter(const Scene& scene, const ColumnSet& speakers, const CrowdAges& known) {
  return scene.window.length == kSlotsPerFrame &&
         known.GetPresentSpeakers().CountColumns() >
             2 * speakers.CountColumns() + kMinRestartSaving;
}

}  // namespace

bool CrowdDescriber::ConfirmAges(const Scene& scene, MixListener& listener) const {
  // After StartMixing, the updates of an earlier lease may still be held.
  if (!listener.crowd_ages && !scene.window.is_first) return false;
  const bool is_sent = context_.output.ConfirmLastMix(listener.index);
  if (!listener.crowd_ages) return false;
  if (is_sent) {
    listener.crowd_confirmed_slot = listener.timeline_end;
  } else {
    for (const auto& [index, age] : listener.crowd_undo_log)
      listener.crowd_ages->SetAge(index, age);
    listener.crowd_ages->incremental_mix.reset();
  }
  // A silent speaker keeps its index for longer than this.
  return context_.now - GetSlotTime(listener.crowd_confirmed_slot) <= 2 * kMaxPositionAge;
}

void CrowdDescriber::DescribeCrowd(const Scene& scene, const ColumnSet& heard, bool is_first,
                                   Summarizer summarize, MixListener& listener, Mix& mix) {
  if (!std::exchange(has_scene_ages_, true)) ages_.SetScene(context_, scene);
  const ColumnSet& speakers = ages_.SelectSpeakers(heard);
  ages_.BoundAges(mix);

  is_first = is_first || IsRestartShorter(scene, speakers, *listener.crowd_ages);
  if (is_first) listener.crowd_ages.emplace();
  CrowdAges& known = *listener.crowd_ages;
  known.Resize(speakers.masks.size() * kBlockColumns);
  FindChanges(scene, speakers, known);
  listener.crowd_undo_log.clear();
  update_.mix_start = GetSlotTime(scene.window.slot);
  update_.is_first = is_first;
  max_changes_size_ = kMaxFirstChangesSize;
  size_t prefetched_count = 0;
  for (size_t position = 0; position < changes_.size(); ++position) {
    for (; prefetched_count < std::min(position + kPrefetchDistance, changes_.size());
         ++prefetched_count) {
      const Change& next = changes_[prefetched_count];
      if (next.age != kAbsentAge)
        PrefetchObject(scene.segments[next.column].frame->released->best_delays);
    }
    const auto [index, column, age] = changes_[position];
    if (age == kAbsentAge) {
      AddChange({context_.voices.GetRecord(index).speaker_id, kAbsentAge}, listener);
    } else if (!AddStartingFrames(scene, heard, column, summarize, listener)) {
      if (known.GetAge(index) != kAbsentAge) known.incremental_mix.reset();
      continue;
    }
    listener.crowd_undo_log.emplace_back(index, known.GetAge(index));
    known.SetAge(index, age);
  }
  FlushUpdate(listener);
  mix.crowd_update_number = listener.crowd_update_number;
}

void CrowdDescriber::FindChanges(const Scene& scene, const ColumnSet& speakers, CrowdAges& known) {
  const MixWindow& window = scene.window;
  const ColumnSet* changed = ages_.GetChangedSpeakers();
  const bool is_incremental =
      changed != nullptr && known.incremental_mix == CrowdAges::MixKey{window.slot, window.length};
  known.incremental_mix.reset();
  if (changed != nullptr) known.incremental_mix.emplace(window.slot + window.length, window.length);

  candidates_.clear();
  for (size_t block = 0; block < speakers.masks.size(); ++block) {
    const uint64_t present = known.GetPresentSpeakers().masks[block];
    const uint64_t compared = is_incremental ? present & changed->masks[block] : present;
    VisitMask((present ^ speakers.masks[block]) | compared, block * kBlockColumns,
              [&](uint32_t index) {
                known.PrefetchAge(index);
                candidates_.push_back(index);
              });
  }
  changes_.clear();
  for (const uint32_t index : candidates_) {
    if (!speakers.ContainsColumn(index)) {
      changes_.push_back({index, 0, kAbsentAge});
      continue;
    }
    const uint32_t column = ages_.FindColumn(index);
    const CompactDelay age = scene.segments[column].GetStartAge();
    if (std::abs(age - known.GetAge(index)) > kAgeTolerance)
      changes_.push_back({index, column, age});
  }
}

void CrowdDescriber::EndCrowd(const Scene& scene, MixListener& listener) {
  listener.crowd_ages.reset();
  update_.mix_start = GetSlotTime(scene.window.slot);
  update_.is_first = true;
  FlushUpdate(listener);
}

bool CrowdDescriber::AddStartingFrames(const Scene& scene, const ColumnSet& heard, uint32_t column,
                                       Summarizer summarize, MixListener& listener) {
  const auto starts_frame = [&](uint32_t other) {
    const SceneSegment& segment = scene.segments[other];
    return segment.speaker_index == scene.segments[column].speaker_index && segment.part_index == 0;
  };
  if (!starts_frame(column)) return false;
  // Two frames start in one mix while a speaker's delay shrinks.
  if (column > 0 && starts_frame(column - 1) && heard.ContainsColumn(column - 1))
    AddChange(summarize(column - 1), listener);
  AddChange(summarize(column), listener);
  return true;
}

void CrowdDescriber::AddChange(const SpeakerSummary& change, MixListener& listener) {
  if (update_.changes.GetEncodedSize() + CrowdChanges::kMaxChangeSize > max_changes_size_) {
    FlushUpdate(listener);
    max_changes_size_ = kMaxChangesSize;
  }
  update_.changes.push_back(change);
}

void CrowdDescriber::FlushUpdate(MixListener& listener) {
  if (update_.is_first || !update_.changes.empty()) {
    update_.number = ++listener.crowd_update_number;
    context_.output.EmitCrowdUpdate(listener.index, update_);
  }
  update_.is_first = false;
  update_.changes.clear();
}

}  // namespace localemix
