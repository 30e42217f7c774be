#include "loadtest/bundle_stream.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

TEST(BundleStreamTest, AcceptsAMissingBundleOnce) {
  BundleReceiver receiver;
  EXPECT_TRUE(receiver.AcceptBundle(0));
  EXPECT_TRUE(receiver.AcceptBundle(3));
  EXPECT_THAT(receiver.GetMissingNumbers(), testing::ElementsAre(1, 2));
  EXPECT_TRUE(receiver.AcceptBundle(1));
  EXPECT_FALSE(receiver.AcceptBundle(1));
  EXPECT_EQ(receiver.GetLostCount(), 0);
}

TEST(BundleStreamTest, LosesOnlyBundlesBeyondTheHistory) {
  BundleSender sender;
  BundleReceiver receiver;
  while (sender.GetNextNumber() < kBundleHistorySize + 2) sender.AddBundle({1});
  receiver.AcceptBundle(sender.GetNextNumber());
  EXPECT_EQ(receiver.GetLostCount(), 2);
  EXPECT_TRUE(sender.FindBundle(1).empty());
  EXPECT_FALSE(sender.FindBundle(*receiver.GetMissingNumbers().begin()).empty());
}

}  // namespace
}  // namespace localemix
