#include "peer/link_health.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// From a peer with the same clock, which received a packet 50 ms after it was sent.
PathState MakeState(TimePoint send_time) {
  return {{send_time, send_time - 50ms, 0us}, 40, 40, true};
}

TEST(LinkHealthTest, FirstPacketFromAResumedRelayDoesNotMakeASilentPeerReachable) {
  constexpr NodeId kRelay{3};
  const TimePoint start{100s};
  ProbeBudget budget;
  LinkHealth health(PeerStatus::kConnecting);
  health.ReceiveState(start + 50ms, kNoNode, MakeState(start));
  ASSERT_EQ(health.GetStatus(), PeerStatus::kReachable);
  health.UpdateStatus(start + 3s, budget);

  health.ReceiveState(start + 3s, kRelay, MakeState(start + 10ms));
  EXPECT_NE(health.GetStatus(), PeerStatus::kReachable);
  health.ReceiveState(start + 3200ms, kRelay, MakeState(start + 3s));
  EXPECT_EQ(health.GetStatus(), PeerStatus::kReachable);
}

TEST(LinkHealthTest, LocalStallCountsTowardTheSessionTimeoutUnlessThePeerAnswersAfterIt) {
  for (const bool answers : {false, true}) {
    const TimePoint start{100s};
    ProbeBudget budget;
    LinkHealth health(PeerStatus::kConnecting);
    health.ReceiveState(start + 50ms, kNoNode, MakeState(start));
    health.DiscountStall(start + 3s, 2900ms);
    if (answers) health.ReceiveState(start + 3100ms, kNoNode, MakeState(start + 3050ms));
    health.UpdateStatus(start + 4s, budget);
    EXPECT_FALSE(health.HasExpired(start + 6s));
    EXPECT_EQ(health.HasExpired(start + 6100ms), !answers);
    EXPECT_TRUE(health.HasExpired(start + 9s));
  }
}

}  // namespace
}  // namespace localemix
