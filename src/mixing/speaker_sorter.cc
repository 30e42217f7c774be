#include "mixing/speaker_sorter.h"

#include <algorithm>
#include <array>
#include <utility>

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

void SpeakerSorter::SortSpeakers(std::vector<uint32_t>& speaker_indices,
                                 const VoiceTable& speakers) {
  Vector3 minimum{INFINITY, INFINITY};
  Vector3 maximum{-INFINITY, -INFINITY};
  entries_.resize(speaker_indices.size());
  size_t count = 0;
  size_t undecoded_count = 0;  // These have no position in their record, and come first.
  for (const uint32_t speaker_index : speaker_indices) {
    const FrameRecord& record = speakers.GetRecord(speaker_index);
    if (record.due_slot == kDistantFutureSlot) {
      speaker_indices[undecoded_count++] = speaker_index;
      continue;
    }
    const Vector3 position = record.pose.pose.position;
    entries_[count++] = {position.x, position.y, speaker_index};
    minimum = {std::min(minimum.x, position.x), std::min(minimum.y, position.y)};
    maximum = {std::max(maximum.x, position.x), std::max(maximum.y, position.y)};
  }

  const float cells_per_metre =
      (kCellsPerSide - 0.5F) / std::max({maximum.x - minimum.x, maximum.y - minimum.y, 1.0F});
  std::array<uint32_t, kCellCount> offsets{};
  for (Entry& entry : std::span(entries_).first(count)) {
    const auto x = static_cast<uint32_t>((entry.x - minimum.x) * cells_per_metre);
    const auto y = static_cast<uint32_t>((entry.y - minimum.y) * cells_per_metre);
    entry.curve_index = kCurveIndices[x * kCellsPerSide + y];
    ++offsets[entry.curve_index];
  }
  uint32_t end = undecoded_count;
  for (uint32_t& offset : offsets) offset = std::exchange(end, end + offset);
  for (const Entry& entry : std::span(entries_).first(count))
    speaker_indices[offsets[entry.curve_index]++] = entry.speaker_index;
}

}  // namespace localemix
