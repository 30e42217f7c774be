#pragma once

// The SIMD loops over samples. Each is dispatched at run time to the best instruction set.

#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <span>
#include <vector>

namespace localemix {

inline constexpr size_t kMaxLanes = 16;
// The loops read and write whole tiles, so every buffer extends to a multiple of this.
inline constexpr size_t kTileSamples = 3 * kMaxLanes;
inline constexpr size_t kMaxKernelRows = 16;

using AlignedSamples =
    std::vector<float, boost::alignment::aligned_allocator<float, kMaxLanes * sizeof(float)>>;

constexpr size_t RoundUp(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

// A row-major matrix.
struct MatrixView {
  float* data = nullptr;
  size_t stride = 0;

  float* GetRow(size_t row) const { return data + row * stride; }
};

// output[row][n] = the sum over columns of gains[row][column] * sources[column][n]. Columns whose
// gains are all 0 are skipped. `row_count` is even and at most kMaxKernelRows, and the rows of
// `gains` are padded with zeros to a multiple of kMaxLanes. If every gain is 0, returns false and
// leaves `output` unchanged.
bool MultiplyGains(MatrixView gains, size_t row_count, std::span<const float* const> sources,
                   size_t sample_count, MatrixView output);

struct Tap {
  const float* samples = nullptr;
  float gain = 0;
};

// output[n] += the sum over `taps` of gain * samples[n].
void AddTaps(std::span<const Tap> taps, size_t sample_count, float* output);

// output[n] += samples[n] * (1 - n / samples.size()). The size is a multiple of kMaxLanes.
void AddFadingOut(std::span<const float> samples, float* output);

// Fills `output` from two channels, and returns its largest magnitude.
float InterleaveChannels(const float* left, const float* right, std::span<float> output);

// The size of `samples` is a multiple of kMaxLanes.
float ComputeMeanSquare(std::span<const float> samples);

}  // namespace localemix
