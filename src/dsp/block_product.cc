#include "dsp/block_product.h"

#include <algorithm>
#include <cstring>
#include <utility>

#define HWY_WANT_AVX3_DL  // The target that has VNNI.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/block_product.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

#include "dsp/simd_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

constexpr size_t kTileVectors = kTileSamples / kMaxLanes;
constexpr size_t kMantissasPerLine = 32;
// The sums of both ears take three quarters of the registers.
constexpr size_t kMaxTileVectors = (kLanes == kMaxLanes ? 4 : 2) * kTileVectors;

// Each lane of Words is either a sum or a pair of 16-bit values, of an even column and the next.
#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Words AddDotProducts(Words a, Words b, Words sums) {
  return Words(sums.raw + static_cast<int16_t>(a.raw) * static_cast<int16_t>(b.raw) +
               (a.raw >> 16) * (b.raw >> 16));
}

HWY_INLINE Words LoadPairs(const int16_t* values) {
  return Words(static_cast<uint16_t>(values[0]) | values[1] * 0x10000);
}

HWY_INLINE Words ScalePairs(Words pairs, Words factors) {
  const auto scale = [](int16_t value, int16_t factor) { return (value * factor + 0x4000) >> 15; };
  return Words((scale(pairs.raw, factors.raw) & 0xFFFF) | scale(pairs.raw >> 16, factors.raw >> 16)
                                                              << 16);
}
#else
constexpr hn::Repartition<int16_t, decltype(kTag)> kPairTag;

HWY_INLINE Words AddDotProducts(Words a, Words b, Words sums) {
#if HWY_TARGET == HWY_AVX3_DL
  // Highway 1.0.3 lacks this instruction, and GCC 12 copies `sums` around its intrinsic.
  asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(a.raw), "v"(b.raw));
  return sums;
#elif HWY_TARGET == HWY_AVX2
  // GCC 12 would multiply a whole row first, and keep the sums in memory for lack of registers.
  Words products;
  asm("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0"
      : "+x"(sums.raw), "=x"(products.raw)
      : "x"(a.raw), "x"(b.raw));
  return sums;
#else
  Words other_products = hn::Zero(kWordTag);
  const Words products =
      hn::ReorderWidenMulAccumulate(kWordTag, hn::BitCast(kPairTag, a), hn::BitCast(kPairTag, b),
                                    hn::Zero(kWordTag), other_products);
  return sums + hn::RearrangeToOddPlusEven(products, other_products);
#endif
}

HWY_INLINE Words LoadPairs(const int16_t* values) {
  return hn::BitCast(kWordTag, hn::LoadU(kPairTag, values));
}

// `factors` have 15 fractional bits.
HWY_INLINE Words ScalePairs(Words pairs, Words factors) {
  return hn::BitCast(
      kWordTag, hn::MulFixedPoint15(hn::BitCast(kPairTag, pairs), hn::BitCast(kPairTag, factors)));
}
#endif

HWY_INLINE Words LoadZeroExtended(const int16_t* values) {
  const hn::Rebind<uint16_t, decltype(kTag)> tag;
  return hn::PromoteTo(kWordTag, hn::LoadU(tag, reinterpret_cast<const uint16_t*>(values)));
}

HWY_INLINE Words BroadcastPair(const int16_t* values) {
  int32_t pair = 0;
  std::memcpy(&pair, values, sizeof(pair));
  return hn::Set(kWordTag, pair);
}

// Returns the bit of the even column of each pair that has a column in `column_mask`.
uint64_t GetPairMask(uint64_t column_mask) {
  return (column_mask | column_mask >> 1) & 0x5555555555555555;
}

