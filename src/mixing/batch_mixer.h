#pragma once

#include <array>
#include <vector>

#include "mixing/filter_renderer.h"
#include "mixing/mix_description.h"
#include "mixing/voice_selector.h"

namespace localemix {

// The mixing pipeline: scene, gains, kernel, ear cues and limiter.
class BatchMixer {
 public:
  explicit BatchMixer(const MixContext& context) : context_(context) {
    group_.reserve(kMaxGroupSize);  // `jobs_` points into its elements.
  }

  // Emits the mix of each listener's window and advances its `timeline_end`, unless the mix is
  // silent. Runs of nearby listeners with equal windows share their work.
  void MixListeners(std::span<MixListener* const> listeners);

  // Adds its counts to `counters`.
  void AddCounters(MixEngineCounters& counters) const;

 private:
  // The crowded mixes that share one pass over a scene's samples.
  static constexpr size_t kMaxGroupSize = 64;

  // A mix that is selected and described, but not yet rendered.
  struct PendingMix {
    MixListener* listener = nullptr;
    Mix mix;
    TimePoint oldest_position_time{};
    TimePoint range_expiry{};
    Perspective current;
    Perspective previous;
    BoundedVector<uint32_t, kMaxCuedVoices> near_columns;
    std::array<AlignedSamples, 2> volumes;  // Its GainJob may point to these.
  };

  // Loads the state of one listener while the previous one is mixed.
  void PrefetchNextListener();
  void MixScene(const Scene& scene, std::span<MixListener* const> listeners);

  // Fills the elements at `group_size_`.
  void PrepareMix(const Scene& scene, const VoiceSelection& selection, MixListener& listener);
  void PrepareCrowdJob(const Scene& scene, const PendingMix& pending, GainJob& job) const;
  ProductRate ChooseRate(const Scene& scene) const;
  GainScene GetGainScene(const Scene& scene) const {
    return {context_.world, scene.current_positions, scene.previous_positions,
            &scene.ranges.reaches};
  }
  // Sets `taps_` to those of the mix at `index`.
  void ComputeMixTaps(const Scene& scene, size_t index);
  void RenderGroup(const Scene& scene);
  // `gains` are those of the manifest.
  void EmitMix(const Scene& scene, const PendingMix& pending, std::span<const ColumnGains> gains,
               StereoView channels);

  const MixContext& context_;
  SceneBuilder scene_builder_{context_};
  VoiceSelector selector_{context_};
  MixDescriber describer_{context_};
  MixRenderer renderer_{context_.layout};
  FilterRenderer filter_renderer_{context_.layout};
  MixEngineCounters counters_;
  std::span<MixListener* const> unprefetched_;  // Of the current call of MixListeners.

  // The crowded mixes that wait for RenderGroup. The element after them serves any other mix.
  std::vector<PendingMix> group_;
  std::vector<GainJob> jobs_;
  size_t group_size_ = 0;

  MixTaps taps_;
  std::vector<const float*> next_samples_;
  std::vector<ManifestEntry> manifest_;
  AlignedSamples stereo_ = AlignedSamples(2 * kFrameSamples);
};

}  // namespace localemix
