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

class DecoderKernel final : public BatchDecoder::Kernel {
 public:
  size_t GetLaneCount() const override { return kLaneCount; }

 private:
  static constexpr int kHistorySize = DecoderState{}.history.size();

  // The layout of DecoderState::history.
  struct History {
    NoiseHistory noise;
    Floats mdct_tail[kHalfOverlap];
    Floats last_sample;
    Floats padding[kHistorySize - 2 * kBandCount - kHalfOverlap - 1];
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
    TransformSpectrum(
        spectrum_decoder_.DecodeSpectrum(decoder_, header_, seed, sample_count, history_.noise));
    WriteSamples(sample_count, outputs);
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

  // The transform's scratch memory is free by the time that it writes its samples.
  HWY_INLINE Floats* GetLongSamples() { return reinterpret_cast<Floats*>(&scratch_); }

  // Transforms all lanes as one long block, and also as short blocks if any lane has those.
  HWY_NOINLINE void TransformSpectrum(Floats* spectrum) {
    constexpr int kBlockSize = kMaxMdctSize / kShortBlockCount;
    const Mask is_transient = header_.is_transient;
    Floats* tail = history_.mdct_tail;
    Floats short_tail[kHalfOverlap];
    if (IsAnyTrue(is_transient)) {
      std::copy_n(tail, kHalfOverlap, short_tail);
      for (int block = 0; block < kShortBlockCount; ++block) {
        Floats bins[kBlockSize];
        for (int bin = 0; bin < kBlockSize; ++bin)
          bins[bin] = spectrum[bin * kShortBlockCount + block];
        ComputeInverseMdct(bins, kBlockSize, short_tail, short_samples_ + block * kBlockSize,
                           scratch_);
      }
    }
    ComputeInverseMdct(spectrum, kMaxMdctSize, tail, GetLongSamples(), scratch_);
    if (!IsAnyTrue(is_transient)) return;
    for (int index = 0; index < kHalfOverlap; ++index)
      tail[index] = is_transient ? short_tail[index] : tail[index];
  }

  // Applies the de-emphasis of RFC 6716, section 4.3.7.2. At 24 kHz it keeps the even samples.
  HWY_NOINLINE void WriteSamples(int sample_count, float* const* outputs) {
    constexpr float kPole = 0.8500061035F;
    constexpr float kBias = 1e-30F;  // Silence would otherwise decay into subnormal numbers.
    const Mask is_transient = header_.is_transient;
    const Floats* long_samples = GetLongSamples();
    const Floats* short_samples = IsAnyTrue(is_transient) ? short_samples_ : long_samples;
    Floats odd = history_.last_sample;
    for (int offset = 0; offset < sample_count; offset += kLaneCount) {
      Floats tile[kLaneCount];
      for (int row = 0; row < kLaneCount; long_samples += 2, short_samples += 2) {
        const Floats first = (is_transient ? short_samples[0] : long_samples[0]) + kBias;
        const Floats second = is_transient ? short_samples[1] : long_samples[1];
        tile[row++] = odd * kPole + first;
        odd = odd * (kPole * kPole) + (first * kPole + second);
        if (sample_count == kMaxMdctSize) tile[row++] = odd;
      }
      StoreTile(tile, outputs, offset);
    }
    history_.last_sample = odd;
  }

  RangeDecoder decoder_;
  FrameHeader header_;
  History history_;
  SpectrumDecoder spectrum_decoder_;
  DctScratch<Floats> scratch_;

  Floats short_samples_[kMaxMdctSize];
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