// Copies one tile of a block of sources into the L1 cache, and adds it to each row's output.
class BlockMultiplier {
 public:
  BlockMultiplier(SourceBlock block, SourceBlock next_block, ProductRate rate,
                  const GainProduct& steady)
      : column_mask_(block.column_mask), next_block_(next_block), rate_(rate) {
    const Source* sources = block.sources;
    VisitMask(column_mask_, 0,
              [&](uint32_t column) { step_ = std::max(step_, sources[column].step); });
    step_ *= kMantissasPerBlockStep;
    // The unheard half of a pair reads any valid memory.
    mantissas_.fill(sources[std::countr_zero(column_mask_)].mantissas);
    const float factor_per_step = (1 << 15) / step_;
    VisitMask(column_mask_, 0, [&](uint32_t column) {
      mantissas_[column] = sources[column].mantissas;
      factors_[column] = static_cast<int16_t>(sources[column].step * factor_per_step);
    });
    source_size_ = steady.output.sample_count * (rate == ProductRate::kHalf ? 2 : 1);
  }

  // Adds the samples from `offset` to `end` to the outputs of `products`.
  template <size_t Vectors = kMaxTileVectors>
  void MultiplyRange(size_t offset, size_t end,
                     std::initializer_list<const GainProduct*> products) {
    for (; offset + Vectors * kLanes <= end; offset += Vectors * kLanes) {
      if (rate_ == ProductRate::kFull) {
        PackTile<Vectors>(offset);
      } else {
        PackHalfRateTile<Vectors>(offset);
      }
      for (const GainProduct* product : products) MultiplyTile<Vectors>(*product, offset);
    }
    if constexpr (Vectors > kTileVectors)
      MultiplyRange<Vectors - kTileVectors>(offset, end, products);
  }

 private:
  template <size_t Vectors>
  void PackTile(size_t offset) {
    for (uint64_t mask = GetPairMask(column_mask_); mask != 0; mask &= mask - 1) {
      const size_t column = std::countr_zero(mask);
      const int16_t* even = mantissas_[column] + offset;
      const int16_t* odd = mantissas_[column + 1] + offset;
      const Words factors = BroadcastPair(&factors_[column]);
      int32_t* row = &tile_[column * Vectors * kLanes / 2];
#pragma GCC unroll 12
      for (size_t index = 0; index < Vectors * kLanes; index += kLanes) {
        const Words pairs = hn::Or(LoadZeroExtended(even + index),
                                   hn::ShiftLeft<16>(LoadZeroExtended(odd + index)));
        hn::Store(ScalePairs(pairs, factors), kWordTag, row + index);
      }
    }
  }

  template <size_t Vectors>
  void PackHalfRateTile(size_t offset) {
    // The upper half of each lane is the rounded and scaled mean of two consecutive samples.
    const auto load_means = [&](size_t column, size_t index) HWY_ATTR {
      const Words samples = LoadPairs(mantissas_[column] + 2 * (offset + index));
      return AddDotProducts(hn::Set(kWordTag, factors_[column] * 0x10001), samples,
                            hn::Set(kWordTag, 0x8000));
    };
    const Words lower_half = hn::Set(kWordTag, 0xFFFF);
    for (uint64_t mask = GetPairMask(column_mask_); mask != 0; mask &= mask - 1) {
      const size_t column = std::countr_zero(mask);
      Words pairs[Vectors];
#pragma GCC unroll 12
      for (size_t index = 0; index < Vectors; ++index) {
        pairs[index] =
            hn::Or(hn::And(lower_half, hn::ShiftRight<16>(load_means(column, index * kLanes))),
                   hn::AndNot(lower_half, load_means(column + 1, index * kLanes)));
      }
#pragma GCC unroll 12
      for (size_t index = 0; index < Vectors; ++index)
        hn::Store(pairs[index], kWordTag, &tile_[(column * Vectors / 2 + index) * kLanes]);
    }
  }

