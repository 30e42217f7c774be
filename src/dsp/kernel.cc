#include "dsp/kernel.h"

#include <array>
#include <cstdint>

#include "protocol/media.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernel.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kMaxLanes> kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
using Vector = hn::Vec<decltype(kTag)>;

constexpr size_t kTileVectors = kTileSamples / kMaxLanes;
// The accumulators of both ears take 12 registers. Wider tiles are no faster with AVX-512.
constexpr size_t kWideTileVectors = 6;

// GCC would repeat the load in each multiply-add that uses it, which saturates the load ports.
HWY_INLINE Vector LoadOnce(const float* samples) {
  Vector values = hn::LoadU(kTag, samples);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  asm("" : "+v"(values.raw));
#endif
  return values;
}

constexpr hn::Rebind<hwy::float16_t, decltype(kTag)> kHalfTag;
constexpr size_t kBlockColumns = SparseGains::kBlockColumns;
constexpr size_t kHalvesPerLine = 32;

HWY_INLINE Vector LoadHalves(const HalfSample* halves) {
  return hn::PromoteTo(kTag, hn::LoadU(kHalfTag, reinterpret_cast<const hwy::float16_t*>(halves)));
}

// A crowd's samples exceed the L2 cache, so each block prefetches those of the next.
struct BlockPrefetcher {
  const Source* sources = nullptr;
  uint64_t column_mask = 0;
  size_t sample_count = 0;
  size_t lines_per_step = 0;
  size_t offset = 0;  // In the first source of `column_mask`.

  HWY_INLINE void PrefetchStep() {
    for (size_t count = 0; count < lines_per_step && column_mask != 0; ++count) {
      const HalfSample* halves = sources[std::countr_zero(column_mask)].halves;
      if (halves != nullptr) __builtin_prefetch(halves + offset);
      offset += kHalvesPerLine;
      if (offset < sample_count) continue;
      offset = 0;
      column_mask &= column_mask - 1;
    }
  }
};

// Copies one tile of a block of sources into the L1 cache, and adds it to each listener's rows.
struct BlockProduct {
  template <size_t Vectors>
  using Tile = std::array<std::array<float, Vectors * kLanes>, kBlockColumns>;

  std::span<const SparseGains> gains;
  size_t block_index = 0;
  uint64_t column_mask = 0;  // Of all listeners.
  const Source* sources = nullptr;
  MatrixView output;
  BlockPrefetcher prefetcher;

  template <size_t Vectors>
  void PackTile(size_t offset, Tile<Vectors>& tile) const {
    for (uint64_t mask = column_mask; mask != 0; mask &= mask - 1) {
      const int column = std::countr_zero(mask);
      const Source source = sources[column];
#pragma GCC unroll 6
      for (size_t index = 0; index < Vectors * kLanes; index += kLanes) {
        const Vector samples = source.halves != nullptr
                                   ? LoadHalves(source.halves + offset + index)
                                   : hn::LoadU(kTag, source.samples + offset + index);
        hn::Store(samples, kTag, &tile[column][index]);
      }
    }
  }

  template <size_t Vectors>
  HWY_NOINLINE void MultiplyTile(const Tile<Vectors>& tile, size_t listener, size_t offset) {
    const SparseGains::Block block = gains[listener].blocks[block_index];
    float* left_output = output.GetRow(2 * listener) + offset;
    float* right_output = output.GetRow(2 * listener + 1) + offset;
    const float* left_gain = &gains[listener].left[block.offset];
    const float* right_gain = &gains[listener].right[block.offset];
    Vector left_sums[Vectors];
    Vector right_sums[Vectors];
#pragma GCC unroll 6
    for (size_t index = 0; index < Vectors; ++index) {
      left_sums[index] = hn::LoadU(kTag, left_output + index * kLanes);
      right_sums[index] = hn::LoadU(kTag, right_output + index * kLanes);
    }
    for (uint64_t mask = block.column_mask; mask != 0; mask &= mask - 1) {
      const float* source = tile[std::countr_zero(mask)].data();
      const Vector left = hn::Set(kTag, *left_gain++);
      const Vector right = hn::Set(kTag, *right_gain++);
#pragma GCC unroll 6
      for (size_t index = 0; index < Vectors; ++index) {
        const Vector samples = LoadOnce(source + index * kLanes);
        left_sums[index] = hn::MulAdd(left, samples, left_sums[index]);
        right_sums[index] = hn::MulAdd(right, samples, right_sums[index]);
      }
    }
#pragma GCC unroll 6
    for (size_t index = 0; index < Vectors; ++index) {
      hn::StoreU(left_sums[index], kTag, left_output + index * kLanes);
      hn::StoreU(right_sums[index], kTag, right_output + index * kLanes);
    }
  }

  // Adds the tiles from `offset` on that end by `end`, and advances `offset`.
  template <size_t Vectors>
  void MultiplyTiles(size_t& offset, size_t end) {
    for (; offset + Vectors * kLanes <= end; offset += Vectors * kLanes) {
      alignas(64) Tile<Vectors> tile;
      PackTile<Vectors>(offset, tile);
      for (size_t listener = 0; listener < gains.size(); ++listener) {
        prefetcher.PrefetchStep();
        if (gains[listener].blocks[block_index].column_mask != 0)
          MultiplyTile<Vectors>(tile, listener, offset);
      }
    }
  }
};

uint64_t UniteColumnMasks(std::span<const SparseGains> gains, size_t block_index) {
  uint64_t mask = 0;
  for (const SparseGains& rows : gains) mask |= rows.blocks[block_index].column_mask;
  return mask;
}

