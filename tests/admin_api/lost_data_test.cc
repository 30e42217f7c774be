#include "base/text.h"
#include "map/map_backup.h"
#include "tests/admin_api/admin_api_fixture.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr PlayerId kPlayer{7};
const UpdateSanction kBan{.player_id = kPlayer, .is_banned = true};

class LostDataTest : public AdminApiFixture {
 protected:
  void StartNodes(MemberRole role) {
    for (const Member& member : initial_map.members) {
      if (member.role != role) continue;
      apis_.erase(member.id);
      StartNode(member.id);
      if (role == MemberRole::kController) apis_.try_emplace(member.id, GetController(member.id));
    }
  }
  void KillAllNodes() {
    for (const Member& member : initial_map.members) KillNode(member.id);
    network.RunFor(1s);  // Packets in flight cite epochs.
  }
  void CommitBan() {
    ASSERT_TRUE(RunCommand(kBan));
    ASSERT_TRUE(WaitForConvergence());
  }
  void RestartControllersWithoutMixers() {
    KillAllNodes();
    StartNodes(MemberRole::kController);
    network.RunFor(5s);
  }
  // The backup then has the only copy of the map. `stopped_id` does not start again.
  void RestoreAfterLossOfAllCopies(const MapChange& backup, NodeId stopped_id) {
    KillAllNodes();
    database = {};
    StartNodes(MemberRole::kMixer);
    StartNodes(MemberRole::kController);
    KillNode(stopped_id);
    network.RunFor(3s);
    ASSERT_TRUE(RunCommand(RestoreMap{backup}, NodeId{1001}));
  }
  ControllerStatus GetStatus() { return GetController(receiver_).GetStatus(); }

  const AdminRequest local_backup_{"getBackup", {{"linearizable", "false"}}};
};

TEST_F(LostDataTest, AnEmptyStoreIsNeitherWrittenNorReadBeforeAMixerAnswers) {
  CommitBan();
  KillAllNodes();
  database = {};
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  EXPECT_EQ(database.epoch, kNoEpoch);
  ExpectError({"getSanction", {{"player_id", "7"}}}, 503, "no epoch yet");

  StartNodes(MemberRole::kMixer);
  network.RunFor(3s);
  EXPECT_EQ(GetStatus().store_fault, StoreFault::kLostData);
  EXPECT_EQ(SendRequest(local_backup_).status, 503);
}

TEST_F(LostDataTest, ABackupBelowTheHighestEpochMustBeAskedForExplicitly) {
  const MemoryMapDatabase old_database = database;
  CommitBan();
  KillAllNodes();
  database = old_database;
  StartNodes(MemberRole::kMixer);
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  ExpectError(local_backup_, 503, "allow_incomplete");

  AdminRequest request = local_backup_;
  request.parameters.push_back({"allow_incomplete", "true"});
  EXPECT_EQ(SendRequest(request).status, 200);
}

