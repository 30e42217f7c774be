#pragma once

#include "sdk/resampler.h"
#include "sdk/sample_time.h"
#include "sdk/spsc_queue.h"

namespace localemix {

// The unit of WebRTC's audio processing.
inline constexpr Duration kProcessingChunkDuration = 10ms;
inline constexpr size_t kProcessingChunkSamples = kFrameSamples / 2;

// Passes what the loudspeakers play from an audio thread to the echo canceller.
class EchoReference {
 public:
  // Mono, at kSampleRate.
  struct Chunk {
    TimePoint time{};  // Its first sample is not played earlier.
    std::array<float, kProcessingChunkSamples> samples{};
  };

  explicit EchoReference(int sample_rate);

  // Wait-free. `samples` is interleaved stereo. Returns false, and passes silence instead, if a
  // sample is not finite. Chunks are dropped while the queue is full.
  bool PushSamples(TimePoint now, std::span<const float> samples);

  // These two are for the consumer's thread. See SpscQueue.
  const Chunk* PeekChunk() { return queue_.PeekFront(); }
  void PopChunk() { queue_.PopFront(); }

 private:
  // Holds the largest output block, during the wait for the largest microphone block.
  SpscQueue<Chunk, 256> queue_;
  Resampler resampler_;
  Chunk chunk_;
  size_t filled_count_ = 0;  // The samples of `chunk_` that are written.
};

}  // namespace localemix
