#include "bots/bot_group.h"

#include <gmock/gmock.h>

#include <set>

#include "testbed/cluster_keys.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

constexpr Duration kStep = LatencyMatrix::kIntraCityDelay;

// Drives one bot whose mixers return its own datagrams, so that it keeps probing them.
class EchoRun final : private LinkSink {
 public:
  EchoRun(TransitBounds transit, Duration downlink_transit) {
    const Fault fault{.time = 3s, .action = FaultAction::kDelay, .duration = 70ms};
    RunConfig config = MakeSmallConfig({fault});
    config.trace.faults[0].target = {.kind = FaultTargetKind::kNode, .node_id = NodeId{1}};
    config.trace.players[0].access_delay = 200ms;
    config.trace.players[0].jitter = 2ms;
    const auto plan = RunPlan::Create(std::move(config)).value();
    NetworkConditions conditions(*plan);
    conditions.ApplyNodeFault(NodeId{1}, fault);

    BotGroup group(*plan, 0, {DeriveClusterKeys({}).token_keys, UnixTime{500'000h}}, *this, transit,
                   [&](Duration lateness) { max_lateness = std::max(max_lateness, lateness); });
    for (time_ = -plan->GetConfig().settle_time; time_ <= 10s; time_ += kStep) {
      while (uplinks_.GetNextTime() + downlink_transit < time_) {
        const LinkDatagram uplink = uplinks_.Pop();
        group.ReceiveDatagram({uplink.time, uplink.destination, uplink.source, uplink.data});
      }
      group.AdvanceTo(time_);
      if (time_ == fault.time) group.SetNetworkConditions(conditions);
    }
  }

  std::set<std::tuple<Duration, EndpointId, Bytes>> arrivals;
  Duration min_lead = kNever;  // From the group's output of an uplink until its arrival.
  Duration max_lateness = -kNever;

 private:
  void ForwardDatagram(const LinkDatagram& datagram) override {
    arrivals.emplace(datagram.time, datagram.destination,
                     Bytes(datagram.data.begin(), datagram.data.end()));
    min_lead = std::min(min_lead, datagram.time - time_);
    uplinks_.Push(datagram);
  }

  Duration time_{};
  DelayQueue uplinks_;
};

TEST(BotGroupTest, BatchedVisitsChangeNoDatagram) {
  const EchoRun unbatched({.downlink = kNever, .uplink = kNever}, 0ms);
  const EchoRun batched({}, 0ms);
  EXPECT_GT(batched.arrivals.size(), 50U);
  EXPECT_TRUE(batched.arrivals == unbatched.arrivals);
  EXPECT_EQ(batched.max_lateness, 0ms);
  EXPECT_GE(unbatched.min_lead, 200ms);
  EXPECT_THAT(batched.min_lead, testing::AllOf(testing::Ge(0ms), testing::Lt(5ms)));
}

TEST(BotGroupTest, ReportsDownlinksThatExceedTheTransitBound) {
  EXPECT_GT(EchoRun({}, 300ms).max_lateness, 50ms);
}

}  // namespace
}  // namespace localemix
