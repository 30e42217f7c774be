#include "mixing/speaker_sorter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/geometry.h"

namespace localemix {
namespace {

constexpr uint32_t kCellsPerSide = 32;
constexpr uint32_t kCellCount = kCellsPerSide * kCellsPerSide;

// The curve through a square of `side` cells starts at (0, 0) and ends at (side - 1, 0).
constexpr uint32_t GetCurveIndex(uint32_t x, uint32_t y, uint32_t side) {
  uint32_t index = 0;
  for (uint32_t half = side / 2; half > 0; half /= 2) {
    if (y >= half) {
      index += (x < half ? 1 : 2) * half * half;
      x %= half;
      y -= half;
    } else if (x < half) {
      std::swap(x, y);
    } else {
      index += 3 * half * half;
      y = 2 * half - 1 - std::exchange(x, half - 1 - y);
    }
  }
  return index;
}

constexpr auto kCurveIndices = [] {
  std::array<uint16_t, kCellCount> indices{};
  for (uint32_t cell = 0; cell < kCellCount; ++cell)
    indices[cell] = GetCurveIndex(cell / kCellsPerSide, cell % kCellsPerSide, kCellsPerSide);
  return indices;
}();

}  // namespace

void SpeakerSorter::SortSpeakers(std::vector<LocatedSpeaker>& speakers) {
  Vector3 minimum{INFINITY, INFINITY};
  Vector3 maximum{-INFINITY, -INFINITY};
  for (const LocatedSpeaker& speaker : speakers) {
    minimum = {std::min(minimum.x, speaker.x), std::min(minimum.y, speaker.y)};
    maximum = {std::max(maximum.x, speaker.x), std::max(maximum.y, speaker.y)};
  }
  const float cells_per_metre =
      (kCellsPerSide - 0.5F) / std::max({maximum.x - minimum.x, maximum.y - minimum.y, 1.0F});
  curve_indices_.resize(speakers.size());
  std::array<uint32_t, kCellCount> offsets{};
  for (size_t index = 0; index < speakers.size(); ++index) {
    const auto x = static_cast<uint32_t>((speakers[index].x - minimum.x) * cells_per_metre);
    const auto y = static_cast<uint32_t>((speakers[index].y - minimum.y) * cells_per_metre);
    curve_indices_[index] = kCurveIndices[x * kCellsPerSide + y];
    ++offsets[curve_indices_[index]];
  }
  uint32_t end = 0;
  for (uint32_t& offset : offsets) offset = std::exchange(end, end + offset);
  sorted_.resize(speakers.size());
  for (size_t index = 0; index < speakers.size(); ++index)
    sorted_[offsets[curve_indices_[index]]++] = speakers[index];
  speakers.swap(sorted_);
}

}  // namespace localemix
