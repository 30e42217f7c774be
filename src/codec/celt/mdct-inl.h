// CELT's low-overlap MDCT (RFC 6716, section 4.3.7) of one signal in each lane.

#if defined(LOCALEMIX_CODEC_CELT_MDCT_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_MDCT_INL_H_
#undef LOCALEMIX_CODEC_CELT_MDCT_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_MDCT_INL_H_
#endif

#include <hwy/highway.h>

#include "codec/celt/dct-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

inline constexpr int kHalfOverlap = kMdctOverlap / 2;

// Transforms `size` coefficients, which it overwrites, into `size` samples. `tail` holds the
// kHalfOverlap aliased values that each block leaves for the next. `samples` may overlap `scratch`.
template <typename Value>
void ComputeInverseMdct(Value* HWY_RESTRICT spectrum, int size, Value* HWY_RESTRICT tail,
                        Value* samples, DctScratch<Value>& scratch) {
  const float* window = GetMdctWindow().data() + kHalfOverlap;
  Value* begin = samples + kHalfOverlap;
  ComputeDct(spectrum, size, scratch);
  for (int index = 0; index < kHalfOverlap; ++index) {
    const float inner = -window[index];
    const float outer = -window[-1 - index];
    const Value head = spectrum[size - 1 - index];
    begin[index] = head * inner + tail[index] * outer;
    begin[-1 - index] = tail[index] * inner - head * outer;
    tail[index] = spectrum[index];
  }
  for (int index = kHalfOverlap; index < size - kHalfOverlap; ++index)
    begin[index] = spectrum[size - 1 - index] * -1.0F;
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
