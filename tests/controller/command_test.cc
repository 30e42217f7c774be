#include <gmock/gmock.h>

#include "controller/command_planner.h"
#include "controller/command_queue.h"
#include "tests/support/control_plane.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr PlayerId kPlayer{7};
const UpdateSanction kMute{.player_id = kPlayer, .is_muted = true};

class CommandTest : public testing::Test, public ControlPlane {
 protected:
  void SetUp() override { ASSERT_TRUE(WaitForConvergence()); }

  CommandCallback RecordResult() {
    return [this](const CommandResult& result) { results_.push_back(result); };
  }
  bool WaitForResults(size_t count) {
    return network.RunUntil([&] { return results_.size() >= count; }, 5s);
  }
  // Returns when the store has applied the command, and before it has answered.
  void CommitWithoutResponse(const AdminCommand& command) {
    const Epoch epoch = database.epoch;
    GetLeader().SubmitCommand(command, RecordResult());
    ASSERT_TRUE(network.RunUntil([&] { return database.epoch > epoch; }, 1s));
    database.has_quorum = false;
  }

  std::vector<CommandResult> results_;
};

TEST_F(CommandTest, AcknowledgesWithTheCommittedVersion) {
  const CommandResult result = RunCommand(SetPolicy{Policy::kNearest});
  ASSERT_TRUE(result);
  EXPECT_EQ(DecodeDelta(database.records.at(result->epoch))->change.policy, Policy::kNearest);
  EXPECT_EQ(*result, GetLeader().GetMap().GetVersion());
}

TEST_F(CommandTest, FollowerNamesTheLeader) {
  const CommandResult result = RunCommand(kMute, FindFollower());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, CommandErrorCode::kNotLeader);
  EXPECT_THAT(result.error().message, HasSubstr(std::to_string(ToInteger(FindLeader()))));
}

TEST_F(CommandTest, RefusesChangesWithoutAQuorumWhileMixersStayCurrent) {
  database.has_quorum = false;
  network.RunFor(4s);
  const CommandResult result = RunCommand(kMute);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, CommandErrorCode::kUnavailable);
  EXPECT_THAT(result.error().message, HasSubstr("no quorum"));
  EXPECT_TRUE(mixers[NodeId{1}]->follower.IsCurrent());

  database.has_quorum = true;
  network.RunFor(3s);
  EXPECT_FALSE(GetLeader().GetMap().GetSanction(kPlayer).is_muted);
}

TEST_F(CommandTest, CommitsOnceWhenTheResponseIsLost) {
  CommitWithoutResponse(kMute);
  network.RunFor(1s);
  EXPECT_TRUE(results_.empty());
  EXPECT_FALSE(mixers[NodeId{1}]->follower.GetMap().GetSanction(kPlayer).is_muted);

  database.has_quorum = true;
  ASSERT_TRUE(WaitForResults(1));
  EXPECT_EQ(results_[0].value().epoch, Epoch{2});
  EXPECT_TRUE(WaitForConvergence());
  EXPECT_EQ(database.epoch, Epoch{2});
}

TEST_F(CommandTest, ReportsAnUnknownOutcomeExactlyOnce) {
  CommitWithoutResponse(kMute);
  ASSERT_TRUE(WaitForResults(1));
  ASSERT_FALSE(results_[0]);
  EXPECT_EQ(results_[0].error().code, CommandErrorCode::kUnknownOutcome);

  database.has_quorum = true;
  EXPECT_TRUE(WaitForConvergence());
  EXPECT_EQ(results_.size(), 1);
}

TEST_F(CommandTest, BatchesSanctionsAndKeepsTheirOrderForOnePlayer) {
  for (uint64_t id = 1; id <= 100; ++id) {
    GetLeader().SubmitCommand(UpdateSanction{PlayerId{id}, true}, RecordResult());
  }
  GetLeader().SubmitCommand(UpdateSanction{.player_id = kPlayer, .is_banned = true},
                            RecordResult());
  ASSERT_TRUE(WaitForResults(101));
  EXPECT_EQ(results_[0].value(), results_[99].value());
  EXPECT_EQ(GetLeader().GetMap().GetSanctions().GetRecords().size(), 100);
  EXPECT_EQ(GetLeader().GetMap().GetSanction(kPlayer), (Sanction{true, true}));
}

