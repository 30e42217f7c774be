#include "sdk/mix_decoder.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr size_t kCrossFadeLength = kSlotSamples;
// Concealment lasts 60 ms, and fades out over the last 40 ms.
constexpr size_t kMaxConcealedLength = 3 * kFrameSamples;
constexpr size_t kConcealmentFadeLength = 2 * kFrameSamples;

// The gain of a signal that fades out over its last `fade_length` samples.
float GetFadeGain(size_t remaining_length, size_t fade_length) {
  return std::min(static_cast<float>(remaining_length) / static_cast<float>(fade_length), 1.0F);
}

}  // namespace

void MixDecoder::AppendMix(uint32_t fencing_token, ByteView payload, size_t overlap_length) {
  const bool is_new_stream = fencing_token != fencing_token_;
  if (IsSilent()) {
    std::ranges::fill(StartTransition(0, kCrossFadeLength), 0.0F);
  } else if (is_new_stream && transition_.empty()) {
    // libopus lowers the level with each mix length that it conceals.
    const bool is_short = mix_length_ < kBridgeFadeLength;
    ConcealSamples(StartTransition(kBridgeLength, is_short ? kCrossFadeLength : kBridgeFadeLength));
  }
  if (is_new_stream) decoder_.Reset();
  fencing_token_ = fencing_token;

  const size_t kept_size = buffered_.size();
  if (buffered_.data() != buffer_.data()) std::ranges::copy(buffered_, buffer_.begin());
  const std::span<float> samples = decoder_.Decode(
      payload, std::span(buffer_).subspan(kept_size, kOutputChannels * kFrameSamples));
  ApplyTransition(samples);
  buffered_ = std::span(buffer_).first(kept_size + samples.size());
  if (samples.empty()) return;  // A malformed mix counts as lost.
  mix_length_ = samples.size() / kOutputChannels;
  if (!is_new_stream) ReplaceOverlap(kept_size, overlap_length);
  concealable_length_ = kMaxConcealedLength;
  is_concealing_ = false;
}

// The codec's look-ahead delays the signal, so the old one ends inside the newly decoded samples.
void MixDecoder::ReplaceOverlap(size_t kept_size, size_t overlap_length) {
  const size_t old_size = kept_size + kOutputChannels * kSlotSamples;
  const size_t overlap_size = std::min(kOutputChannels * overlap_length, kept_size);
  if (overlap_size == 0 || old_size > buffered_.size()) return;
  const std::span<float> replaced = buffered_.subspan(old_size - overlap_size, overlap_size);
  const std::span<float> replacement = buffered_.subspan(old_size);
  CrossFade(replaced.first(std::min(overlap_size, kOutputChannels * kCrossFadeLength)),
            replacement);
  std::ranges::copy(replacement, replaced.begin());
  buffered_ = buffered_.first(buffered_.size() - overlap_size);
}

size_t MixDecoder::ReadSamples(std::span<float> output) {
  if (IsSilent()) {
    std::ranges::fill(output, 0.0F);
    return output.size() / kOutputChannels;
  }
  if (buffered_.empty()) {
    buffered_ = std::span(buffer_).first(kOutputChannels * mix_length_);
    ConcealSamples(buffered_);
    ApplyTransition(buffered_);
    is_concealing_ = true;
  }
  const size_t size = std::min(output.size(), buffered_.size());
  std::copy_n(buffered_.begin(), size, output.begin());
  buffered_ = buffered_.subspan(size);
  return size / kOutputChannels;
}

void MixDecoder::InterruptConcealment() {
  if (!is_concealing_ || buffered_.empty()) return;
  const std::span<float> tail = StartTransition(0, std::min(GetBufferedLength(), kCrossFadeLength));
  std::copy_n(buffered_.begin(), tail.size(), tail.begin());
  buffered_ = {};
}

size_t MixDecoder::SkipPitchPeriods(size_t max_length) {
  const size_t length = SplicePitchPeriods(buffered_, max_length);
  buffered_ = buffered_.subspan(kOutputChannels * length);
  return length;
}

void MixDecoder::SkipSamples(size_t length) {
  const size_t size = kOutputChannels * std::min(length, GetBufferedLength() / 2);
  CrossFade(buffered_.first(size), buffered_.subspan(size));
  buffered_ = buffered_.subspan(size);
}

void MixDecoder::DiscardSignal() {
  decoder_.Reset();
  buffered_ = {};
  transition_ = {};
  concealable_length_ = 0;
}

void MixDecoder::ConcealSamples(std::span<float> samples) {
  decoder_.ConcealLoss(samples);
  for (size_t index = 0; index < samples.size(); index += kOutputChannels) {
    const float gain = GetFadeGain(concealable_length_, kConcealmentFadeLength);
    for (float& sample : samples.subspan(index, kOutputChannels)) sample *= gain;
    if (concealable_length_ > 0) --concealable_length_;
  }
}

std::span<float> MixDecoder::StartTransition(size_t hold_length, size_t fade_length) {
  fade_length_ = fade_length;
  transition_ = std::span(transition_buffer_).first(kOutputChannels * (hold_length + fade_length));
  return transition_;
}

void MixDecoder::ApplyTransition(std::span<float> samples) {
  for (float& sample : samples.first(std::min(samples.size(), transition_.size()))) {
    const size_t remaining_length = (transition_.size() - 1) / kOutputChannels;
    sample += GetFadeGain(remaining_length, fade_length_) * (transition_.front() - sample);
    transition_ = transition_.subspan(1);
  }
}

}  // namespace localemix
