#pragma once

#include <cstdint>
#include <vector>

namespace localemix {

struct LocatedSpeaker {
  uint32_t speaker_index = 0;  // Voice::active_index.
  float x = 0;
  float y = 0;
};

// Orders a crowd's speakers along a Hilbert curve. A listener then hears most blocks of columns
// either wholly or not at all, and with similar gains within each.
class SpeakerSorter {
 public:
  void SortSpeakers(std::vector<LocatedSpeaker>& speakers);

 private:
  std::vector<uint16_t> curve_indices_;
  std::vector<LocatedSpeaker> sorted_;
};

}  // namespace localemix