TEST_F(CommandTest, RefusesCommandsBeyondTheQueueLimit) {
  constexpr size_t kCount = CommandQueue::kMaxQueuedCommandCount + 10;
  for (uint64_t id = 0; id < kCount; ++id) {
    GetLeader().SubmitCommand(UpdateSanction{PlayerId{id}, true}, RecordResult());
  }
  ASSERT_TRUE(WaitForResults(kCount));
  EXPECT_EQ(std::count_if(results_.begin(), results_.end(), std::logical_not<>()), 10);
  EXPECT_EQ(GetLeader().GetMap().GetSanctions().GetRecords().size(), kCount - 10);
}

TEST_F(CommandTest, LinearizableReadOnAFollowerIncludesAnAcknowledgedChange) {
  const NodeId follower = FindFollower();
  controllers[follower]->store.SetReachable(false);
  const CommandResult written = RunCommand(kMute);
  GetController(follower).ReadLinearizably(RecordResult());
  network.RunFor(1s);
  EXPECT_TRUE(results_.empty());

  controllers[follower]->store.SetReachable(true);
  ASSERT_TRUE(WaitForResults(1));
  EXPECT_EQ(results_[0].value(), written.value());
}

TEST_F(CommandTest, CompactsTheLogAndRestartsFromTheSnapshot) {
  constexpr uint64_t kCount = 400;
  for (uint64_t id = 0; id < kCount; ++id)
    ASSERT_TRUE(RunCommand(UpdateSanction{PlayerId{id}, true}));
  EXPECT_LT(database.records.size(), kCount / 2);
  const MapVersion version = GetLeader().GetMap().GetVersion();

  for (const Member& member : initial_map.members) StartNode(member.id);
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_EQ(GetLeader().GetMap().GetVersion(), version);
}

TEST_F(CommandTest, RefusesToReuseEpochsOfAnErasedStoreUntilARestore) {
  ASSERT_TRUE(RunCommand(kMute));
  const MapChange backup = GetLeader().GetMap().ExportConfiguration();
  const Epoch lost_epoch = RunCommand(SetPolicy{Policy::kCentral}).value().epoch;
  ASSERT_TRUE(WaitForConvergence());

  database = {};  // Only the mixers' disks remember an epoch.
  for (const Member& member : initial_map.members) StartNode(member.id);
  network.RunFor(5s);
  EXPECT_EQ(database.epoch, kNoEpoch);
  const CommandResult refusal = RunCommand(kMute, NodeId{1002});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("restore a backup"));

  EXPECT_GT(RunCommand(RestoreMap{backup}, NodeId{1002}).value().epoch, lost_epoch);
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(mixers[NodeId{4}]->follower.GetMap().GetSanction(kPlayer).is_muted);
  EXPECT_EQ(mixers[NodeId{4}]->follower.GetMap().GetPolicy(), Policy::kDeadline);
  EXPECT_TRUE(RunCommand(kMute));
}

TEST_F(CommandTest, RepairsARolledBackStoreFromTheMapOfAMixer) {
  const MemoryMapDatabase old_database = database;
  const Epoch lost_epoch = RunCommand(kMute).value().epoch;
  ASSERT_TRUE(WaitForConvergence());
  database = old_database;
  database.has_quorum = false;
  for (const uint32_t id : {1001, 1002, 1003}) StartNode(NodeId{id});
  network.RunFor(1s);
  database.has_quorum = true;

  ASSERT_TRUE(WaitForConvergence());
  EXPECT_GT(database.records.upper_bound(old_database.epoch)->first, lost_epoch);
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_muted);
  EXPECT_TRUE(RunCommand(SetPolicy{Policy::kCentral}));
}

TEST_F(CommandTest, RestoresAStoreThatWasRolledBackUnderRunningControllers) {
  const MemoryMapDatabase old_database = database;
  ASSERT_TRUE(RunCommand(kMute));
  ASSERT_TRUE(WaitForConvergence());
  const NodeId leader = FindLeader();
  KillNode(NodeId{5});  // It may hold a later epoch, so no controller repairs the store itself.
  network.RunFor(2s);
  database = old_database;
  network.RunFor(3s);
  EXPECT_EQ(FindLeader(), kNoNode);
  EXPECT_TRUE(mixers[NodeId{1}]->follower.IsCurrent());

  const RestoreMap restore{GetController(leader).GetMap().ExportConfiguration()};
  EXPECT_EQ(GetIncarnation(RunCommand(restore, leader).value().epoch), 1);
  ASSERT_TRUE(WaitForConvergence());
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_muted);
}

