#include "controller/backup_scheduler.h"
#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

constexpr PlayerId kPlayer{7};
const UpdateSanction kBan{.player_id = kPlayer, .is_banned = true};

class BackupTest : public AdminApiFixture {
 protected:
  bool IsBanSavedBy(NodeId id, BackupKind kind) {
    return backup_stores[id].GetLastBackup(kind).map.GetSanction(kPlayer).is_banned;
  }
};

TEST_F(BackupTest, EveryControllerSavesAChangedConfiguration) {
  ASSERT_TRUE(RunCommand(kBan));
  network.RunFor(BackupScheduler::kBackupInterval + 1s);
  for (const auto& [id, host] : controllers) EXPECT_TRUE(IsBanSavedBy(id, BackupKind::kAutomatic));
}

TEST_F(BackupTest, AChangeOfTheLeaderIsNotSaved) {
  const size_t saved_count = backup_stores[receiver_].saved_count;
  KillNode(FindLeader());
  network.RunFor(3 * BackupScheduler::kBackupInterval);
  ASSERT_NE(FindLeader(), kNoNode);
  EXPECT_EQ(backup_stores[receiver_].saved_count, saved_count);
}

TEST_F(BackupTest, AFailedBackupIsReportedAndRepeated) {
  backup_stores[receiver_].is_full = true;
  ASSERT_TRUE(RunCommand(kBan));
  network.RunFor(BackupScheduler::kBackupInterval + 1s);
  EXPECT_EQ(GetController(receiver_).GetStatus().backup_error, "the disk is full");

  backup_stores[receiver_].is_full = false;
  network.RunFor(BackupScheduler::kBackupInterval + 1s);
  EXPECT_TRUE(IsBanSavedBy(receiver_, BackupKind::kAutomatic));
  EXPECT_EQ(GetController(receiver_).GetStatus().backup_error, "");
}

TEST_F(BackupTest, ARestoreSavesTheReplacedMapAndNamesItsFile) {
  const std::string backup = SendRequest({"getBackup"}).body;
  GetLeader().SubmitCommand(kBan, [](const CommandResult& result) { EXPECT_TRUE(result); });
  const nlohmann::json response = FetchJson({"restoreBackup", {}, backup});
  const NodeId leader = FindLeader();
  EXPECT_FALSE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
  EXPECT_TRUE(IsBanSavedBy(leader, BackupKind::kReplaced));
  EXPECT_EQ(response.at("replaced_map_controller"), ToInteger(leader));
  EXPECT_EQ(response.at("replaced_map_file"),
            backup_stores[leader].GetLastBackup(BackupKind::kReplaced).file);
}

TEST_F(BackupTest, ARestoreIsRefusedIfTheReplacedMapCannotBeSaved) {
  const std::string backup = SendRequest({"getBackup"}).body;
  ASSERT_TRUE(RunCommand(kBan));
  backup_stores[FindLeader()].is_full = true;
  ExpectError({"restoreBackup", {}, backup}, 503, "the disk is full");
  EXPECT_TRUE(GetLeader().GetMap().GetSanction(kPlayer).is_banned);
  EXPECT_TRUE(RunCommand(SetPolicy{Policy::kCentral}));
}

}  // namespace
}  // namespace localemix
