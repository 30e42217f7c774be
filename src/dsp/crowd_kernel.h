#pragma once

// The product of a crowd's gains and samples in 16-bit integers, which doubles the multiplications
// of an instruction. Both factors are mantissas that share one step for each block of columns. The
// sum of a block is exact, and the blocks are added in single precision.

#include "dsp/kernel.h"

namespace localemix {

inline constexpr size_t kBlockColumns = 64;
// Samples have 12 bits at the level of their block's loudest, so a block's sum fits into 32 bits.
inline constexpr int kMaxBlockSample = 1 << 11;
inline constexpr int kMaxGainMantissa = INT32_MAX / (kBlockColumns * kMaxBlockSample);

constexpr size_t CountBlocks(size_t column_count) {
  return RoundUp(column_count, kBlockColumns) / kBlockColumns;
}

// The samples of one column.
struct Source {
  const float* samples = nullptr;
  const int16_t* mantissas = nullptr;
  float step = 0;  // The value of a mantissa of 1. If it is 0, `mantissas` are not set.

  Source SkipSamples(size_t count) const { return {samples + count, mantissas + count, step}; }
};

// Fills `mantissas`, and returns Source::step. That is 0 for samples so far above full scale that
// they would make the others of a block noisy. The size of `samples` is a multiple of kMaxLanes.
float QuantizeSamples(std::span<const float> samples, int16_t* mantissas);

// The gains of a group of listeners. A row has both ears of one listener.
class GainMatrix {
 public:
  struct BlockHeader {
    uint64_t column_mask = 0;  // Unless it is 0, the mantissas of the other columns are 0.
    float step = 0;
  };
  struct BlockMantissas {
    std::array<int16_t, kBlockColumns> left;
    std::array<int16_t, kBlockColumns> right;
  };

  // Sets every gain to 0.
  void Reset(size_t row_count, size_t column_count) {
    row_count_ = row_count;
    headers_.assign(row_count * CountBlocks(column_count), {});
    if (mantissas_.size() < headers_.size()) mantissas_.resize(headers_.size());
  }
  size_t GetRowCount() const { return row_count_; }
  // Returns the gains of a column that is in its block's mask, left first.
  std::array<float, 2> GetGains(size_t row, size_t column) const {
    const BlockMantissas& mantissas = GetMantissas(column / kBlockColumns)[row];
    const float step = GetHeaders(column / kBlockColumns)[row].step;
    return {step * static_cast<float>(mantissas.left[column % kBlockColumns]),
            step * static_cast<float>(mantissas.right[column % kBlockColumns])};
  }

  // These return arrays that are indexed by row.
  BlockHeader* GetHeaders(size_t block) { return &headers_[block * row_count_]; }
  const BlockHeader* GetHeaders(size_t block) const { return &headers_[block * row_count_]; }
  BlockMantissas* GetMantissas(size_t block) { return &mantissas_[block * row_count_]; }
  const BlockMantissas* GetMantissas(size_t block) const { return &mantissas_[block * row_count_]; }

 private:
  size_t row_count_ = 0;
  std::vector<BlockHeader> headers_;
  AlignedVector<BlockMantissas> mantissas_;
};

// One matrix product: the first `sample_count` samples of the sources, times `gains`.
struct GainProduct {
  const GainMatrix& gains;
  size_t sample_count = 0;  // A multiple of kTileSamples.
  float* output = nullptr;

  StereoView GetOutput(size_t row) const {
    return {output + 2 * row * sample_count, output + (2 * row + 1) * sample_count};
  }
};

// Adds both products to their outputs, in one pass over `sources`. `ramp` is the shorter one, and
// has no column that `steady` lacks. A column with a gain must have mantissas.
void MultiplyGains(std::span<const Source> sources, const GainProduct& steady,
                   const GainProduct& ramp);

}  // namespace localemix
