#include "sdk/transmitter.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace localemix {
namespace {

constexpr size_t kFadeInSamples = kSlotSamples;
constexpr size_t kFadeOutSamples = kFrameSamples / 2;
constexpr Duration kPollInterval = 500us;
// After this long without a frame, the microphone counts as stopped.
constexpr Duration kMicrophoneTimeout = 200ms;

void FadeIn(std::span<float> samples) {
  for (size_t index = 0; index < kFadeInSamples; ++index) {
    samples[index] *= static_cast<float>(index) / kFadeInSamples;
  }
}

// Ends in silence, which flushes the encoder's look-ahead.
void FadeOut(std::span<float> samples) {
  for (size_t index = 0; index < samples.size(); ++index) {
    samples[index] *= std::max(1 - static_cast<float>(index) / kFadeOutSamples, 0.0F);
  }
}

}  // namespace

std::optional<EncodedVoice> Transmitter::EncodeFrame(MicrophoneFrame& frame) {
  if (!AdvanceSequence(frame.capture_time)) return std::nullopt;
  power_ = std::transform_reduce(frame.samples.begin(), frame.samples.end(), frame.samples.begin(),
                                 0.0F) /
           kFrameSamples;
  const bool has_voice = detector_.DetectVoice(frame.samples);
  const TransmitMode mode = mode_;
  const bool was_active = std::exchange(
      is_active_, mode == TransmitMode::kOn || (mode == TransmitMode::kVoiceActivity && has_voice));
  if (!was_active && !is_active_) return std::nullopt;
  if (!was_active) FadeIn(frame.samples);
  if (!is_active_) FadeOut(frame.samples);
  encoder_.SetPredictionEnabled(was_active);  // A mixer may reset its decoder during a pause.
  return EncodedVoice{frame.capture_time, sequence_, encoder_.Encode(frame.samples, payload_)};
}

TimePoint Transmitter::GetNextPollTime(TimePoint now) const {
  if (IsMicrophoneStopped(now)) return kDistantFuture;
  return std::max(now, *capture_time_ + 2 * kFrameDuration) + kPollInterval;
}

MicrophoneStatus Transmitter::GetMicrophoneStatus(TimePoint now) const {
  const MicrophoneStatus silence;
  if (IsMicrophoneStopped(now)) return silence;
  return {std::max(10 * std::log10(power_), silence.level_db), is_active_};
}

bool Transmitter::IsMicrophoneStopped(TimePoint now) const {
  return !capture_time_ || now - *capture_time_ > kMicrophoneTimeout;
}

bool Transmitter::AdvanceSequence(TimePoint capture_time) {
  if (capture_time_) {
    const int64_t period_count =
        (capture_time - *capture_time_ + kFrameDuration / 2) / kFrameDuration;
    if (period_count < 1) return false;
    sequence_ += static_cast<uint32_t>(period_count);
  }
  capture_time_ = capture_time;
  return true;
}

}  // namespace localemix
