#include "sdk/device_clock.h"

#include <cmath>

namespace localemix {
namespace {

constexpr double kWindowPeriod = ToSamples(500ms);
constexpr double kCorrectionTimeConstant = ToSamples(500ms);
// A larger error would take the rate correction over a second.
constexpr double kMaxSlewedError = ToSamples(4ms);
// A callback that is later than this follows a pause of the device, not jitter.
constexpr double kMaxCallbackJitter = ToSamples(120ms);

}  // namespace

DeviceClock::DeviceClock(int sample_rate)
    : samples_per_frame_(static_cast<double>(kSampleRate) / sample_rate),
      recent_slack_(kWindowPeriod) {}

DeviceClock::Block DeviceClock::PlaceBlock(TimePoint now, size_t frame_count) {
  const double nominal_length = static_cast<double>(frame_count) * samples_per_frame_;
  slack_ += ToSamples(now - callback_time_) - nominal_length;
  callback_time_ = now;
  recent_slack_.AddValue(nominal_length, slack_);

  const int64_t jump = ChooseJump();
  is_started_ = true;
  if (jump != 0) {
    slack_ -= static_cast<double>(jump);
    recent_slack_ = WindowedMinimum(kWindowPeriod);
  }

  const double rate =
      recent_slack_.GetMinimum() / std::max(kCorrectionTimeConstant, nominal_length);
  const double correction =
      nominal_length * std::clamp(rate, -kMaxRateCorrection, kMaxRateCorrection);
  slack_ -= correction;
  recent_slack_.ShiftValues(-correction);
  return {jump, nominal_length + correction};
}

int64_t DeviceClock::ChooseJump() const {
  if (!is_started_ || slack_ > kMaxCallbackJitter) return std::llround(slack_);
  const double error = recent_slack_.GetMinimum();
  return std::abs(error) > kMaxSlewedError ? std::llround(error) : 0;
}

}  // namespace localemix
