#include "mixing/scene_ages.h"

#include <algorithm>

#include "mixing/segment_summary.h"

namespace localemix {
namespace {

constexpr CompactDelay kAbsentAge = CrowdUpdate::kAbsentAge;

}  // namespace

void SceneAges::SetScene(const Scene& scene, size_t speaker_count, Duration lag) {
  const size_t column_count = scene.segments.size();
  const uint32_t unused_index = RoundUp(speaker_count, kBlockColumns);
  ages_.assign(unused_index + 1, kAbsentAge);
  last_columns_.resize(unused_index + 1);
  columns_.resize(column_count);
  recencies_.values.resize(column_count);
  waits_.values.resize(column_count);
  second_columns_.clear();
  cut_columns_.Reset(column_count);
  heard_.Reset(column_count);
  for (uint32_t column = 0; column < column_count; ++column) {
    const SceneSegment& segment = scene.segments[column];
    const uint32_t index = segment.speaker_index;
    // A tail only conceals the absence of a frame.
    const bool is_tail = segment.part_index >= kPartsPerFrame;
    columns_[column] = {index, {kAbsentAge, is_tail ? kAbsentAge : GetStartAge(segment)}};
    recencies_.values[column] = kUnreachable - segment.age;
    waits_.values[column] = ToCompactDelay(BoundSegmentWait(segment, lag));
    if (FollowsCut(scene, column)) cut_columns_.InsertColumn(column);
    if (column > 0 && columns_[column - 1].speaker_index == index)
      second_columns_.push_back(column);
    last_columns_[index] = column;
  }
  recencies_.FindTopColumns();
  waits_.FindTopColumns();
}

std::span<const CompactDelay> SceneAges::SelectAges(const ColumnSet& heard) {
  CompactDelay* ages = ages_.data();
  for (size_t block = 0; block < heard.masks.size(); ++block) {
    const uint64_t mask = heard.masks[block];
    const ColumnAge* columns = &columns_[block * kBlockColumns];
    VisitMask(mask ^ std::exchange(heard_.masks[block], mask), 0, [&](uint32_t offset) {
      ages[columns[offset].speaker_index] = columns[offset].ages[mask >> offset & 1];
    });
  }
  for (uint32_t column : second_columns_) {
    if (!heard.ContainsColumn(column)) --column;
    ages[columns_[column].speaker_index] =
        columns_[column].ages[heard.ContainsColumn(column) ? 1 : 0];
  }
  return {ages, ages_.size() - 1};
}

uint32_t SceneAges::FindColumn(uint32_t speaker_index) const {
  const uint32_t column = last_columns_[speaker_index];
  return heard_.ContainsColumn(column) ? column : column - 1;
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