void MultiplyGainsImpl(std::span<const SparseGains> gains, std::span<const Source> sources,
                       size_t sample_count, MatrixView output) {
  uint64_t column_mask = UniteColumnMasks(gains, 0);
  for (size_t first = 0; first < sources.size(); first += kBlockColumns) {
    BlockProduct product{gains, first / kBlockColumns, column_mask, &sources[first], output};
    if (first + kBlockColumns < sources.size()) {
      column_mask = UniteColumnMasks(gains, product.block_index + 1);
      const size_t lines_per_tile =
          RoundUp(std::popcount(column_mask) * kWideTileVectors * kLanes, kHalvesPerLine) /
          kHalvesPerLine;
      product.prefetcher = {&sources[first + kBlockColumns], column_mask, sample_count,
                            RoundUp(lines_per_tile, gains.size()) / gains.size()};
    }
    size_t offset = 0;
    product.MultiplyTiles<kWideTileVectors>(offset, sample_count);

    product.MultiplyTiles<kTileVectors>(offset, sample_count + kLanes - 1);
    product.MultiplyTiles<1>(offset, sample_count + kLanes - 1);
  }
}

void RoundToHalvesImpl(std::span<const float> samples, HalfSample* halves) {
  for (size_t offset = 0; offset < samples.size(); offset += kLanes) {
    hn::StoreU(hn::DemoteTo(kHalfTag, hn::LoadU(kTag, &samples[offset])), kHalfTag,
               reinterpret_cast<hwy::float16_t*>(halves + offset));
  }
}

void AddTapsImpl(std::span<const Tap> taps, size_t sample_count, float* output) {
  for (size_t offset = 0; offset < sample_count; offset += kTileVectors * kLanes) {
    Vector sums[kTileVectors];
    for (size_t index = 0; index < kTileVectors; ++index) {
      sums[index] = hn::LoadU(kTag, output + offset + index * kLanes);
    }
    for (const Tap& tap : taps) {
      for (size_t index = 0; index < kTileVectors; ++index) {
        const Vector samples = hn::LoadU(kTag, tap.samples + offset + index * kLanes);
        sums[index] = hn::MulAdd(hn::Set(kTag, tap.gain), samples, sums[index]);
      }
    }
    for (size_t index = 0; index < kTileVectors; ++index) {
      hn::StoreU(sums[index], kTag, output + offset + index * kLanes);
    }
  }
}

void AddFadingOutImpl(std::span<const float> samples, float* output) {
  const Vector slope = hn::Set(kTag, 1.0F / static_cast<float>(samples.size()));
  Vector weights = hn::NegMulAdd(hn::Iota(kTag, 0), slope, hn::Set(kTag, 1));
  for (size_t offset = 0; offset < samples.size(); offset += kLanes) {
    const Vector sum =
        hn::MulAdd(weights, hn::LoadU(kTag, &samples[offset]), hn::LoadU(kTag, output + offset));
    hn::StoreU(sum, kTag, output + offset);
    weights = hn::NegMulAdd(hn::Set(kTag, kLanes), slope, weights);
  }
}

float InterleaveChannelsImpl(const float* left, const float* right, std::span<float> output) {
  const hn::CappedTag<float, 8> tag;  // 5 ms at 24 kHz is no multiple of 16 samples.
  auto peaks = hn::Zero(tag);
  for (size_t offset = 0; offset < output.size() / 2; offset += hn::Lanes(tag)) {
    const auto left_samples = hn::LoadU(tag, left + offset);
    const auto right_samples = hn::LoadU(tag, right + offset);
    hn::StoreInterleaved2(left_samples, right_samples, tag, &output[2 * offset]);
    peaks = hn::Max(peaks, hn::Max(hn::Abs(left_samples), hn::Abs(right_samples)));
  }
  return hn::GetLane(hn::MaxOfLanes(tag, peaks));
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

HWY_EXPORT(MultiplyGainsImpl);
HWY_EXPORT(RoundToHalvesImpl);
HWY_EXPORT(AddTapsImpl);
HWY_EXPORT(AddFadingOutImpl);
HWY_EXPORT(InterleaveChannelsImpl);
HWY_EXPORT(ComputeMeanSquareImpl);

void MultiplyGains(std::span<const SparseGains> gains, std::span<const Source> sources,
                   size_t sample_count, MatrixView output) {
  HWY_DYNAMIC_DISPATCH(MultiplyGainsImpl)(gains, sources, sample_count, output);
}

void RoundToHalves(std::span<const float> samples, HalfSample* halves) {
  HWY_DYNAMIC_DISPATCH(RoundToHalvesImpl)(samples, halves);
}

void AddTaps(std::span<const Tap> taps, size_t sample_count, float* output) {
  if (!taps.empty()) HWY_DYNAMIC_DISPATCH(AddTapsImpl)(taps, sample_count, output);
}

void AddFadingOut(std::span<const float> samples, float* output) {
  HWY_DYNAMIC_DISPATCH(AddFadingOutImpl)(samples, output);
}

float InterleaveChannels(const float* left, const float* right, std::span<float> output) {
  return HWY_DYNAMIC_DISPATCH(InterleaveChannelsImpl)(left, right, output);
}

float ComputeMeanSquare(std::span<const float> samples) {
  return HWY_DYNAMIC_DISPATCH(ComputeMeanSquareImpl)(samples);
}

}  // namespace localemix
#endif
