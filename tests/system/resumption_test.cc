#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

using ResumptionTest = ConversationTest;

TEST_F(ResumptionTest, FailoverOfDistantListenerPlaysTheBufferedFrames) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source == listener_.GetAddress() || destination == listener_.GetAddress())
      link.delay += 250ms;
  };
  WaitUntilSettled();
  speaker_.is_talking = true;
  RunFor(1s);
  KillSite(GetSite(listener_.GetMixerId()));
  const Duration last_time = listener_.GetLastEmissionTime();
  ASSERT_TRUE(network_.RunUntil([&] { return listener_.GetLastEmissionTime() > last_time; }, 2s));
  const Duration emission_gap = listener_.GetLastEmissionTime() - last_time;
  TalkFor(speaker_, 4s);
  RunFor(1s);
  EXPECT_LE(listener_.CountMissedFrames(speaker_), (emission_gap - 300ms) / kFrameDuration);
}

TEST_F(ResumptionTest, SlowedHolderIsLeftByHandoverIfNoStandbyWasAvailableAtFirst) {
  const NodeId holder_id = listener_.GetMixerId();
  bool are_other_mixers_slow = true;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    const auto is_endpoint = [&](const Address& address) {
      return source == address || destination == address;
    };
    const bool is_slow =
        are_other_mixers_slow || std::ranges::any_of(GetSiteMixers(2), is_endpoint, GetAddress);
    if (is_endpoint(listener_.GetAddress()) && is_slow) link.delay += 220ms;
  };
  RunFor(3s);
  ASSERT_EQ(listener_.GetMixerId(), holder_id);
  const auto failover_count = listener_.GetClient().GetStatus().failovers;
  are_other_mixers_slow = false;
  TalkFor(speaker_, 4s);
  WaitUntilSettled();
  EXPECT_LE(listener_.CountMissedFrames(speaker_), 100ms / kFrameDuration);
  EXPECT_EQ(listener_.GetClient().GetStatus().failovers, failover_count);
  EXPECT_EQ(GetSite(listener_.GetMixerId()), 1);
}

class FiveSiteTest : public ClusterTest {
 protected:
  FiveSiteTest() : ClusterTest(Policy::kNearest, 100, Codec::kTagged, 5) {}
};

TEST_F(FiveSiteTest, EvacuationBetweenTheLastTwoSitesLosesNoFrame) {
  TestPlayer& speaker = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener = AddPlayer({.site = 1});
  // Site 0 detects the loss of sites 3 and 4 later than site 1 does.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.delay *= 3;
  };
  WaitUntilSettled();
  KillSite(2);
  RunFor(2s);
  speaker.is_talking = true;
  RunFor(1s);
  const auto handover_count = listener.GetClient().GetStatus().handovers;
  KillSite(3);
  KillSite(4);
  TalkFor(speaker, 2s);
  ASSERT_GT(listener.GetClient().GetStatus().handovers, handover_count);
  EXPECT_EQ(listener.CountMissedFrames(speaker), 0U);
}

}  // namespace
}  // namespace localemix
