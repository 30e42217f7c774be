#include "sdk/mix_renderer.h"

#include <algorithm>

#include "sdk/sample_time.h"

namespace localemix {
namespace {

constexpr size_t kCrossFadeSamples = kSlotSamples;
constexpr auto kLookAheadSamples = static_cast<size_t>(ToSamples(kCodecLookAhead));
// Concealment lasts 60 ms, and fades out over the last 40 ms.
constexpr size_t kMaxConcealedSamples = 3 * kFrameSamples;
constexpr size_t kConcealmentFadeSamples = 2 * kFrameSamples;

// The gain of a signal that fades out over its last `fade_length` samples.
float GetFadeGain(size_t remaining_length, size_t fade_length) {
  return std::min(static_cast<float>(remaining_length) / static_cast<float>(fade_length), 1.0F);
}

}  // namespace

void MixRenderer::EnqueueMix(const ScheduledMix& mix) {
  if (mix.payload.size() > kMaxMixPayloadSize) return;
  QueuedMix queued{ToSampleIndex(mix.play_time), ToSampleIndex(mix.play_time + mix.duration),
                   mix.fencing_token};
  queued.payload.assign(mix.payload.begin(), mix.payload.end());
  queue_.TryPush(queued);  // Full only while the game pulls nothing.
}

void MixRenderer::RenderSamples(std::span<float> output) {
  while (!output.empty()) {
    const QueuedMix* mix = queue_.PeekFront();
    if (mix && mix->start <= position_) {
      if (mix->end - position_ >= static_cast<int64_t>(kCrossFadeSamples)) StartMix(*mix);
      queue_.PopFront();
      continue;
    }
    auto length = static_cast<int64_t>(output.size() / kOutputChannels);
    if (mix) length = std::min(length, mix->start - position_);
    ContinueSignal(output.first(length * kOutputChannels));
    output = output.subspan(length * kOutputChannels);
    position_ += length;
  }
}

void MixRenderer::StartMix(const QueuedMix& mix) {
  const bool is_new_stream = mix.fencing_token != fencing_token_;
  const bool is_audible = concealable_length_ > 0;
  // The codec's own overlap joins a mix to a predecessor that was played to its end.
  const bool is_contiguous = is_audible && pending_.empty() && mix.start == position_;
  if (is_new_stream && is_audible) {
    StartTransition(kMaxTransitionSamples, kMaxTransitionSamples - kLookAheadSamples);
  } else if (!is_contiguous) {
    StartTransition(kCrossFadeSamples, kCrossFadeSamples);
  }
  if (is_new_stream) decoder_.Reset();
  fencing_token_ = mix.fencing_token;
  const std::span<float> samples = decoder_.Decode(mix.payload, buffer_);
  mix_length_ = samples.size() / kOutputChannels;
  concealable_length_ = samples.empty() ? 0 : kMaxConcealedSamples;
  const size_t late_size = kOutputChannels * static_cast<size_t>(position_ - mix.start);
  pending_ = samples.subspan(std::min(late_size, samples.size()));
}

void MixRenderer::StartTransition(size_t length, size_t fade_length) {
  decltype(transition_buffer_) samples{};
  ContinueSignal(std::span(samples).first(kOutputChannels * length));
  transition_buffer_ = samples;
  transition_ = std::span(transition_buffer_).first(kOutputChannels * length);
  fade_length_ = fade_length;
}

void MixRenderer::ContinueSignal(std::span<float> output) {
  std::span<float> remainder = output;
  while (!remainder.empty() && (!pending_.empty() || concealable_length_ > 0)) {
    if (pending_.empty()) ConcealMix();
    const size_t size = std::min(remainder.size(), pending_.size());
    std::copy_n(pending_.begin(), size, remainder.begin());
    pending_ = pending_.subspan(size);
    remainder = remainder.subspan(size);
  }
  std::fill(remainder.begin(), remainder.end(), 0.0F);

  for (float& sample : output.first(std::min(output.size(), transition_.size()))) {
    const size_t remaining_length = (transition_.size() - 1) / kOutputChannels;
    sample += GetFadeGain(remaining_length, fade_length_) * (transition_.front() - sample);
    transition_ = transition_.subspan(1);
  }
}

void MixRenderer::ConcealMix() {
  pending_ = std::span(buffer_).first(kOutputChannels * mix_length_);
  decoder_.ConcealLoss(pending_);
  for (size_t index = 0; index < pending_.size(); index += kOutputChannels) {
    const float gain = GetFadeGain(concealable_length_, kConcealmentFadeSamples);
    for (float& sample : pending_.subspan(index, kOutputChannels)) sample *= gain;
    if (concealable_length_ > 0) --concealable_length_;
  }
}

}  // namespace localemix