TEST_F(CommandTest, ARestoreReplacesTheMembersUnlessThatCutsOffARunningServer) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  backup.members.upserted[0].capacity = 5;
  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  EXPECT_EQ(GetLeader().GetMap().FindMember(NodeId{1})->capacity, 5);

  backup.members.upserted.erase(backup.members.upserted.begin());
  backup.policy = Policy::kCentral;
  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  EXPECT_NE(GetLeader().GetMap().FindMember(NodeId{1}), nullptr);
  EXPECT_EQ(GetLeader().GetMap().GetPolicy(), Policy::kCentral);
}

TEST_F(CommandTest, ARestoreKeepsAMemberThatWasAddedWhileItWasQueued) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  backup.members.upserted.erase(backup.members.upserted.begin());
  const Member member{.id = NodeId{50}, .peer_address = GetAddress(NodeId{50}), .capacity = 1};
  GetLeader().SubmitCommand(PutMember{member}, RecordResult());
  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  ASSERT_TRUE(results_.at(0));
  EXPECT_NE(GetLeader().GetMap().FindMember(member.id), nullptr);
}

TEST_F(CommandTest, ARestoreKeepsAnUnreachableMember) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  backup.members.upserted.erase(backup.members.upserted.begin());
  disconnected_nodes = {NodeId{1}};
  network.RunFor(3s);
  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  EXPECT_NE(GetLeader().GetMap().FindMember(NodeId{1}), nullptr);
}

TEST_F(CommandTest, ARestoreBringsBackRemovedMembersBesideThoseAddedSinceTheBackup) {
  const MapChange backup = GetLeader().GetMap().ExportConfiguration();
  ASSERT_TRUE(RunCommand(RemoveMember{NodeId{5}}));
  ASSERT_TRUE(RunCommand(RemoveSite{"Site 4"}));
  ASSERT_TRUE(RunCommand(AddSite{"Lima"}));  // It takes the removed site's ID.
  ASSERT_TRUE(RunCommand(RemoveMember{NodeId{4}}));
  ASSERT_TRUE(RunCommand(
      PutMember{{.id = NodeId{50}, .peer_address = GetAddress(NodeId{4}), .capacity = 1}, "Lima"}));
  ASSERT_TRUE(RunCommand(RemoveMember{NodeId{3}}));
  ASSERT_TRUE(RunCommand(PutMember{{.id = NodeId{3},
                                    .client_address = GetAddress(NodeId{51}),
                                    .peer_address = GetAddress(NodeId{51}),
                                    .capacity = 1},
                                   "Lima"}));

  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  const LocaleMap& map = GetLeader().GetMap();
  ASSERT_NE(map.FindMember(NodeId{5}), nullptr);
  EXPECT_EQ(map.GetSiteName(map.FindMember(NodeId{5})->site), "Site 4");
  ASSERT_NE(map.FindMember(NodeId{50}), nullptr);
  EXPECT_EQ(map.GetSiteName(map.FindMember(NodeId{50})->site), "Lima");
  EXPECT_EQ(map.FindMember(NodeId{4}), nullptr);  // Its address belongs to member 50.
  EXPECT_EQ(map.FindMember(NodeId{3})->peer_address, GetAddress(NodeId{51}));
}

TEST_F(CommandTest, ADeposedLeaderDoesNotRejectACommandFromItsOldMap) {
  const NodeId old_leader = FindLeader();
  const NodeId follower = FindFollower();
  // A successor has committed a member, which the old leader has not read yet.
  const Member member{.id = NodeId{50}, .peer_address = GetAddress(NodeId{50}), .capacity = 1};
  const MapDelta delta =
      GetLeader().GetMap().MakeDelta({.leader = follower, .members = {.upserted = {member}}});
  database.records[delta.epoch] = EncodeDelta(delta);
  database.epoch = delta.epoch;

  GetController(old_leader).SubmitCommand(SetMemberState{member.id}, RecordResult());
  ASSERT_TRUE(WaitForResults(1));
  EXPECT_NE(results_[0].error().code, CommandErrorCode::kNotFound);
}

TEST_F(CommandTest, ARestoreKeepsTheClientAddressesOfCurrentMixers) {
  MapChange backup = GetLeader().GetMap().ExportConfiguration();
  backup.members.upserted[0].client_address = GetAddress(NodeId{99});
  backup.members.upserted[0].extra_client_addresses = {GetAddress(NodeId{98})};
  const Member expected = *GetLeader().GetMap().FindMember(NodeId{1});
  ASSERT_TRUE(RunCommand(RestoreMap{backup}));
  EXPECT_EQ(*GetLeader().GetMap().FindMember(NodeId{1}), expected);
}

}  // namespace
}  // namespace localemix
