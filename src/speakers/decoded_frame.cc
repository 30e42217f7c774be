#include "speakers/decoded_frame.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

constexpr size_t kPadding = SampleLayout::kPadding;
constexpr uint8_t kSilentLevel = 127;
constexpr float kSilentPower = 2e-13F;  // -127 dB.
constexpr float kMaxPower = 4;          // A crafted packet can decode to any magnitude.
constexpr DecoderState kInitialState;

template <size_t kSampleCount>
class SizedFrame : public DecodedFrame {
 public:
  SizedFrame() : DecodedFrame({sample_buffer_ + kPadding, kSampleCount}, mantissa_buffer_) {
    std::fill_n(sample_buffer_ + kPadding + kSampleCount, kPadding, 0.0F);
    std::fill_n(mantissa_buffer_ + kSampleCount, kPadding, 0);
  }

 private:
  alignas(64) float sample_buffer_[kPadding + kSampleCount + kPadding];
  alignas(64) int16_t mantissa_buffer_[kSampleCount + kPadding];
};

}  // namespace

boost::intrusive_ptr<DecodedFrame> DecodedFrame::Allocate(Pool& pool, SampleLayout layout) {
  std::unique_ptr<DecodedFrame> frame = pool.TakeSpareObject();
  if (frame) return frame.release();
  if (layout.sample_rate == kSampleRate) {
    frame = std::make_unique<SizedFrame<kFrameSamples>>();
  } else {
    frame = std::make_unique<SizedFrame<kFrameSamples / 2>>();
  }
  frame->pool_ = &pool;
  return frame.release();
}

DecodeRequest DecodedFrame::MakeRequest(const DecodedFrame* predecessor, ByteView payload) {
  return {.previous = predecessor != nullptr ? &predecessor->state_ : &kInitialState,
          .next = &state_,
          .payload = payload,
          .samples = samples_};
}

bool DecodedFrame::Finish(const DecodedFrame* predecessor, bool is_decoded) {
  float* padding = samples_.data() - kPadding;
  if (predecessor != nullptr) {
    std::ranges::copy(predecessor->samples_.last(kPadding), padding);
  } else {
    std::fill_n(padding, kPadding, 0.0F);
  }

  const float power = is_decoded ? ComputeMeanSquare(samples_) : 0;
  const bool is_valid = is_decoded && power <= kMaxPower;  // False for NaN.
  if (is_valid && power > kSilentPower) {
    level_ = static_cast<uint8_t>(std::max(-10 * std::log10(power), 0.0F));
  } else {
    level_ = kSilentLevel;
    std::ranges::fill(samples_, 0.0F);  // Also keeps subnormals out of the kernel.
  }
  if (!is_valid) state_ = {};
  source_ = {samples_.data(), mantissas_, QuantizeSamples(samples_, mantissas_)};
  has_predecessor_ = predecessor != nullptr;
  return is_valid;
}

}  // namespace localemix
