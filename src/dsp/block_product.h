#pragma once

// The product of a crowd's gains and samples in 16-bit integers, which doubles the multiplications
// of an instruction. Both factors are mantissas that share one step for each block of columns. The
// sum of a block is exact, and the blocks are added in single precision.

#include "dsp/column_set.h"
#include "dsp/crowd_kernel.h"

namespace localemix {

inline constexpr int kMaxGainMantissa = INT32_MAX / (kBlockColumns * kMaxBlockSample);

// The gains of one block of columns for one mix.
struct alignas(64) GainRow {
  std::array<int16_t, kBlockColumns> left;  // These two are 0 outside `column_mask`.
  std::array<int16_t, kBlockColumns> right;
  uint64_t column_mask = 0;
  float step = 0;
  uint32_t mix_index = 0;

  // Returns the gains of the block's column `offset`, left first.
  std::array<float, 2> GetGains(size_t offset) const {
    return {step * static_cast<float>(left[offset]), step * static_cast<float>(right[offset])};
  }
};

// The channels of a group of mixes.
struct MixBuffers {
  float* samples = nullptr;
  size_t sample_count = 0;  // Of each channel: a multiple of kTileSamples.
  size_t stride = 0;        // From one channel to the next.

  StereoView GetChannels(size_t mix_index) const {
    return {samples + 2 * mix_index * stride, samples + (2 * mix_index + 1) * stride};
  }
};

// One matrix product: `rows` times the first samples of a block of sources.
struct GainProduct {
  std::span<const GainRow> rows;
  MixBuffers output;
};

// At half the rate, each sample of a product is the mean of two samples of the sources.
enum class ProductRate : uint8_t { kFull, kHalf };

struct SourceBlock {
  const Source* sources = nullptr;
  uint64_t column_mask = 0;  // These have mantissas, and include every column with a gain.
};

// Adds both products to their outputs, in one pass over `block`, and prefetches `next_block`.
// `ramp` has at most as many samples as `steady`.
void MultiplyBlock(SourceBlock block, SourceBlock next_block, ProductRate rate,
                   const GainProduct& steady, const GainProduct& ramp);

}  // namespace localemix
