#pragma once

#include <functional>
#include <utility>

#include "base/time.h"

namespace localemix {

// The wall-clock time at TimePoint{}. It changes when the wall clock is stepped, so a result of
// ToUnixTime can precede an earlier one.
class ClockOrigin {
 public:
  // For a wall clock that is never stepped.
  ClockOrigin(UnixTime origin = {})  // NOLINT(google-explicit-constructor)
      : read_origin_([origin] { return origin; }) {}
  // Any thread may call `read_origin`.
  explicit ClockOrigin(std::function<UnixTime()> read_origin)
      : read_origin_(std::move(read_origin)) {}

  UnixTime ToUnixTime(TimePoint time) const { return read_origin_() + time.time_since_epoch(); }

 private:
  std::function<UnixTime()> read_origin_;
};

}  // namespace localemix
