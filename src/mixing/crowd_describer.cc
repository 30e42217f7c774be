#include "mixing/crowd_describer.h"

#include "base/prefetch.h"
#include "base/serialization.h"

namespace localemix {
namespace {

constexpr CompactDelay kAbsentAge = CrowdUpdate::kAbsentAge;
constexpr CompactDelay kAgeTolerance = ToCompactDelay(1ms);
// The encoded size of CrowdUpdate::changes. Such an update fits into the packet of a usual mix.
constexpr size_t kMaxCrowdChangesSize = 520;
constexpr size_t kMaxPrefetchedChanges = 16;

}  // namespace

bool CrowdDescriber::ConfirmAges(const Scene& scene, MixListener& listener) const {
  // After StartMixing, the updates of an earlier lease may still be held.
  if (!listener.crowd_ages && !scene.window.is_first) return false;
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

void CrowdDescriber::DescribeCrowd(const Scene& scene, const ColumnSet& heard, bool is_first,
                                   Summarizer summarize, MixListener& listener, Mix& mix) {
  if (!std::exchange(has_scene_ages_, true))
    ages_.SetScene(scene, context_.voices.GetIndexCount(), mix.lag);
  const std::span ages = ages_.SelectAges(heard);
  ages_.BoundAges(mix);

  if (is_first) listener.crowd_ages.emplace();
  listener.crowd_undo_log.clear();
  std::vector<CompactDelay>& known_ages = *listener.crowd_ages;
  known_ages.resize(ages.size(), kAbsentAge);
  ListDifferences(known_ages, ages, kAgeTolerance, changed_speakers_);
  for (size_t index = 0; index < std::min(changed_speakers_.size(), kMaxPrefetchedChanges);
       ++index) {
    const FrameRecord& record = context_.voices.GetRecord(changed_speakers_[index]);
    if (ages[changed_speakers_[index]] != kAbsentAge && record.released != nullptr)
      PrefetchObject(record.released->best_delays);
  }
  update_.mix_start = GetSlotTime(scene.window.slot);
  update_.is_first = is_first;
  for (const uint32_t index : changed_speakers_) {
    if (ages[index] == kAbsentAge) {
      AddChange({context_.voices.GetRecord(index).speaker_id, kAbsentAge}, listener);
    } else if (!AddStartingFrames(scene, heard, index, summarize, listener)) {
      continue;
    }
    listener.crowd_undo_log.emplace_back(index, std::exchange(known_ages[index], ages[index]));
  }
  FlushUpdate(listener);
  mix.crowd_update_number = listener.crowd_update_number;
}

void CrowdDescriber::EndCrowd(const Scene& scene, MixListener& listener) {
  listener.crowd_ages.reset();
  update_.mix_start = GetSlotTime(scene.window.slot);
  update_.is_first = true;
  FlushUpdate(listener);
}

bool CrowdDescriber::AddStartingFrames(const Scene& scene, const ColumnSet& heard,
                                       uint32_t speaker_index, Summarizer summarize,
                                       MixListener& listener) {
  const auto starts_frame = [&](uint32_t column) {
    const SceneSegment& segment = scene.segments[column];
    return segment.speaker_index == speaker_index && segment.part_index == 0;
  };
  const uint32_t column = ages_.FindColumn(speaker_index);
  if (!starts_frame(column)) return false;
  // Two frames start in one mix while a speaker's delay shrinks.
  if (column > 0 && starts_frame(column - 1) && heard.ContainsColumn(column - 1))
    AddChange(summarize(column - 1), listener);
  AddChange(summarize(column), listener);
  return true;
}

void CrowdDescriber::AddChange(const SpeakerSummary& change, MixListener& listener) {
  const size_t size = GetSerializedSize(change);
  if (update_.changes.full() || changes_size_ + size > kMaxCrowdChangesSize) FlushUpdate(listener);
  update_.changes.push_back(change);
  changes_size_ += size;
}

void CrowdDescriber::FlushUpdate(MixListener& listener) {
  if (update_.is_first || !update_.changes.empty()) {
    update_.number = ++listener.crowd_update_number;
    context_.output.EmitCrowdUpdate(listener.index, update_);
  }
  update_.is_first = false;
  update_.changes.clear();
  changes_size_ = 0;
}

}  // namespace localemix
