#include "dsp/kernel.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernel.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

#include "dsp/simd_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

// Adds the tiles from `offset` on that end by `end`, and advances `offset`.
template <size_t Vectors>
HWY_INLINE void AddTapTiles(std::span<const Tap> taps, size_t& offset, size_t end,
                            StereoView output, std::span<const float* const> next_samples) {
  for (; offset + Vectors * kLanes <= end; offset += Vectors * kLanes) {
    auto next = next_samples.begin();
    Vector left[Vectors];
    Vector right[Vectors];
#pragma GCC unroll 16
    for (size_t index = 0; index < Vectors; ++index) {
      left[index] = hn::LoadU(kTag, output.left + offset + index * kLanes);
      right[index] = hn::LoadU(kTag, output.right + offset + index * kLanes);
    }
    for (const Tap& tap : taps) {
      if (next != next_samples.end()) {
        for (size_t index = 0; index < Vectors * kLanes; index += kMaxLanes)
          __builtin_prefetch(*next + offset + index, 0, 2);
        ++next;
      }
      const Vector left_gain = hn::Set(kTag, tap.gains[0]);
      const Vector right_gain = hn::Set(kTag, tap.gains[1]);
#pragma GCC unroll 16
      for (size_t index = 0; index < Vectors; ++index) {
        const size_t first = offset + index * kLanes;
        left[index] = hn::MulAdd(left_gain, hn::LoadU(kTag, tap.samples[0] + first), left[index]);
        right[index] =
            hn::MulAdd(right_gain, hn::LoadU(kTag, tap.samples[1] + first), right[index]);
      }
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < Vectors; ++index) {
      hn::StoreU(left[index], kTag, output.left + offset + index * kLanes);
      hn::StoreU(right[index], kTag, output.right + offset + index * kLanes);
    }
  }
}

void AddTapsImpl(std::span<const Tap> taps, size_t sample_count, StereoView output,
                 std::span<const float* const> next_samples) {
  constexpr size_t kTileVectors = kTileSamples / kMaxLanes;
  const size_t end = RoundUp(sample_count, kTileVectors * kLanes);
  size_t offset = 0;
  AddTapTiles<2 * kTileVectors>(taps, offset, end, output, next_samples);
  AddTapTiles<kTileVectors>(taps, offset, end, output, next_samples);
}

void DoubleSampleRateImpl(const float* input, size_t input_count, float* output) {
  // Lagrange weights for a quarter of the way between the two middle samples.
  constexpr std::array kWeights = {-7.0F / 128, 105.0F / 128, 35.0F / 128, -5.0F / 128};
  for (size_t offset = 0; offset < input_count; offset += kLanes) {
    Vector even = hn::Zero(kTag);
    Vector odd = hn::Zero(kTag);
    for (size_t index = 0; index < kWeights.size(); ++index) {
      const Vector samples = hn::LoadU(kTag, input + offset + index - kInterpolationHistory);
      even = hn::MulAdd(Splat(kWeights[index]), samples, even);
      odd = hn::MulAdd(Splat(kWeights[kInterpolationHistory - index]), samples, odd);
    }
    hn::StoreInterleaved2(even, odd, kTag, output + 2 * offset);
  }
}

void AddFadingOutImpl(StereoView samples, size_t sample_count, StereoView output) {
  const Vector slope = hn::Set(kTag, 1.0F / static_cast<float>(sample_count));
  Vector weights = hn::NegMulAdd(hn::Iota(kTag, 0), slope, hn::Set(kTag, 1));
  for (size_t offset = 0; offset < sample_count; offset += kLanes) {
    for (float* StereoView::*ear : {&StereoView::left, &StereoView::right}) {
      const Vector sum = hn::MulAdd(weights, hn::LoadU(kTag, samples.*ear + offset),
                                    hn::LoadU(kTag, output.*ear + offset));
      hn::StoreU(sum, kTag, output.*ear + offset);
    }
    weights = hn::NegMulAdd(hn::Set(kTag, kLanes), slope, weights);
  }
}

float InterleaveChannelsImpl(StereoView channels, std::span<float> output) {
  const size_t sample_count = output.size() / 2;
  Vector peaks = hn::Zero(kTag);
  for (size_t next = 0; next < sample_count; next += kLanes) {
    // 5 ms at 24 kHz is no multiple of 16 samples, so the last two vectors may overlap.
    const size_t offset = std::min(next, sample_count - kLanes);
    const Vector left = hn::LoadU(kTag, channels.left + offset);
    const Vector right = hn::LoadU(kTag, channels.right + offset);
    hn::StoreInterleaved2(left, right, kTag, &output[2 * offset]);
    peaks = hn::Max(peaks, hn::Max(hn::Abs(left), hn::Abs(right)));
  }
  return FindMaxLane(peaks);
}

float ComputeMeanSquareImpl(std::span<const float> samples) {
  Vector sums = hn::Zero(kTag);
  for (size_t offset = 0; offset < samples.size(); offset += kLanes) {
    const Vector values = hn::LoadU(kTag, &samples[offset]);
    sums = hn::MulAdd(values, values, sums);
  }
  return hn::GetLane(hn::SumOfLanes(kTag, sums)) / static_cast<float>(samples.size());
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(AddTapsImpl);
HWY_EXPORT(DoubleSampleRateImpl);
HWY_EXPORT(AddFadingOutImpl);
HWY_EXPORT(InterleaveChannelsImpl);
HWY_EXPORT(ComputeMeanSquareImpl);

void AddTaps(std::span<const Tap> taps, size_t sample_count, StereoView output,
             std::span<const float* const> next_samples) {
  if (!taps.empty()) HWY_DYNAMIC_DISPATCH(AddTapsImpl)(taps, sample_count, output, next_samples);
}

void DoubleSampleRate(const float* input, size_t input_count, float* output) {
  HWY_DYNAMIC_DISPATCH(DoubleSampleRateImpl)(input, input_count, output);
}

void AddFadingOut(StereoView samples, size_t sample_count, StereoView output) {
  HWY_DYNAMIC_DISPATCH(AddFadingOutImpl)(samples, sample_count, output);
}

float InterleaveChannels(StereoView channels, std::span<float> output) {
  return HWY_DYNAMIC_DISPATCH(InterleaveChannelsImpl)(channels, output);
}

float ComputeMeanSquare(std::span<const float> samples) {
  return HWY_DYNAMIC_DISPATCH(ComputeMeanSquareImpl)(samples);
}

}  // namespace localemix
#endif
