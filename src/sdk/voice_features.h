#pragma once

// The measures of a microphone frame that voice detection uses. Pass every frame to each.

#include <optional>
#include <span>

#include "sdk/high_pass_filter.h"
#include "sdk/windowed_range.h"

namespace localemix {

using FrameSamples = std::span<const float, kFrameSamples>;

// The mean square.
float MeasurePower(FrameSamples frame);

// The level above a cutoff frequency, with its noise floor.
class BandMeter {
 public:
  explicit BandMeter(double cutoff_hertz) : filter_(cutoff_hertz) {}

  void MeasureFrame(FrameSamples frame);
  // Counts the last frame toward the noise floor.
  void UpdateNoiseFloor();

  double GetPower() const { return power_; }
  // Whether any 5 ms of the last frame rise above the noise floor.
  bool IsActive() const { return is_active_; }
  // The number of consecutive active frames up to the last one whose level did not decay quickly.
  int GetSustainedFrameCount() const { return sustained_frame_count_; }
  // Whether an active level has held for 25 ms far below a recent peak, as between keystrokes.
  bool HasSteadyLevelBelowPeak() const { return has_steady_level_below_peak_; }

 private:
  HighPassFilter filter_;
  double power_ = 0;  // The mean square of the last frame.
  double smoothed_power_ = 0;
  double recent_peak_power_ = 0;
  std::optional<WindowedRange> noise_power_;
  double last_block_power_ = 0;
  std::array<double, 4> recent_powers_{};  // Each over 10 ms, and 5 ms apart. Oldest first.
  bool has_steady_level_below_peak_ = false;
  bool is_active_ = false;
  int sustained_frame_count_ = 0;
};

// The lowest level that has lasted 100 ms in the last 15 to 16 s. A singer breathes within that
// time, and a device's dropout is shorter.
class HumMeter {
 public:
  // Adds a frame's power, and returns whether it is 6 dB above that level.
  bool ExceedsHum(double power);

 private:
  size_t frame_count_ = 0;
  std::array<double, 5> recent_powers_{};  // A ring with an entry for each frame.
  std::array<double, 16> min_powers_{};    // A ring with an entry for each second.
};

// How closely a frame repeats the signal one or more pitch periods earlier.
class PeriodicityMeter {
 public:
  // Returns about 1 for a steady note, and less than 0.5 for broadband noise.
  double MeasureFrame(FrameSamples frame);

 private:
  static constexpr size_t kDecimation = 6;
  static constexpr size_t kFrameSize = kFrameSamples / kDecimation;

  HighPassFilter filter_{150};
  std::array<double, 2 * kFrameSize> history_{};
};

}  // namespace localemix
