#include "server/etcd/etcd_recovery.h"

#include <gmock/gmock.h>

#include "server/etcd/etcd_disk.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr LogSummary kOld{{2, 90}, 2};
constexpr LogSummary kBehind{{3, 20}, 3};
constexpr LogSummary kNewest{{3, 21}, 3};
constexpr LogSummary kEmpty;

class EtcdRecoveryTest : public testing::Test {
 protected:
  // Makes every member a stopped one, whose ID is its index + 1.
  void SetLogs(const std::vector<LogSummary>& logs) {
    statuses.clear();
    for (const LogSummary& log : logs) {
      statuses.emplace_back(EtcdStatus{.member_id = statuses.size() + 1, .log = log});
    }
  }

  std::string GetWaitReason() const {
    const Result<size_t> founder = SelectBootstrapMember(settings, statuses);
    return founder ? "" : founder.error();
  }

  EtcdSettings settings{.name = "a", .members = {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}}};
  EtcdStatuses statuses;
};

TEST_F(EtcdRecoveryTest, FirstMemberFoundsAnEmptyCluster) {
  SetLogs({kEmpty, kEmpty, kEmpty, kEmpty, kEmpty});
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
  statuses[4] = MakeError("cannot connect");
  settings.lost_members = {"e"};
  EXPECT_THAT(GetWaitReason(), HasSubstr("only 0 of 5 members have data"));
}

TEST_F(EtcdRecoveryTest, MostUpToDateMemberFoundsOnceAllHaveStopped) {
  SetLogs({kOld, kBehind, kEmpty, kNewest, kEmpty});
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 3U);
  statuses[1]->state = EtcdState::kRejoining;
  EXPECT_THAT(GetWaitReason(), HasSubstr("b has not stopped"));
}

TEST_F(EtcdRecoveryTest, WaitsForAMemberUnlessItIsLost) {
  SetLogs({kNewest, kOld, kBehind, kOld, kOld});
  statuses[0] = MakeError("cannot connect");
  EXPECT_THAT(GetWaitReason(), HasSubstr("--lost-members a"));
  settings.lost_members = {"a"};
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 2U);
}

TEST_F(EtcdRecoveryTest, NeedsAMajorityOfTheDisksByDefault) {
  SetLogs({kEmpty, kEmpty, kEmpty, kBehind, kNewest});
  EXPECT_THAT(GetWaitReason(), HasSubstr("restart e with --min-recovery-disks 2"));
  settings.min_recovery_disks = 2;
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 4U);
}

TEST_F(EtcdRecoveryTest, MemberIsLostOnlyIfAllOthersDeclareIt) {
  SetLogs({kNewest, kOld, kBehind, kOld, kOld});
  statuses[0] = statuses[4] = MakeError("cannot connect");
  settings.lost_members = {"a", "e"};
  statuses[1]->lost_members = statuses[2]->lost_members = settings.lost_members;
  statuses[3]->lost_members = {"e"};
  EXPECT_THAT(GetWaitReason(), testing::AllOf(HasSubstr("a may have newer data"),
                                              testing::EndsWith("--lost-members a,e")));
  statuses[3]->lost_members = settings.lost_members;
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 2U);
}

TEST_F(EtcdRecoveryTest, UnusedEmptyImageDoesNotEndTheFirstStart) {
  SetLogs({{{}, kTermsPerCluster + 1}, kEmpty, kEmpty, kEmpty, kEmpty});
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
}

TEST_F(EtcdRecoveryTest, NamesTheFlagThatStartsEmptyDisksWithoutALostMember) {
  SetLogs({kEmpty, kEmpty, kEmpty, kEmpty, kEmpty});
  statuses[0] = MakeError("cannot connect");
  settings.lost_members = {"a"};
  EXPECT_THAT(GetWaitReason(), testing::EndsWith("restart b with --min-recovery-disks 1"));
  settings.min_recovery_disks = 1;
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 1U);
}

TEST_F(EtcdRecoveryTest, CorruptDiskIsNeverTakenForAnEmptyOne) {
  SetLogs({kEmpty, kEmpty, kEmpty, kEmpty, kEmpty});
  statuses[2]->corrupt_position = kUnknownPosition;
  settings.min_recovery_disks = 1;
  EXPECT_THAT(GetWaitReason(), HasSubstr("corrupt or missing"));
}

TEST_F(EtcdRecoveryTest, CorruptDiskCountsOnlyIfTheFounderHasItsLog) {
  SetLogs({kOld, kBehind, kBehind, kEmpty, kEmpty});
  statuses[0]->corrupt_position = kBehind.position;
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 1U);
  statuses[0]->corrupt_position = kNewest.position;
  EXPECT_THAT(GetWaitReason(), testing::EndsWith("restart b with --min-recovery-disks 2"));
}

TEST_F(EtcdRecoveryTest, UnrelatedHistoryNeitherFoundsNorCounts) {
  const EtcdHistory unrelated_histories[] = {{{7, 8}, true}, {{1, 8}, true}, {{8}, false}};
  for (const EtcdHistory& unrelated : unrelated_histories) {
    SetLogs({kNewest, kNewest, kOld, kBehind, kOld});
    statuses[0]->history = statuses[1]->history = unrelated;
    statuses[2]->history = statuses[3]->history = statuses[4]->history = {{1, 2}, true};
    EXPECT_EQ(SelectBootstrapMember(settings, statuses), 3U);
    statuses[4] = EtcdStatus{};
    EXPECT_THAT(GetWaitReason(), HasSubstr("only 2 of 5 members"));
  }
}

