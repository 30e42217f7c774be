#include <gmock/gmock.h>

#include <set>

#include "controller/map_log.h"
#include "map/map_backup.h"
#include "simulator/memory_map_store.h"
#include "tests/support/virtual_network.h"

namespace localemix {
namespace {

// A controller's log. It is paused between the calls.
struct LogHost {
  LogHost(MemoryMapDatabase& database, uint64_t seed)
      : store(database, 20ms),
        log(store, replica, GetInlineTaskRunner(), seed, [](const MapDelta&, ByteView, bool) {}) {}

  void RunFor(Duration duration, bool is_leader = false) {
    for (const TimePoint end = now + duration; now < end; now += 10ms) {
      store.Poll(now);
      log.Poll(now, is_leader && log.IsSynchronized());
    }
  }
  bool CommitDelta(MapDelta delta) {
    log.ProposeDelta(std::move(delta), [this](bool result) { is_committed = result; });
    return WaitForProposal();
  }
  bool CommitRestore(const MapHistory& backup_history) {
    log.ProposeRestore({.history = backup_history}, [this](bool result) { is_committed = result; });
    return WaitForProposal();
  }
  bool WaitForProposal() {
    RunFor(1s, /*is_leader=*/true);
    RunFor(100ms);
    LOCALEMIX_CHECK(!log.HasProposal());
    return is_committed;
  }
  const LocaleMap& GetConflictingMap(Epoch epoch) const {
    LOCALEMIX_CHECK(log.GetConflictingMaps().count(epoch) == 1);
    return log.GetConflictingMaps().find(epoch)->second;
  }
  MapBranches GetBranches() const { return replica.GetMap().GetHistory().branches; }
  bool CommitBan(uint64_t player_id) {
    const PlayerSanction ban{PlayerId{player_id}, {.is_banned = true}};
    return CommitDelta(replica.GetMap().MakeDelta({.sanctions = {.upserted = {ban}}}));
  }
  void ReadAndCommitBan(uint64_t player_id) {
    RunFor(1s);
    ASSERT_TRUE(CommitBan(player_id));
  }

  TimePoint now{1s};
  bool is_committed = false;  // The last proposal.
  MemoryMapStore store;
  VirtualNetwork virtual_network{1};
  PeerNetwork network{{.node_id = NodeId{1}, .keys = {{{.id = 1, .secret = {1}}}}},
                      virtual_network.GetSink(VirtualNetwork::MakeAddress(1))};
  MapReplica replica{network, GetInlineTaskRunner()};
  MapLog log;
};

class MapConflictTest : public testing::Test {
 protected:
  void SetUp() override {
    first_.ReadAndCommitBan(1);
    old_database_ = database_;
    backup_history_ = first_.replica.GetMap().GetHistory();
  }

  // Afterwards `first_` and the store have different maps of epoch 2.
  void ForkHistory() {
    first_.ReadAndCommitBan(2);
    database_ = old_database_;
    second_.ReadAndCommitBan(3);
  }
  // `third_` restores the backup of epoch 1 into an empty store, after a restarted mixer has told
  // it `stored_branches`. Then the earlier disks return.
  void RestoreAndRevertDisks(const MapBranches& stored_branches) {
    const MemoryMapDatabase disks = std::exchange(database_, {});
    third_.RunFor(1s);
    third_.log.ObserveOrphanedBranches(stored_branches);
    ASSERT_TRUE(third_.CommitRestore(backup_history_));
    database_ = disks;
  }
  static bool DetectsConflict(LogHost& host) {
    host.RunFor(1s);
    return host.log.IsRolledBack() && !host.log.GetConflictingMaps().empty();
  }

