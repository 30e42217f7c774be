#pragma once

#include <span>

#include "client/client_observer.h"
#include "sdk/mix_decoder.h"
#include "sdk/spsc_queue.h"

namespace localemix {

// Renders scheduled mixes as one continuous stereo signal, by the rules of playout_timeline.h. It
// decodes each mix when its first sample is needed, so a mix is concealed only if it is absent
// then. One thread may enqueue while another calls the rest. All are wait-free.
class PlayoutRenderer {
 public:
  void EnqueueMix(const ScheduledMix& mix);

  // `position` is the local clock's sample index at which the next rendered sample is played.
  void SetPosition(int64_t position) { position_ = position; }
  // Fills `output` with interleaved samples, and advances the position.
  void RenderSamples(std::span<float> output);
  // The speed at which to play the rendered samples, so that they converge to the schedule.
  double GetSpeed() const { return speed_; }
  // Forgets the audio that is already decoded.
  void DiscardSignal() { decoder_.DiscardSignal(); }

 private:
  struct QueuedMix {
    int64_t start = 0;  // Sample index.
    int64_t end = 0;
    uint32_t fencing_token = 0;
    size_t overlap_length = 0;
    BoundedVector<uint8_t, kMaxMixPayloadSize> payload;
  };

  // Samples from `scheduled_index` until the end of the decoded signal.
  double GetLateness(int64_t scheduled_index) const;
  bool IsDue(const QueuedMix& mix) const;
  void StartMix(const QueuedMix& mix);

  // Holds 5 s of the shortest mixes: the largest block, its headroom and the jitter buffer.
  SpscQueue<QueuedMix, 1024> queue_;
  MixDecoder decoder_;
  int64_t position_ = 0;
  bool is_catching_up_ = false;  // From an underrun until a mix is contiguous.
  double speed_ = 1;
};

}  // namespace localemix