TEST_F(LostDataTest, AControllerWithAnEmptyStoreSavesTheMapOfARunningMixer) {
  CommitBan();
  database = {};
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  const HttpResponse backup = SendRequest(local_backup_);
  ASSERT_EQ(backup.status, 200) << backup.body;
  EXPECT_EQ(database.epoch, kNoEpoch);

  FetchJson({"restoreBackup", {}, backup.body});
  EXPECT_TRUE(GetController(receiver_).GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, ARestoreKeepsARunningMixerThatTheConfigurationLacks) {
  constexpr NodeId kAddedMixer{5};
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  const auto is_added = [](const Member& member) { return member.id == kAddedMixer; };
  std::erase_if(backup.members.upserted, is_added);
  std::erase_if(initial_map.members, is_added);
  KillAllNodes();
  database = {};
  StartNodes(MemberRole::kMixer);
  StartNodes(MemberRole::kController);
  ASSERT_TRUE(
      network.RunUntil([&] { return GetStatus().store_fault == StoreFault::kLostData; }, 5s));

  ASSERT_TRUE(RunCommand(RestoreMap{backup}, receiver_));
  EXPECT_NE(GetController(receiver_).GetMap().FindMember(kAddedMixer), nullptr);
}

TEST_F(LostDataTest, NoRepairWhileADrainingMixerMayHoldALaterEpoch) {
  constexpr NodeId kMixer{5};
  ASSERT_TRUE(RunCommand(SetMemberState{kMixer, MemberState::kDraining}));
  const MemoryMapDatabase old_database = database;
  ASSERT_TRUE(RunCommand(SetPolicy{Policy::kCentral}));
  ASSERT_TRUE(WaitForConvergence());
  disconnected_nodes = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}};
  ASSERT_TRUE(RunCommand(kBan));
  network.RunFor(500ms);
  disconnected_nodes.insert(kMixer);
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  disconnected_nodes = {kMixer};
  database = old_database;
  database.has_quorum = false;
  StartNodes(MemberRole::kController);
  network.RunFor(2s);
  database.has_quorum = true;
  network.RunFor(5s);
  EXPECT_THAT(GetStatus().store_error, HasSubstr("Member 5"));

  disconnected_nodes.clear();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, AfterAForcedRecoveryNothingIsCommittedBeforeEveryServerAnswers) {
  const MemoryMapDatabase old_database = database;
  CommitBan();
  for (const auto& [id, mixer] : mixers) disconnected_nodes.insert(id);
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = old_database;
  database.is_unverified = true;
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  ExpectError({"setPolicy", {}, R"({"policy": "central"})"}, 503, "recovered from too few disks");
  EXPECT_EQ(database.epoch, old_database.epoch);

  disconnected_nodes.clear();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, ARestoreEndsTheWaitForAServerThatIsGone) {
  CommitBan();
  KillAllNodes();
  database.is_unverified = true;
  StartNodes(MemberRole::kMixer);
  KillNode(NodeId{5});
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  EXPECT_THAT(GetStatus().store_error, HasSubstr("Member 5"));

  FetchJson({"restoreBackup", {}, SendRequest(local_backup_).body});
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, RestartedControllersCommitNothingBeforeAMixerAnswers) {
  const MemoryMapDatabase old_database = database;
  CommitBan();
  for (const auto& [id, mixer] : mixers) disconnected_nodes.insert(id);
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = old_database;
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  ExpectError({"addSite", {{"name", "Lima"}}}, 503, "no mixer has answered");

  disconnected_nodes.clear();
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, ARestoreIntoAnEmptyMapPrefersTheBackupToTheConfiguration) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  std::vector<Member>& members = backup.members.upserted;
  members[0].client_address = GetAddress(NodeId{99});
  members[0].extra_client_addresses = {GetAddress(NodeId{98})};
  members[4].id = NodeId{10};  // It has replaced mixer 5 at the same address.
  RestoreAfterLossOfAllCopies(backup, NodeId{5});
  EXPECT_THAT(GetController(NodeId{1001}).GetMap().ExportConfiguration().members.upserted,
              testing::UnorderedElementsAreArray(members));
}

TEST_F(LostDataTest, ARestoreIntoAnEmptyMapOmitsARemovedController) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  std::vector<Member>& members = backup.members.upserted;
  std::erase_if(members, [](const Member& member) { return member.id == NodeId{1003}; });
  members[1].state = MemberState::kDraining;
  RestoreAfterLossOfAllCopies(backup, NodeId{1003});
  EXPECT_THAT(GetController(NodeId{1001}).GetMap().ExportConfiguration().members.upserted,
              testing::UnorderedElementsAreArray(members));
}

TEST_F(LostDataTest, ARestoreIntoAnEmptyMapKeepsARunningMixerThatTheBackupLacks) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  std::erase_if(backup.members.upserted, [](const Member& item) { return item.id == NodeId{5}; });
  backup.sites.upserted.pop_back();
  RestoreAfterLossOfAllCopies(backup, kNoNode);
  const LocaleMap& map = GetController(NodeId{1001}).GetMap();
  ASSERT_NE(map.FindMember(NodeId{5}), nullptr);
  EXPECT_EQ(map.GetSiteName(map.FindMember(NodeId{5})->site), "Site 4");
}

