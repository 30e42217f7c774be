#include "mixing/decode_queue.h"

#include <algorithm>

#include "mixing/chunked_tasks.h"

namespace localemix {

void DecodeQueue::RequestFrames(Speaker& speaker, size_t frame_count) {
  if (speaker.requested_frame_count == 0) requested_.push_back(&speaker);
  speaker.requested_frame_count = std::max(speaker.requested_frame_count, frame_count);
}

void DecodeQueue::DecodeFrames() {
  RunInChunks(workers_, std::span<Speaker* const>(requested_), kSpeakersPerTask, kSpeakersPerWorker,
              [&](std::span<Speaker* const> speakers, size_t worker_index) {
                for (Speaker* speaker : speakers) {
                  const size_t frame_count = std::exchange(speaker->requested_frame_count, 0);
                  speakers_.DecodeFrames(*speaker, frame_count, counts_[worker_index]);
                }
              });
  requested_.clear();
}

void DecodeQueue::AddCounters(MixEngineCounters& counters) const {
  for (const DecodeCounts& counts : counts_) {
    counters.decoded_frames += counts.decoded_frames;
    counters.invalid_frames += counts.invalid_frames;
  }
}

}  // namespace localemix
