// The change of time-frequency resolution of one band (RFC 6716, section 4.3.4.5). The spectrum
// interleaves the coefficients of short blocks, but a band is coded block by block.

#if defined(LOCALEMIX_CODEC_CELT_BLOCK_LAYOUT_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_BLOCK_LAYOUT_INL_H_
#undef LOCALEMIX_CODEC_CELT_BLOCK_LAYOUT_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_BLOCK_LAYOUT_INL_H_
#endif

#include <algorithm>

#include "codec/celt/frame_header-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// A block mask has one bit for each block, which is set if the block has energy.
class BlockLayout {
 public:
  HWY_INLINE BlockLayout(int size, Mask is_transient, Ints change)
      : is_transient_(is_transient),
        // Short blocks with an odd number of coefficients cannot be halved.
        change_(size % 16 == 0 ? change : (change == -1 ? Ints{} : change)),
        size_(size) {}

  Ints GetBlockCount() const {
    return Broadcast(1) << ((is_transient_ ? Broadcast(kVoiceFormat.size_shift) : Ints{}) -
                            change_);
  }

  Ints ConvertMaskToCoded(Ints mask) const {
    Ints pairs = (mask | mask >> 1) & 0x55;
    pairs = (pairs | pairs >> 1) & 0x33;
    pairs = (pairs | pairs >> 2) & 0x0F;
    const Ints all_blocks = mask != 0 ? (Broadcast(1) << GetBlockCount()) - 1 : Ints{};
    mask = change_ == 1 ? pairs : change_ == -1 ? mask | mask << 8 : mask;
    return (is_transient_ & (change_ != 3)) ? mask : all_blocks;
  }

  Ints ConvertMaskFromCoded(Ints mask) const {
    Ints pairs = (mask | mask << 2) & 0x33;
    pairs = ((pairs | pairs << 1) & 0x55) * 3;
    const Ints all_blocks = mask != 0 ? Broadcast(0xFF) : Ints{};
    mask = change_ == 1 ? pairs : (mask | mask >> 8) & 0xFF;
    return (is_transient_ & (change_ != 3)) ? mask : all_blocks;
  }

  HWY_NOINLINE void ConvertToCoded(Floats* values) const {
    ApplyHaarTransform(values);
    ReorderBlocks<true>(values);
  }
  HWY_NOINLINE void ConvertFromCoded(Floats* values) const {
    ReorderBlocks<false>(values);
    ApplyHaarTransform(values);
  }

 private:
  // The stages commute, and each is its own inverse.
  void ApplyHaarTransform(Floats* values) const {
    ApplyHaarStage<1>(values, (change_ != 0) & (change_ != -1));
    ApplyHaarStage<2>(values, (change_ > 1) | (change_ < -1));
    ApplyHaarStage<4>(values, (change_ > 2) | (change_ < -2));
    ApplyHaarStage<8>(values, change_ == -1);
  }

  template <int kStride>
  HWY_INLINE void ApplyHaarStage(Floats* values, Mask is_active) const {
    if (!IsAnyTrue(is_active)) return;
    for (Floats* group = values; group < values + size_; group += 2 * kStride) {
      for (int index = 0; index < kStride; ++index) {
        const Floats first = group[index];
        const Floats second = group[index + kStride];
        group[index] = is_active ? (first + second) * 0.70710678F : first;
        group[index + kStride] = is_active ? (first - second) * 0.70710678F : second;
      }
    }
  }

  template <bool kIsToCoded>
  HWY_INLINE void ReorderBlocks(Floats* values) const {
    const Mask has_short_blocks = is_transient_ & (change_ != 3);
    if (!IsAnyTrue(has_short_blocks | (change_ < 0))) return;
    Floats source[kMaxBandSize];
    std::copy_n(values, size_, source);
    const auto reorder = [&]<size_t kCount>(Mask is_active,
                                            const int(&coded_blocks)[kCount]) HWY_ATTR {
      if (!IsAnyTrue(is_active)) return;
      const size_t block_size = size_ / kCount;
      for (size_t index = 0; index < block_size; ++index) {
        for (size_t block = 0; block < kCount; ++block) {
          const size_t interleaved = index * kCount + block;
          const size_t coded = coded_blocks[block] * block_size + index;
          Floats& value = values[kIsToCoded ? coded : interleaved];
          value = is_active ? source[kIsToCoded ? interleaved : coded] : value;
        }
      }
    };
    reorder(has_short_blocks & (change_ >= 0), {0, 1, 2, 3, 4, 5, 6, 7});
    reorder(change_ == -1, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
    // The parts of a long block are in sequency order.
    reorder(change_ == -2, {3, 0, 2, 1});
    reorder(change_ == -3, {7, 0, 4, 3, 6, 1, 5, 2});
  }

  Mask is_transient_;
  Ints change_;
  int size_;
};

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
