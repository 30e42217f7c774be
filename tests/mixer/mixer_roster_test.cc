#include "mixer/mixer_roster.h"

#include <gmock/gmock.h>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(MixerRosterTest, ReportsEachSessionOnce) {
  RoutingCluster cluster(2, 1);
  cluster.StartAllNodes();
  MixerRoster roster;
  const PeerCapacityTable capacities;
  const auto update_roster = [&] {
    cluster.wire.RunFor(1s);
    return roster.UpdateMixers(cluster.members, cluster.GetNetwork(0), capacities);
  };
  EXPECT_THAT(update_roster(), ElementsAre(RoutingCluster::ToNodeId(1)));

  cluster.SetSiteLoss(1, 1);
  EXPECT_THAT(update_roster(), IsEmpty());
  cluster.SetSiteLoss(1, 0);
  EXPECT_THAT(update_roster(), IsEmpty());

  cluster.StartNode(1);
  EXPECT_THAT(update_roster(), ElementsAre(RoutingCluster::ToNodeId(1)));
}

}  // namespace
}  // namespace localemix
