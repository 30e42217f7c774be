#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The parameter shifts the step against the probes, in milliseconds.
class RoundTripStepTest : public ConversationTest, public testing::WithParamInterface<int> {
 protected:
  // The round trips of `address` rise beyond kMaxLeaseDuration.
  void ExpectGapAfterStep(const Address& address, Duration max_gap) {
    speaker_.is_talking = true;
    RunFor(GetParam() * 1ms);
    link_override_ = [address](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (source == address || destination == address) link.delay += 425ms;
    };
    EXPECT_FALSE(network_.RunUntil(
        [&] { return network_.GetElapsedTime() > listener_.GetLastEmissionTime() + max_gap; }, 6s));
  }
};

TEST_P(RoundTripStepTest, SlowerAccessLinkExtendsTheLease) {
  ExpectGapAfterStep(listener_.GetAddress(), 1500ms);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 0U);
}

TEST_P(RoundTripStepTest, SlowerHolderGetsNoExtendedLease) {
  ExpectGapAfterStep(GetAddress(listener_.GetMixerId()), 600ms);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, 1U);
}

INSTANTIATE_TEST_SUITE_P(Phases, RoundTripStepTest, testing::Values(500, 1166, 2498));

}  // namespace
}  // namespace localemix
