#include "placement/neighbor_grid.h"

#include <gmock/gmock.h>

#include "workload/distributions.h"

namespace localemix {
namespace {

void VisitDisc(std::vector<ProblemListener>& listeners, float disc_radius,
               const NeighborGrid::Visitor& visitor) {
  Random random(1);
  for (ProblemListener& listener : listeners)
    listener.key = {PlayerId{random()}, {}, DrawOffset(random, disc_radius)};
  NeighborGrid grid;
  grid.IndexListeners(listeners, {}, 40);
  WorkerPool workers;
  size_t visit_count = 0;
  grid.VisitNeighbors(workers, [&](uint32_t index, std::span<const Neighbor> neighbors) {
    ++visit_count;
    visitor(index, neighbors);
  });
  EXPECT_EQ(visit_count, listeners.size());
}

TEST(NeighborGridTest, MatchesExhaustiveSearch) {
  std::vector<ProblemListener> listeners(2500);
  VisitDisc(listeners, 1000, [&](uint32_t index, std::span<const Neighbor> neighbors) {
    std::vector<uint32_t> expected;
    for (uint32_t other = 0; other < listeners.size(); ++other) {
      const float distance =
          GetLength(listeners[other].key.position - listeners[index].key.position);
      if (other != index && distance <= 40) expected.push_back(other);
    }
    std::vector<uint32_t> actual;
    for (const Neighbor& neighbor : neighbors) actual.push_back(neighbor.index);
    EXPECT_THAT(actual, testing::UnorderedElementsAreArray(expected));
  });
}

TEST(NeighborGridTest, RepresentsACrowdByAWeightedSample) {
  std::vector<ProblemListener> listeners(2000);
  VisitDisc(listeners, 10, [&](uint32_t, std::span<const Neighbor> neighbors) {
    float weight_sum = 0;
    for (const Neighbor& neighbor : neighbors) weight_sum += neighbor.weight;
    EXPECT_LE(neighbors.size(), 256);
    EXPECT_NEAR(weight_sum, 2000, 10);
  });
}

}  // namespace
}  // namespace localemix