// The cluster goes on without changes that only `backup_` holds. If the parameter is true, it
// starts from empty disks, and otherwise from one old disk.
class LostBranchTest : public LostDataTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    LostDataTest::SetUp();
    MemoryMapDatabase old_database = database;
    old_database.is_unverified = true;
    Member mixer = *GetLeader().GetMap().FindMember(NodeId{1});
    mixer.client_address = GetAddress(NodeId{99});
    ASSERT_TRUE(RunCommand(PutMember{mixer}));
    ASSERT_TRUE(RunCommand(RemoveMember{NodeId{5}}));
    CommitBan();
    backup_ = SendRequest({"getBackup"}).body;
    const Epoch lost_epoch = database.epoch;

    KillAllNodes();
    database = GetParam() ? MemoryMapDatabase{} : old_database;
    EraseMixerDisks();
    StartNodes(MemberRole::kMixer);
    StartNodes(MemberRole::kController);
    KillNode(NodeId{5});
    if (!GetParam()) {
      network.RunFor(3s);
      AdminRequest restore{"restoreBackup", {}, SendRequest(local_backup_).body};
      restore.time = UnixTime{1000s};
      FetchJson(restore);
    }
    network.RunFor(5s);
    while (database.epoch <= lost_epoch) ASSERT_TRUE(RunCommand(SetPolicy{Policy::kNearest}));
    network.RunFor(1s);
  }

  Result<> CheckReplacement() {
    return CheckBackupReplacement(ToByteView(backup_), ToByteView(SendRequest(local_backup_).body));
  }

  std::string backup_;
};

TEST_P(LostBranchTest, ItsBackupIsNotOverwrittenUntilItIsRestored) {
  EXPECT_FALSE(CheckReplacement());
  FetchJson({"restoreBackup", {}, backup_});
  network.RunFor(1s);
  EXPECT_TRUE(CheckReplacement());
}

TEST_P(LostBranchTest, ARestoreAppliesTheMembersOfItsBackup) {
  FetchJson({"restoreBackup", {}, backup_});
  network.RunFor(1s);
  EXPECT_EQ(GetLeader().GetMap().ExportConfiguration().members.upserted,
            DecodeBackup(ToByteView(backup_)).value().members.upserted);
}

TEST_P(LostBranchTest, ARestoreKeepsRunningMembersAndThoseAddedSince) {
  StartNode(NodeId{5});
  Member added = *GetLeader().GetMap().FindMember(NodeId{1});
  added.id = NodeId{10};
  added.peer_address = GetAddress(added.id);
  ASSERT_TRUE(RunCommand(PutMember{added}));
  network.RunFor(2s);
  FetchJson({"restoreBackup", {}, backup_});
  network.RunFor(1s);
  for (const NodeId id : {NodeId{5}, added.id})
    EXPECT_NE(GetLeader().GetMap().FindMember(id), nullptr);
}

