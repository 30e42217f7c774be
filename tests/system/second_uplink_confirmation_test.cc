#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class SecondUplinkConfirmationTest : public ClusterTest {
 protected:
  SecondUplinkConfirmationTest() : ClusterTest(Policy::kNearestRouted) {}
};

// The copies and confirmations of the speaker's lease holder arrive after the frames are due.
TEST_F(SecondUplinkConfirmationTest, ConfirmsTheFramesThatWaitAfterASpurt) {
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 2});
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) && link.delay > 10ms)
      link.delay += 300ms;
  };
  WaitUntilSettled();
  WaitUntilSettled();
  for (int index = 0; index < 5; ++index) {
    speaker.SendBlock(24);
    RunFor(2107ms);
  }
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

}  // namespace
}  // namespace localemix
