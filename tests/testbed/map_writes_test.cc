#include "testbed/map_writes.h"

#include <gtest/gtest.h>

#include <set>

namespace localemix {
namespace {

TEST(MapWriteLogTest, RemovesOnlyMembersWhoseAdditionIsAcknowledged) {
  MapWriteLog log("London");
  std::set<NodeId> acknowledged_ids;
  int removal_count = 0;
  for (int index = 0; index < 80; ++index) {
    const MapWriteLog::PendingWrite write = log.StartWrite(0s);
    if (const auto* removal = std::get_if<RemoveMember>(&write.command)) {
      EXPECT_TRUE(acknowledged_ids.contains(removal->id));
      ++removal_count;
    }
    const auto* addition = std::get_if<PutMember>(&write.command);
    if (addition == nullptr || ToInteger(addition->member.id) % 2 != 0) continue;
    log.AcknowledgeWrite(write.index, 0s, NodeId{1}, {});
    acknowledged_ids.insert(addition->member.id);
  }
  EXPECT_EQ(removal_count, 5);
}

}  // namespace
}  // namespace localemix
