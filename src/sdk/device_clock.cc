#include "sdk/device_clock.h"

namespace localemix {
namespace {

// One period of the statistics lasts this long, and has at least this many callbacks.
constexpr double kWindowPeriod = ToSamples(500ms);
constexpr double kMinCallbacksPerPeriod = 40;
constexpr double kMaxDrift = 250e-6;
constexpr double kMaxRateCorrection = 0.003;
// A larger error would take the rate correction over a second.
constexpr double kMaxSlewedError = ToSamples(4ms);
// A callback that is this much later than recent ones follows a pause of the device, not jitter.
constexpr double kMaxCallbackJitter = ToSamples(120ms);

}  // namespace

DeviceClock::DeviceClock(DeviceKind kind, int sample_rate)
    : kind_(kind), samples_per_frame_(static_cast<double>(kSampleRate) / sample_rate) {}

DeviceClock::Block DeviceClock::PlaceBlock(TimePoint now, size_t frame_count) {
  const double length = static_cast<double>(frame_count) * samples_per_frame_;
  const double interval = ToSamples(now - callback_time_.value_or(now));
  // After jitter or within a burst, the next callback reduces the slack. A slow device's does not.
  const bool is_falling_behind =
      interval > length && slack_ > kMaxCallbackJitter + 2 * recent_lengths_.GetMaximum();
  slack_ += interval - length;
  const bool follows_pause =
      !callback_time_ || is_falling_behind ||
      slack_ > recent_slack_.GetMaximum() + recent_slack_.GetSpread() + kMaxCallbackJitter;
  callback_time_ = now;
  if (follows_pause) {
    slack_ = 0;
    recent_slack_ = WindowedRange(slack_);
    recent_lengths_ = WindowedRange(length);
    return {.length = length, .follows_pause = true};
  }

  const double elapsed_periods = std::min(interval / kWindowPeriod, 1 / kMinCallbacksPerPeriod);
  // An old callback bounds a capture time only within the drift since then.
  if (kind_ == DeviceKind::kMicrophone) recent_slack_.ShiftValues(kMaxDrift * interval);
  recent_slack_.AddValue(elapsed_periods, slack_);
  recent_lengths_.AddValue(elapsed_periods, length);
  const double spread = recent_slack_.GetSpread();
  const double headroom =
      kind_ == DeviceKind::kOutput ? std::min(spread, recent_lengths_.GetSpread()) / 2 : 0;
  const double error = recent_slack_.GetMinimum() - headroom;
  if (slack_ < -kMaxSlewedError || error > kMaxSlewedError + spread) {
    ShiftMapping(error);
    return {.length = length};
  }
  const double correction = length * std::clamp(error / std::max(kWindowPeriod, length),
                                                -kMaxRateCorrection, kMaxRateCorrection);
  ShiftMapping(correction);
  return {.length = length + correction, .rate = 1 + correction / length};
}

void DeviceClock::ShiftMapping(double sample_count) {
  slack_ -= sample_count;
  recent_slack_.ShiftValues(-sample_count);
}

}  // namespace localemix
