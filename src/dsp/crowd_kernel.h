#pragma once

// A voice's samples in the format of a crowd's integer product. See block_product.h.

#include "dsp/kernel.h"

namespace localemix {

// Samples have 12 bits at the level of their block's loudest, so a block's sum fits into 32 bits.
inline constexpr int kMaxBlockSample = 1 << 11;
// Stored mantissas have 3 more bits than those of a block, so that rounding twice does no harm.
inline constexpr int kMantissasPerBlockStep = 8;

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

}  // namespace localemix
