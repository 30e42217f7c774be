#include "mixing/mix_renderer.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

size_t CountRampSamples(size_t sample_count) {
  return std::lrint(kRampShare * static_cast<float>(sample_count));
}

void ClearChannels(StereoView channels, size_t sample_count) {
  std::fill_n(channels.left, sample_count, 0.0F);
  std::fill_n(channels.right, sample_count, 0.0F);
}

StereoView SplitChannels(AlignedSamples& samples) {
  return {samples.data(), &samples[samples.size() / 2]};
}

// `input` has room for `history` before it.
void UpsampleChannel(float* input, size_t input_count,
                     std::array<float, kInterpolationHistory>& history, float* output) {
  std::ranges::copy(history, input - history.size());
  DoubleSampleRate(input, input_count, output);
  std::copy_n(input + input_count - history.size(), history.size(), history.begin());
}

}  // namespace

void MixRenderer::MultiplyCrowd(const Scene& scene, const GainScene& gain_scene, ProductRate rate,
                                std::span<GainJob> jobs) {
  rate_ = rate;
  const size_t sample_count = CountSamples(scene) / (rate == ProductRate::kHalf ? 2 : 1);
  const size_t padded_count = RoundUp(sample_count, kTileSamples);
  const size_t ramp_count = CountRampSamples(sample_count);
  // The gap before each channel holds the history of its interpolation.
  const size_t stride = kMaxLanes + padded_count;
  const size_t steady_size = 2 * jobs.size() * stride;
  crowd_samples_.resize(
      std::max(crowd_samples_.size(), steady_size + 2 * jobs.size() * ramp_count));
  std::fill_n(crowd_samples_.data(), steady_size, 0.0F);
  crowd_channels_ = {&crowd_samples_[kMaxLanes], padded_count, stride};
  crowd_ramps_ = {&crowd_samples_[steady_size], ramp_count, ramp_count};
  has_ramp_.assign(jobs.size(), 0);
  rows_.resize(std::max(rows_.size(), 2 * jobs.size()));

  const size_t block_count = CountBlocks(scene.segments.size());
  used_columns_.Reset((block_count + 1) * kBlockColumns);
  for (GainJob& job : jobs) {
    job.float_gains.clear();
    job.audited_gains.clear();
    for (size_t block = 0; block < block_count; ++block)
      used_columns_.masks[block] |= job.heard.masks[block] & ~job.unrounded.masks[block];
  }
  const auto get_block = [&](size_t block) {
    return block < block_count
               ? SourceBlock{&scene.sources[block * kBlockColumns], used_columns_.masks[block]}
               : SourceBlock{};
  };
  const BlockGains buffers{std::span(rows_).first(jobs.size()), std::span(rows_).last(jobs.size())};
  for (size_t block = 0; block < block_count; ++block) {
    const BlockGains gains = ComputeBlockGains(gain_scene, block, jobs, buffers);
    ClearRamps(gains.ramp);
    MultiplyBlock(get_block(block), get_block(block + 1), rate, {gains.steady, crowd_channels_},
                  {gains.ramp, crowd_ramps_});
  }
}

void MixRenderer::ClearRamps(std::span<const GainRow> rows) {
  for (const GainRow& row : rows) {
    if (std::exchange(has_ramp_[row.mix_index], 1) == 0)
      ClearChannels(crowd_ramps_.GetChannels(row.mix_index), crowd_ramps_.sample_count);
  }
}

StereoView MixRenderer::FinishCrowdMix(const Scene& scene, size_t mix_index, const MixTaps& taps,
                                       std::span<const float* const> next_samples,
                                       History& history) {
  StereoView channels = crowd_channels_.GetChannels(mix_index);
  if (has_ramp_[mix_index] != 0)
    AddFadingOut(crowd_ramps_.GetChannels(mix_index), crowd_ramps_.sample_count, channels);
  if (rate_ == ProductRate::kHalf) {
    const StereoView input = std::exchange(channels, SplitChannels(channels_));
    UpsampleChannel(input.left, crowd_channels_.sample_count, history[0], channels.left);
    UpsampleChannel(input.right, crowd_channels_.sample_count, history[1], channels.right);
  } else {
    // A change to half the rate continues from the last sample.
    const size_t last = CountSamples(scene) - 1;
    history[0].fill(channels.left[last]);
    history[1].fill(channels.right[last]);
  }
  AddMixTaps(scene, taps, next_samples, channels);
  return channels;
}

StereoView MixRenderer::RenderMix(const Scene& scene, const MixTaps& taps) {
  const StereoView channels = SplitChannels(channels_);
  ClearChannels(channels, RoundUp(CountSamples(scene), kTileSamples));
  AddMixTaps(scene, taps, {}, channels);
  return channels;
}

void MixRenderer::AddMixTaps(const Scene& scene, const MixTaps& taps,
                             std::span<const float* const> next_samples, StereoView channels) {
  const size_t sample_count = CountSamples(scene);
  AddTaps(taps.steady, RoundUp(sample_count, kTileSamples), channels, next_samples);
  if (!taps.ramp.empty()) {
    const size_t ramp_count = CountRampSamples(sample_count);
    const StereoView ramp = SplitChannels(ramp_);
    ClearChannels(ramp, ramp_count);
    AddTaps(taps.ramp, ramp_count, ramp);
    AddFadingOut(ramp, ramp_count, channels);
  }
  if (!taps.needs_fade_in) return;
  FadeIn(layout_, channels.left);
  FadeIn(layout_, channels.right);
}

}  // namespace localemix
