#pragma once

#include <vector>

#include "dsp/column_set.h"
#include "protocol/crowd_update.h"
#include "speakers/slot.h"

namespace localemix {

// The age that a client in a crowd assumes for each Voice::active_index.
class CrowdAges {
 public:
  // The slot and the length of a mix.
  using MixKey = std::pair<Slot, int>;

  // `speaker_count` is a multiple of kBlockColumns, and never decreases.
  void Resize(size_t speaker_count) {
    ages_.resize(speaker_count, CrowdUpdate::kAbsentAge);
    present_.masks.resize(CountBlocks(speaker_count));
  }

  CompactDelay GetAge(uint32_t speaker_index) const {
    return present_.ContainsColumn(speaker_index) ? ages_[speaker_index] : CrowdUpdate::kAbsentAge;
  }
  void SetAge(uint32_t speaker_index, CompactDelay age) {
    ages_[speaker_index] = age;
    if (age == CrowdUpdate::kAbsentAge) {
      present_.EraseColumn(speaker_index);
    } else {
      present_.InsertColumn(speaker_index);
    }
  }
  void PrefetchAge(uint32_t speaker_index) const { __builtin_prefetch(&ages_[speaker_index]); }
  // The indices whose age is not CrowdUpdate::kAbsentAge.
  const ColumnSet& GetPresentSpeakers() const { return present_; }

  // The mix that needs to compare only the ages that SceneAges lists as changed.
  std::optional<MixKey> incremental_mix;

 private:
  std::vector<CompactDelay> ages_;
  ColumnSet present_;
};

}  // namespace localemix
