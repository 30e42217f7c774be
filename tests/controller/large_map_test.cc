#include <gmock/gmock.h>

#include "controller/command_planner.h"
#include "tests/support/control_plane.h"

namespace localemix {
namespace {

class LargeMapTest : public testing::Test, public ControlPlane {
 protected:
  LargeMapTest() : ControlPlane({.site_count = 1, .controller_count = 1}) {}
  void SetUp() override { ASSERT_TRUE(WaitForConvergence()); }

  void CommitChange(MapChange change) {
    const MapDelta delta = GetLeader().GetMap().MakeDelta(std::move(change));
    database.records[delta.epoch] = EncodeDelta(delta);
    database.epoch = delta.epoch;
    ASSERT_TRUE(
        network.RunUntil([&] { return GetLeader().GetMap().GetEpoch() == delta.epoch; }, 1s));
  }
};

TEST_F(LargeMapTest, ASnapshotAboveTheLimitOfOneMessageReachesAMixer) {
  KillNode(NodeId{1});
  // One large record takes far less time to build than millions of receipts.
  CommitChange({.sites = {.upserted = {{SiteId{1}, std::string(kMaxReliableMessageSize, 'x')}}}});
  StartNode(NodeId{1});
  EXPECT_TRUE(WaitForConvergence(20s));
  EXPECT_LT(GetLeader().GetStatus().peers.sent_bytes, kMaxReliableMessageSize * 3 / 2);
}

TEST_F(LargeMapTest, OneBatchDoesNotExceedALimit) {
  KillNode(NodeId{1});
  MapChange change;
  for (uint64_t id = 1; id < kMaxKickCount; ++id) {
    change.kicks.upserted.push_back({.id = PlayerId{100 + id}});
  }
  for (uint64_t id = 1; id < kMaxSanctionCount; ++id) {
    change.sanctions.upserted.push_back({PlayerId{100 + id}, {.is_muted = true}});
  }
  CommitChange(std::move(change));

  for (UpdateSanction update :
       {UpdateSanction{.is_banned = true}, UpdateSanction{.kicked_at = UnixTime{1s}}}) {
    int accepted_count = 0;
    for (uint64_t id = 1; id <= 3; ++id) {
      update.player_id = PlayerId{id};
      GetLeader().SubmitCommand(
          update, [&](const CommandResult& result) { accepted_count += result.has_value(); });
    }
    network.RunFor(1s);
    EXPECT_EQ(accepted_count, 1);
  }
}

}  // namespace
}  // namespace localemix
