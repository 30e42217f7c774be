#include "codec/batch_decoder.h"

#include "base/result.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/batch_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/celt/mdct-inl.h"
#include "codec/celt/spectrum_decoder-inl.h"
#include "codec/celt/transpose-inl.h"

HWY_BEFORE_NAMESPACE();
namespace localemix::celt::HWY_NAMESPACE {

// The de-emphasis of RFC 6716, section 4.3.7.2. Taps are ordered from the oldest sample to the
// newest.
struct FullRateOutput {
  static constexpr int kSize = kMaxMdctSize;
  static constexpr int kLookAhead = 0;
  static constexpr float kTaps[] = {1};
  static constexpr float kPole = 0.8500061F;
};

// At 24 kHz, an inverse MDCT of half the size yields samples that lie a quarter of a sample later
// than the output's. The taps are a least-squares fit of that delay together with the de-emphasis,
// and journal/decoder-cost.md has their error. Their look-ahead reads the aliased tail where its
// window is above 0.9999, so it adds no delay.
struct HalfRateOutput {
  static constexpr int kSize = kMaxMdctSize / 2;
  static constexpr int kLookAhead = 3;
  static constexpr float kTaps[] = {-0.016513, -0.019807, 0.770619, 1.406851,
                                    -0.43758,  0.193817,  -0.05311};
  static constexpr float kPole = FullRateOutput::kPole * FullRateOutput::kPole;
};

class DecoderKernel final : public BatchDecoder::Kernel {
 public:
  size_t GetLaneCount() const override { return kLaneCount; }

 private:
  static constexpr int kHistorySize = DecoderState{}.history.size();

  // The values of a transform that the next one needs: the aliased ones and the filter's past.
  static constexpr int kTailSize = 64;

  // The layout of DecoderState::history.
  struct History {
    NoiseHistory noise;
    Floats mdct_tail[kTailSize];
    Floats last_sample;
    Floats padding[kHistorySize - 2 * kBandCount - kTailSize - 1];
  };

  // Returns the CELT frame in `payload`, or nothing if its size or its first byte is not accepted.
  static ByteView GetCeltFrame(ByteView payload) {
    constexpr uint8_t kTableOfContents = 0xF8;  // One fullband mono CELT frame of 20 ms.
    constexpr size_t kMinSize = 3;              // A shorter packet stands for a lost one.
    const bool is_accepted = payload.size() >= kMinSize && payload.size() <= kMaxVoicePayloadSize &&
                             payload[0] == kTableOfContents;
    return is_accepted ? payload.subspan(1) : ByteView{};
  }

  void DecodeLanes(std::span<DecodeRequest> requests) override {
    const int sample_count = static_cast<int>(requests[0].samples.size());
    LOCALEMIX_CHECK(sample_count == kMaxMdctSize || sample_count == kMaxMdctSize / 2);
    const DecodeRequest unused{
        &unused_state_, &unused_state_, {}, std::span(unused_samples_).first(sample_count)};
    ByteView frames[kLaneCount];
    const float* previous_histories[kLaneCount];
    float* next_histories[kLaneCount];
    float* outputs[kLaneCount];
    Uints seed{};
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const DecodeRequest& request = lane < requests.size() ? requests[lane] : unused;
      LOCALEMIX_CHECK(std::ssize(request.samples) == sample_count);
      frames[lane] = GetCeltFrame(request.payload);
      seed[lane] = request.previous->final_range;
      previous_histories[lane] = request.previous->history.data();
      next_histories[lane] = request.next->history.data();
      outputs[lane] = request.samples.data();
    }

    LoadLanes(previous_histories, kHistorySize, reinterpret_cast<Floats*>(&history_));
    decoder_.LoadFrames(frames);
    DecodeFrameHeader(decoder_, header_);
    spectrum_decoder_.DecodeSpectrum(decoder_, header_, seed, history_.noise,
                                     std::span(values_).first(sample_count));
    if (sample_count == kMaxMdctSize) {
      SynthesizeSamples<FullRateOutput>(outputs);
    } else {
      SynthesizeSamples<HalfRateOutput>(outputs);
    }
    StoreLanes(reinterpret_cast<const Floats*>(&history_), kHistorySize, next_histories);

