#pragma once

#include <vector>

#include "mixing/voice_table.h"

namespace localemix {

// Orders a crowd's speakers along a Hilbert curve. A listener then hears most blocks of columns
// either wholly or not at all, and with similar gains within each.
class SpeakerSorter {
 public:
  // `speaker_indices` are values of Voice::active_index.
  void SortSpeakers(std::vector<uint32_t>& speaker_indices, const VoiceTable& speakers);

 private:
  struct Entry {
    float x = 0;
    float y = 0;
    uint32_t speaker_index = 0;
    uint32_t curve_index = 0;
  };

  std::vector<Entry> entries_;
};

}  // namespace localemix
