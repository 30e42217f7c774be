#include "mixing/frame_decoder.h"

#include <algorithm>
#include <cmath>

#include "codec/tagged_codec.h"

namespace localemix {
namespace {

// With Opus, the samples cover the backlog of most handovers, because decoding a crowd's history
// again is expensive. A tag is cheap to expand again.
constexpr size_t kOpusCapacity = 8;
constexpr size_t kTaggedCapacity = 3;
// Opus predicts band energies from the previous frame, so the error of a decoder that starts in
// mid-speech only halves with each frame.
constexpr size_t kPrimingFrameCount = 6;

constexpr uint8_t kSilentLevel = 127;
constexpr float kSilentPower = 2e-13F;  // -127 dB.
constexpr float kMaxPower = 4;          // A crafted packet can decode to any magnitude.

}  // namespace

FrameDecoder::FrameDecoder(Codec codec, SampleLayout layout)
    : frame_size_(layout.CountSamples(kFrameDuration)), codec_(codec), layout_(layout) {}

void FrameDecoder::DecodeLastFrames(const JitterBuffer& buffer, size_t frame_count,
                                    DecodeCounts& counts) {
  const bool is_contiguous = frame_count >= pending_count_ &&
                             frame_count <= pending_count_ + decoded_count_ &&
                             frame_count <= capacity_;
  if (!is_contiguous) {
    Restart(frame_count);
    if (opus_ && is_priming_enabled_)
      PrimeDecoder(buffer, buffer.GetReleasedCount() - frame_count, counts);
  }
  for (; pending_count_ > 0; --pending_count_) {
    const BufferedFrame& frame = buffer.GetFrames()[buffer.GetReleasedCount() - pending_count_];
    ++(DecodeNextFrame(frame) ? counts.decoded_frames : counts.invalid_frames);
    AdvanceRing();
  }
}

void FrameDecoder::Restart(size_t frame_count) {
  if (frame_count > capacity_) {
    capacity_ = std::max(frame_count, codec_ == Codec::kOpus ? kOpusCapacity : kTaggedCapacity);
    samples_.resize(GetOffset(capacity_));
  }
  if (opus_) {
    opus_->Reset();
  } else if (codec_ == Codec::kOpus) {
    opus_.emplace(1, layout_.sample_rate);
  }
  decoded_count_ = 0;
  pending_count_ = frame_count;
}

void FrameDecoder::PrimeDecoder(const JitterBuffer& buffer, size_t frame_index,
                                DecodeCounts& counts) {
  const size_t count = std::min<size_t>(
      {kPrimingFrameCount, frame_index, buffer.GetFrames()[frame_index].spurt_index});
  counts.decoded_frames += count;
  for (size_t index = frame_index - count; index < frame_index; ++index) {
    DecodeNextFrame(buffer.GetFrames()[index]);
    AdvanceRing();
  }
}

void FrameDecoder::AdvanceRing() {
  last_index_ = (last_index_ + 1) % capacity_;
  if (decoded_count_ < capacity_) ++decoded_count_;
}

bool FrameDecoder::DecodeNextFrame(const BufferedFrame& frame) {
  const float* previous_end = &samples_[GetOffset(last_index_) + frame_size_];
  const size_t index = (last_index_ + 1) % capacity_;
  const std::span<float> samples(&samples_[GetOffset(index)], frame_size_);
  float* padding = samples.data() - SampleLayout::kPadding;
  if (decoded_count_ > 0 && frame.spurt_index > 0) {
    std::copy(previous_end - SampleLayout::kPadding, previous_end, padding);
  } else {
    std::fill(padding, samples.data(), 0.0F);
  }

  const bool is_decoded = DecodePayload(frame, samples);
  const float power = is_decoded ? ComputeMeanSquare(samples) : 0;
  const bool is_valid = is_decoded && power <= kMaxPower;  // False for NaN.
  if (is_valid && power > kSilentPower) {
    levels_[index] = static_cast<uint8_t>(std::max(-10 * std::log10(power), 0.0F));
  } else {
    levels_[index] = kSilentLevel;
    std::fill(samples.begin(), samples.end(), 0.0F);  // Also keeps subnormals out of the kernel.
  }
  return is_valid;
}

bool FrameDecoder::DecodePayload(const BufferedFrame& frame, std::span<float> samples) {
  const ByteView payload(frame.payload.data(), frame.payload_size);
  if (opus_) return opus_->Decode(payload, samples).size() == samples.size();
  const std::optional<FrameTag> tag = ParseTaggedFrame(payload);
  if (tag) ExpandTaggedFrame(*tag, samples);
  return tag.has_value();
}

}  // namespace localemix