TEST_P(LostBranchTest, ARestoreKeepsAMixerThatTookTheAddressOfARemovedOne) {
  Member added = *GetLeader().GetMap().FindMember(NodeId{4});
  KillNode(added.id);
  ASSERT_TRUE(RunCommand(RemoveMember{added.id}));
  added.id = NodeId{10};
  ASSERT_TRUE(RunCommand(PutMember{added}));
  network.RunFor(3s);
  FetchJson({"restoreBackup", {}, backup_});
  network.RunFor(1s);
  EXPECT_NE(GetLeader().GetMap().FindMember(added.id), nullptr);
  EXPECT_EQ(GetLeader().GetMap().FindMember(NodeId{4}), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Disks, LostBranchTest, testing::Bool());

TEST_F(LostDataTest, ARestoreRepeatsTheLostRemovalOfAnAddedMixer) {
  Member added = *GetLeader().GetMap().FindMember(NodeId{1});
  added.id = NodeId{10};
  added.peer_address = GetAddress(added.id);
  ASSERT_TRUE(RunCommand(PutMember{added}));
  const MemoryMapDatabase old_database = database;
  ASSERT_TRUE(RunCommand(RemoveMember{added.id}));
  AdminRequest restore{"restoreBackup", {}, SendRequest({"getBackup"}).body};
  restore.time = UnixTime{1000s};
  KillAllNodes();
  database = old_database;
  EraseMixerDisks();
  StartNodes(MemberRole::kMixer);
  StartNodes(MemberRole::kController);
  network.RunFor(8s);
  FetchJson(restore);
  network.RunFor(1s);
  EXPECT_EQ(GetLeader().GetMap().FindMember(added.id), nullptr);
}

// Mixer 5 returns with the ban of kPlayer and a higher epoch. The other servers have started from
// empty disks, and have banned kLaterPlayer.
class ConflictingMapTest : public LostDataTest {
 protected:
  static constexpr PlayerId kLaterPlayer{8};

  void SetUp() override {
    LostDataTest::SetUp();
    for (int count = 0; count < 20; ++count) CommitBan();
    disconnected_nodes = {NodeId{5}};
    for (const uint32_t id : {1, 2, 3, 4, 1001, 1002, 1003}) KillNode(NodeId{id});
    network.RunFor(1s);
    database = {};
    for (const uint32_t id : {1, 2, 3, 4}) disks.erase(NodeId{id});
    ClearObservedEpochs();
    for (const uint32_t id : {1, 2, 3, 4}) StartNode(NodeId{id});
    StartNodes(MemberRole::kController);
    network.RunFor(5s);
    ASSERT_TRUE(RunCommand(UpdateSanction{.player_id = kLaterPlayer, .is_banned = true}));
    const Epoch store_epoch = database.epoch;
    disconnected_nodes.clear();
    network.RunFor(10s);
    ASSERT_EQ(database.epoch, store_epoch);
  }

  void SaveAndRestore(const std::string& flag) {
    const HttpResponse backup =
        SendRequest({"getBackup", {{"linearizable", "false"}, {flag, "true"}}});
    FetchJson({"restoreBackup", {}, backup.body});
    ASSERT_TRUE(WaitForConvergence());
  }
};

TEST_F(ConflictingMapTest, TheStoreKeepsItsMapThroughARestartOfTheControllers) {
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  EXPECT_EQ(GetStatus().store_fault, StoreFault::kLostData);
  EXPECT_THAT(GetStatus().store_error, HasSubstr("conflicting map"));
  ExpectError(local_backup_, 503, "--conflicting");
  SaveAndRestore("allow_incomplete");
  EXPECT_TRUE(mixers[NodeId{5}]->follower.GetMap().GetSanction(kLaterPlayer).is_banned);
}

TEST_F(ConflictingMapTest, AnOperatorCanRestoreTheMixersMap) {
  SaveAndRestore("conflicting");
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
  ExpectError({"getBackup", {{"conflicting", "true"}}}, 503, "no conflicting map");
}

// The parameter is true if an operator has forced the recovery.
class RollbackTest : public LostDataTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Recoveries, RollbackTest, testing::Bool());

TEST_P(RollbackTest, SucceedsOnlyTheBackupsThatItsMapIncludes) {
  const std::string older_backup = SendRequest(local_backup_).body;
  const MemoryMapDatabase old_database = database;
  CommitBan();
  const std::string newer_backup = SendRequest({"getBackup"}).body;
  const Epoch lost_epoch = database.epoch;
  KillAllNodes();
  database = old_database;
  database.is_unverified = GetParam();
  EraseMixerDisks();
  StartNodes(MemberRole::kMixer);
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  while (database.epoch <= lost_epoch) ASSERT_TRUE(RunCommand(SetPolicy{Policy::kNearest}));
  ASSERT_TRUE(WaitForConvergence());

  const std::string backup = SendRequest({"getBackup"}).body;
  EXPECT_TRUE(CheckBackupReplacement(ToByteView(older_backup), ToByteView(backup)));
  EXPECT_FALSE(CheckBackupReplacement(ToByteView(newer_backup), ToByteView(backup)));
}

