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
  void StartNodes(MemberRole role, NodeId excluded_id = kNoNode) {
    for (const Member& member : initial_map.members) {
      if (member.role != role || member.id == excluded_id) continue;
      apis_.erase(member.id);
      StartNode(member.id);
      if (role == MemberRole::kController) apis_.try_emplace(member.id, GetController(member.id));
    }
  }
  void KillAllNodes() {
    for (const Member& member : initial_map.members) KillNode(member.id);
    network.RunFor(1s);  // Packets in flight cite epochs.
  }
  void RestartAllNodes() {
    KillAllNodes();
    StartNodes(MemberRole::kMixer);
    StartNodes(MemberRole::kController);
    network.RunFor(5s);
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
      FetchJson({"restoreBackup", {}, SendRequest(local_backup_).body});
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
  added.peer_address = added.client_address = GetAddress(added.id);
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
  added.peer_address = added.client_address = GetAddress(added.id);
  ASSERT_TRUE(RunCommand(PutMember{added}));
  const MemoryMapDatabase old_database = database;
  ASSERT_TRUE(RunCommand(RemoveMember{added.id}));
  const AdminRequest restore{"restoreBackup", {}, SendRequest({"getBackup"}).body};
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

// A paused server returns with the ban of kPlayer. The others have started from empty disks, and
// have banned kLaterPlayer. The parameter is the server's ID and the number of those later commits.
class ConflictingMapTest : public LostDataTest,
                           public testing::WithParamInterface<std::pair<uint32_t, int>> {
 protected:
  static constexpr PlayerId kLaterPlayer{8};
  static constexpr Address kLaterAddress = MakeIpv4Address(9, 7400);  // Of mixer 1, for clients.

  void SetUp() override {
    LostDataTest::SetUp();
    const NodeId paused_id{GetParam().first};
    for (int count = 0; count < 20; ++count) CommitBan();
    network.RunFor(1s);
    network.PauseNode(GetAddress(paused_id));
    disconnected_nodes = {paused_id};
    auto paused_controller = controllers.extract(paused_id);
    for (const Member& member : initial_map.members) {
      if (member.id == paused_id) continue;
      KillNode(member.id);
      disks.erase(member.id);
    }
    network.RunFor(1s);
    database = {};
    ClearObservedEpochs();
    StartNodes(MemberRole::kMixer, paused_id);
    StartNodes(MemberRole::kController, paused_id);
    network.RunFor(5s);
    for (int count = 0; count < GetParam().second; ++count) {
      ASSERT_TRUE(RunCommand(UpdateSanction{.player_id = kLaterPlayer, .is_banned = true}));
    }
    Member member = *GetLeader().GetMap().FindMember(NodeId{1});
    member.client_address = kLaterAddress;
    ASSERT_TRUE(RunCommand(PutMember{member}));
    receiver_ = FindLeader();
    controllers.insert(std::move(paused_controller));
    disconnected_nodes.clear();
    network.ResumeNode(GetAddress(paused_id));
    network.RunFor(10s);
    ASSERT_EQ(GetStatus().store_fault, StoreFault::kLostData);
  }

  void SaveAndRestore(const std::string& flag) {
    const HttpResponse backup =
        SendRequest({"getBackup", {{"linearizable", "false"}, {flag, "true"}}});
    FetchJson({"restoreBackup", {}, backup.body});
    network.RunFor(10s);
    ASSERT_TRUE(WaitForConvergence());
    for (const auto& [id, host] : controllers) {
      EXPECT_EQ(host->controller.GetStatus().store_fault, StoreFault::kNone);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Servers, ConflictingMapTest,
                         testing::Values(std::pair(5U, 1), std::pair(5U, 40), std::pair(1003U, 1),
                                         std::pair(1003U, 40)));

TEST_P(ConflictingMapTest, TheStoreKeepsItsMapThroughARestartOfTheControllers) {
  StartNodes(MemberRole::kController, NodeId{GetParam().first});
  network.RunFor(5s);
  EXPECT_EQ(GetStatus().store_fault, StoreFault::kLostData);
  EXPECT_THAT(GetStatus().store_error, HasSubstr("conflicting map"));
  ExpectError(local_backup_, 503, "--conflicting");
  SaveAndRestore("allow_incomplete");
  EXPECT_TRUE(mixers[NodeId{5}]->follower.GetMap().GetSanction(kLaterPlayer).is_banned);
}

TEST_P(ConflictingMapTest, AnOperatorCanRestoreTheMixersMap) {
  SaveAndRestore("conflicting");
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
  ExpectError({"getBackup", {{"conflicting", "true"}}}, 503, "no conflicting map");
}

TEST_P(ConflictingMapTest, RestoringTheRejectedMapFirstDoesNotKeepItsAddresses) {
  const HttpResponse chosen =
      SendRequest({"getBackup", {{"linearizable", "false"}, {"allow_incomplete", "true"}}});
  SaveAndRestore("conflicting");
  FetchJson({"restoreBackup", {}, chosen.body});
  network.RunFor(1s);
  EXPECT_EQ(GetLeader().GetMap().FindMember(NodeId{1})->client_address, kLaterAddress);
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
  FetchJson({"restoreBackup", {{"mixers_gone", "true"}}, backup});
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

TEST_F(LostDataTest, AMapFromBeforeARestoreIsNoConflict) {
  const MemoryMapDatabase old_database = database;
  const MapChange backup = GetLeader().GetMap().ExportConfiguration();
  CommitBan();
  disconnected_nodes = {NodeId{5}};
  for (const uint32_t id : {1, 2, 3, 4, 1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = old_database;
  StartNodes(MemberRole::kMixer, NodeId{5});
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  ASSERT_TRUE(RunCommand(RestoreMap{backup}, receiver_));
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  ASSERT_TRUE(RunCommand(AddSite{"Lima"}));
  disconnected_nodes.clear();
  EXPECT_FALSE(network.RunUntil([&] { return GetStatus().store_fault != StoreFault::kNone; }, 10s));
  EXPECT_TRUE(WaitForConvergence());
}

// The old disks end with a leader that is neither the backup's nor the mixers' last one.
TEST_F(LostDataTest, DisksOfAnIntermediateLeaderFromBeforeARestoreAreNoConflict) {
  const MapChange backup = DecodeBackup(ToByteView(SendRequest(local_backup_).body)).value();
  RestartAllNodes();
  CommitBan();
  const MemoryMapDatabase old_database = database;
  RestartAllNodes();
  CommitBan();
  RestoreAfterLossOfAllCopies(backup, kNoNode);
  ASSERT_TRUE(WaitForConvergence());

  database = old_database;
  network.RunFor(10s);
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(GetStatus().store_fault, StoreFault::kNone);
  EXPECT_FALSE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, AMixerThatWasStoppedDuringARestoreReportsNoLoss) {
  const MapChange backup = DecodeBackup(ToByteView(SendRequest(local_backup_).body)).value();
  RestartAllNodes();
  CommitBan();
  KillNode(NodeId{5});
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  CommitBan();
  RestoreAfterLossOfAllCopies(backup, NodeId{5});
  ASSERT_TRUE(WaitForConvergence());
  network.RunFor(1s);
  StartNode(NodeId{5});
  EXPECT_FALSE(network.RunUntil([&] { return GetStatus().store_fault != StoreFault::kNone; }, 10s));
  EXPECT_EQ(GetIncarnation(disks[NodeId{5}].branches.back().last_epoch), 1);
}

class StoppedMixerTest : public LostDataTest {
 protected:
  // Restores a backup that lacks an election, which only a stopped mixer knows, and then starts it.
  StoreFault RestoreWithoutAnElection(bool has_later_ban) {
    if (!has_later_ban) CommitBan();
    const MapChange backup = DecodeBackup(ToByteView(SendRequest({"getBackup"}).body)).value();
    for (const uint32_t id : {1, 2, 3, 4}) KillNode(NodeId{id});
    if (has_later_ban) FetchJson({"banPlayer", {{"player_id", "77"}}});
    StartNodes(MemberRole::kController);
    network.RunFor(5s);
    EXPECT_GT(disks[NodeId{5}].epoch, disks[NodeId{1}].epoch);
    ClearObservedCommitsAfter(disks[NodeId{1}].epoch);
    RestoreAfterLossOfAllCopies(backup, NodeId{5});
    EXPECT_TRUE(WaitForConvergence());
    StartNode(NodeId{5});
    network.RunFor(10s);
    return GetStatus().store_fault;
  }
};

TEST_F(StoppedMixerTest, ARestoreSupersedesTheBranchOfAStoppedMixer) {
  EXPECT_EQ(RestoreWithoutAnElection(/*has_later_ban=*/false), StoreFault::kNone);
}

TEST_F(StoppedMixerTest, ABanThatOnlyAStoppedMixerKnewIsReported) {
  EXPECT_EQ(RestoreWithoutAnElection(/*has_later_ban=*/true), StoreFault::kLostData);
}

TEST_F(LostDataTest, OneControllersBackupRevealsTheLossOfAllOtherDisks) {
  CommitBan();
  const std::string backup = SendRequest({"getBackup"}).body;
  const Epoch lost_epoch = database.epoch;
  KillAllNodes();
  database = {};
  EraseMixerDisks();
  backup_stores[NodeId{1003}].backup_at_start = {lost_epoch, "newest.backup"};
  StartNodes(MemberRole::kMixer);
  StartNodes(MemberRole::kController);
  network.RunFor(5s);
  ASSERT_EQ(database.epoch, kNoEpoch);
  for (const auto& [id, host] : controllers) {
    EXPECT_EQ(host->controller.GetStatus().store_fault, StoreFault::kLostData);
  }
  EXPECT_THAT(GetController(NodeId{1003}).GetStatus().store_error, HasSubstr("newest.backup"));

  FetchJson({"restoreBackup", {}, backup});
  ASSERT_TRUE(WaitForConvergence());
  RestartAllNodes();
  EXPECT_EQ(GetStatus().store_fault, StoreFault::kNone);
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
}

TEST_F(LostDataTest, AMapThatARestoreWasUnawareOfIsSavedAndReported) {
  const MapChange backup = DecodeBackup(ToByteView(SendRequest(local_backup_).body)).value();
  for (const uint32_t id : {1, 2, 3, 4}) KillNode(NodeId{id});
  CommitBan();
  disconnected_nodes = {NodeId{5}};
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = {};
  ClearObservedCommitsAfter(kNoEpoch);
  StartNodes(MemberRole::kMixer, NodeId{5});
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  ASSERT_TRUE(RunCommand(RestoreMap{backup}, NodeId{1001}));

  disconnected_nodes.clear();
  network.RunFor(5s);
  for (const auto& [id, host] : controllers) {
    const auto& [file, map] = backup_stores[id].GetLastBackup(BackupKind::kConflicting);
    EXPECT_TRUE(map.GetSanction(kPlayer).is_banned);
    EXPECT_THAT(host->controller.GetStatus().store_error, HasSubstr(file));
  }
}

TEST_F(LostDataTest, AMixerThatMissedElectionsAndARestoreReportsNoLoss) {
  const std::string backup = SendRequest(local_backup_).body;
  CommitBan();
  const FakeEpochStore old_disk = disks[NodeId{5}];
  ASSERT_EQ(old_disk.branches.back().last_epoch, database.epoch);
  for (const bool restores_backup : {false, false, true, false}) {
    if (restores_backup) FetchJson({"restoreBackup", {}, backup});
    CommitBan();
    KillNode(NodeId{5});
    disks[NodeId{5}] = old_disk;
    RestartAllNodes();
    EXPECT_EQ(GetStatus().store_fault, StoreFault::kNone);
    EXPECT_EQ(disks[NodeId{5}].branches.back().last_epoch, database.epoch);
  }
}

TEST_F(LostDataTest, ANewerConflictingMapIsFetchedWithoutDelay) {
  const MemoryMapDatabase old_database = database;
  for (const uint32_t id : {1, 2, 3}) KillNode(NodeId{id});
  ASSERT_TRUE(RunCommand(AddSite{"Lima"}));
  ASSERT_TRUE(WaitForConvergence());
  disconnected_nodes = {NodeId{4}};
  ASSERT_TRUE(RunCommand(kBan));
  network.RunFor(500ms);
  disconnected_nodes.insert(NodeId{5});
  for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
  network.RunFor(1s);
  database = old_database;
  ClearObservedCommitsAfter(database.epoch);  // See AnUnforcedRollbackReusesNoEpoch.
  for (const uint32_t id : {1, 2, 3}) StartNode(NodeId{id});
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(RunCommand(AddSite{"Quito"}));

  const Controller& controller = GetController(receiver_);
  disconnected_nodes.erase(NodeId{4});
  ASSERT_TRUE(network.RunUntil([&] { return controller.FindConflictingMap().has_value(); }, 5s));
  disconnected_nodes.clear();
  network.RunFor(3s);
  EXPECT_TRUE(controller.FindConflictingMap().value().GetSanction(kPlayer).is_banned);
}

// The store is rolled back to before a ban that only mixers 2 to 5 hold. They are disconnected.
class UnforcedRollbackTest : public LostDataTest {
 protected:
  void SetUp() override {
    LostDataTest::SetUp();
    constexpr NodeId kLaggingMixer{1};
    const MemoryMapDatabase old_database = database;
    KillNode(kLaggingMixer);
    CommitBan();
    for (const uint32_t id : {2, 3, 4, 5}) disconnected_nodes.insert(NodeId{id});
    for (const uint32_t id : {1001, 1002, 1003}) KillNode(NodeId{id});
    network.RunFor(1s);
    database = old_database;
    StartNode(kLaggingMixer);
  }

  void CommitNewHistory() {
    StartNodes(MemberRole::kController);
    network.RunFor(3s);
    for (int count = 0; count < 5; ++count) SendRequest({"addSite", {{"name", "Lima"}}});
  }
};

using LostDataKnownIssueTest = UnforcedRollbackTest;

// ControlPlane asserts that no epoch has two digests or two committers, and no cited epoch falls.
TEST_F(LostDataKnownIssueTest, AnUnforcedRollbackReusesNoEpoch) {
  ExpectKnownFailure([&] { CommitNewHistory(); });
}

TEST_F(LostDataKnownIssueTest, NoReadLacksAChangeAfterAnUnforcedRollback) {
  ClearObservedCommitsAfter(database.epoch);
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  const HttpResponse response = SendRequest({"getSanction", {{"player_id", "7"}}});
  ExpectKnownFailure([&] { EXPECT_EQ(response.status, 503) << response.body; });
}

TEST_F(UnforcedRollbackTest, IsNoticedIfTheControllersHaveALaterBackup) {
  for (auto& [id, store] : backup_stores)
    store.backup_at_start = {disks[NodeId{2}].epoch, "newest.backup"};
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  ExpectError({"getSanction", {{"player_id", "7"}}}, 503, "has lost data");
}

TEST_F(UnforcedRollbackTest, IsNoticedWhenAMixerReturnsAtAnEqualEpoch) {
  ClearObservedCommitsAfter(database.epoch);  // See AnUnforcedRollbackReusesNoEpoch.
  StartNodes(MemberRole::kController);
  network.RunFor(3s);
  ReportingMixer& mixer = *mixers[NodeId{2}];
  const Epoch lost_epoch = mixer.follower.GetMap().GetEpoch();
  while (database.epoch < lost_epoch) ASSERT_TRUE(RunCommand(AddSite{"Lima"}));
  disconnected_nodes.erase(NodeId{2});
  mixer.listeners.clear();                    // Their placement would be a commit.
  for (int count = 0; count < 10; ++count) {  // As a mixer's KickTracker does.
    mixer.network.SendMessage(mixer.follower.GetLeader(), PeerChannel::kMap,
                              Serialize(MapMessage(TimeRequest{})));
    network.RunFor(500ms);
  }
  ASSERT_EQ(database.epoch, lost_epoch);
  ASSERT_EQ(GetStatus().store_fault, StoreFault::kLostData);
  EXPECT_TRUE(GetController(receiver_).FindConflictingMap().value().GetSanction(kPlayer).is_banned);
}

// LostDataKnownIssueTest asserts that this state never arises. From it on, every check applies.
class OvertakenRollbackTest : public UnforcedRollbackTest {
 protected:
  void SetUp() override {
    UnforcedRollbackTest::SetUp();
    ClearObservedCommitsAfter(database.epoch);
    CommitNewHistory();
    ASSERT_GT(database.epoch, disks[NodeId{2}].epoch);
  }

  void ReconnectMixers() {
    disconnected_nodes.clear();
    network.RunFor(5s);
  }
  void RestartAndReconnectMixers() {
    for (const NodeId id : disconnected_nodes) StartNode(id);
    ReconnectMixers();
  }
  void ExpectStoreFault(StoreFault expected) {
    for (const auto& [id, host] : controllers) {
      EXPECT_EQ(host->controller.GetStatus().store_fault, expected);
    }
  }
};

TEST_F(OvertakenRollbackTest, IsNoticedWhenTheMixersReturn) {
  ReconnectMixers();
  ExpectStoreFault(StoreFault::kLostData);
  EXPECT_TRUE(GetController(receiver_).FindConflictingMap().value().GetSanction(kPlayer).is_banned);
}

TEST_F(OvertakenRollbackTest, IsNoticedAfterTheMixersHaveRestarted) {
  RestartAndReconnectMixers();
  ExpectStoreFault(StoreFault::kLostData);
  ExpectError({"getSanction", {{"player_id", "7"}}}, 503, "has lost data");
  ExpectError({"addSite", {{"name", "Quito"}}}, 503, "has lost data");
  ASSERT_EQ(SendRequest(local_backup_).status, 503);
  ExpectError(local_backup_, 503, "--allow-incomplete");
}

TEST_F(OvertakenRollbackTest, StaysNoticedThroughRestartsOfEveryServer) {
  ReconnectMixers();
  for (int count = 0; count < 2; ++count) {
    RestartAllNodes();
    ExpectStoreFault(StoreFault::kLostData);
  }
}

TEST_F(OvertakenRollbackTest, ARestoreEndsTheReportsAlsoOfAStoppedMixer) {
  RestartAndReconnectMixers();
  ExpectStoreFault(StoreFault::kLostData);
  KillNode(NodeId{5});
  const HttpResponse backup =
      SendRequest({"getBackup", {{"linearizable", "false"}, {"allow_incomplete", "true"}}});
  FetchJson({"restoreBackup", {}, backup.body});
  ASSERT_TRUE(WaitForConvergence());
  network.RunFor(2s);
  ExpectStoreFault(StoreFault::kNone);
  RestartAllNodes();
  ExpectStoreFault(StoreFault::kNone);
}

}  // namespace
}  // namespace localemix
