#include "sdk/transmit_gate.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr size_t kFadeLength = kSlotSamples;
// Far more than a player makes during the longest block. Audio before the oldest one is silenced.
constexpr size_t kMaxModeChanges = 256;
// The earliest capture time of a frame can precede that of an earlier frame.
constexpr Duration kHistoryMargin = 1s;

// The samples of a frame that starts at `start`.
size_t CountSamplesBefore(TimePoint start, TimePoint time) {
  return static_cast<size_t>(ToSamples(std::clamp(time, start, start + kFrameDuration) - start));
}

}  // namespace

void TransmitGate::SetMode(TimePoint now, TransmitMode mode) {
  const std::lock_guard lock(mutex_);
  if (mode == changes_.back().mode) return;
  changes_.push_back({std::max(now, changes_.back().time), mode});
  if (changes_.size() > kMaxModeChanges) changes_.pop_front();
}

bool TransmitGate::IsOffSince(TimePoint time) {
  const std::lock_guard lock(mutex_);
  return changes_.back().mode == TransmitMode::kOff && changes_.back().time <= time;
}

size_t TransmitGate::GateFrame(MicrophoneFrame& frame, bool has_voice) {
  const size_t fade_out_length = std::exchange(had_voice_, has_voice) ? kFadeLength : 0;
  SampleMask mask = SelectSamples(frame, has_voice ? kFrameSamples : fade_out_length);
  has_discarded_voice_ = false;
  if (frame.GetEarliestCaptureTime() < discard_time_) {
    has_discarded_voice_ = mask != SampleMask{};
    mask = {};
    gain_ = 0;
  }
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

TransmitGate::SampleMask TransmitGate::SelectSamples(const MicrophoneFrame& frame,
                                                     size_t voice_length) {
  const TimePoint earliest = frame.GetEarliestCaptureTime();
  const TimePoint latest = frame.GetLatestCaptureTime();
  const std::lock_guard lock(mutex_);
  while (changes_.size() > 1 && changes_[1].time <= earliest - kHistoryMargin) changes_.pop_front();
  SampleMask mask;
  std::fill(mask.begin(), mask.end(), true);
  std::fill_n(mask.begin(), CountSamplesBefore(earliest, changes_.front().time), false);
  for (auto change = changes_.begin(); change != changes_.end(); ++change) {
    if (change->mode == TransmitMode::kOn) continue;
    const TimePoint end_time = change + 1 != changes_.end() ? (change + 1)->time : kDistantFuture;
    const size_t first = std::max(CountSamplesBefore(latest, change->time),
                                  change->mode == TransmitMode::kVoiceActivity ? voice_length : 0);
    for (size_t index = first, end = CountSamplesBefore(earliest, end_time); index < end; ++index)
      mask[index] = false;
  }
  return mask;
}

}  // namespace localemix
