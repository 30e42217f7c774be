#include "mixing/scene_ages.h"

#include <algorithm>

#include "mixing/segment_summary.h"

namespace localemix {
namespace {

constexpr CompactDelay kAbsentAge = CrowdUpdate::kAbsentAge;
// A smaller change of a speaker's start age accumulates before any listener compares it.
constexpr CompactDelay kMaxIgnoredChange = ToCompactDelay(400us);

// A tail only conceals the absence of a frame.
bool IsTail(const SceneSegment& segment) { return segment.part_index >= kPartsPerFrame; }

// Whether the frames of the mix have the same start ages as in any other of its slot and length.
bool IsEvenlySpaced(const MixWindow& window) {
  for (int due_age = 0; due_age < 2 * kSlotsPerFrame; ++due_age) {
    if (window.shared_starts.FindStartAge(due_age) != due_age - due_age % window.length)
      return false;
  }
  return !window.is_first && window.aligned_voices.empty();
}

}  // namespace

void SceneAges::SetScene(const MixContext& context, const Scene& scene) {
  const size_t column_count = scene.segments.size();
  const size_t speaker_count = RoundUp(context.voices.GetIndexCount(), kBlockColumns);
  last_columns_.resize(speaker_count);
  heard_speakers_.Reset(speaker_count);
  speaker_indices_.resize(column_count);
  recencies_.values.resize(column_count);
  waits_.values.resize(column_count);
  second_columns_.clear();
  for (ColumnSet* columns : {&sole_columns_, &cut_columns_, &heard_}) columns->Reset(column_count);
  for (uint32_t column = 0; column < column_count; ++column) {
    const SceneSegment& segment = scene.segments[column];
    speaker_indices_[column] = segment.speaker_index;
    last_columns_[segment.speaker_index] = column;
    recencies_.values[column] = kUnreachable - segment.age;
    waits_.values[column] = segment.max_wait;
    if (FollowsCut(scene, column)) cut_columns_.InsertColumn(column);
    if (column > 0 && speaker_indices_[column - 1] == segment.speaker_index) {
      sole_columns_.EraseColumn(column - 1);
      second_columns_.emplace_back(column, IsTail(scene.segments[column - 1]));
    } else if (!IsTail(segment)) {
      sole_columns_.InsertColumn(column);
    }
  }
  recencies_.FindTopColumns();
  waits_.FindTopColumns();
  changed_ = nullptr;
  if (scene.window.slot == context.slot && IsEvenlySpaced(scene.window)) FindChangedSpeakers(scene);
}

void SceneAges::FindChangedSpeakers(const Scene& scene) {
  const MixWindow& window = scene.window;
  PhaseAges& phase = phases_[window.length + static_cast<size_t>(window.slot) % window.length];
  if (std::exchange(phase.slot, window.slot) != window.slot) phase.changed.masks.clear();
  phase.changed.masks.resize(heard_speakers_.masks.size());
  phase.ages.resize(last_columns_.size(), kAbsentAge);
  for (uint32_t column = 0; column < scene.segments.size(); ++column) {
    // Listeners may hear either of two columns, so that speaker changes now and in the next mix.
    const bool is_sole = sole_columns_.ContainsColumn(column);
    const CompactDelay age = is_sole ? scene.segments[column].GetStartAge() : kAbsentAge;
    CompactDelay& last_age = phase.ages[speaker_indices_[column]];
    if (is_sole && std::abs(age - last_age) <= kMaxIgnoredChange) continue;
    last_age = age;
    phase.changed.InsertColumn(speaker_indices_[column]);
  }
  changed_ = &phase.changed;
}

const ColumnSet& SceneAges::SelectSpeakers(const ColumnSet& heard) {
  for (size_t block = 0; block < heard.masks.size(); ++block) {
    const uint64_t mask = heard.masks[block];
    VisitMask((mask ^ std::exchange(heard_.masks[block], mask)) & sole_columns_.masks[block],
              block * kBlockColumns,
              [&](uint32_t column) { heard_speakers_.ToggleColumn(speaker_indices_[column]); });
  }
  for (const auto& [column, follows_tail] : second_columns_) {
    const uint32_t speaker_index = speaker_indices_[column];
    if (heard.ContainsColumn(column) || (!follows_tail && heard.ContainsColumn(column - 1))) {
      heard_speakers_.InsertColumn(speaker_index);
    } else {
      heard_speakers_.EraseColumn(speaker_index);
    }
  }
  return heard_speakers_;
}

void SceneAges::BoundAges(Mix& mix) const {
  mix.newest_age = kUnreachable - recencies_.FindMaximum(heard_);
  mix.max_wait = waits_.FindMaximum(heard_);
  uint64_t cut_mask = 0;
  for (size_t block = 0; block < heard_.masks.size(); ++block)
    cut_mask |= heard_.masks[block] & cut_columns_.masks[block];
  mix.follows_cut = cut_mask != 0;
}

void SceneAges::BlockMaxima::FindTopColumns() {
  top_columns.clear();
  for (size_t first = 0; first < values.size(); first += kBlockColumns) {
    const auto block =
        std::span(values).subspan(first, std::min(values.size() - first, kBlockColumns));
    top_columns.push_back(first + (std::ranges::max_element(block) - block.begin()));
  }
}

// A block's other columns matter only if its top column is not heard, and exceeds those that are.
CompactDelay SceneAges::BlockMaxima::FindMaximum(const ColumnSet& columns) const {
  CompactDelay maximum = 0;
  for (const uint32_t column : top_columns)
    maximum = std::max<CompactDelay>(maximum, columns.ContainsColumn(column) ? values[column] : 0);
  for (size_t block = 0; block < top_columns.size(); ++block) {
    if (values[top_columns[block]] <= maximum) continue;
    VisitMask(columns.masks[block], block * kBlockColumns,
              [&](uint32_t column) { maximum = std::max(maximum, values[column]); });
  }
  return maximum;
}

}  // namespace localemix
