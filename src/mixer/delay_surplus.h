#pragma once

#include "protocol/lowest_delays.h"

namespace localemix {

// How much slower than usual any mixer of each site has been lately. A client that has just started
// knows no better, so its measurements may include that.
class DelaySurplus {
 public:
  // `delays` are to the fastest mixer of each site, and `highest_delays` to the slowest.
  void AddSample(TimePoint now, const SiteDelays& delays, const SiteDelays& highest_delays) {
    lowest_.AddSample(now, delays);
    for (size_t index = 0; index < kMaxSites; ++index) {
      const auto site = static_cast<SiteId>(index);
      const int surplus = highest_delays.GetDelay(site) - lowest_.GetDelays().GetDelay(site);
      Peak& peak = peaks_[index];
      if (surplus >= peak.surplus || now >= peak.expiry) {
        peak = {surplus > kMaxJitter ? surplus : 0, peak.surplus > 0 ? peak.start : now,
                now + kHoldTime};
      }
    }
  }

  // `measured` are the lowest delays of a client that has been running since `client_start`, or
  // longer.
  SiteDelays SubtractFrom(TimePoint now, TimePoint client_start, SiteDelays measured) const {
    for (size_t index = 0; index < measured.delays.size(); ++index) {
      CompactDelay& delay = measured.delays[index];
      const Peak& peak = peaks_[index];
      const TimePoint usual_time = peak.start - kDetectionTime;
      const bool has_usual_sample =
          client_start < usual_time && now < usual_time - kHoldTime + LowestDelays::kWindowDuration;
      if (delay < kUnreachable && !has_usual_sample) delay = std::max(delay - peak.surplus, 0);
    }
    return measured;
  }

 private:
  // A client probes each site again within this time.
  static constexpr Duration kHoldTime = 6s;
  // Bounds the time that a mixer needs to notice a slower link, plus a client's first probe.
  static constexpr Duration kDetectionTime = kHoldTime / 2;
  static constexpr int kMaxJitter = ToCompactDelay(4ms);

  struct Peak {
    int surplus = 0;                 // In the unit of CompactDelay.
    TimePoint start = kDistantPast;  // Since when `surplus` has been positive.
    TimePoint expiry = kDistantPast;
  };

  LowestDelays lowest_;
  std::array<Peak, kMaxSites> peaks_;
};

}  // namespace localemix
