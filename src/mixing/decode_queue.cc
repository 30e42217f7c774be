#include "mixing/decode_queue.h"

#include <algorithm>

namespace localemix {

void DecodeQueue::RequestFrames(Speaker& speaker, size_t frame_count) {
  if (speaker.requested_frame_count == 0) requested_.push_back(&speaker);
  speaker.requested_frame_count = std::max(speaker.requested_frame_count, frame_count);
}

void DecodeQueue::DecodeFrames() {
  for (Speaker* speaker : requested_) {
    // Priming a whole crowd after a skip would take most of the time that it saved.
    speaker->decoder.SetPriming(!limits_.IsRefusing());
    speakers_.DecodeFrames(*speaker, std::exchange(speaker->requested_frame_count, 0), counts_);
  }
  requested_.clear();
}

void DecodeQueue::AddCounters(MixEngineCounters& counters) const {
  counters.decoded_frames += counts_.decoded_frames;
  counters.invalid_frames += counts_.invalid_frames;
}

}  // namespace localemix
