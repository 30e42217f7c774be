#pragma once

#include <array>
#include <vector>

#include "mixing/mix_description.h"
#include "mixing/mix_renderer.h"
#include "mixing/voice_selector.h"

namespace localemix {

// The mixing pipeline: scene, gains, kernel, ear cues and limiter.
class BatchMixer {
 public:
  explicit BatchMixer(const MixContext& context) : context_(context) {}

  // Emits the mix of each listener's window and advances its `timeline_end`, unless the mix is
  // silent. Runs of nearby listeners with equal windows share their work.
  void MixListeners(std::span<MixListener* const> listeners);

  // Adds its counts to `counters`.
  void AddCounters(MixEngineCounters& counters) const;

 private:
  // The crowded mixes that share one pass over a scene's samples.
  static constexpr size_t kMaxGroupSize = 64;

  // A listener whose gains are computed, but not yet its samples.
  struct PendingMix {
    MixListener* listener = nullptr;
    Mix mix;
    TimePoint oldest_capture_time{};
    TimePoint oldest_position_time{};
    TimePoint range_expiry{};
    std::vector<ManifestEntry> manifest;
  };

  // Loads the state of one listener while the previous one is mixed.
  void PrefetchNextListener();
  void MixScene(const Scene& scene, std::span<MixListener* const> listeners);

  // Fills the elements at `group_size_` and, for a crowded mix, that row of the gain matrices.
  void PrepareMix(const Scene& scene, const VoiceSelection& selection, MixListener& listener);
  std::span<const uint64_t> ListUnroundedMasks(const Scene& scene,
                                               std::span<const uint32_t> near_columns);
  // Returns Snapshot::volumes for the start and the end of the mix.
  std::array<std::span<const float>, 2> ListRampedVolumes(const Scene& scene,
                                                          const VoiceSelection& selection,
                                                          const MixListener& listener);
  void RenderGroup(const Scene& scene);
  void EmitMix(PendingMix& pending, StereoView channels);

  const MixContext& context_;
  SceneBuilder scene_builder_{context_};
  VoiceSelector selector_{context_};
  MixDescriber describer_{context_};
  MixRenderer renderer_{context_.layout};
  MixEngineCounters counters_;
  std::span<MixListener* const> unprefetched_;  // Of the current call of MixListeners.

  // The crowded mixes that wait for RenderGroup. The element after them serves any other mix.
  std::vector<PendingMix> group_;
  std::vector<MixTaps> group_taps_;
  size_t group_size_ = 0;

  std::vector<ColumnGains> gains_;
  std::vector<uint64_t> unrounded_masks_;
  AlignedSamples stereo_ = AlignedSamples(2 * kFrameSamples);
  AlignedSamples start_volumes_;
  AlignedSamples end_volumes_;
};

}  // namespace localemix
