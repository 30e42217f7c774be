#include "dsp/crowd_kernel.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/crowd_kernel.cc"
#include <hwy/foreach_target.h>  // Compiles this file once for each instruction set.
#include <hwy/highway.h>

#include "dsp/simd_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::HWY_NAMESPACE {
namespace {

float QuantizeSamplesImpl(std::span<const float> samples, int16_t* mantissas) {
  constexpr float kMinPeak = 1e-9F;
  constexpr float kMaxPeak = 2;
  constexpr uint32_t kExponentBits = 0x7F800000;
  auto peaks = hn::Set(kTag, kMinPeak);
  for (size_t offset = 0; offset < samples.size(); offset += kLanes)
    peaks = hn::Max(peaks, hn::Abs(hn::LoadU(kTag, &samples[offset])));
  const float peak = FindMaxLane(peaks);
  if (peak >= kMaxPeak) return 0;

  const float bound = 2 * std::bit_cast<float>(std::bit_cast<uint32_t>(peak) & kExponentBits);
  const float step = bound / (kMaxBlockSample * kMantissasPerBlockStep);
  const auto scale = hn::Set(kTag, 1 / step);
  const hn::Rebind<int16_t, decltype(kTag)> tag;
  for (size_t offset = 0; offset < samples.size(); offset += kLanes) {
    const Words values = hn::NearestInt(hn::LoadU(kTag, &samples[offset]) * scale);
    hn::StoreU(hn::DemoteTo(tag, values), tag, mantissas + offset);
  }
  return step;
}

}  // namespace
}  // namespace localemix::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {

HWY_EXPORT(QuantizeSamplesImpl);

float QuantizeSamples(std::span<const float> samples, int16_t* mantissas) {
  return HWY_DYNAMIC_DISPATCH(QuantizeSamplesImpl)(samples, mantissas);
}

}  // namespace localemix
#endif
