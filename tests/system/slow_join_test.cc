#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The parameter is the time from the client's start until the delay begins, in milliseconds.
class SlowJoinTest : public ConversationTest, public testing::WithParamInterface<int> {};

TEST_P(SlowJoinTest, JoinLeavesAHolderThatBecomesSlowBeforeItsFirstEmission) {
  TestPlayer& player = AddPlayer({.site = 2});
  const Duration fault_time = network_.GetElapsedTime() + GetParam() * 1ms;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (source != player.GetAddress() && destination != player.GetAddress()) return;
    link.delay += 70ms;
    for (const NodeId id : GetSiteMixers(2)) {
      const bool is_slow = source == GetAddress(id) || destination == GetAddress(id);
      if (is_slow && network_.GetElapsedTime() >= fault_time) link.delay += 180ms;
    }
  };
  EXPECT_TRUE(network_.RunUntil(
      [&] { return player.GetClient().GetStatus().state == ConnectionState::kConnected; }, 2s));
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, SlowJoinTest, testing::Values(650, 715, 780));

}  // namespace
}  // namespace localemix
