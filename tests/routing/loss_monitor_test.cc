#include <gtest/gtest.h>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

// Site 0 exchanges so many packets with the others that no link times out.
bool IsIsolatedUnder(const LinkConditions& conditions) {
  RoutingCluster cluster(3, 1);
  cluster.StartAllNodes();
  for (const size_t site : {1, 2}) cluster.SetSiteLinks(0, site, conditions);
  for (Duration time{}; time < 1s; time += 1ms) {
    for (const size_t peer : {1, 2}) {
      cluster.GetNetwork(peer).SendMessage(RoutingCluster::ToNodeId(0), PeerChannel::kLease, {});
      cluster.GetNetwork(0).SendMessage(RoutingCluster::ToNodeId(peer), PeerChannel::kLease, {});
    }
    cluster.wire.RunFor(1ms);
  }
  return cluster.GetNetwork(0).IsIsolated();
}

TEST(LossMonitorTest, IsolatesAMixerOnlyIfItLosesMostPackets) {
  EXPECT_TRUE(IsIsolatedUnder({.delay = 50ms, .loss_probability = 0.7}));
  EXPECT_FALSE(IsIsolatedUnder({.delay = 50ms, .loss_probability = 0.3}));
  EXPECT_FALSE(IsIsolatedUnder({.delay = 50ms, .jitter = 40ms}));
}

}  // namespace
}  // namespace localemix
