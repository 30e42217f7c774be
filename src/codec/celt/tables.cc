#include "codec/celt/tables.h"

#include <algorithm>
#include <numeric>

namespace localemix::celt {
namespace {

constexpr int kMaxLevel = 40;

using OffsetRow = std::array<uint32_t, 144>;

// Returns U(size + 1, k) for each k below `count`, given U(size, k).
constexpr OffsetRow ComputeNextRow(const OffsetRow& row, size_t count) {
  OffsetRow next{};
  for (size_t k = 1; k < count; ++k)
    next[k] = std::min<uint64_t>(uint64_t{row[k]} + row[k - 1] + next[k - 1], UINT32_MAX);
  return next;
}

// Returns 8 * log2(`vector_count`), rounded up.
constexpr int ComputeCost(double vector_count) {
  for (int count = 0; count < 3; ++count) vector_count *= vector_count;
  int cost = 0;
  for (; vector_count > 0x1p16; vector_count /= 0x1p16) cost += 16;
  for (; vector_count > 1; vector_count /= 2) ++cost;
  return cost;
}

constexpr IndexOffsets MakeIndexOffsets() {
  IndexOffsets offsets{};
  OffsetRow row{1};
  const auto fill_rows = [&row](auto& destinations) {
    for (auto& destination : destinations) {
      std::copy_n(row.begin(), std::size(destination), destination);
      row = ComputeNextRow(row, std::size(destination));
    }
  };
  fill_rows(offsets.long_rows);
  fill_rows(offsets.short_rows);
  return offsets;
}

constexpr Codebooks MakeCodebooks(int size, const uint32_t* offsets) {
  Codebooks codebooks{.vector_counts = {1}};
  codebooks.midpoints.fill(INT32_MAX);
  for (int level = 1; level <= kMaxLevel; ++level) {
    const int pulse_count = GetPulseCount(level);
    const uint64_t vector_count = uint64_t{offsets[pulse_count]} + offsets[pulse_count + 1];
    if (vector_count > UINT32_MAX) break;
    codebooks.vector_counts[level] = vector_count;
    codebooks.costs[level] = ComputeCost(static_cast<double>(vector_count));
    // The format rounds its logarithm upwards at each step, which matters in this one case.
    if (size == 11 && level == 9) ++codebooks.costs[level];
    codebooks.midpoints[level - 1] = (codebooks.costs[level - 1] + codebooks.costs[level]) / 2;
    codebooks.max_level = level;
  }
  codebooks.split_threshold = codebooks.costs[codebooks.max_level] + 11;
  return codebooks;
}

}  // namespace

constexpr IndexOffsets kIndexOffsets = MakeIndexOffsets();

constexpr std::array<Codebooks, kMaxBandSize + 1> kCodebooks = [] {
  std::array<Codebooks, kMaxBandSize + 1> codebooks{};
  for (int size = 1; size <= kMaxBandSize; ++size)
    codebooks[size] = MakeCodebooks(size, kIndexOffsets.GetRow(size));
  return codebooks;
}();

constexpr std::array<int32_t, kMaxBandSize> kBinIndices = [] {
  std::array<int32_t, kMaxBandSize> indices{};
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}();

}  // namespace localemix::celt
