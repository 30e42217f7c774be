#pragma once

#include <span>

#include "protocol/media.h"
#include "sdk/windowed_range.h"

namespace localemix {

// Detects voice with no look-ahead. A whole frame counts as voice if any 5 ms of it rise above the
// noise floor, so the frame in which a word starts is sent. A second band with its own floor
// detects consonants such as "s" and "f" below low-frequency noise.
class VoiceDetector {
 public:
  // Call for every frame. Stays true for 300 ms after the last voice.
  bool DetectVoice(std::span<const float, kFrameSamples> frame);

 private:
  // The signal above a cutoff frequency, with its noise floor.
  class Band {
   public:
    explicit Band(float cutoff_hz);
    bool DetectActivity(std::span<const float> frame);

   private:
    double MeasurePower(std::span<const float> block);

    float feedback_;
    float last_input_ = 0;
    float last_output_ = 0;
    WindowedRange noise_power_;
  };

  Band voiced_band_{200};
  Band unvoiced_band_{4000};
  Duration remaining_hangover_{};
};

}  // namespace localemix
