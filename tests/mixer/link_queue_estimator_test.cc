#include "mixer/core/link_queue_estimator.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LinkQueueEstimatorTest, RequiresTheDelayOnPeerLinksAndAllClientLinks) {
  LinkQueueEstimator estimator;
  estimator.AddClientRoundTrip(600ms);
  estimator.StartPeriod(0ms);
  EXPECT_EQ(estimator.GetDelay(), 0ms);

  estimator.AddClientRoundTrip(410ms);
  estimator.StartPeriod(800ms);
  EXPECT_EQ(estimator.GetDelay(), 410ms);

  estimator.AddClientRoundTrip(30ms);
  EXPECT_EQ(estimator.GetDelay(), 0ms);
  estimator.StartPeriod(800ms);
  EXPECT_EQ(estimator.GetDelay(), 0ms);
}

}  // namespace
}  // namespace localemix
