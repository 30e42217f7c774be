#pragma once

#include <array>
#include <vector>

#include "mixing/ear_cues.h"
#include "mixing/mix_description.h"

namespace localemix {

// The mixing pipeline: scene, gains, kernel, ear cues and limiter.
class BatchMixer {
 public:
  // The listeners that share one pass of the kernel over a scene's samples.
  static constexpr size_t kGroupSize = 24;

  BatchMixer(const MixContext& context, const SharedSegments& shared);

  // Emits the mix of each listener's window and advances its `timeline_end`, unless the mix is
  // silent. Runs of nearby listeners with equal windows share their work.
  void MixListeners(std::span<MixListener* const> listeners);

  // Adds its counts to `counters`.
  void AddCounters(MixEngineCounters& counters) const;

 private:
  // A listener whose gains are in the matrix, and whose samples are not yet computed.
  struct PendingMix {
    MixListener* listener = nullptr;
    Mix mix;
    TimePoint oldest_capture_time{};
    TimePoint oldest_position_time{};
    std::vector<ManifestEntry> manifest;
    std::array<EarTaps, 2> taps;
  };

  void MixScene(const Scene& scene, std::span<MixListener* const> listeners);

  void AddToGroup(const Scene& scene, const VoiceSelection& selection, MixListener& listener);
  // Returns Snapshot::volumes for the start and the end of the mix.
  std::array<std::span<const float>, 2> ListRampedVolumes(const Scene& scene,
                                                          const VoiceSelection& selection,
                                                          const MixListener& listener);
  void RenderGroup(const Scene& scene);
  void MultiplyGroup(const Scene& scene, std::span<const SparseGains> gains, size_t sample_count,
                     MatrixView output) const;
  void AddRamps(const Scene& scene, size_t ramp_size, MatrixView channels);
  void EmitMix(PendingMix& pending, const float* left, const float* right, size_t sample_count);

  const MixContext& context_;
  SceneBuilder scene_builder_;
  VoiceSelector selector_{context_};
  MixDescriber describer_{context_};
  MixEngineCounters counters_;

  std::array<PendingMix, kGroupSize> group_;
  size_t group_size_ = 0;
  std::array<SparseGains, kGroupSize> gains_;
  std::array<SparseGains, kGroupSize> gain_changes_;
  // These matrices have a row for each ear of each listener in the group.
  AlignedSamples channels_;
  AlignedSamples ramps_;

  AlignedSamples stereo_;
  AlignedSamples start_volumes_;
  AlignedSamples end_volumes_;
};

}  // namespace localemix