TEST_F(LostDataTest, AnEmptyStoreIsNotRestoredBeforeAMixerAnswers) {
  const std::string backup = SendRequest(local_backup_).body;
  KillAllNodes();
  database = {};
  RestartControllersWithoutMixers();
  ExpectError({"restoreBackup", {}, backup}, 503, "no mixer has answered");
  AdminRequest request{"restoreBackup", {{"mixers_gone", "true"}}, backup};
  request.time = UnixTime{1000s};  // No server knows an epoch, so the clock selects an unused one.
  FetchJson(request);
}

TEST_F(LostDataTest, MembersCanBeReplacedAndRestoredAfterAllMixersAreGone) {
  const MapChange backup = GetLeader().GetMap().ExportConfiguration();
  Member replacement = backup.members.upserted[0];
  replacement.id = NodeId{10};
  replacement.peer_address = replacement.client_address = GetAddress(replacement.id);
  RestartControllersWithoutMixers();
  EXPECT_TRUE(RunCommand(AddSite{"Site 0"}, receiver_));
  EXPECT_TRUE(RunCommand(PutMember{replacement}, receiver_));
  EXPECT_TRUE(RunCommand(RestoreMap{backup}, receiver_));
  EXPECT_FALSE(RunCommand(kBan, receiver_));
  for (const uint32_t id : {1, 2, 3, 4, 5, 10}) {
    EXPECT_TRUE(RunCommand(RemoveMember{NodeId{id}}, receiver_));
  }
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(RunCommand(AddSite{"Lima"}));
}

TEST_F(LostDataTest, NoLinearizableReadBeforeAMixerAnswers) {
  const MemoryMapDatabase old_database = database;
  CommitBan();
  KillAllNodes();
  database = old_database;
  RestartControllersWithoutMixers();
  ExpectError({"getSanction", {{"player_id", "7"}}}, 503, "no mixer has answered");
  EXPECT_EQ(SendRequest({"getBackup"}).status, 503);
}

TEST_F(LostDataTest, TheSurveyAwaitsTheStoredMixersThatTheConfigurationLacks) {
  KillAllNodes();
  std::erase_if(initial_map.members,
                [](const Member& member) { return member.role == MemberRole::kMixer; });
  RestartControllersWithoutMixers();
  ExpectError({"setPolicy", {}, R"({"policy": "central"})"}, 503, "no mixer has answered");
}

TEST_F(LostDataTest, ARemovedMixerDoesNotEndTheSurvey) {
  ASSERT_TRUE(RunCommand(RemoveMember{NodeId{5}}));
  RestartControllersWithoutMixers();
  StartNode(NodeId{5});
  network.RunFor(5s);
  ExpectError({"setPolicy", {}, R"({"policy": "central"})"}, 503, "no mixer has answered");
}

using LostDataKnownIssueTest = LostDataTest;

TEST_F(LostDataKnownIssueTest, AnUnforcedRollbackIsNoticedAfterNewCommits) {
  constexpr NodeId kLaggingMixer{1};
  const MemoryMapDatabase old_database = database;
  KillNode(kLaggingMixer);
  CommitBan();
  for (const uint32_t id : {2, 3, 4, 5}) disconnected_nodes.insert(NodeId{id});
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = old_database;
  StartNode(kLaggingMixer);
  ExpectKnownFailure([&] {
    StartNodes(MemberRole::kController);
    network.RunFor(3s);
    for (int count = 0; count < 5; ++count) SendRequest({"addSite", {{"name", "Lima"}}});
    disconnected_nodes.clear();
    network.RunFor(5s);
    EXPECT_TRUE(GetController(receiver_).GetMap().GetSanction(kPlayer).is_banned ||
                GetStatus().store_fault == StoreFault::kLostData);
  });
}

}  // namespace
}  // namespace localemix
