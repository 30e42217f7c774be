#pragma once

#include <vector>

#include "mixing/scene.h"

namespace localemix {

// The ages of a crowded scene's frames by speaker, and the bounds of the ages that one mix has.
// The work for a mix follows its difference from the previous one, which is that of a neighbour.
class SceneAges {
 public:
  // `speaker_count` exceeds every SceneSegment::speaker_index. `lag` is as in Mix.
  void SetScene(const Scene& scene, size_t speaker_count, Duration lag);

  // Returns the start age of each speaker's last frame in `heard`, or CrowdUpdate::kAbsentAge. The
  // result is indexed by speaker, and padded to a multiple of kBlockColumns.
  std::span<const CompactDelay> SelectAges(const ColumnSet& heard);
  // The column of that frame, for a speaker who is not absent.
  uint32_t FindColumn(uint32_t speaker_index) const;
  // Sets Mix::newest_age, Mix::max_wait and Mix::follows_cut for the columns of SelectAges.
  void BoundAges(Mix& mix) const;

 private:
  struct ColumnAge {
    uint32_t speaker_index = 0;
    std::array<CompactDelay, 2> ages{};  // If the column is not heard, and if it is.
  };
  // A value of each column, with the column that has the highest of each block.
  struct BlockMaxima {
    std::vector<CompactDelay> values;
    std::vector<uint32_t> top_columns;

    void FindTopColumns();
    CompactDelay FindMaximum(const ColumnSet& columns) const;
  };

  std::vector<ColumnAge> columns_;
  std::vector<uint32_t> last_columns_;    // By speaker.
  std::vector<uint32_t> second_columns_;  // Those that follow another column of their speaker.
  BlockMaxima recencies_;                 // kUnreachable less the age.
  BlockMaxima waits_;
  ColumnSet cut_columns_;
  ColumnSet heard_;  // These two are of the last SelectAges.
  AlignedVector<CompactDelay> ages_;
};

}  // namespace localemix
