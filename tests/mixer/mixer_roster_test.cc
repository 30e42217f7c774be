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
    return roster.UpdateMixers(cluster.GetTime(0), cluster.members, cluster.GetNetwork(0),
                               capacities);
  };
  EXPECT_THAT(update_roster(), ElementsAre(RoutingCluster::ToNodeId(1)));

  cluster.SetSiteLoss(1, 1);
  EXPECT_THAT(update_roster(), IsEmpty());
  cluster.SetSiteLoss(1, 0);
  EXPECT_THAT(update_roster(), IsEmpty());

  cluster.StartNode(1);
  EXPECT_THAT(update_roster(), ElementsAre(RoutingCluster::ToNodeId(1)));
}

TEST(MixerRosterTest, RemembersTheOutageOfASiteThatResumesWithoutARestart) {
  constexpr SiteId kSite{1};
  RoutingCluster cluster(2, 1);
  cluster.StartAllNodes();
  MixerRoster roster;
  const auto find_outage_after = [&](Duration duration) {
    cluster.wire.RunFor(duration);
    roster.UpdateMixers(cluster.GetTime(0), cluster.members, cluster.GetNetwork(0), {});
    return roster.FindRecentOutage(cluster.GetTime(0), kSite);
  };
  EXPECT_FALSE(find_outage_after(1s));
  cluster.SetSiteLoss(1, 1);
  EXPECT_FALSE(find_outage_after(1s));
  const TimePoint outage_start = cluster.GetTime(0);
  cluster.SetSiteLoss(1, 0);
  EXPECT_EQ(find_outage_after(1s), outage_start);
  EXPECT_FALSE(find_outage_after(10s));

  cluster.StopNode(1);
  EXPECT_FALSE(find_outage_after(1s));
  cluster.StartNode(1);
  EXPECT_FALSE(find_outage_after(1s));
  EXPECT_FALSE(find_outage_after(1s));
  EXPECT_EQ(roster.GetMixers(kSite).size(), 1);
}

}  // namespace
}  // namespace localemix
