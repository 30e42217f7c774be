#pragma once

#include <vector>

#include "base/job_batcher.h"
#include "mixing/mix_engine.h"
#include "mixing/slot_budget.h"
#include "mixing/speaker_table.h"

namespace localemix {

// Collects the frames that listeners need, and decodes each of them once, in parallel.
class DecodeQueue {
 public:
  DecodeQueue(SpeakerTable& speakers, const LoadLimits& limits, WorkerPool& workers)
      : speakers_(speakers),
        limits_(limits),
        workers_(workers),
        counts_(workers.GetWorkerCount()) {}

  // Call after a frame is inserted. A mixer with several workers decodes it in the background if it
  // can, so that the state machine need not wait for that in the frame's slot.
  void DecodeEarly(Speaker& speaker);
  // Requests the speaker's last `frame_count` released frames, at least 1. Call DecodeFrames before
  // another is released.
  void RequestFrames(Speaker& speaker, size_t frame_count);
  void DecodeFrames();

  void AddCounters(MixEngineCounters& counters) const;

 private:
  static constexpr size_t kSpeakersPerTask = 2;
  static constexpr size_t kSpeakersPerWorker = 8;

  static constexpr size_t kMinEarlyWorkerCount = 4;
  static constexpr size_t kFramesPerJob = 3;

  struct EarlyFrame {
    FrameDecoder* decoder = nullptr;
    BufferedFrame frame;
  };

  static void DecodeEarlyFrames(std::span<EarlyFrame> frames, size_t worker_index);
  void PostEarlyFrames();

  SpeakerTable& speakers_;
  const LoadLimits& limits_;
  WorkerPool& workers_;
  std::vector<Speaker*> requested_;
  JobBatcher<EarlyFrame> early_frames_{workers_, 0, DecodeEarlyFrames};
  std::vector<Speaker*> unposted_;    // The speakers of the open batch of `early_frames_`.
  std::vector<DecodeCounts> counts_;  // By worker.
};

}  // namespace localemix
