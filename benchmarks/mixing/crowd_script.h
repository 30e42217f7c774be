#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "benchmarks/mixing/benchmarks.h"
#include "mixing/timeline.h"

namespace localemix {

// The poses and frames of an EngineWorkload. A player's ID is also its ListenerIndex.
class CrowdScript {
 public:
  using FrameSink = absl::FunctionRef<void(const VoiceFrame&)>;

  // Adds the listeners to `engine`.
  CrowdScript(const SpeechClips& speech, Codec codec, const EngineWorkload& workload,
              MixEngine& engine);

  // Passes the slot's poses to the engine, and its frames to `insert_frame`.
  void PlaySlot(Slot slot, FrameSink insert_frame);

 private:
  bool IsListener(size_t index) const { return index % workload_.mixer_count == 0; }
  VerifiedPose GetPose(size_t index, TimePoint time) const;

  const SpeechClips& speech_;
  Codec codec_;
  const EngineWorkload& workload_;
  MixEngine& engine_;
  std::vector<Vector3> centers_;
  std::vector<Duration> uplink_delays_;
  std::array<std::vector<size_t>, kSlotsPerFrame> players_by_phase_;
};

}  // namespace localemix
