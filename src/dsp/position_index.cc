#include "dsp/position_index.h"

#include <span>

#include "base/random.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/position_index.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

uint64_t MatchCellsImpl(std::span<const PositionIndex::Block> blocks, PositionIndex::Square square,
                        uint64_t* masks) {
  constexpr hn::CappedTag<uint16_t, PositionIndex::kMaskBits> kTag;
  const auto x = hn::Set(kTag, square.x);
  const auto y = hn::Set(kTag, square.y);
  const auto extent = hn::Set(kTag, square.extent);
  uint64_t words = 0;
  for (size_t word = 0; word < blocks.size(); ++word) {
    uint64_t mask = 0;
    for (size_t lane = 0; lane < PositionIndex::kMaskBits; lane += hn::MaxLanes(kTag)) {
      const auto offsets = hn::Max(hn::Load(kTag, blocks[word].x + lane) - x,
                                   hn::Load(kTag, blocks[word].y + lane) - y);
      uint64_t bits = 0;  // Highway supports only little-endian targets.
      hn::StoreMaskBits(kTag, hn::Min(offsets, extent) == offsets,
                        reinterpret_cast<uint8_t*>(&bits));
      mask |= bits << lane;
    }
    masks[word] = mask;
    words |= uint64_t{mask != 0} << word;
  }
  return words;
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(MatchCellsImpl);

PositionIndex::Square PositionIndex::MakeSquare(InstanceId instance, Vector3 center,
                                                float radius) const {
  // The addend makes the conversion round down.
  const auto get_cell = [&](double metres) {
    return static_cast<int64_t>(std::clamp(metres * cells_per_metre_, -0x1p31, 0x1p31) + 0x1p31);
  };
  const int64_t x = get_cell(double{center.x} - radius);
  const int64_t y = get_cell(double{center.y} - radius);
  const int64_t extent =
      std::max(get_cell(double{center.x} + radius) - x, get_cell(double{center.y} + radius) - y);
  const uint64_t shift = HashInteger(ToInteger(instance));
  return {static_cast<uint16_t>(x + shift), static_cast<uint16_t>(y + (shift >> 16)),
          static_cast<uint16_t>(std::min<int64_t>(extent, UINT16_MAX))};
}

uint64_t PositionIndex::MatchChunk(Square square, size_t start, uint64_t* masks) const {
  const size_t count = std::min(size_ - start + kMaskBits - 1, kChunkSize) / kMaskBits;
  return HWY_DYNAMIC_DISPATCH(MatchCellsImpl)(std::span(blocks_).subspan(start / kMaskBits, count),
                                              square, masks);
}

void PositionIndex::AppendPosition(InstanceId instance, Vector3 position) {
  if (size_ == blocks_.size() * kMaskBits) blocks_.emplace_back();
  SetPosition(size_++, instance, position);
}

void PositionIndex::SetPosition(size_t index, InstanceId instance, Vector3 position) {
  const Square cell = MakeSquare(instance, position, 0);
  blocks_[index / kMaskBits].x[index % kMaskBits] = cell.x;
  blocks_[index / kMaskBits].y[index % kMaskBits] = cell.y;
}

void PositionIndex::RemovePosition(size_t index) {
  const Block& last = blocks_[--size_ / kMaskBits];
  blocks_[index / kMaskBits].x[index % kMaskBits] = last.x[size_ % kMaskBits];
  blocks_[index / kMaskBits].y[index % kMaskBits] = last.y[size_ % kMaskBits];
}

}  // namespace localemix
#endif
