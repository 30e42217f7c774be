// From the samples of each stream to its spectrum: pre-emphasis, window and MDCT.

#if defined(LOCALEMIX_CODEC_CELT_ENCODER_TRANSFORM_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef LOCALEMIX_CODEC_CELT_ENCODER_TRANSFORM_INL_H_
#undef LOCALEMIX_CODEC_CELT_ENCODER_TRANSFORM_INL_H_
#else
#define LOCALEMIX_CODEC_CELT_ENCODER_TRANSFORM_INL_H_
#endif

#include <cstring>
#include <utility>

#include "codec/batch_encoder.h"
#include "codec/celt/allocation-inl.h"
#include "codec/celt/dct-inl.h"
#include "codec/celt/transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// The transform has one channel in each lane, so half a batch costs half as much.
inline constexpr int kGroupSize = kLaneCount / 2;

struct StereoSpectrum {
  Floats left[kMaxMdctSize];
  Floats right[kMaxMdctSize];
  Floats norms[kBandCount][2];  // Positive.
  Floats correlations[kBandCount];
};

// The format's own pre-emphasis. Taps are ordered from the oldest sample to the newest.
struct FullRateInput {
  static constexpr int kOverlap = kMdctOverlap;
  static constexpr int kHistorySize = 128;
  static constexpr int kLookAhead = 0;
  static constexpr float kTaps[] = {-0.8500061, 1};
};

// At 24 kHz, an MDCT of half the size yields the lower half of the spectrum. Its samples lie a
// quarter of a sample later than the input's, so these taps are a least-squares fit of that advance
// together with the pre-emphasis. journal/batch-encoder.md has their error. Samples that have not
// arrived yet are needed only where the window is below 0.02, so the look-ahead adds no delay.
struct HalfRateInput {
  static constexpr int kOverlap = kMdctOverlap / 2;
  static constexpr int kHistorySize = 64;
  static constexpr int kLookAhead = 4;
  static constexpr float kTaps[] = {0.022349, -0.104248, 0.270789,  -0.607958, 0.389416,
                                    0.176581, 0.024736,  -0.029819, 0.008609};
};

// Concatenates the lanes of channel kChannel in two groups.
template <int kChannel, int... kLane>
HWY_INLINE Floats SelectChannel(Floats first, Floats second, std::integer_sequence<int, kLane...>) {
  return __builtin_shufflevector(first, second, (2 * kLane + kChannel)...);
}

// Zeroes NaN, and magnitudes whose squares could overflow or be denormal.
HWY_INLINE Floats SanitizeSamples(Floats samples) {
  constexpr auto kMinBits = __builtin_bit_cast(uint32_t, 0x1p-30F);
  constexpr auto kMaxBits = __builtin_bit_cast(uint32_t, 0x1p16F);
  return Uints(Abs(samples)) - kMinBits <= kMaxBits - kMinBits ? samples : 0;
}

// `count` is a multiple of kGroupSize.
HWY_INLINE void LoadSamples(const float* const (&sources)[kGroupSize], int count, Floats* output) {
  for (int index = 0; index < count; index += kGroupSize) {
    Floats rows[kGroupSize];
#pragma GCC unroll 8
    for (int row = 0; row < kGroupSize; ++row)
      std::memcpy(&rows[row], sources[row] + 2 * index, sizeof(Floats));
    TransposeSquare(rows);
#pragma GCC unroll 8
    for (int row = 0; row < kGroupSize; ++row) output[index + row] = SanitizeSamples(rows[row]);
  }
}

