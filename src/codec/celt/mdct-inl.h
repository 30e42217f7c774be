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

// Transforms the `size` coefficients of `block` in place into samples that are negated and run
// backwards in time. The next `overlap` / 2 elements must hold the first ones of the previous
// block, which are aliased until this call. So `size` samples are complete from index `overlap`
// / 2.
template <typename Value>
void ComputeInverseMdct(Value* block, int size, int overlap, DctScratch<Value>& scratch) {
  const float* window = GetMdctWindow(overlap).data() + overlap / 2;
  ComputeDct(block, size, scratch);
  for (int index = 0; index < overlap / 2; ++index) {
    const Value head = block[size - 1 - index];
    const Value tail = block[size + index];
    block[size - 1 - index] = head * window[index] + tail * window[-1 - index];
    block[size + index] = tail * window[index] - head * window[-1 - index];
  }
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
