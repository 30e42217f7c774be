// The range decoder of RFC 6716, section 4.1, with one frame in each lane. A function that takes
// `is_active` consumes nothing in the other lanes.

#if defined(LOCALEMIX_CODEC_CELT_RANGE_DECODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_RANGE_DECODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_RANGE_DECODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_RANGE_DECODER_INL_H_
#endif

#include <algorithm>

#include "base/bytes.h"
#include "codec/celt/budget-inl.h"
#include "protocol/media.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

class RangeDecoder {
 public:
  // `frames` has one element for each lane, of at most kMaxVoicePayloadSize bytes.
  void LoadFrames(std::span<const ByteView> frames) {
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const int begin = lane * kLaneStride + kWordSize;
      std::fill_n(std::ranges::copy(frames[lane], &bytes_[begin]).out, kWordSize, 0);
      size_[lane] = static_cast<int>(frames[lane].size());
      begin_[lane] = begin;
    }
    state_ = RangeState::MakeInitial();
    value_ = ~LoadWord(Ints{}) >> 1;
    byte_offset_ = Broadcast(3);
    raw_bit_count_ = Ints{};
    raw_window_size_ = Ints{};
    LoadWindow();
  }

  HWY_INLINE Ints GetTotalBudget() const { return size_ * (8 * kBitCost); }
  // Negative once the symbols exceed the frame.
  HWY_INLINE Ints GetRemainingBits() const { return size_ * 8 - state_.CountUsedBits(); }
  HWY_INLINE Ints GetUsedBudget() const { return state_.GetUsedBudget(); }
  HWY_INLINE Uints GetRange() const { return state_.range; }
  HWY_INLINE void DiscardRemainingBits(Mask is_active) {
    state_.bit_count += is_active ? GetRemainingBits() : Ints{};
  }

  // The flag is set with a probability of 2^-`cost`.
  HWY_INLINE Mask DecodeFlag(Mask is_active, Ints cost) {
    const Uints width = state_.range >> Uints(cost);
    const Mask is_set = is_active & (value_ < width);
    const Mask is_clear = is_active & (value_ >= width);
    value_ = is_clear ? value_ - width : value_;
    state_.range = is_clear ? state_.range - width : is_set ? width : state_.range;
    if (IsAnyTrue(state_.range <= kMinRange)) NormalizeRange();
    return is_set;
  }

  // Returns the cumulative frequency, below `total`, that identifies the next symbol. `total` is
  // from 2 to 2^15 in active lanes, and positive in all. ConsumeSymbol must follow.
  HWY_INLINE Ints PeekFrequency(Ints total) {
    // Single precision errs by less than this margin, so the remainder is never negative.
    constexpr unsigned kMargin = 1024;
    const Floats reciprocal = 1.0F / ToFloats(total);
    const Ints estimate = ToInts(ToFloats(Ints(state_.range - kMargin)) * reciprocal);
    const Ints remainder = Ints(state_.range - Uints(estimate * total));
    unit_ = Uints(estimate) + Uints(ToInts((ToFloats(remainder) + 0.5F) * reciprocal));
    total_ = total;
    // This quotient is exact or too small by 1.
    const Ints quotient = ToInts(ToFloats(Ints(value_)) / ToFloats(Ints(unit_)) - 0.5F);
    const Mask is_too_small = value_ - unit_ * Uints(quotient) >= unit_;
    return Max((is_too_small ? total - 2 : total - 1) - quotient, Ints{});
  }
  // Consumes the symbol whose frequencies are from `low` to below `high`.
  HWY_INLINE void ConsumeSymbol(Mask is_active, Ints low, Ints high) {
    const Uints offset = unit_ * Uints(total_ - high);
    const Uints width = low > 0 ? unit_ * Uints(high - low) : state_.range - offset;
    value_ = is_active ? value_ - offset : value_;
    state_.range = is_active ? width : state_.range;
    NormalizeRange();
  }

  // `bounds` holds each symbol's lowest cumulative frequency, and then the total.
  Ints DecodeSymbol(Mask is_active, std::span<const int> bounds) {
    const Ints frequency = PeekFrequency(Broadcast(bounds.back()));
    Ints symbol{};
    Ints low{};
    Ints high = Broadcast(bounds[1]);
    for (int index = 1; index + 1 < std::ssize(bounds); ++index) {
      const Mask is_reached = frequency >= bounds[index];
      symbol = is_reached ? Broadcast(index) : symbol;
      low = is_reached ? Broadcast(bounds[index]) : low;
      high = is_reached ? Broadcast(bounds[index + 1]) : high;
    }
    ConsumeSymbol(is_active, low, high);
    return symbol;
  }

  // Decodes a uniformly distributed integer from 0 to `maximum`. Consumes nothing where that is 0.
  HWY_INLINE Uints DecodeUniform(Uints maximum) {
    const Ints raw_count = GetBitWidth(Ints(maximum >> 8));
    const Ints head = PeekFrequency(Ints(maximum >> Uints(raw_count)) + 1);
    ConsumeSymbol(maximum != 0, head, head + 1);
    return Min(Uints(head) << Uints(raw_count) | Uints(ReadRawBits(raw_count)), maximum);
  }

  // Reads from the frame's end. `count` is from 0 to 25.
  HWY_INLINE Ints ReadRawBits(Ints count) {
    if (IsAnyTrue(count > raw_window_size_)) {
      const Ints end = Max(size_ - (raw_bit_count_ >> 3), Ints{});
      raw_window_ = LoadWord(end - kWordSize) >> Uints(raw_bit_count_ & 7);
      raw_window_size_ = 32 - (raw_bit_count_ & 7);
    }
    const Uints bits = raw_window_ & ~(~Uints{} << Uints(count));
    raw_window_ >>= Uints(count);
    raw_window_size_ -= count;
    raw_bit_count_ += count;
    state_.bit_count += count;
    return Ints(bits);
  }

 private:
  static constexpr unsigned kMinRange = 1U << 23;
  static constexpr int kWordSize = 4;
  // A word of zeros on each side of a frame stands for all bytes beyond it.
  static constexpr int kLaneStride = kMaxVoicePayloadSize + 2 * kWordSize;

  // Loads a big-endian word. `offset` is from -kWordSize to the frame's size.
  HWY_INLINE Uints LoadWord(Ints offset) const {
    offset += begin_;
#if HWY_TARGET == HWY_SCALAR
    uint32_t words[kLaneCount];
    for (int lane = 0; lane < kLaneCount; ++lane)
      hwy::CopyBytes<kWordSize>(bytes_ + offset[lane], words + lane);
    const auto word = __builtin_bit_cast(Uints, words);
#else
    const auto word = Uints(FromNative(
        hn::GatherOffset(kIntTag, reinterpret_cast<const int32_t*>(bytes_), ToNative(offset))));
#endif

    return ((word << 8 | word >> 24) & 0x00FF00FFU) | ((word >> 8 | word << 24) & 0xFF00FF00U);
  }
  HWY_INLINE void LoadWindow() { window_ = ~LoadWord(Min(byte_offset_, size_)) << 7 >> 16; }
  HWY_INLINE void NormalizeRange() {
    const Uints shift = Uints(state_.Normalize());
    value_ = value_ << shift | window_ >> (16 - shift);
    byte_offset_ += Ints(shift >> 3);
    LoadWindow();
  }

  RangeState state_;
  Uints value_;
  Uints window_;      // The next 16 bits for `value_`, inverted.
  Ints byte_offset_;  // Of the byte whose last bit starts `window_`.
  Uints unit_;        // `state_.range` / `total_`.
  Ints total_;
  Uints raw_window_;
  Ints raw_window_size_;
  Ints raw_bit_count_;
  Ints begin_;  // In `bytes_`.
  Ints size_;
  uint8_t bytes_[kLaneCount * kLaneStride]{};
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