  MemoryMapDatabase database_, old_database_;
  MapHistory backup_history_;
  LogHost first_{database_, 1}, second_{database_, 2}, third_{database_, 3};
};

TEST_F(MapConflictTest, AFormerLeaderDoesNotExtendAnotherLeadersBranch) {
  second_.ReadAndCommitBan(2);
  old_database_ = database_;
  for (const uint64_t player_id : {3, 4, 5}) second_.ReadAndCommitBan(player_id);
  database_ = old_database_;
  first_.ReadAndCommitBan(6);
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(MapConflictTest, AReadAtAnEqualEpochDetectsTheConflict) {
  ForkHistory();
  const uint64_t read_number = first_.log.RequestRead();
  EXPECT_TRUE(DetectsConflict(first_));
  EXPECT_FALSE(first_.log.HasCompletedRead(read_number));
}

TEST_F(MapConflictTest, WritesAtAnEqualEpochAreRefused) {
  ForkHistory();
  const MemoryMapDatabase expected = database_;
  EXPECT_FALSE(first_.CommitBan(4));
  EXPECT_EQ(database_.epoch, expected.epoch);
  EXPECT_EQ(database_.heartbeat_count, expected.heartbeat_count);
}

TEST_F(MapConflictTest, ACompactionDoesNotReplaceAnotherHistory) {
  for (int count = 0; count < 600; ++count) {  // Makes a compaction due.
    first_.log.ProposeDelta(first_.replica.GetMap().MakeDelta({}), nullptr);
    first_.RunFor(100ms);
  }
  old_database_ = database_;
  first_.log.ProposeDelta(first_.replica.GetMap().MakeDelta({}), nullptr);
  first_.RunFor(100ms);
  database_ = old_database_;
  second_.ReadAndCommitBan(3);
  const MemoryMapDatabase expected = database_;
  first_.RunFor(1s, /*is_leader=*/true);
  EXPECT_TRUE(database_.records == expected.records);
}

TEST_F(MapConflictTest, AMapWithTheLowerEpochIsKept) {
  ForkHistory();
  second_.ReadAndCommitBan(4);
  ASSERT_TRUE(DetectsConflict(first_));
  EXPECT_TRUE(first_.GetConflictingMap(Epoch{2}).GetSanction(PlayerId{2}).is_banned);
}

TEST_F(MapConflictTest, DisksFromBeforeARestoreAreNoConflict) {
  first_.ReadAndCommitBan(2);
  RestoreAndRevertDisks(first_.GetBranches());
  EXPECT_FALSE(DetectsConflict(third_));
  EXPECT_EQ(GetIncarnation(third_.replica.GetMap().GetEpoch()), 1);
}

TEST_F(MapConflictTest, NewCommitsOnDisksFromBeforeARestoreAreAConflict) {
  RestoreAndRevertDisks(first_.GetBranches());
  second_.ReadAndCommitBan(2);
  EXPECT_TRUE(DetectsConflict(third_));
}

TEST_F(MapConflictTest, NewCommitsOfTheBackupsLeaderAfterARestoreAreAConflict) {
  RestoreAndRevertDisks(first_.GetBranches());
  first_.now += 10s;
  first_.ReadAndCommitBan(2);
  EXPECT_TRUE(DetectsConflict(third_));
}

TEST_F(MapConflictTest, AnOutageAddsNoBranchAndNoConflict) {
  for (size_t outage_count = 1; outage_count <= 3; ++outage_count) {
    const Bytes old_backup = EncodeBackup(first_.replica.GetMap(), /*deployment_id=*/1);
    first_.now += 10s;
    for (const uint64_t player_id : {2, 3, 4}) {
      first_.RunFor(5s, /*is_leader=*/true);
      ASSERT_TRUE(first_.CommitBan(player_id));
    }
    const LocaleMap& map = first_.replica.GetMap();
    EXPECT_EQ(map.GetHistory().branches.size(), backup_history_.branches.size());
    EXPECT_TRUE(CheckBackupReplacement(old_backup, EncodeBackup(map, /*deployment_id=*/1)));
    EXPECT_FALSE(DetectsConflict(second_));
    EXPECT_EQ(second_.replica.GetMap().GetEpoch(), map.GetEpoch());
    third_.replica.ReplaceMap(map);
    EXPECT_TRUE(third_.replica.GetConflictingMaps().empty());
  }
}

TEST_F(MapConflictTest, AConflictingMapDoesNotHideALaterLostBranch) {
  ForkHistory();
  const uint64_t branch_id = first_.replica.GetMap().GetHistory().branches.back().id;
  second_.ReadAndCommitBan(4);
  ASSERT_TRUE(DetectsConflict(first_));
  first_.log.ObserveBranch({branch_id, Epoch{2}});
  EXPECT_THAT(first_.log.GetStoreError(), testing::EndsWith("save both, and restore one"));
  first_.log.ObserveBranch({branch_id, Epoch{3}});
  EXPECT_THAT(first_.log.GetStoreError(),
              testing::ContainsRegex("conflicting map of epoch 2.*A mixer applied epoch 3 "));
}

TEST_F(MapConflictTest, ARestoreExceedsTheIncarnationsOfItsBackupAndOfTheDiscardedBranches) {
  backup_history_.branches.back().last_epoch = Epoch{1'800'000'000'000};  // Restored by 0.3.0.
  ASSERT_TRUE(first_.CommitRestore(backup_history_));
  EXPECT_EQ(GetIncarnation(first_.replica.GetMap().GetEpoch()), 420);

  first_.log.ObserveOrphanedBranches({{7, StartIncarnation(Epoch{uint64_t{500} << 32}, 0)}});
  ASSERT_TRUE(first_.CommitRestore(backup_history_));
  EXPECT_EQ(GetIncarnation(first_.replica.GetMap().GetEpoch()), 502);
}

TEST_F(MapConflictTest, RestoresThatAreUnawareOfEachOtherShareNoEpoch) {
  std::set<Epoch> epochs;
  for (LogHost* host : {&second_, &third_}) {
    database_ = {};
    host->RunFor(1s);
    ASSERT_TRUE(host->CommitRestore(backup_history_));
    epochs.insert(host->replica.GetMap().GetEpoch());
  }
  EXPECT_GT(ToInteger(*epochs.rbegin()) - ToInteger(*epochs.begin()), 1'000'000);
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(MapConflictTest, ARestoreDiscardsOnlyTheReportedEpochsOfABranchWhateverItsClock) {
  second_.now += 3600s;
  second_.ReadAndCommitBan(2);
  const MapBranches reported_branches = second_.GetBranches();
  second_.ReadAndCommitBan(3);
  RestoreAndRevertDisks(reported_branches);
  const MapHistory history = third_.replica.GetMap().GetHistory();
  EXPECT_THAT(history.discarded_branches, testing::ElementsAre(reported_branches.back()));
  EXPECT_FALSE(history.HasLostBranch(reported_branches.back()));
  EXPECT_TRUE(history.HasLostBranch(second_.GetBranches().back()));
}

// `second_` commits on empty disks. Then disks return that have a restore at 100 s.
class EarlierRestoreTest : public MapConflictTest {
 protected:
  // Returns the disks with that commit.
  MemoryMapDatabase CommitOnEmptyDisksAt(TimePoint time) {
    first_.now = TimePoint{100s};
    first_.RunFor(1s);
    EXPECT_TRUE(first_.CommitRestore(backup_history_));
    const MemoryMapDatabase disks = std::exchange(database_, {});
    second_.now = time;
    second_.ReadAndCommitBan(2);
    return std::exchange(database_, disks);
  }
  // `second_` commits before the restore, pauses until `time`, and commits on the same disks again.
  void ResumeEarlierBranchAt(TimePoint time) {
    const MemoryMapDatabase other_disks = CommitOnEmptyDisksAt(TimePoint{50s});
    const MemoryMapDatabase restored_disks = std::exchange(database_, other_disks);
    second_.now = time;
    second_.ReadAndCommitBan(3);
    database_ = restored_disks;
  }
};

TEST_F(EarlierRestoreTest, AControllerKeepsTheMapOfALaterHistory) {
  CommitOnEmptyDisksAt(TimePoint{200s});
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(EarlierRestoreTest, AMixerKeepsTheMapOfALaterHistoryAndAControllerAcceptsIt) {
  CommitOnEmptyDisksAt(TimePoint{200s});
  first_.log.ApplyFetchedSnapshot(EncodeDelta(second_.replica.GetMap().MakeSnapshot()));
  EXPECT_TRUE(DetectsConflict(first_));
  second_.replica.ReplaceMap(first_.replica.GetMap());
  EXPECT_EQ(second_.replica.GetConflictingMaps().size(), 1);
}

TEST_F(EarlierRestoreTest, ASecondRestoreEndsTheConflict) {
  CommitOnEmptyDisksAt(TimePoint{200s});
  ASSERT_TRUE(DetectsConflict(second_));
  second_.RunFor(1s);
  ASSERT_TRUE(second_.CommitRestore(backup_history_));
  second_.RunFor(1s);
  EXPECT_TRUE(second_.log.IsSynchronized());
}

TEST_F(EarlierRestoreTest, AHistoryFromBeforeItIsNoConflictIfTheRestoreKnewOfIt) {
  const MemoryMapDatabase disks = std::exchange(database_, {});
  second_.ReadAndCommitBan(2);
  database_ = disks;
  first_.log.ObserveOrphanedBranches(second_.GetBranches());
  ASSERT_TRUE(first_.CommitRestore(backup_history_));
  EXPECT_FALSE(DetectsConflict(second_));
}

TEST_F(EarlierRestoreTest, AHistoryFromBeforeItIsAConflictIfTheRestoreWasUnawareOfIt) {
  CommitOnEmptyDisksAt(TimePoint{50s});
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(EarlierRestoreTest, ABranchThatGoesOnAfterARestoreIsAConflict) {
  ResumeEarlierBranchAt(TimePoint{200s});
  ASSERT_TRUE(DetectsConflict(second_));
  EXPECT_TRUE(second_.GetConflictingMap(Epoch{2}).GetSanction(PlayerId{3}).is_banned);
}

TEST_F(EarlierRestoreTest, AProposalThatSpansAnOutageDoesNotHideALaterCommit) {
  const MemoryMapDatabase other_disks = CommitOnEmptyDisksAt(TimePoint{50s});
  const MemoryMapDatabase restored_disks = std::exchange(database_, other_disks);
  second_.log.ProposeDelta(second_.replica.GetMap().MakeDelta({}), nullptr);
  second_.now = TimePoint{200s};
  second_.ReadAndCommitBan(3);
  database_ = restored_disks;
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(EarlierRestoreTest, ACommitAfterARestoreIsAConflictDespiteASlowClock) {
  constexpr Duration kClockError = 120s;
  ResumeEarlierBranchAt(TimePoint{200s} - kClockError);
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(EarlierRestoreTest, ACommitToASecondRunningStoreAfterARestoreIsAConflict) {
  const MemoryMapDatabase other_disks = CommitOnEmptyDisksAt(TimePoint{90s});
  const MemoryMapDatabase restored_disks = std::exchange(database_, other_disks);
  second_.RunFor(20s, /*is_leader=*/true);
  second_.ReadAndCommitBan(3);
  database_ = restored_disks;
  EXPECT_TRUE(DetectsConflict(second_));
}

TEST_F(MapConflictTest, DisksOfALaterLeaderFromBeforeARestoreAreNoConflict) {
  second_.ReadAndCommitBan(2);
  RestoreAndRevertDisks(second_.GetBranches());
  EXPECT_FALSE(DetectsConflict(third_));
}

TEST_F(MapConflictTest, DisksWithALaterOutageFromBeforeARestoreAreNoConflict) {
  first_.now += 10s;
  first_.ReadAndCommitBan(2);
  RestoreAndRevertDisks(first_.GetBranches());
  EXPECT_FALSE(DetectsConflict(third_));
}

// Controllers commit, restart, repair and restore, while the store moves between copies of disks.
class RandomHistoryTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Bans = std::set<PlayerId>;

  static void AddBans(const LocaleMap& map, Bans& bans) {
    for (const PlayerSanction& record : map.GetSanctions().ListRecords()) bans.insert(record.id);
  }
  static Bans ListHeldBans(const LogHost& host) {
    Bans bans;
    AddBans(host.replica.GetMap(), bans);
    for (const auto& [epoch, map] : host.log.GetConflictingMaps()) AddBans(map, bans);
    return bans;
  }
  Bans ListStoredBans() const {
    LocaleMap map;
    for (const auto& [epoch, record] : database_.records)
      EXPECT_TRUE(map.ApplyDelta(DecodeDelta(record).value()));
    Bans bans;
    AddBans(map, bans);
    return bans;
  }

  void RestoreBackup(LogHost& host) {
    saved_bans_.merge(ListHeldBans(host));
    host.log.ProposeRestore(DecodeBackup(backups_[random_() % backups_.size()]).value(), nullptr);
    host.WaitForProposal();
  }
  // Makes the change that the state of `host` permits.
  void WriteToStore(LogHost& host, uint64_t player_id) {
    const MapLog& log = host.log;
    if (log.NeedsComparison()) return;
    if (!backups_.empty() && random_() % 3 == 0) return RestoreBackup(host);
    if (log.IsSynchronized()) {
      if (host.CommitBan(player_id)) backups_.push_back(EncodeBackup(host.replica.GetMap()));
    } else if (!log.NeedsRestore() && log.GetStoreEpoch() != kNoEpoch &&
               host.replica.GetMap().GetEpoch() == log.GetHighestSeenEpoch()) {
      host.log.ProposeRepair(NodeId{1});
      host.WaitForProposal();
    }
  }

  Random random_{GetParam()};
  MemoryMapDatabase database_;
  std::vector<Bytes> backups_;
  Bans saved_bans_;  // A restore has saved them with the maps that it replaced.
};

TEST_P(RandomHistoryTest, ABanVanishesOnlyAfterARestoreHasSeenIt) {
  std::vector<MemoryMapDatabase> disk_copies(1);
  std::array<std::optional<LogHost>, 3> hosts;
  for (uint64_t step = 1; step <= 60; ++step) {
    std::optional<LogHost>& host = hosts[random_() % hosts.size()];
    if (!host || random_() % 10 == 0) host.emplace(database_, random_());
    if (random_() % 4 == 0) {
      disk_copies.push_back(database_);
      database_ = disk_copies[random_() % disk_copies.size()];
    }
    Bans old_bans = ListHeldBans(*host);
    host->RunFor(1s);
    const Bans old_stored_bans = ListStoredBans();
    WriteToStore(*host, step);
    disk_copies.push_back(database_);

    const Bans stored_bans = ListStoredBans();
    std::ranges::set_difference(old_stored_bans, stored_bans,
                                std::inserter(old_bans, old_bans.end()));
    const Bans held_bans = ListHeldBans(*host);
    for (const PlayerId id : old_bans) {
      ASSERT_TRUE(held_bans.contains(id) || saved_bans_.contains(id))
          << "step " << step << " lost the ban of player " << ToInteger(id);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, testing::Range<uint64_t>(1, 21));
// Two conflicting maps with one epoch, and two rolled-back stores with one epoch.
INSTANTIATE_TEST_SUITE_P(EqualEpochs, RandomHistoryTest, testing::Values(116, 620, 3874, 6794));

}  // namespace
}  // namespace localemix
