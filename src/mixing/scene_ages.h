#pragma once

#include <vector>

#include "mixing/scene.h"

namespace localemix {

// The ages of a crowded scene's frames by speaker, and the bounds of the ages that one mix has.
// The work for a mix follows its difference from the previous one, which is that of a neighbour.
class SceneAges {
 public:
  void SetScene(const MixContext& context, const Scene& scene);

  // Returns the speakers who have a frame in `heard`, by SceneSegment::speaker_index.
  const ColumnSet& SelectSpeakers(const ColumnSet& heard);
  // The column of the last such frame of one of those speakers.
  uint32_t FindColumn(uint32_t speaker_index) const {
    const uint32_t column = last_columns_[speaker_index];
    return heard_.ContainsColumn(column) ? column : column - 1;
  }
  // Sets Mix::newest_age, Mix::max_wait and Mix::follows_cut for the columns of SelectSpeakers.
  void BoundAges(Mix& mix) const;

  // The speakers whose start age may differ from that in the previous mix of the scene's listeners,
  // provided that this function returned a set for that mix too, and that the two have one length.
  // Null unless the mixes of the scene are evenly spaced and current.
  const ColumnSet* GetChangedSpeakers() const { return changed_; }

 private:
  // The start ages in the mixes of one length and phase.
  struct PhaseAges {
    Slot slot = kDistantPastSlot;    // Of `changed`.
    std::vector<CompactDelay> ages;  // By speaker, as of its last change.
    ColumnSet changed;
  };
  // A value of each column, with the column that has the highest of each block.
  struct BlockMaxima {
    std::vector<CompactDelay> values;
    std::vector<uint32_t> top_columns;

    void FindTopColumns();
    CompactDelay FindMaximum(const ColumnSet& columns) const;
  };

  void FindChangedSpeakers(const Scene& scene);

  std::vector<uint32_t> speaker_indices_;  // By column.
  std::vector<uint32_t> last_columns_;     // By speaker.
  ColumnSet sole_columns_;                 // Those that are their speaker's only one, and no tail.
  // Each column that follows another of its speaker, and whether that other one is a tail.
  std::vector<std::pair<uint32_t, bool>> second_columns_;
  BlockMaxima recencies_;  // kUnreachable less the age.
  BlockMaxima waits_;
  ColumnSet cut_columns_;
  ColumnSet heard_;  // These two are of the last SelectSpeakers.
  ColumnSet heard_speakers_;
  std::array<PhaseAges, 2 * kSlotsPerFrame> phases_;  // By the sum of the length and the phase.
  const ColumnSet* changed_ = nullptr;
};

}  // namespace localemix
