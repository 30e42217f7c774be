#pragma once

// The single-precision SIMD loops over samples. Each is dispatched at run time to the best
// instruction set.

#include <array>
#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace localemix {

inline constexpr size_t kMaxLanes = 16;
// The loops read and write whole tiles, so every buffer extends to a multiple of this.
inline constexpr size_t kTileSamples = 3 * kMaxLanes;

template <typename Element>
using AlignedVector =
    std::vector<Element, boost::alignment::aligned_allocator<Element, kMaxLanes * sizeof(float)>>;
using AlignedSamples = AlignedVector<float>;

constexpr size_t RoundUp(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

struct StereoView {
  float* left = nullptr;
  float* right = nullptr;
};

// One term of a filter for each ear, left first.
struct Tap {
  std::array<const float*, 2> samples{};
  std::array<float, 2> gains{};
};

// output[ear][n] += the sum over `taps` of gains[ear] * samples[ear][n]. Meanwhile it
// prefetches as many samples of each of `next_samples`.
void AddTaps(std::span<const Tap> taps, size_t sample_count, StereoView output,
             std::span<const float* const> next_samples = {});

// The samples before the input that DoubleSampleRate reads.
inline constexpr size_t kInterpolationHistory = 3;
// Writes 2 * `input_count` samples, by cubic interpolation and with a delay of 3 output samples.
// `input_count` is a multiple of kMaxLanes.
void DoubleSampleRate(const float* input, size_t input_count, float* output);

// output[ear][n] += samples[ear][n] * (1 - n / sample_count). `sample_count` is a multiple of
// kMaxLanes.
void AddFadingOut(StereoView samples, size_t sample_count, StereoView output);

// Fills `output` from `channels`, and returns its largest magnitude.
float InterleaveChannels(StereoView channels, std::span<float> output);

// The size of `samples` is a multiple of kMaxLanes.
float ComputeMeanSquare(std::span<const float> samples);

}  // namespace localemix
