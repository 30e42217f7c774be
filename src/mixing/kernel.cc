#include "mixing/kernel.h"

#include <array>
#include <cstdint>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "mixing/kernel.cc"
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
// A tile's accumulators take 24 of AVX-512's 32 registers, or 12 of 16.
constexpr size_t kTileRows = kLanes == kMaxLanes ? 8 : 4;
// The sources of one pass over the output. They stay in the L1 cache for all of its rows.
constexpr size_t kBlockColumns = 16;

struct Block {
  std::array<const float*, kBlockColumns> sources;
  // A crowd's samples exceed the L2 cache, so each block prefetches those of the next.
  std::array<const float*, kBlockColumns> next_sources;
  std::array<std::array<float, kMaxKernelRows>, kBlockColumns> gains;
  size_t column_count = 0;
  bool is_first = true;
};

template <size_t Rows>
HWY_INLINE void MultiplyTile(const Block& block, size_t first_row, size_t offset,
                             MatrixView output) {
  const auto get_output = [&](size_t index) {
    return output.GetRow(first_row + index / kTileVectors) + offset + index % kTileVectors * kLanes;
  };
  Vector sums[Rows * kTileVectors];
#pragma GCC unroll 24
  for (size_t index = 0; index < Rows * kTileVectors; ++index) {
    sums[index] = block.is_first ? hn::Zero(kTag) : hn::LoadU(kTag, get_output(index));
  }
  for (size_t column = 0; column < block.column_count; ++column) {
#pragma GCC unroll 24
    for (size_t index = 0; index < Rows * kTileVectors; ++index) {
      const size_t sample_index = offset + index % kTileVectors * kLanes;
      const Vector samples = hn::LoadU(kTag, block.sources[column] + sample_index);
      const float gain = block.gains[column][first_row + index / kTileVectors];
      sums[index] = hn::MulAdd(hn::Set(kTag, gain), samples, sums[index]);
    }
    for (size_t index = 0; index < kTileVectors * kLanes; index += kMaxLanes) {
      __builtin_prefetch(block.next_sources[column] + offset + index, 0, /*locality=*/2);
    }
  }
#pragma GCC unroll 24
  for (size_t index = 0; index < Rows * kTileVectors; ++index) {
    hn::StoreU(sums[index], kTag, get_output(index));
  }
}

void MultiplyBlock(const Block& block, size_t row_count, size_t sample_count, MatrixView output) {
  for (size_t offset = 0; offset < sample_count; offset += kTileVectors * kLanes) {
    size_t row = 0;
    for (; row + kTileRows <= row_count; row += kTileRows) {
      MultiplyTile<kTileRows>(block, row, offset, output);
    }
    for (; row < row_count; row += 2) MultiplyTile<2>(block, row, offset, output);
  }
}

// Iterates over the columns of a matrix that have a gain other than 0.
class ColumnFinder {
 public:
  using Columns = std::array<uint32_t, kBlockColumns>;

  ColumnFinder(MatrixView gains, size_t row_count, size_t column_count)
      : gains_(gains), row_count_(row_count), column_count_(column_count) {}

  // Fills a prefix of `columns`, and returns its size.
  size_t FindNextColumns(Columns& columns) {
    for (size_t count = 0; count < kBlockColumns; ++count) {
      for (; bits_ == 0; end_ += kLanes) {
        if (end_ >= column_count_) return count;
        bits_ = LoadBits();
      }
      columns[count] = end_ - kLanes + hwy::Num0BitsBelowLS1Bit_Nonzero32(bits_);
      bits_ &= bits_ - 1;
    }
    return kBlockColumns;
  }

 private:
  uint32_t LoadBits() const {
    Vector magnitudes = hn::Zero(kTag);
    for (size_t row = 0; row < row_count_; ++row) {
      magnitudes += hn::Abs(hn::LoadU(kTag, gains_.GetRow(row) + end_));
    }
    std::array<uint8_t, 8> mask{};
    hn::StoreMaskBits(kTag, magnitudes > hn::Zero(kTag), mask.data());
    return mask[0] | mask[1] << 8;
  }

  MatrixView gains_;
  size_t row_count_;
  size_t column_count_;
  size_t end_ = 0;
  uint32_t bits_ = 0;  // The unvisited columns among the kLanes before `end_`.
};

bool MultiplyGainsImpl(MatrixView gains, size_t row_count, std::span<const float* const> sources,
                       size_t sample_count, MatrixView output) {
  ColumnFinder finder(gains, row_count, sources.size());
  ColumnFinder::Columns columns;
  Block block;
  for (size_t count = finder.FindNextColumns(columns); count > 0; block.is_first = false) {
    block.column_count = count;
    for (size_t index = 0; index < count; ++index) {
      block.next_sources[index] = block.sources[index] = sources[columns[index]];
      for (size_t row = 0; row < row_count; ++row) {
        block.gains[index][row] = gains.GetRow(row)[columns[index]];
      }
    }
    count = finder.FindNextColumns(columns);
    for (size_t index = 0; index < count; ++index) {
      block.next_sources[index] = sources[columns[index]];
    }
    MultiplyBlock(block, row_count, sample_count, output);
  }
  return !block.is_first;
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
HWY_EXPORT(AddTapsImpl);
HWY_EXPORT(AddFadingOutImpl);
HWY_EXPORT(InterleaveChannelsImpl);
HWY_EXPORT(ComputeMeanSquareImpl);

bool MultiplyGains(MatrixView gains, size_t row_count, std::span<const float* const> sources,
                   size_t sample_count, MatrixView output) {
  return HWY_DYNAMIC_DISPATCH(MultiplyGainsImpl)(gains, row_count, sources, sample_count, output);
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
