#pragma once

// The SIMD loops over samples. Each is dispatched at run time to the best instruction set.

#include <array>
#include <bit>
#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace localemix {

inline constexpr size_t kMaxLanes = 16;
// The loops read and write whole tiles, so every buffer extends to a multiple of this.
inline constexpr size_t kTileSamples = 3 * kMaxLanes;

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

// One listener's left and right rows of a gain matrix, without the columns that it does not hear.
struct SparseGains {
  static constexpr size_t kBlockColumns = 64;
  struct Block {
    uint64_t column_mask = 0;
    uint32_t offset = 0;  // Of its first gain in `left` and `right`.
  };

  std::vector<Block> blocks;
  AlignedSamples left;
  AlignedSamples right;
  size_t size = 0;  // The elements of `left` and `right` that are in use.

  std::array<float, 2> GetGains(size_t column) const {
    const Block block = blocks[column / kBlockColumns];
    const uint64_t bit = uint64_t{1} << column % kBlockColumns;
    if ((block.column_mask & bit) == 0) return {};
    const size_t index = block.offset + std::popcount(block.column_mask & (bit - 1));
    return {left[index], right[index]};
  }
};

using HalfSample = uint16_t;  // IEEE 754 binary16.
using AlignedHalfSamples =
    std::vector<HalfSample,
                boost::alignment::aligned_allocator<HalfSample, kMaxLanes * sizeof(float)>>;

// The size of `samples` is a multiple of kMaxLanes.
void RoundToHalves(std::span<const float> samples, HalfSample* halves);

// The samples of one column. Memory traffic limits the mixing of a crowd, so MultiplyGains reads
// the rounded copy if there is one.
struct Source {
  const float* samples = nullptr;
  const HalfSample* halves = nullptr;
};

// output[2 * index][n] += the sum over the columns of gains[index] of left gain *
// sources[column][n], and likewise the next row with the right gains. All `gains` have the same
// number of blocks.
void MultiplyGains(std::span<const SparseGains> gains, std::span<const Source> sources,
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
