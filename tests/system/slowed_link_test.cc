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

class SlowedAccessTest : public ConversationTest {
 protected:
  void SetAccessLink(Duration added_delay, double loss_probability) {
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) {
      if (source != listener_.GetAddress() && destination != listener_.GetAddress()) return;
      link.delay += added_delay;
      link.loss_probability = loss_probability;
    };
  }
};

TEST_F(SlowedAccessTest, ClientAcceptsHandoversOnASlowerLinkWithLoss) {
  SetAccessLink(60ms, 0.02);
  RunFor(14s);
  KillSite(2);
  RunFor(5s);
  for (const NodeId id : GetSiteMixers(2)) StartMixer(id);
  RunFor(15s);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 2);
}

TEST_F(SlowedAccessTest, RoundTripOfADeadMixerDoesNotLimitTheLease) {
  KillSite(1);
  WaitUntilSettled();
  SetAccessLink(420ms, 0);
  RunFor(10s);
  TalkFor(speaker_, 4s);
  RunFor(1s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

}  // namespace
}  // namespace localemix
