#include "testbed/network_conditions.h"

#include <gtest/gtest.h>

#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

class NetworkConditionsTest : public testing::Test {
 protected:
  Link GetServerLink(uint32_t source, uint32_t destination) const {
    return conditions_.GetServerLink(NodeId{source}, NodeId{destination});
  }
  Link GetLinkFromCityD(uint32_t mixer) const {
    return conditions_.GetClientLink(3, {.delay = 2ms}, NodeId{mixer});
  }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan();
  NetworkConditions conditions_{*plan_};
};

TEST_F(NetworkConditionsTest, DelayAppliesToEveryLinkOfANodeUntilHealed) {
  conditions_.ApplyNodeFault(NodeId{1}, {.action = FaultAction::kDelay, .duration = 5ms});
  EXPECT_EQ(GetServerLink(1, 3).delay, 35ms);
  EXPECT_EQ(GetServerLink(3, 1).delay, 35ms);
  EXPECT_EQ(GetServerLink(2, 3).delay, 30ms);
  EXPECT_EQ(GetLinkFromCityD(1).delay, 14ms);
  conditions_.ApplyNodeFault(NodeId{1}, {.action = FaultAction::kHeal});
  EXPECT_EQ(GetServerLink(1, 2).delay, 500us);
  EXPECT_EQ(GetLinkFromCityD(1).delay, 9ms);
}

TEST_F(NetworkConditionsTest, ClientsStillReachAnIsolatedMixer) {
  conditions_.ApplyNodeFault(NodeId{1}, {.action = FaultAction::kIsolate});
  EXPECT_EQ(GetServerLink(1, 3).loss_percent, 100);
  EXPECT_EQ(GetServerLink(3, 1).loss_percent, 100);
  EXPECT_EQ(GetLinkFromCityD(1).loss_percent, 0);
}

TEST_F(NetworkConditionsTest, DropSentIsOneWay) {
  conditions_.ApplyNodeFault(NodeId{1}, {.action = FaultAction::kDropSent});
  EXPECT_EQ(GetServerLink(1, 3).loss_percent, 100);
  EXPECT_EQ(GetServerLink(3, 1).loss_percent, 0);
}

TEST_F(NetworkConditionsTest, LinkFaultCoversClientsInItsCities) {
  conditions_.ApplyLinkFault({0s, FaultAction::kIsolate, {FaultTargetKind::kLink, "D", "A"}});
  EXPECT_EQ(GetLinkFromCityD(1).loss_percent, 100);
  EXPECT_EQ(GetLinkFromCityD(3).loss_percent, 0);
}

TEST(LinkTest, DrawsLossDuplicatesAndJitterAtTheirRates) {
  const Link link{.delay = 10ms, .jitter = 4ms, .loss_percent = 20, .duplicate_percent = 50};
  Random random(1);
  std::array<int, 3> counts_by_copies{};
  Duration max_delay{};
  for (int index = 0; index < 10000; ++index) {
    const auto delays = link.DrawDelays(random);
    ++counts_by_copies[delays.size()];
    for (const Duration delay : delays) {
      ASSERT_GE(delay, 10ms);
      max_delay = std::max(max_delay, delay);
    }
  }
  EXPECT_NEAR(counts_by_copies[0], 2000, 200);
  EXPECT_NEAR(counts_by_copies[2], 4000, 200);
  EXPECT_NEAR(ToMilliseconds(max_delay), 13.99, 0.01);
}

}  // namespace
}  // namespace localemix
