#include "sdk/voice_detector.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr double kMinVowelPeriodicity = 0.7;
constexpr int kMinVowelFrameCount = 3;
constexpr int kMinWhisperFrameCount = 6;
constexpr double kMinSoftVowelPeriodicity = 0.88;  // Above that of a keystroke's reverberation.
constexpr double kMinNotePeriodicity = 0.9;
constexpr float kLoudNotePower = 1.6e-4F;  // -38 dBFS. A louder note is voice at any noise floor.

}  // namespace

bool VoiceDetector::DetectVoice(FrameSamples frame) {
  now_ += kFrameDuration;
  const FrameClass frame_class = ClassifyFrame(frame);
  if (frame_class == FrameClass::kVoice) last_voice_time_ = now_;
  if (frame_class == FrameClass::kVoice || now_ > last_sound_time_ + config_.budget_refill_delay)
    onset_budget_ = config_.onset_budget;
  if (frame_class != FrameClass::kBackground) {
    last_sound_time_ = now_;
    if (now_ < last_voice_time_ + config_.consonant_window) voice_end_ = now_ + config_.hangover;
  }

  if (now_ < voice_end_) return true;
  if (now_ >= last_sound_time_ + config_.onset_hangover || onset_budget_ <= 0us) return false;
  onset_budget_ -= kFrameDuration;
  return true;
}

VoiceDetector::FrameClass VoiceDetector::ClassifyFrame(FrameSamples frame) {
  const double periodicity = periodicity_meter_.MeasureFrame(frame);
  const bool is_vowel =
      std::min(std::exchange(periodicity_, periodicity), periodicity) > kMinVowelPeriodicity;
  for (BandMeter& band : bands_) band.MeasureFrame(frame);
  // A fan's rumble can hide a note in the full band, and a low note has little power above it.
  const float power = MeasurePower(frame);
  bool exceeds_hum = full_band_hum_.ExceedsHum(power);
  exceeds_hum |= upper_band_hum_.ExceedsHum(bands_.front().GetPower());
  note_frame_count_ = periodicity > kMinNotePeriodicity && exceeds_hum ? note_frame_count_ + 1 : 0;
  bool is_active = false;
  bool is_soft_vowel = false;
  int sustained_frame_count = 0;
  for (BandMeter& band : bands_) {
    if (note_frame_count_ == 0) band.UpdateNoiseFloor();
    is_active |= band.IsActive();
    is_soft_vowel |= band.HasSteadyLevelBelowPeak() && periodicity > kMinSoftVowelPeriodicity;
    sustained_frame_count = std::max(sustained_frame_count, band.GetSustainedFrameCount());
  }
  // A dropout lowers the noise floor for seconds.
  if (!exceeds_hum && periodicity > kMinNotePeriodicity) return FrameClass::kBackground;
  const int required_frame_count = is_vowel ? kMinVowelFrameCount : kMinWhisperFrameCount;
  const bool is_loud = power > kLoudNotePower;
  if (is_soft_vowel || sustained_frame_count >= required_frame_count ||
      (is_loud && note_frame_count_ > kMinVowelFrameCount))
    return FrameClass::kVoice;
  // The first frames are their own noise floor.
  is_active |= is_loud && now_ <= TimePoint{kMinWhisperFrameCount * kFrameDuration};
  return is_active ? FrameClass::kUnconfirmedSound : FrameClass::kBackground;
}

}  // namespace localemix
