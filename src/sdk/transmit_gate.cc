#include "sdk/transmit_gate.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr size_t kFadeLength = kSlotSamples;
// Far more than a player makes during the longest block. Audio before the oldest one is silenced.
constexpr size_t kMaxModeChanges = 256;

}  // namespace

void TransmitGate::SetMode(TimePoint now, TransmitMode mode) {
  const std::lock_guard lock(mutex_);
  if (mode == changes_.back().mode) return;
  changes_.push_back({std::max(now, changes_.back().time), mode});
  if (changes_.size() > kMaxModeChanges) changes_.pop_front();
}

size_t TransmitGate::GateFrame(MicrophoneFrame& frame, bool has_voice) {
  const size_t fade_out_length = std::exchange(had_voice_, has_voice) ? kFadeLength : 0;
  SampleMask mask = SelectSamples(frame.capture_time, has_voice ? kFrameSamples : fade_out_length);
  // A release early in the frame leaves no room for a fade, and the previous frame is already sent.
  const auto first_silenced = std::ranges::find(mask, false);
  const bool is_cut_off =
      gain_ > 0 && first_silenced < mask.begin() + kFadeLength &&
      frame.capture_time - previous_frame_.capture_time < kFrameDuration * 3 / 2;
  if (is_cut_off) std::fill(mask.begin(), first_silenced, false);

  size_t end = 0;  // Of the current or last run of samples that pass.
  for (size_t index = 0; index < kFrameSamples; ++index) {
    if (mask[index] && index >= end)
      end = std::find(mask.begin() + index, mask.end(), false) - mask.begin();
    if (!mask[index]) {
      gain_ = 0;
    } else if (end < kFrameSamples && end - index <= kFadeLength) {
      gain_ -= gain_ / static_cast<float>(end - index + 1);
    } else {
      gain_ = std::min(gain_ + 1.0F / kFadeLength, 1.0F);
    }
    frame.samples[index] *= gain_;
  }
  if (is_cut_off) AddMirroredFade(frame);
  previous_frame_ = frame;
  return is_cut_off ? std::max(end, kFadeLength) : end;
}

void TransmitGate::AddMirroredFade(MicrophoneFrame& frame) const {
  for (size_t index = 0; index < kFadeLength; ++index) {
    const float gain = static_cast<float>(kFadeLength - index) / (kFadeLength + 1);
    frame.samples[index] += gain * previous_frame_.samples[kFrameSamples - 1 - index];
  }
}

TransmitGate::SampleMask TransmitGate::SelectSamples(TimePoint capture_time, size_t voice_length) {
  const std::lock_guard lock(mutex_);
  while (changes_.size() > 1 && changes_[1].time <= capture_time) changes_.pop_front();
  SampleMask mask{};
  for (const auto& [time, mode] : changes_) {
    const Duration offset = std::max(time, capture_time) - capture_time;
    for (auto index = static_cast<size_t>(ToSamples(offset)); index < kFrameSamples; ++index) {
      mask[index] = mode == TransmitMode::kOn ||
                    (mode == TransmitMode::kVoiceActivity && index < voice_length);
    }
  }
  return mask;
}

}  // namespace localemix
