#include "lease/lease_timing.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr Duration kMaxGap = 2s;

// The speaker is in site 2, which survives. Every other player has round trips of 120, 160 and
// 200 ms to sites 0, 1 and 2. The parameters are two delays in ms, so no test depends on one
// timing.
class RepeatedFailureTest : public ClusterTest,
                            public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  RepeatedFailureTest() {
    link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
      const Address& player = IsPlayerAddress(source) ? source : destination;
      if (IsPlayerAddress(player) && player != speaker_.GetAddress()) link.delay += 55ms;
    };
    RunFor(2s);
    speaker_.is_talking = true;
  }

  // Kills sites 0 and 1, and returns the longest time for which `listener` hears nothing.
  Duration MeasureLongestGap(TestPlayer& listener) {
    Duration previous_time = network_.GetElapsedTime();
    listener.heard.clear();
    RunFor(std::get<0>(GetParam()) * 1ms);
    KillSite(0);
    RunFor(std::get<1>(GetParam()) * 1ms);
    KillSite(1);
    RunFor(kMaxGap + 500ms);
    Duration longest{};
    for (const HeardFrame& frame : listener.heard[speaker_.GetId()])
      longest = std::max(longest, frame.play_time - std::exchange(previous_time, frame.play_time));
    return std::max(longest, network_.GetElapsedTime() - previous_time);
  }

  TestPlayer& speaker_ = AddPlayer({.site = 2});
};

TEST_P(RepeatedFailureTest, JoinSurvivesTheLossOfBothCandidates) {
  EXPECT_LT(ToMilliseconds(MeasureLongestGap(AddPlayer({}))), ToMilliseconds(kMaxGap));
}

TEST_P(RepeatedFailureTest, ListenerSurvivesTheLossOfItsHolderAndStandby) {
  TestPlayer& listener = AddPlayer({});
  WaitUntilSettled();
  EXPECT_LT(ToMilliseconds(MeasureLongestGap(listener)), 1500);
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, RepeatedFailureTest,
                         testing::Combine(testing::Range(100, 1300, 150),
                                          testing::Values(0, 200, 400)));

TEST_F(ConversationTest, ClientOfUnstableMixersLimitsItsPolling) {
  size_t packet_count = 0;
  datagram_observer_ = [&](const Address& source, const Address&, ByteView) {
    packet_count += source == listener_.GetAddress() ? 1 : 0;
  };
  // Only the packets of the current holder are lost, so every holder fails at once.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (destination == listener_.GetAddress() && source == GetAddress(listener_.GetMixerId()))
      link.loss_probability = 1;
  };
  RunFor(13500ms);
  packet_count = 0;
  RunFor(2500ms);
  // The regular packets of the holder and of its successor, and no further polls.
  EXPECT_LE(packet_count, 2 * size_t{2500ms / kKeepaliveInterval});
}

}  // namespace
}  // namespace localemix
