#include "mixing/mix_renderer.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

void ClearSamples(AlignedSamples& samples, size_t count) {
  if (samples.size() < count) samples.resize(count);
  std::fill_n(samples.data(), count, 0.0F);
}

std::span<const Tap> FindTaps(std::span<const Tap> taps, size_t first_column, size_t end_column) {
  return {std::ranges::lower_bound(taps, first_column, {}, &Tap::column),
          std::ranges::lower_bound(taps, end_column, {}, &Tap::column)};
}

}  // namespace

void MixRenderer::StartCrowd(const Scene& scene, size_t max_mix_count) {
  gains_.Reset(max_mix_count, scene.sources.size());
  gain_changes_.Reset(max_mix_count, scene.sources.size());
}

void MixRenderer::RenderCrowd(const Scene& scene, std::span<const MixTaps> taps) {
  ClearChannels(scene, taps.size());
  ClearRamps(taps.size());
  AddCrowdTaps(scene, taps);
  MultiplyGains(scene.sources, GetSteadyProduct(), GetRampProduct());
  for (size_t index = 0; index < taps.size(); ++index) {
    AddFadingOut(GetRampProduct().GetOutput(index), ramp_size_, GetChannels(index));
    if (scene.needs_fade_in) FadeInMix(index);
  }
}

void MixRenderer::RenderMix(const Scene& scene, const MixTaps& taps) {
  ClearChannels(scene, 1);
  AddTaps(taps.steady, padded_size_, GetChannels(0));
  if (!taps.ramp.empty()) {
    ClearRamps(1);
    const StereoView ramp = GetRampProduct().GetOutput(0);
    AddTaps(taps.ramp, ramp_size_, ramp);
    AddFadingOut(ramp, ramp_size_, GetChannels(0));
  }
  if (scene.needs_fade_in) FadeInMix(0);
}

void MixRenderer::ClearChannels(const Scene& scene, size_t mix_count) {
  const size_t sample_count = layout_.CountSamples(scene.window.length * kSlotDuration);
  padded_size_ = RoundUp(sample_count, kTileSamples);
  ramp_size_ = std::lrint(kRampShare * static_cast<float>(sample_count));
  ClearSamples(channels_, 2 * mix_count * padded_size_);
}

void MixRenderer::ClearRamps(size_t mix_count) { ClearSamples(ramps_, 2 * mix_count * ramp_size_); }

void MixRenderer::FadeInMix(size_t mix_index) {
  FadeIn(layout_, GetChannels(mix_index).left);
  FadeIn(layout_, GetChannels(mix_index).right);
}

// After a stall, every voice may be a tail with a tap. The mixes then visit the columns together,
// in chunks that fit into the L2 cache.
void MixRenderer::AddCrowdTaps(const Scene& scene, std::span<const MixTaps> taps) {
  constexpr size_t kChunkColumns = 128;
  const bool has_many_taps = std::ranges::any_of(
      taps, [](const MixTaps& mix) { return mix.steady.size() > kChunkColumns / 2; });
  const size_t chunk_size = has_many_taps ? kChunkColumns : scene.sources.size();
  for (size_t first = 0; first < scene.sources.size(); first += chunk_size) {
    for (size_t index = 0; index < taps.size(); ++index) {
      AddTaps(FindTaps(taps[index].steady, first, first + chunk_size), padded_size_,
              GetChannels(index));
      AddTaps(FindTaps(taps[index].ramp, first, first + chunk_size), ramp_size_,
              GetRampProduct().GetOutput(index));
    }
  }
}

}  // namespace localemix
