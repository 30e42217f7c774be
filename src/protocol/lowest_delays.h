#pragma once

#include <utility>

#include "protocol/site_delays.h"

namespace localemix {

// The lowest delay to each site over the last 30 to 60 s. A pair's best route is estimated from
// these, so that a failed mixer or link is not blamed on physics.
class LowestDelays {
 public:
  static constexpr Duration kWindowDuration = 30s;

  void AddSample(TimePoint now, const SiteDelays& sample) {
    if (now >= window_end_) {
      window_end_ = now + kWindowDuration;
      lowest_ = std::exchange(window_lowest_, {});
    }
    for (size_t index = 0; index < sample.delays.size(); ++index) {
      const auto site = static_cast<SiteId>(index);
      for (SiteDelays* delays : {&lowest_, &window_lowest_}) {
        delays->SetDelay(site, std::min(delays->GetDelay(site), sample.GetDelay(site)));
      }
    }
  }

  const SiteDelays& GetDelays() const { return lowest_; }

 private:
  TimePoint window_end_ = kDistantPast;
  SiteDelays window_lowest_;
  SiteDelays lowest_;
};

}  // namespace localemix
