#pragma once

#include <span>
#include <vector>

#include "codec/segment.h"
#include "dsp/low_pass_filter.h"
#include "protocol/media.h"

namespace localemix {

// One listener's low-pass filter of each speaker.
class SpeakerFilters {
 public:
  struct Entry {
    PlayerId speaker_id{};
    float pole = 0;  // The target. At 0, the entry ends with the listener's next mix.
    // The filter as it was so many parts before the end of the listener's last mix, because the
    // next mix may replace those.
    std::array<LowPassFilter, kPartsPerFrame> filters;
  };

  void SetTargets(std::span<const SpeakerVolume> volumes, int sample_rate);
  // Call after each mix.
  void EraseRemovedEntries();

  bool IsEmpty() const { return entries_.empty(); }
  // At most twice kMaxSpeakerFilters, if SetTargets gets at most that limit.
  std::span<Entry> GetEntries() { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace localemix
