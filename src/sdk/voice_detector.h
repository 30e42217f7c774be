#pragma once

#include "sdk/voice_features.h"

namespace localemix {

struct VoiceDetectorConfig {
  Duration hangover = 300ms;           // Bridges the pauses between words.
  Duration consonant_window = 400ms;   // Any sound this soon after voice is part of it.
  Duration onset_hangover = 80ms;      // Bridges the closure between a consonant and its vowel.
  Duration onset_budget = 400ms;       // The unconfirmed sound that passes between two utterances.
  Duration budget_refill_delay = 10s;  // Silence this long restores that budget too.
};

// Detects voice with no look-ahead. Voice is sound above the noise floor that is periodic, or that
// is sustained like a whisper. That takes a few frames to tell, so a limited budget of other sound
// passes too: a word's first consonant fits into it, and typing exhausts it.
class VoiceDetector {
 public:
  // Call for every frame.
  bool DetectVoice(FrameSamples frame);

 private:
  enum class FrameClass : uint8_t { kBackground, kUnconfirmedSound, kVoice };

  FrameClass ClassifyFrame(FrameSamples frame);

  VoiceDetectorConfig config_;
  // The upper bands detect consonants such as "s" and "f" below low-frequency noise.
  std::array<BandMeter, 3> bands_{BandMeter(250), BandMeter(1000), BandMeter(4000)};
  PeriodicityMeter periodicity_meter_;
  double periodicity_ = 0;        // Of the last frame.
  int64_t note_frame_count_ = 0;  // Consecutive frames that are almost exactly periodic.
  HumMeter full_band_hum_;
  HumMeter upper_band_hum_;

  Duration onset_budget_ = config_.onset_budget;
  // These count from the first frame.
  TimePoint now_{};
  TimePoint last_voice_time_ = kDistantPast;
  TimePoint last_sound_time_ = kDistantPast;
  TimePoint voice_end_ = kDistantPast;
};

}  // namespace localemix
