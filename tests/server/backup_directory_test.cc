#include "server/backup_directory.h"

#include <gmock/gmock.h>

#include "base/text.h"
#include "map/map_backup.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::UnorderedElementsAre;

class BackupDirectoryTest : public testing::Test {
 protected:
  // Saves a map whose history has `branches`.
  Result<std::string> SaveMap(BackupKind kind, const MapBranches& branches,
                              Digest deployment_id = 0) {
    LocaleMap map;
    EXPECT_TRUE(map.ApplyDelta(
        {.epoch = branches.back().last_epoch, .change = {.history = MapHistory{branches}}}));
    Result<std::string> file;
    store_.SaveMap(kind, map, deployment_id,
                   [&](const Result<std::string>& result) { file = result; });
    return file;
  }
  std::string SaveAutomatically(const MapBranches& branches) {
    return SaveMap(BackupKind::kAutomatic, branches).value();
  }
  std::set<std::filesystem::path> ListFiles() const { return ListDirectory(path_).value(); }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.GetPath() / "backups";
  BackupDirectory store_{path_, GetInlineTaskRunner()};
};

TEST_F(BackupDirectoryTest, DeletesOnlyTheAutomaticBackupsThatANewOneSucceeds) {
  SaveAutomatically({{1, Epoch{5}}});
  const std::string lost_file = SaveAutomatically({{1, Epoch{9}}});
  const std::string replaced_file = SaveMap(BackupKind::kReplaced, {{1, Epoch{6}}}).value();
  const std::string new_file = SaveAutomatically({{1, Epoch{8}}, {2, Epoch{20}}});
  EXPECT_THAT(ListFiles(), UnorderedElementsAre(lost_file, replaced_file, new_file));
  EXPECT_EQ(new_file, path_ / "automatic-20-0000000000000002.backup");
  EXPECT_EQ(ReadBackupEpoch(ToByteView(ReadFile(lost_file).value())), Epoch{9});
}

TEST_F(BackupDirectoryTest, KeepsTheLastBackupOfEachIncarnation) {
  const std::string old_file = SaveAutomatically({{1, Epoch{5}}});
  const MapBranches restored = {{1, Epoch{5}}, {2, StartIncarnation(Epoch{5}, 0)}};
  SaveAutomatically(restored);
  const std::string new_file = SaveAutomatically(restored);
  EXPECT_THAT(ListFiles(), UnorderedElementsAre(old_file, new_file));
}

TEST_F(BackupDirectoryTest, FindsTheNewestIntactAutomaticBackupOfADeployment) {
  EXPECT_EQ(store_.FindNewestBackup(0).epoch, kNoEpoch);
  SaveAutomatically({{1, Epoch{9}}});
  const std::string newest_file = SaveAutomatically({{2, Epoch{10}}});
  ASSERT_TRUE(WriteFileAtomically(SaveAutomatically({{3, Epoch{11}}}), "corrupt"));
  ASSERT_TRUE(SaveMap(BackupKind::kAutomatic, {{4, Epoch{12}}}, /*deployment_id=*/1));
  const SavedBackup backup = store_.FindNewestBackup(0);
  EXPECT_EQ(backup.epoch, Epoch{10});
  EXPECT_EQ(backup.file, newest_file);
}

TEST_F(BackupDirectoryTest, AnErrorNamesTheFile) {
  ASSERT_TRUE(WriteFileAtomically(path_, ""));
  EXPECT_THAT(SaveMap(BackupKind::kReplaced, {{1, Epoch{5}}}).error(),
              testing::HasSubstr(path_.string()));
}

}  // namespace
}  // namespace localemix
