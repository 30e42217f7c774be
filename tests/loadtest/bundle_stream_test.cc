#include "loadtest/bundle_stream.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

TEST(BundleStreamTest, AcceptsAMissingBundleOnce) {
  BundleReceiver receiver;
  EXPECT_TRUE(receiver.AcceptBundle(0));
  EXPECT_TRUE(receiver.AcceptBundle(3));
  EXPECT_EQ(receiver.TakeRequest(0s), 1);
  EXPECT_EQ(receiver.TakeRequest(0s), 2);
  EXPECT_EQ(receiver.TakeRequest(0s), std::nullopt);
  EXPECT_TRUE(receiver.AcceptBundle(1));
  EXPECT_FALSE(receiver.AcceptBundle(1));
  EXPECT_EQ(receiver.GetLostCount(), 0);
}

TEST(BundleStreamTest, RequestsAMissingBundleAtDoublingIntervals) {
  BundleReceiver receiver;
  receiver.AcceptBundle(1);
  std::vector<Duration> times;
  for (Duration time = 0s; time < 100ms; time += 1ms) {
    if (receiver.TakeRequest(time)) times.push_back(time);
  }
  EXPECT_THAT(times, testing::ElementsAre(0ms, 5ms, 15ms, 35ms, 75ms));
}

TEST(BundleStreamTest, LosesOnlyBundlesBeyondTheHistory) {
  BundleSender sender;
  BundleReceiver receiver;
  while (sender.GetNextNumber() < kBundleHistorySize + 2) sender.AddBundle({1});
  receiver.AcceptBundle(sender.GetNextNumber());
  EXPECT_EQ(receiver.GetLostCount(), 2);
  EXPECT_TRUE(sender.FindBundle(1).empty());
  EXPECT_FALSE(sender.FindBundle(receiver.TakeRequest(0s).value()).empty());
}

}  // namespace
}  // namespace localemix
