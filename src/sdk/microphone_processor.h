#pragma once

#include <atomic>
#include <memory>

#include "localemix/localemix.h"
#include "sdk/capture.h"
#include "sdk/echo_reference.h"

namespace webrtc {
class AudioProcessing;
}  // namespace webrtc

namespace localemix {

// Echo cancellation, noise suppression and gain control, with WebRTC's audio processing. That
// library locks and allocates, so it runs on the network thread.
class MicrophoneProcessor {
 public:
  explicit MicrophoneProcessor(int output_sample_rate);
  ~MicrophoneProcessor();

  // Thread-safe. Applies from the next frame on.
  void SetStages(localemix_processing stages) { requested_stages_ = stages; }

  // Each of these is wait-free, and is called from one thread at a time. The game's output replaces
  // the mix as the echo's reference from its first block on. See EchoReference::PushSamples.
  void PushMix(TimePoint now, std::span<const float> samples);
  bool PushGameOutput(TimePoint now, std::span<const float> samples);

  // Call for every frame. Dates `frame` back by the delay of the stages.
  void ProcessFrame(MicrophoneFrame& frame);

 private:
  void ApplyStages(localemix_processing stages);
  // Removes the chunks that start before `end_time`, and analyzes them if `is_used`.
  void ConsumeReference(EchoReference& reference, TimePoint end_time, bool is_used);

  std::atomic<localemix_processing> requested_stages_ = 0;
  std::atomic<bool> has_game_output_ = false;
  EchoReference mix_;
  EchoReference game_output_;
  localemix_processing stages_ = 0;
  std::unique_ptr<webrtc::AudioProcessing> processing_;  // Null without stages.
};

}  // namespace localemix
