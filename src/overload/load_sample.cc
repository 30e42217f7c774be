#include "overload/load_sample.h"

#include <algorithm>
#include <cmath>

namespace localemix {

// The load of n listeners varies by about 1 / sqrt(n) of its mean, as voices start and stop. Two
// such deviations stay free, because shedding takes longer than a burst needs to fill the mixer.
double GetTargetUtilization(uint32_t listener_count) {
  return std::clamp(1 - 2 / std::sqrt(listener_count + 8.0), 0.5, kTargetUtilization);
}

}  // namespace localemix