TEST_F(EtcdRecoveryTest, AnOperatorMustChooseBetweenUnrelatedMinorities) {
  SetLogs({kOld, kEmpty, kEmpty, kEmpty, kNewest});
  statuses[0]->history = {{1}, true};
  statuses[4]->history = {{2}, true};
  for (const uint32_t count : {0, 1}) {
    settings.min_recovery_disks = count;
    EXPECT_THAT(GetWaitReason(), HasSubstr("the data of e is unrelated to that of a"));
  }
  statuses[4] = EtcdStatus{};
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
}

TEST_F(EtcdRecoveryTest, PassesOverARecordedForkOfAnIncompleteHistory) {
  SetLogs({kNewest, kNewest, kOld, kBehind, kOld});
  statuses[0]->history = statuses[1]->history = {{1, 8}, false};
  statuses[2]->history = statuses[3]->history = statuses[4]->history = {{1, 2}, false};
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 3U);
}

TEST_F(EtcdRecoveryTest, OneDiskSupersedesAMajorityOfItsAncestors) {
  for (const bool is_complete : {true, false}) {
    SetLogs({kOld, kOld, kOld, kOld, kNewest});
    for (Result<EtcdStatus>& status : statuses) status->history = {{1}, is_complete};
    statuses[4]->history.cluster_ids = {1, 2};
    EXPECT_EQ(SelectBootstrapMember(settings, statuses), 4U);
  }
}

// Release 0.2.0 recorded no history, so cluster 2 may continue cluster 1 or be unrelated to it.
TEST_F(EtcdRecoveryTest, WaitsIfTheMajorityDependsOnAnUnrecordedHistory) {
  SetLogs({kOld, kOld, kOld, kNewest, kNewest});
  for (Result<EtcdStatus>& status : statuses) status->history = {{1}, false};
  statuses[3]->history = statuses[4]->history = {{2}, false};
  EXPECT_THAT(GetWaitReason(), HasSubstr("whether the data of d continues that of a, b, c"));

  statuses[2] = statuses[3];
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 2U);

  statuses[2] = statuses[3] = statuses[0];
  EXPECT_THAT(GetWaitReason(), HasSubstr("whether the data of e continues that of a, b, c, d"));
}

TEST_F(EtcdRecoveryTest, CountsMembersThatCanStillInstallAnImageAsVoters) {
  SetLogs({kNewest, kOld, kOld, kOld, kOld});
  statuses[0]->state = statuses[1]->state = EtcdState::kVoting;
  statuses[2]->state = EtcdState::kRejoining;
  EXPECT_FALSE(CanElectLeader(statuses));
  statuses[0]->image_member_ids = {1, 2, 30, 40, 5};
  EXPECT_TRUE(CanElectLeader(statuses));
  EXPECT_EQ(FindImageSource(statuses, 5), 0U);
  EXPECT_EQ(FindImageSource(statuses, 4), std::nullopt);
}

TEST_F(EtcdRecoveryTest, FoundingTermExceedsThatOfAnUnusedImage) {
  SetLogs({kNewest, {kBehind.position, kTermsPerCluster + 1}, kOld, kOld, kOld});
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
  EXPECT_EQ(SelectFoundingTerm(statuses), 2 * kTermsPerCluster + 1);
}

TEST_F(EtcdRecoveryTest, UnusedImageDoesNotRuleOutLostCommits) {
  const LogSummary image{kNewest.position, kTermsPerCluster + 1};
  SetLogs({kNewest, image, image, kEmpty, kEmpty});
  EXPECT_FALSE(CanLoseCommits(statuses, *statuses[0]));
  statuses[2]->has_never_voted = true;
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
  EXPECT_TRUE(CanLoseCommits(statuses, *statuses[0]));
}

// An unused image of release 0.2.0 names no cluster. That of member 0 is from before a start with
// empty disks.
TEST_F(EtcdRecoveryTest, UnrelatedImageOfThePreviousReleaseDoesNotSupersedeAMajority) {
  for (const bool is_complete : {true, false}) {
    SetLogs({kNewest, kOld, kOld, kOld, kOld});
    for (Result<EtcdStatus>& status : statuses) status->history = {{1}, is_complete};
    statuses[0]->history = {};
    EXPECT_THAT(GetWaitReason(), HasSubstr("whether the data of a continues that of b, c, d, e"));
    statuses[0] = EtcdStatus{};
    EXPECT_EQ(SelectBootstrapMember(settings, statuses), 1U);
  }
}

TEST_F(EtcdRecoveryTest, ImageOfThePreviousReleaseFoundsBesideItsSourceOrAMajorityOfImages) {
  SetLogs({kNewest, kOld, kOld, kOld, kNewest});
  for (const size_t index : {1, 2, 3, 4}) statuses[index]->history = {{1}, false};
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
  statuses[3] = statuses[4] = statuses[0];
  EXPECT_EQ(SelectBootstrapMember(settings, statuses), 0U);
}

}  // namespace
}  // namespace localemix
