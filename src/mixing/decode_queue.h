#pragma once

#include <vector>

#include "mixing/mix_engine.h"
#include "mixing/slot_budget.h"
#include "mixing/speaker_table.h"

namespace localemix {

// Collects the frames that listeners need, and decodes each of them once.
class DecodeQueue {
 public:
  DecodeQueue(SpeakerTable& speakers, const LoadLimits& limits, SharedFrameCache& /*frame_cache*/)
      : speakers_(speakers), limits_(limits) {}

  // Requests the speaker's last `frame_count` released frames, at least 1. Call DecodeFrames before
  // another is released.
  void RequestFrames(Speaker& speaker, size_t frame_count);
  void DecodeFrames();

  void AddCounters(MixEngineCounters& counters) const;

 private:
  SpeakerTable& speakers_;
  const LoadLimits& limits_;
  std::vector<Speaker*> requested_;
  DecodeCounts counts_;
};

}  // namespace localemix
