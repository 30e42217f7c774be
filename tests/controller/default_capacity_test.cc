#include "controller/default_capacity.h"

#include <gtest/gtest.h>

#include "placement/load_model.h"
#include "tests/support/control_plane.h"

namespace localemix {
namespace {

class DefaultCapacityTest : public testing::Test, public ControlPlane {
 protected:
  // Returns the capacity that the leader settles on.
  uint32_t StoreCapacity(uint32_t capacity, CapacitySource source, uint32_t thread_count) {
    EXPECT_TRUE(WaitForConvergence());
    mixers[NodeId{1}]->report.thread_count = thread_count;
    network.RunFor(1s);
    Member member = initial_map.members[0];
    member.capacity = capacity;
    member.capacity_source = source;
    EXPECT_TRUE(RunCommand(PutMember{member}));
    network.RunFor(3s);
    return mixers[NodeId{1}]->follower.GetMap().FindMember(member.id)->capacity;
  }
};

TEST_F(DefaultCapacityTest, ADefaultFollowsTheReleaseAndTheMixersThreads) {
  EXPECT_EQ(StoreCapacity(7, CapacitySource::kDefault, 4), GetDefaultCapacity(4));
  EXPECT_EQ(StoreCapacity(7, CapacitySource::kDefault, 8), GetDefaultCapacity(8));
}

TEST_F(DefaultCapacityTest, TheDefaultOfEachEarlierReleaseIsReplaced) {
  for (const uint32_t capacity : {3048, 12000, 2158}) {
    EXPECT_EQ(StoreCapacity(capacity, CapacitySource::kUnknown, 16), GetDefaultCapacity(16));
  }
}

TEST_F(DefaultCapacityTest, AnOperatorsNumberStays) {
  EXPECT_EQ(StoreCapacity(12000, CapacitySource::kOperator, 16), 12000);
  EXPECT_EQ(StoreCapacity(2000, CapacitySource::kUnknown, 16), 2000);
  EXPECT_EQ(StoreCapacity(12000, CapacitySource::kUnknown, 8), 12000);
}

}  // namespace
}  // namespace localemix
