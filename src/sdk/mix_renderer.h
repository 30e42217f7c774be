#pragma once

#include <array>
#include <span>

#include "client/client_observer.h"
#include "codec/opus_codec.h"
#include "sdk/spsc_queue.h"

namespace localemix {

inline constexpr size_t kOutputChannels = 2;

// Renders scheduled mixes as one continuous stereo signal on the local clock's timeline. It decodes
// each mix when its first sample is needed, so a mix is concealed only if it is absent then.
// One thread may enqueue while another renders. Both are wait-free.
class MixRenderer {
 public:
  void EnqueueMix(const ScheduledMix& mix);

  // Fills `output` with interleaved samples, and advances the position.
  void RenderSamples(std::span<float> output);
  // Moves the position, which starts at sample index 0. The signal stays continuous: the current
  // mix goes on until the next one is due.
  void ShiftPosition(int64_t sample_count) { position_ += sample_count; }

 private:
  // Covers a new encoder's look-ahead, and the coding noise of the next 10 ms.
  static constexpr size_t kMaxTransitionSamples = 5 * kSlotSamples;

  struct QueuedMix {
    int64_t start = 0;  // Sample index.
    int64_t end = 0;
    uint32_t fencing_token = 0;
    BoundedVector<uint8_t, kMaxMixPayloadSize> payload;
  };

  void StartMix(const QueuedMix& mix);
  // Saves the next `length` samples, to cross-fade from them to the signal that follows.
  void StartTransition(size_t length, size_t fade_length);
  // Continues the current signal: the decoded samples, then concealment, then silence.
  void ContinueSignal(std::span<float> output);
  void ConcealMix();

  SpscQueue<QueuedMix, 256> queue_;
  AudioDecoder decoder_{kOutputChannels};
  int64_t position_ = 0;
  uint32_t fencing_token_ = 0;
  size_t mix_length_ = 0;          // Of the last decoded mix, in samples.
  size_t concealable_length_ = 0;  // Samples until concealment has faded to silence.
  std::array<float, kOutputChannels * kFrameSamples> buffer_{};
  std::span<float> pending_;  // The part of `buffer_` that is not rendered yet.
  std::array<float, kOutputChannels * kMaxTransitionSamples> transition_buffer_{};
  std::span<float> transition_;  // The same for `transition_buffer_`.
  size_t fade_length_ = 0;
};

}  // namespace localemix
