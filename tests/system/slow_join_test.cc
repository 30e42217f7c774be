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

// A player joins at a round trip of 340 ms, and has just granted the first lease.
class DistantJoinFaultTest : public ConversationTest {
 protected:
  DistantJoinFaultTest() {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == player_.GetAddress() || destination == player_.GetAddress())
        link.delay += 165ms;
    };
    EXPECT_TRUE(network_.RunUntil([&] { return player_.GetMixerId() != kNoNode; }, 1s));
  }

  TestPlayer& player_ = AddPlayer({.site = 1});
};

TEST_F(DistantJoinFaultTest, SecondHolderEmitsWithoutALapse) {
  KillSite(GetSite(player_.GetMixerId()));
  ASSERT_TRUE(network_.RunUntil([&] { return player_.GetLastEmissionTime() > 0s; }, 1s));
  EXPECT_FALSE(network_.RunUntil(
      [&] { return network_.GetElapsedTime() > player_.GetLastEmissionTime() + 100ms; }, 600ms));
}

TEST_F(DistantJoinFaultTest, BackloggedHolderIsReplaced) {
  const NodeId holder_id = player_.GetMixerId();
  network_.SetReadDelay(GetAddress(holder_id), 60ms);
  EXPECT_TRUE(network_.RunUntil([&] { return player_.GetMixerId() != holder_id; }, 700ms));
}

}  // namespace
}  // namespace localemix
