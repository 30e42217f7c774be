#pragma once

#include <vector>

#include "mixing/mix_engine.h"
#include "mixing/speaker_table.h"

namespace localemix {

// Collects the frames that listeners need, and decodes each of them once, in parallel.
class DecodeQueue {
 public:
  DecodeQueue(SpeakerTable& speakers, WorkerPool& workers)
      : speakers_(speakers), workers_(workers), counts_(workers.GetWorkerCount()) {}

  // Requests the speaker's last `frame_count` released frames, at least 1. Call DecodeFrames before
  // another is released.
  void RequestFrames(Speaker& speaker, size_t frame_count);
  void DecodeFrames();

  void AddCounters(MixEngineCounters& counters) const;

 private:
  static constexpr size_t kSpeakersPerTask = 2;
  static constexpr size_t kSpeakersPerWorker = 8;

  SpeakerTable& speakers_;
  WorkerPool& workers_;
  std::vector<Speaker*> requested_;
  std::vector<DecodeCounts> counts_;  // By worker.
};

}  // namespace localemix
