// One range encoder (RFC 6716, section 5.1) in each lane.
//
// A packet is one long big-endian number: the sum of the lower bound of every symbol and of the raw
// bits, each at its byte offset. Lanes add those terms to wide accumulators without branching, and
// carries are resolved once, at the end.

#if defined(LOCALEMIX_CODEC_CELT_RANGE_ENCODER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_RANGE_ENCODER_INL_H_
#undef LOCALEMIX_CODEC_CELT_RANGE_ENCODER_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_RANGE_ENCODER_INL_H_
#endif

#include <bit>
#include <cstring>
#include <span>

#include "base/result.h"
#include "codec/celt/budget-inl.h"
#include "protocol/media.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

class RangeEncoder {
 public:
  // Each lane writes `byte_counts` bytes. Only the first `lane_count` lanes have an output.
  HWY_INLINE RangeEncoder(Ints byte_counts, int lane_count)
      : state_(RangeState::MakeInitial()), total_bits_(8 * byte_counts), lane_count_(lane_count) {
    for (int lane = 0; lane < lane_count; ++lane) {
      symbol_offsets_[lane] = 4 * lane * kLaneStride + 3;
      std::fill_n(sums_ + lane * kLaneStride, CountWords(byte_counts[lane]), 0);
    }
    last_offsets_ = symbol_offsets_ + byte_counts - 4;
  }

  HWY_INLINE Ints CountRemainingBits() const { return total_bits_ - state_.CountUsedBits(); }
  HWY_INLINE Ints GetRemainingBudget() const {
    return total_bits_ * kBitCost - state_.GetUsedBudget();
  }

  // Codes the interval from `low` to `high` out of `total`, in the lanes of `is_active`.
  HWY_INLINE void EncodeSymbol(Mask is_active, Ints low, Ints high, Ints total) {
    NarrowRange(is_active, low, high, total, DivideLarge(state_.range, Max(total, 2)));
  }

  // The same with a total of 2^`total_bits`.
  HWY_INLINE void EncodeBinarySymbol(Mask is_active, Ints low, Ints high, Ints total_bits) {
    NarrowRange(is_active, low, high, 1 << total_bits, state_.range >> Uints(total_bits));
  }

  // Codes `symbol` in all lanes. `distribution` is cumulative, and has 16 entries.
  HWY_INLINE void EncodeFromTable(Ints symbol, const int32_t* distribution, int total_bits) {
    EncodeBinarySymbol(Broadcast(-1), LookUp(distribution, 16, symbol),
                       LookUp(distribution, 16, symbol + 1), Broadcast(total_bits));
  }

  // A set flag costs `set_bits`.
  HWY_INLINE void EncodeFlag(Mask is_active, Mask is_set, Ints set_bits) {
    const Ints boundary = (1 << set_bits) - 1;
    EncodeBinarySymbol(is_active, boundary & is_set, boundary - is_set, set_bits);
  }

  // A faster EncodeFlag for a flag that is clear in all lanes.
  HWY_INLINE void EncodeClearFlag(Ints set_bits) {
    state_.range -= state_.range >> Uints(set_bits);
    Normalize();
  }

  // Codes `value` below `count`, with equal probabilities. A `count` of 1 codes nothing.
  HWY_INLINE void EncodeUniform(Uints value, Uints count) {
    const Ints raw_count = GetBitWidth(Ints((count - 1) >> 8));
    const Uints top = value >> Uints(raw_count);
    EncodeSymbol(count > 1, Ints(top), Ints(top) + 1, Ints((count - 1) >> Uints(raw_count)) + 1);
    WriteRawBits(Ints(value - (top << Uints(raw_count))), raw_count);
  }

  // `value` is below 2^`bit_count`, and `bit_count` at most 25.
  HWY_INLINE void WriteRawBits(Ints value, Ints bit_count) {
    AddTerms(Uints(value) << Uints(raw_bit_count_ & 7), last_offsets_ - (raw_bit_count_ >> 3));
    raw_bit_count_ += bit_count;
    state_.bit_count += bit_count;
  }

  // Rounds the lower bound up, so that it stays in the range whatever raw bits follow it.
  HWY_INLINE void FinishSymbols() {
    LOCALEMIX_CHECK(!IsAnyTrue(CountRemainingBits() < 0));
    Uints mask = (Broadcast(128U) << Uints(GetBitWidth(Ints(state_.range >> 8)))) - 1;
    mask = (-low_ & mask) + mask >= state_.range ? mask >> 1 : mask;
    AddTerms((-low_ & mask) << 1, symbol_offsets_);
  }

  // Call after FinishSymbols. Fills `output`, and returns the final range.
  HWY_INLINE uint32_t WritePacket(int lane, std::span<uint8_t> output) const {
    const uint64_t* sums = sums_ + lane * kLaneStride;
    static_assert(std::endian::native == std::endian::little);
    uint32_t words[kLaneStride];
    uint64_t sum = 0;
    for (int index = CountWords(static_cast<int>(output.size())) - 1; index >= 0; --index) {
      sum = (sum >> 32) + sums[index];
      words[index] = __builtin_bswap32(sum);
    }
    std::memcpy(output.data(), words, output.size());
    return state_.range[lane];
  }

 private:
  static constexpr int kLaneStride = kMaxMixPayloadSize / 4 + 4;

  // The last term may end 3 bytes after the packet.
  static HWY_INLINE int CountWords(int byte_count) { return byte_count / 4 + 2; }

  HWY_INLINE void NarrowRange(Mask is_active, Ints low, Ints high, Ints total, Uints unit) {
    const Uints increment = (low & is_active) > 0 ? state_.range - unit * Uints(total - low) : 0;
    state_.range -= unit * Uints((total - high) & is_active) + increment;
    low_ += increment;
    const Ints offsets = symbol_offsets_;
    Normalize();
    AddTerms(increment << 1, offsets);
  }

  HWY_INLINE void Normalize() {
    const Ints shift = state_.Normalize();
    low_ <<= Uints(shift);
    symbol_offsets_ += shift >> 3;
  }

  // The least significant byte of each term is at its element of `offsets`.
  HWY_NOINLINE void AddTerms(Uints terms, Ints offsets) {
    using WideUints = uint64_t __attribute__((vector_size(8 * kLaneCount)));
    const WideUints aligned = __builtin_convertvector(terms, WideUints)
                              << __builtin_convertvector(Uints(~offsets & 3) * 8, WideUints);
    const Ints indices = offsets >> 2;
#pragma GCC unroll 4
    for (int lane = 0; lane < lane_count_; ++lane) sums_[indices[lane]] += aligned[lane];
  }

  RangeState state_;
  Uints low_{};  // The least significant bits of the lower bound.
  Ints raw_bit_count_{};
  Ints symbol_offsets_{};  // Bytes of `sums_`.
  Ints last_offsets_;
  Ints total_bits_;
  int lane_count_;
  uint64_t sums_[kLaneCount * kLaneStride];  // Each has 4 bytes and their carry.
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
