#include <gmock/gmock.h>

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class StandbyCapacityTest : public ClusterTest {
 protected:
  StandbyCapacityTest() : ClusterTest(Policy::kNearest, 20) {}
};

// The group exceeds an even share of the owner's free capacity, but not of its site's.
TEST_F(StandbyCapacityTest, NeighborsShareOneStandbyWhileItHasRoom) {
  for (int count = 0; count < 10; ++count) AddPlayer({});
  RunFor(15s);
  std::vector<uint64_t> standby_counts;
  for (const NodeId id : GetSiteMixers(1))
    standby_counts.push_back(GetMixer(id).GetStatus().standby_count);
  EXPECT_THAT(standby_counts, testing::UnorderedElementsAre(0, 10));
}

}  // namespace
}  // namespace localemix