    const Mask is_valid = ~header_.is_predicted & (decoder_.GetRemainingBits() >= 0);
    for (size_t lane = 0; lane < requests.size(); ++lane) {
      DecodeRequest& request = requests[lane];
      request.next->final_range = decoder_.GetRange()[lane];
      request.is_valid = is_valid[lane] != 0;
      if (request.is_valid) continue;
      *request.next = {};
      std::ranges::fill(request.samples, 0.0F);
    }
    ClearUpperLanes();
  }

  // Transforms all lanes as one long block, and also as short blocks if any lane has those.
  HWY_NOINLINE void TransformSpectrum(int size, int tail_size) {
    const int block_size = size / kShortBlockCount;  // Also the overlap.
    const Mask is_transient = header_.is_transient;
    std::copy_n(history_.mdct_tail, tail_size, values_ + size);
    if (IsAnyTrue(is_transient)) {
      std::copy_n(history_.mdct_tail, tail_size, short_values_ + size);
      for (int block = 0; block < kShortBlockCount; ++block) {
        Floats* bins = short_values_ + (size - (block + 1) * block_size);
        for (int bin = 0; bin < block_size; ++bin)
          bins[bin] = values_[bin * kShortBlockCount + block];
        ComputeInverseMdct(bins, block_size, block_size, scratch_);
      }
    }
    ComputeInverseMdct(values_, size, block_size, scratch_);
    if (IsAnyTrue(is_transient)) {
      for (int index = 0; index < size + tail_size; ++index)
        values_[index] = is_transient ? short_values_[index] : values_[index];
    }
    std::copy_n(values_, tail_size, history_.mdct_tail);
  }

  template <typename Output>
  HWY_NOINLINE void SynthesizeSamples(float* const* outputs) {
    constexpr float kBias = 1e-30F;  // Silence would otherwise decay into subnormal numbers.
    constexpr int kTapCount = std::size(Output::kTaps);
    constexpr int kTailLength = Output::kSize / kShortBlockCount / 2 + Output::kLookAhead;
    TransformSpectrum(Output::kSize, kTailLength);
    const Floats* oldest = values_ + Output::kSize + kTailLength - 1;
    Floats sample = history_.last_sample;
    for (int offset = 0; offset < Output::kSize; offset += kLaneCount) {
      Floats tile[kLaneCount];
#pragma GCC unroll 16
      for (Floats& row : tile) {
        Floats sum = Broadcast(kBias);
#pragma GCC unroll 8
        for (int tap = 0; tap < kTapCount; ++tap) sum -= oldest[-tap] * Output::kTaps[tap];
        row = sample = sample * Output::kPole + sum;
        --oldest;
      }
      StoreTile(tile, outputs, offset);
    }
    history_.last_sample = sample;
  }

  RangeDecoder decoder_;
  FrameHeader header_;
  History history_;
  SpectrumDecoder spectrum_decoder_;
  Floats values_[kMaxMdctSize + kTailSize];  // The spectrum, and then its transform.
  DctScratch<Floats> scratch_;
  Floats short_values_[kMaxMdctSize + kTailSize];
  DecoderState unused_state_;
  float unused_samples_[kMaxMdctSize];
};

std::unique_ptr<BatchDecoder::Kernel> MakeDecoderKernel() {
  return std::make_unique<DecoderKernel>();
}

}  // namespace localemix::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace localemix {
namespace celt {

HWY_EXPORT(MakeDecoderKernel);

static std::unique_ptr<BatchDecoder::Kernel> MakeBestDecoderKernel() {
  return HWY_DYNAMIC_DISPATCH(MakeDecoderKernel)();
}

}  // namespace celt

BatchDecoder::BatchDecoder() : kernel_(celt::MakeBestDecoderKernel()) {
#if HWY_TARGETS & HWY_AVX2
  if (kernel_->GetLaneCount() > celt::N_AVX2::kLaneCount)
    narrow_kernel_ = celt::N_AVX2::MakeDecoderKernel();
#endif
}

void BatchDecoder::DecodeFrames(std::span<DecodeRequest> requests) {
  while (!requests.empty()) {
    const bool is_narrow = narrow_kernel_ && requests.size() <= narrow_kernel_->GetLaneCount();
    Kernel& kernel = is_narrow ? *narrow_kernel_ : *kernel_;
    const size_t count = std::min(requests.size(), kernel.GetLaneCount());
    kernel.DecodeLanes(requests.first(count));
    requests = requests.subspan(count);
  }
}

}  // namespace localemix
#endif
