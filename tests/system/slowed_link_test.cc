#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The parameter shifts the fault against the keepalives, in milliseconds.
class SlowedLinkTest : public ConversationTest, public testing::WithParamInterface<int> {};

TEST_P(SlowedLinkTest, QuietClientResumesWithinTwoRoundTripsWhenAllLinksSlow) {
  RunFor(GetParam() * 1ms);
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == listener_.GetAddress() || destination == listener_.GetAddress())
      link.delay += 220ms;
  };
  EXPECT_FALSE(network_.RunUntil(
      [&] { return network_.GetElapsedTime() > listener_.GetLastEmissionTime() + 900ms; }, 3s));
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

INSTANTIATE_TEST_SUITE_P(Phases, SlowedLinkTest, testing::Range(352, 649, 11));

}  // namespace
}  // namespace localemix
