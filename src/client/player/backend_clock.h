#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace localemix {

// Estimates when the backend signed an update. A wall clock may differ from the backend's, and a
// signed state may be old, so each gives one estimate. A mixer's wall clock replaces the client's.
class BackendClock {
 public:
  BackendClock(TimePoint now, UnixTime wall_time, UnixTime token_version)
      : wall_origin_(GetOrigin(now, wall_time)),
        min_backend_origin_(GetOrigin(now, token_version)) {}

  void ObserveMixerTime(TimePoint now, UnixTime time) { wall_origin_ = GetOrigin(now, time); }

  // For an update of `version` that arrives at `now`.
  std::array<TimePoint, 2> EstimateSigningTimes(TimePoint now, UnixTime version) {
    min_backend_origin_ = std::max(min_backend_origin_, GetOrigin(now, version));
    return {TimePoint{version - wall_origin_}, TimePoint{version - min_backend_origin_}};
  }

 private:
  // The wall time at which the client's monotonic clock read 0.
  static UnixTime GetOrigin(TimePoint now, UnixTime time) { return time - now.time_since_epoch(); }

  UnixTime wall_origin_;
  UnixTime min_backend_origin_;
};

}  // namespace localemix
