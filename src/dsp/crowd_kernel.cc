#include "dsp/crowd_kernel.h"

#include <algorithm>
#include <bit>
#include <cstring>

#define HWY_WANT_AVX3_DL  // The target that has VNNI.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/crowd_kernel.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMaxLanes> kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
constexpr hn::RebindToSigned<decltype(kTag)> kWordTag;
// Each lane is either a sum or a pair of 16-bit values, from an even column and the next one.
using Words = hn::Vec<decltype(kWordTag)>;

// Stored mantissas have 3 more bits than those of a block, so that rounding twice does no harm.
constexpr int kMantissasPerBlockStep = 8;
constexpr size_t kTileVectors = kTileSamples / kMaxLanes;
// The sums of both ears take three quarters of the registers.
constexpr size_t kMaxTileVectors = (kLanes == kMaxLanes ? 4 : 2) * kTileVectors;

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Words AddDotProducts(Words a, Words b, Words sums) {
  return Words(sums.raw + static_cast<int16_t>(a.raw) * static_cast<int16_t>(b.raw) +
               (a.raw >> 16) * (b.raw >> 16));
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
#else
  Words other_products = hn::Zero(kWordTag);
  const Words products =
      hn::ReorderWidenMulAccumulate(kWordTag, hn::BitCast(kPairTag, a), hn::BitCast(kPairTag, b),
                                    hn::Zero(kWordTag), other_products);
  return sums + hn::RearrangeToOddPlusEven(products, other_products);
#endif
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

uint64_t UniteColumnMasks(const GainMatrix& gains, size_t block) {
  uint64_t mask = 0;
  for (size_t row = 0; row < gains.GetRowCount(); ++row)
    mask |= gains.GetHeaders(block)[row].column_mask;
  return mask;
}

// Copies one tile of a block of sources into the L1 cache, and adds it to each listener's output.
class BlockMultiplier {
 public:
  BlockMultiplier(std::span<const Source> sources, const GainProduct& steady)
      : sources_(sources), steady_(steady), next_mask_(UniteColumnMasks(steady.gains, 0)) {}

  // Call for each block in order. Returns false if nobody hears the block.
  bool StartBlock(size_t block) {
    block_ = block;
    column_mask_ = next_mask_;
    const bool is_last = block + 1 == CountBlocks(sources_.size());
    prefetch_mask_ = next_mask_ = is_last ? 0 : UniteColumnMasks(steady_.gains, block + 1);
    if (column_mask_ == 0) return false;

    const Source* sources = &sources_[block * kBlockColumns];
    step_ = 0;
    for (uint64_t mask = column_mask_; mask != 0; mask &= mask - 1)
      step_ = std::max(step_, sources[std::countr_zero(mask)].step);
    step_ *= kMantissasPerBlockStep;
    // The unheard half of a pair reads any valid memory.
    mantissas_.fill(sources[std::countr_zero(column_mask_)].mantissas);
    const float factor_per_step = (1 << 15) / step_;
    for (uint64_t mask = column_mask_; mask != 0; mask &= mask - 1) {
      const int column = std::countr_zero(mask);
      mantissas_[column] = sources[column].mantissas;
      factors_[column] = static_cast<int16_t>(sources[column].step * factor_per_step);
    }
    return true;
  }

  // Adds the samples from `offset` to `end` to the outputs of `products`.
  template <size_t Vectors = kMaxTileVectors>
  void MultiplyRange(size_t offset, size_t end,
                     std::initializer_list<const GainProduct*> products) {
    for (; offset + Vectors * kLanes <= end; offset += Vectors * kLanes) {
      PackTile<Vectors>(offset);
      for (const GainProduct* product : products) MultiplyTile<Vectors>(*product, offset);
    }
    if constexpr (Vectors > kTileVectors) MultiplyRange<Vectors / 2>(offset, end, products);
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
  HWY_NOINLINE void MultiplyTile(const GainProduct& product, size_t offset) {
    const GainMatrix::BlockHeader* headers = product.gains.GetHeaders(block_);
    const GainMatrix::BlockMantissas* gains = product.gains.GetMantissas(block_);
    const size_t row_count = product.gains.GetRowCount();
    for (size_t row = 0; row < row_count; ++row) {
      if (&product == &steady_) PrefetchColumn();
      if (headers[row].column_mask == 0) continue;
      const StereoView output = product.GetOutput(row);
      MultiplyRow<Vectors>(headers[row], gains[row], {output.left + offset, output.right + offset});
    }
  }

  template <size_t Vectors>
  HWY_INLINE void MultiplyRow(GainMatrix::BlockHeader header,
                              const GainMatrix::BlockMantissas& gains, StereoView output) const {
    Words left[Vectors];
    Words right[Vectors];
#pragma GCC unroll 12
    for (size_t index = 0; index < Vectors; ++index)
      left[index] = right[index] = hn::Zero(kWordTag);
    for (uint64_t mask = GetPairMask(header.column_mask); mask != 0; mask &= mask - 1) {
      const size_t column = std::countr_zero(mask);
      const int32_t* row = &tile_[column * Vectors * kLanes / 2];
      const Words left_gains = BroadcastPair(&gains.left[column]);
      const Words right_gains = BroadcastPair(&gains.right[column]);
#pragma GCC unroll 12
      for (size_t index = 0; index < Vectors; ++index) {
        const Words samples = hn::Load(kWordTag, row + index * kLanes);
        left[index] = AddDotProducts(left_gains, samples, left[index]);
        right[index] = AddDotProducts(right_gains, samples, right[index]);
      }
    }
    const float step = header.step * step_;
#pragma GCC unroll 12
    for (size_t index = 0; index < Vectors; ++index) {
      AddSums(left[index], step, output.left + index * kLanes);
      AddSums(right[index], step, output.right + index * kLanes);
    }
  }

  static HWY_INLINE void AddSums(Words sums, float step, float* output) {
    hn::StoreU(hn::MulAdd(hn::ConvertTo(kTag, sums), hn::Set(kTag, step), hn::LoadU(kTag, output)),
               kTag, output);
  }

  // A crowd's samples exceed the L2 cache, so each block loads those of the next into it.
  HWY_INLINE void PrefetchColumn() {
    constexpr size_t kMantissasPerLine = 32;
    if (prefetch_mask_ == 0) return;
    const int16_t* mantissas =
        sources_[(block_ + 1) * kBlockColumns + std::countr_zero(prefetch_mask_)].mantissas;
    prefetch_mask_ &= prefetch_mask_ - 1;
    for (size_t offset = 0; offset < steady_.sample_count; offset += kMantissasPerLine)
      __builtin_prefetch(mantissas + offset, 0, 2);
  }

  alignas(64) std::array<int32_t, kBlockColumns / 2 * kMaxTileVectors * kLanes> tile_;
  std::array<const int16_t*, kBlockColumns> mantissas_{};
  std::array<int16_t, kBlockColumns> factors_{};  // From Source::step to `step_`.
  std::span<const Source> sources_;
  const GainProduct& steady_;
  size_t block_ = 0;
  uint64_t column_mask_ = 0;  // These two unite the rows of this block and of the next one.
  uint64_t next_mask_;
  uint64_t prefetch_mask_ = 0;  // The rest of `next_mask_`.
  float step_ = 0;              // Of the samples in `tile_`.
};

void MultiplyGainsImpl(std::span<const Source> sources, const GainProduct& steady,
                       const GainProduct& ramp) {
  BlockMultiplier multiplier(sources, steady);
  for (size_t block = 0; block < CountBlocks(sources.size()); ++block) {
    if (!multiplier.StartBlock(block)) continue;
    multiplier.MultiplyRange(0, ramp.sample_count, {&steady, &ramp});
    multiplier.MultiplyRange(ramp.sample_count, steady.sample_count, {&steady});
  }
}

float QuantizeSamplesImpl(std::span<const float> samples, int16_t* mantissas) {
  constexpr float kMinPeak = 1e-9F;
  constexpr float kMaxPeak = 2;
  constexpr uint32_t kExponentBits = 0x7F800000;
  auto peaks = hn::Set(kTag, kMinPeak);
  for (size_t offset = 0; offset < samples.size(); offset += kLanes)
    peaks = hn::Max(peaks, hn::Abs(hn::LoadU(kTag, &samples[offset])));
  const float peak = hn::GetLane(hn::MaxOfLanes(kTag, peaks));
  if (peak >= kMaxPeak) return 0;

  const float bound = 2 * std::bit_cast<float>(std::bit_cast<uint32_t>(peak) & kExponentBits);
  const float step = bound / (kMaxBlockSample * kMantissasPerBlockStep);
  const auto scale = hn::Set(kTag, 1 / step);
  const hn::Rebind<int16_t, decltype(kTag)> tag;
  for (size_t offset = 0; offset < samples.size(); offset += kLanes) {
    const Words values = hn::NearestInt(hn::LoadU(kTag, &samples[offset]) * scale);
    hn::StoreU(hn::DemoteTo(tag, values), tag, mantissas + offset);
  }
  return step;
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(MultiplyGainsImpl);
HWY_EXPORT(QuantizeSamplesImpl);

void MultiplyGains(std::span<const Source> sources, const GainProduct& steady,
                   const GainProduct& ramp) {
  HWY_DYNAMIC_DISPATCH(MultiplyGainsImpl)(sources, steady, ramp);
}

float QuantizeSamples(std::span<const float> samples, int16_t* mantissas) {
  return HWY_DYNAMIC_DISPATCH(QuantizeSamplesImpl)(samples, mantissas);
}

}  // namespace localemix
#endif
