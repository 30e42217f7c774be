#include "sdk/capture_bounds.h"

#include <algorithm>

namespace localemix {
namespace {

// No backlog remains once this much audio has arrived no faster than real time.
constexpr Duration kConfirmationLength = 100ms;
// Jitter and drift explain a gain on real time of up to 1 ms plus 2%.
constexpr Duration kJitterTolerance = 1ms;
constexpr int kDriftToleranceDivisor = 50;

}  // namespace

void CaptureBounds::AddBlock(TimePoint now, Duration device_time, bool follows_pause) {
  const TimePoint origin = now - device_time;
  latest_origin_.store(origin, std::memory_order_relaxed);
  const Duration length = device_time - candidate_device_time_;
  const bool is_catching_up =
      origin + kJitterTolerance + length / kDriftToleranceDivisor < candidate_origin_;
  const bool is_confirmed = !follows_pause && !is_catching_up && length >= kConfirmationLength;
  earliest_origin_ = std::min(is_confirmed ? candidate_origin_ : earliest_origin_, origin);
  if (follows_pause || is_catching_up || is_confirmed) {
    candidate_origin_ = origin;
    candidate_device_time_ = device_time;
  }
}

}  // namespace localemix