// Filters and windows `size` + kOverlap `samples`, and folds them into the input of the DCT.
template <typename Input>
HWY_INLINE void FoldSamples(const Floats* HWY_RESTRICT samples, int size,
                            Floats* HWY_RESTRICT folded) {
  constexpr int kTapCount = std::size(Input::kTaps);
  constexpr int kHalf = Input::kOverlap / 2;
  float taps[kTapCount];
  for (int tap = 0; tap < kTapCount; ++tap)
    taps[tap] = Input::kTaps[tap] * (-2.0F * 32768 / static_cast<float>(size));
  const auto filter_sample = [&](int index) HWY_ATTR {
    const Floats* oldest = samples + (kHalf + Input::kLookAhead + 1 - kTapCount + index);
    Floats sum = oldest[0] * taps[0];
#pragma GCC unroll 8
    for (int tap = 1; tap < kTapCount; ++tap) sum += oldest[tap] * taps[tap];
    return sum;
  };
  const float* window = GetMdctWindow(Input::kOverlap).data() + kHalf;
  for (int index = 0; index < kHalf; ++index) {
    folded[size - 1 - index] =
        filter_sample(index) * window[index] - filter_sample(-1 - index) * window[-1 - index];
  }
  for (int index = kHalf; index < size - kHalf; ++index)
    folded[size - 1 - index] = filter_sample(index);
  for (int index = 0; index < kHalf; ++index) {
    folded[index] = filter_sample(size - 1 - index) * window[index] +
                    filter_sample(size + index) * window[-1 - index];
  }
}

// Transforms up to kGroupSize `requests`, and advances their history. Spare lanes repeat the first.
template <typename Input>
HWY_NOINLINE void TransformGroup(std::span<const EncodeRequest> requests, Floats* spectrum) {
  constexpr int kHistorySize = Input::kHistorySize;
  const int size = static_cast<int>(requests[0].samples.size() / 2);
  const float* histories[kGroupSize];
  const float* inputs[kGroupSize];
  for (size_t row = 0; row < kGroupSize; ++row) {
    const EncodeRequest& request = requests[row < requests.size() ? row : 0];
    histories[row] = request.state->history.data();
    inputs[row] = request.samples.data();
  }
  // The two uses share cache lines.
  union {
    Floats samples[kHistorySize + kMaxMdctSize + Input::kLookAhead];
    DctScratch<Floats> dct;
  } scratch;
  LoadSamples(histories, kHistorySize, scratch.samples);
  Floats* current = scratch.samples + kHistorySize;
  LoadSamples(inputs, size, current);
  for (int index = 0; index < Input::kLookAhead; ++index) current[size + index] = current[size - 1];
  for (const EncodeRequest& request : requests)
    std::ranges::copy(request.samples.last(2 * kHistorySize), request.state->history.begin());
  FoldSamples<Input>(current - Input::kOverlap, size, spectrum);
  ComputeDct(spectrum, size, scratch.dct);
}

// The request whose spectrum ComputeSpectrum puts into `lane`. Spare lanes repeat other lanes, so
// they add no branch to later stages.
HWY_INLINE const EncodeRequest& GetLaneRequest(std::span<const EncodeRequest> requests,
                                               size_t lane) {
  if (requests.size() <= kGroupSize) lane %= kGroupSize;
  return requests[lane < requests.size() ? lane : lane & kGroupSize];
}

template <typename Input>
HWY_NOINLINE void ComputeSpectrum(const FrameFormat& format,
                                  std::span<const EncodeRequest> requests,
                                  StereoSpectrum& spectrum) {
  const size_t first_count = std::min<size_t>(requests.size(), kGroupSize);
  TransformGroup<Input>(requests.first(first_count), spectrum.left);
  const Floats* second_group = spectrum.left;
  if (requests.size() > first_count) {
    TransformGroup<Input>(requests.subspan(first_count), spectrum.right);
    second_group = spectrum.right;
  }
  for (int band = format.band_count - 1; band >= 0; --band) {
    Floats left_energy = Broadcast(1e-15F);
    Floats right_energy = left_energy;
    Floats product{};
    const int start = format.GetBandStart(band);
    for (int bin = format.GetBandStart(band + 1) - 1; bin >= start; --bin) {
      const Floats left = SelectChannel<0>(spectrum.left[bin], second_group[bin], kLaneIndices);
      const Floats right = SelectChannel<1>(spectrum.left[bin], second_group[bin], kLaneIndices);
      spectrum.left[bin] = left;
      spectrum.right[bin] = right;
      left_energy += left * left;
      right_energy += right * right;
      product += left * right;
    }
    spectrum.norms[band][0] = Sqrt(left_energy);
    spectrum.norms[band][1] = Sqrt(right_energy);
    spectrum.correlations[band] = product / (spectrum.norms[band][0] * spectrum.norms[band][1]);
  }
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
