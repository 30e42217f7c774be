#include "server/etcd_recovery.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LogPosition kOld{2, 90};
constexpr LogPosition kBehind{3, 20};
constexpr LogPosition kNewest{3, 21};

// Returns the indices of the members that start, in order, if no quorum appears meanwhile.
std::vector<size_t> GetStartOrder(std::vector<EtcdStatus> members, RecoveryView view = {}) {
  view.members = members;
  std::vector<size_t> order;
  for (size_t step = 0; step < members.size() * members.size(); ++step) {
    const size_t index = step % members.size();
    if (!CanRestart(view, index)) continue;
    members[index].is_running = true;
    order.push_back(index);
  }
  return order;
}

TEST(EtcdRecoveryTest, BootstrapsOnlyIfNoMemberCanHaveData) {
  std::vector<EtcdStatus> members(3);
  EXPECT_TRUE(CanBootstrap({members}, 0));
  EXPECT_FALSE(CanBootstrap({members}, 1));
  members[0].log = {1, 3};
  EXPECT_TRUE(CanBootstrap({members}, 1));
  EXPECT_FALSE(CanBootstrap({.members = members, .lost_count = 2}, 1));
  members[2].log = kOld;
  EXPECT_FALSE(CanBootstrap({members}, 1));
}

TEST(EtcdRecoveryTest, StartsOnlyTheMostUpToDateMajority) {
  const std::vector<EtcdStatus> members = {{kOld}, {kBehind}, {kOld}, {kNewest}, {kBehind}};
  EXPECT_THAT(GetStartOrder(members), ElementsAre(3, 1, 4));
  EXPECT_THAT(GetStartOrder(members, {.is_stalled = true}), ElementsAre(3, 1, 4));
}

TEST(EtcdRecoveryTest, WaitsForARunningMajorityToElectALeader) {
  const EtcdStatus running{.log = kBehind, .is_running = true};
  EXPECT_THAT(GetStartOrder({running, running, {kNewest}}, {.is_stalled = true}), IsEmpty());
}

TEST(EtcdRecoveryTest, NeverStartsAnEmptyOrFailedMember) {
  const EtcdStatus failed{.log = kNewest, .is_rejoining = true, .has_failed = true};
  EXPECT_THAT(GetStartOrder({{}, failed, {kBehind}}, {.is_stalled = true}), ElementsAre(2));
}

TEST(EtcdRecoveryTest, AssumesThatRejoiningMembersDoNotVoteUntilTheOthersStall) {
  const EtcdStatus rejoining{.log = kOld, .is_rejoining = true};
  const std::vector<EtcdStatus> members = {{kNewest}, {kBehind}, {kOld}, rejoining, rejoining};
  EXPECT_THAT(GetStartOrder(members), ElementsAre(0, 1));
  EXPECT_THAT(GetStartOrder(members, {.is_stalled = true}), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace localemix
