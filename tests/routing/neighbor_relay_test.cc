#include <gtest/gtest.h>

#include <set>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

struct BrokenLinks {
  size_t site_count = 0;
  size_t mixers_per_site = 0;
  std::set<std::pair<size_t, size_t>> links;  // Node indexes, the lower first.
  Duration max_repair_time{};
};

class NeighborRelayTest : public testing::TestWithParam<BrokenLinks> {};

TEST_P(NeighborRelayTest, ConnectsAllMixersDespiteBrokenLinks) {
  const BrokenLinks& broken = GetParam();
  RoutingCluster cluster(broken.site_count, broken.mixers_per_site);
  for (size_t index = 0; index < cluster.members.size(); ++index) cluster.StartNode(index);
  cluster.wire.RunFor(3s);
  ASSERT_TRUE(cluster.IsFullyConnected());

  cluster.wire.SetLinkFunction([&](const Address& source, const Address& destination) {
    const size_t first = RoutingCluster::ToIndex(source);
    const size_t second = RoutingCluster::ToIndex(destination);
    LinkConditions link = cluster.GetLink(source, destination);
    if (broken.links.contains(std::minmax(first, second))) link.loss_probability = 1;
    return link;
  });
  cluster.wire.RunFor(broken.max_repair_time);
  for (int step = 0; step < 100; ++step) {
    ASSERT_TRUE(cluster.IsFullyConnected()) << "step " << step;
    cluster.wire.RunFor(100ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Topologies, NeighborRelayTest,
                         testing::Values(BrokenLinks{1, 3, {{0, 1}}, 1s},
                                         BrokenLinks{2, 2, {{0, 2}}, 1s},
                                         BrokenLinks{2, 2, {{0, 3}}, 2s},
                                         BrokenLinks{1, 5, {{0, 1}, {0, 2}}, 5s},
                                         BrokenLinks{3, 2, {{0, 2}, {0, 4}}, 2s},
                                         BrokenLinks{3, 3, {{0, 3}, {0, 6}}, 2s}));

}  // namespace
}  // namespace localemix
