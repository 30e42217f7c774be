#include "testbed/packet_limiter.h"

#include <gmock/gmock.h>

#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using testing::ElementsAre;

constexpr EndpointId kMixer{1};
constexpr Duration kLimitTime = 10s;

// The mixer's rate is 100 datagrams a second in the 3 s before kLimitTime, and 1,000 earlier.
class PacketLimiterTest : public testing::Test {
 protected:
  PacketLimiterTest() {
    for (Duration time = 0s; time < kLimitTime; time += time < kLimitTime - 3s ? 1ms : 10ms)
      EXPECT_EQ(limiter_.EnqueueDatagram(kMixer, time), 0ms);
  }

  void ApplyFault(Duration time, FaultAction action, double percent = 0) {
    conditions_.ApplyNodeFault(ToNodeId(kMixer), {.action = action, .percent = percent});
    limiter_.SetLimits(time, conditions_);
  }
  std::vector<Duration> EnqueueBurst(Duration time, size_t count, EndpointId endpoint = kMixer) {
    std::vector<Duration> waits(count);
    for (Duration& wait : waits) wait = limiter_.EnqueueDatagram(endpoint, time);
    return waits;
  }

  std::unique_ptr<const RunPlan> plan_ =
      MakeSmallPlan({{.action = FaultAction::kLimitPackets,
                      .target = {.kind = FaultTargetKind::kNode, .node_id = NodeId{1}}}});
  NetworkConditions conditions_{*plan_};
  PacketLimiter limiter_{*plan_};
};

TEST_F(PacketLimiterTest, ServesAShareOfTheRecentRateAndDropsBeyondTheQueue) {
  ApplyFault(kLimitTime, FaultAction::kLimitPackets, 50);
  EXPECT_THAT(EnqueueBurst(kLimitTime, 5), ElementsAre(0ms, 20ms, 40ms, kNever, kNever));
  EXPECT_THAT(EnqueueBurst(kLimitTime + 15ms, 2), ElementsAre(45ms, kNever));
  EXPECT_THAT(EnqueueBurst(kLimitTime, 2, EndpointId{2}), ElementsAre(0ms, 0ms));
}

TEST_F(PacketLimiterTest, ReplacingLimitKeepsTheBaseRate) {
  ApplyFault(kLimitTime, FaultAction::kLimitPackets, 30);
  ApplyFault(kLimitTime + 5s, FaultAction::kLimitPackets, 200);
  EXPECT_THAT(EnqueueBurst(kLimitTime + 5s, 3), ElementsAre(0ms, 5ms, 10ms));
}

TEST_F(PacketLimiterTest, HealKeepsTheOrderOfQueuedDatagrams) {
  ApplyFault(kLimitTime, FaultAction::kLimitPackets, 50);
  EnqueueBurst(kLimitTime, 2);
  ApplyFault(kLimitTime, FaultAction::kHeal);
  EXPECT_THAT(EnqueueBurst(kLimitTime, 3), ElementsAre(40ms, 40ms, 40ms));
  EXPECT_THAT(EnqueueBurst(kLimitTime + 40ms, 2), ElementsAre(0ms, 0ms));
}

TEST_F(PacketLimiterTest, BothDirectionsShareTheQueue) {
  ApplyFault(kLimitTime, FaultAction::kLimitPackets, 50);
  LinkDatagram sent{kLimitTime, kMixer, EndpointId{2}};
  limiter_.EnqueueSentDatagram(sent);
  ArrivalQueue arrivals(limiter_);
  for (int count = 0; count < 3; ++count) arrivals.Push({kLimitTime, EndpointId{2}, kMixer});
  std::vector<Duration> delays;
  while (arrivals.GetNextTime() != kNever) {
    if (const auto datagram = arrivals.Pop()) delays.push_back(datagram->time - kLimitTime);
  }
  EXPECT_THAT(delays, ElementsAre(20ms, 40ms));

  sent.time += 30ms;
  limiter_.EnqueueSentDatagram(sent);
  EXPECT_EQ(sent.time, kLimitTime + 30ms);
  EXPECT_EQ(sent.queue_delay, 30ms);
}

}  // namespace
}  // namespace localemix