  template <size_t Vectors>
  HWY_NOINLINE void MultiplyTile(const GainProduct& product, size_t offset) {
    for (const GainRow& row : product.rows) {
      const StereoView channels = product.output.GetChannels(row.mix_index);
      const StereoView output{channels.left + offset, channels.right + offset};
      uint64_t& next_mask = next_block_.column_mask;
      if (next_mask == 0) {
        MultiplyRow<Vectors>(row, output, [] {});
        continue;
      }
      // A crowd's samples exceed the L2 cache, so each row loads one column of the next block into
      // it. A burst of prefetches would stall the product.
      const int16_t* next = next_block_.sources[std::countr_zero(next_mask)].mantissas;
      const int16_t* end = next + source_size_;
      next_mask &= next_mask - 1;
      const size_t stride = source_size_ / (kBlockColumns / 2);
      MultiplyRow<Vectors>(row, output,
                           [&] { __builtin_prefetch(std::exchange(next, next + stride), 0, 2); });
      for (; next < end; next += kMantissasPerLine) __builtin_prefetch(next, 0, 2);
    }
  }

  // Calls `prefetch` for each pair of columns.
  template <size_t Vectors, typename Prefetcher>
  HWY_INLINE void MultiplyRow(const GainRow& gains, StereoView output,
                              const Prefetcher& prefetch) const {
    Words left[Vectors];
    Words right[Vectors];
#pragma GCC unroll 12
    for (size_t index = 0; index < Vectors; ++index)
      left[index] = right[index] = hn::Zero(kWordTag);
    for (uint64_t mask = GetPairMask(gains.column_mask); mask != 0; mask &= mask - 1) {
      const size_t column = std::countr_zero(mask);
      const int32_t* row = &tile_[column * Vectors * kLanes / 2];
      prefetch();
      const Words left_gains = BroadcastPair(&gains.left[column]);
      const Words right_gains = BroadcastPair(&gains.right[column]);
#pragma GCC unroll 12
      for (size_t index = 0; index < Vectors; ++index) {
        const Words samples = hn::Load(kWordTag, row + index * kLanes);
        left[index] = AddDotProducts(left_gains, samples, left[index]);
        right[index] = AddDotProducts(right_gains, samples, right[index]);
      }
    }
    const float step = gains.step * step_;
#pragma GCC unroll 12
    for (size_t index = 0; index < Vectors; ++index) {
      AddSums(left[index], step, output.left + index * kLanes);
      AddSums(right[index], step, output.right + index * kLanes);
    }
  }

  static HWY_INLINE void AddSums(Words sums, float step, float* output) {
    hn::StoreU(hn::MulAdd(hn::ConvertTo(kTag, sums), Splat(step), hn::LoadU(kTag, output)), kTag,
               output);
  }

  alignas(64) std::array<int32_t, kBlockColumns / 2 * kMaxTileVectors * kLanes> tile_;
  std::array<const int16_t*, kBlockColumns> mantissas_{};
  std::array<int16_t, kBlockColumns> factors_{};  // From Source::step to `step_`.
  uint64_t column_mask_;
  SourceBlock next_block_;  // Without the columns that are prefetched.
  ProductRate rate_;
  size_t source_size_ = 0;  // The mantissas of a column that the products read.
  float step_ = 0;          // Of the samples in `tile_`.
};

void MultiplyBlockImpl(SourceBlock block, SourceBlock next_block, ProductRate rate,
                       const GainProduct& steady, const GainProduct& ramp) {
  BlockMultiplier multiplier(block, next_block, rate, steady);
  const size_t ramp_size = ramp.rows.empty() ? 0 : ramp.output.sample_count;
  multiplier.MultiplyRange(0, ramp_size, {&steady, &ramp});
  multiplier.MultiplyRange(ramp_size, steady.output.sample_count, {&steady});
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(MultiplyBlockImpl);

void MultiplyBlock(SourceBlock block, SourceBlock next_block, ProductRate rate,
                   const GainProduct& steady, const GainProduct& ramp) {
  if (block.column_mask != 0)
    HWY_DYNAMIC_DISPATCH(MultiplyBlockImpl)(block, next_block, rate, steady, ramp);
}

}  // namespace localemix
#endif
