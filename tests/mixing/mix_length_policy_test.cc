#include "mixing/mix_length_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace localemix {
namespace {

constexpr size_t kListenerCount = 1000;

// Each listener hears `pair` for `duration`. Returns the highest rate of mixes, as a multiple of
// that with 20 ms mixes.
double FindPeakMixRate(const PairDelay& pair, Duration site_delay, Duration duration) {
  ShortMixBudget budget;
  std::vector<MixLengthPolicy> policies(kListenerCount);
  SiteDelays site_delays;
  site_delays.delays.push_back(ToCompactDelay(site_delay));
  for (MixLengthPolicy& policy : policies) policy.ObserveSiteDelays(site_delays);
  double peak_rate = 0;
  const TimePoint start{1000s};
  for (TimePoint now = start; now < start + duration; now += 500ms) {
    budget.AddTime(now, kListenerCount);
    double rate = 0;
    std::rotate(policies.begin(), policies.begin() + 7, policies.end());
    for (MixLengthPolicy& policy : policies) {
      policy.ObservePair(now, pair, budget);
      rate += static_cast<double>(kSlotsPerFrame) / policy.GetLength(now) / kListenerCount;
    }
    peak_rate = std::max(peak_rate, rate);
  }
  return peak_rate;
}

TEST(MixLengthPolicyTest, SlowdownShortensTheMixesOfABoundedShare) {
  const PairDelay delayed_pair{.mouth_to_ear = 146ms, .best_route = 40ms};
  for (const auto& [site_delay, normal_rate] : {std::pair(20ms, 1.0), {100ms, 2.0}}) {
    const double brief_rate = FindPeakMixRate(delayed_pair, site_delay, 3s);
    EXPECT_GT(brief_rate, normal_rate);
    EXPECT_LT(brief_rate, 1.3 * normal_rate);
    EXPECT_LT(FindPeakMixRate(delayed_pair, site_delay, 600s), 1.8 * normal_rate);
  }
}

TEST(MixLengthPolicyTest, LongRoutesNeedNoBudgetForHalfFrames) {
  EXPECT_NEAR(FindPeakMixRate({.mouth_to_ear = 130ms, .best_route = 100ms}, 60ms, 1s), 2, 1e-6);
}

}  // namespace
}  // namespace localemix
