#include "server/etcd/etcd_disk.h"

#include <gmock/gmock.h>

#include "server/etcd/etcd_image.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

constexpr uint64_t kFoundingTerm = kTermsPerCluster + 1;
constexpr char kFirstSegment[] = "member/wal/0000000000000000-0000000000000000.wal";
constexpr char kTerm2Index2[] = "\x10\x02\x18\x02";  // As an entry encodes them.

class EtcdDiskTest : public testing::Test {
 protected:
  // Returns the directory of `member_id`, which has only a log.
  std::filesystem::path WriteLog(uint64_t member_id, const std::vector<LogPosition>& positions) {
    RaftLog log;
    for (const LogPosition& position : positions) log.entries.push_back({position});
    std::filesystem::path path = GetEtcdDirectory(directory.GetPath(), member_id);
    EXPECT_TRUE(WriteEtcdLog(path, log, member_id, /*cluster_id=*/1));
    return path;
  }

  // The sequence number is `member_id`.
  std::filesystem::path WriteDirectory(uint64_t member_id, LogPosition position,
                                       const std::vector<uint64_t>& cluster_ids) {
    std::filesystem::path path = GetEtcdDirectory(directory.GetPath(), member_id);
    EXPECT_TRUE(WriteDirectoryOrigin(path, {member_id, {cluster_ids, /*is_complete=*/true}}));
    EXPECT_TRUE(WriteEtcdLog(path, {.entries = {{position}}}, member_id, cluster_ids.back()));
    return path;
  }

  const TemporaryDirectory directory;
};

TEST_F(EtcdDiskTest, LaterRecordOverwritesConflictingEntries) {
  const StoredLog stored = ReadEtcdLog(WriteLog(1, {{2, 1}, {2, 2}, {2, 3}, {3, 2}})).value();
  EXPECT_EQ(stored.log.entries.size(), 2U);
  EXPECT_EQ(stored.summary.position, (LogPosition{3, 2}));
}

TEST_F(EtcdDiskTest, ReportsAndKeepsACorruptLog) {
  const auto segment = WriteLog(1, {{2, 1}, {2, 2}}) / kFirstSegment;
  const std::string content = ReadFile(segment).value();
  // The type of the first record, and the index of the last entry.
  for (const size_t offset : {size_t{9}, content.find(kTerm2Index2) + 3}) {
    std::string corrupt_content = content;
    corrupt_content[offset] = 0x7f;
    ASSERT_TRUE(WriteFileAtomically(segment, corrupt_content));
    const EtcdDisk disk = ScanEtcdDisk(directory.GetPath()).value();
    EXPECT_EQ(disk.log, LogSummary());
    EXPECT_EQ(disk.corrupt_position, kUnknownPosition);
    EXPECT_THAT(disk.corrupt_directories,
                testing::ElementsAre(testing::Pair(
                    testing::_, testing::HasSubstr(segment.string() + " is corrupt"))));
    EXPECT_TRUE(exists(segment));
  }
}

TEST_F(EtcdDiskTest, IgnoresATornWriteOnlyInTheLastSegment) {
  const auto path = WriteLog(1, {{2, 1}, {2, 2}});
  const auto segment = path / kFirstSegment;
  resize_file(segment, ReadFile(segment)->find(kTerm2Index2));
  EXPECT_EQ(ReadEtcdLog(path).value().summary.position, (LogPosition{2, 1}));
  ASSERT_TRUE(WriteFileAtomically(path / "member/wal/0000000000000001-0000000000000003.wal", ""));
  EXPECT_FALSE(ReadEtcdLog(path));
}

TEST_F(EtcdDiskTest, KeepsTheLastUsedDirectoryBesideANewerImage) {
  const auto last_used = WriteLog(1, {{2, 1}, {2, 2}});
  const auto image = WriteLog(2, {{2, 1}, {2, 2}, {2, 3}, {kFoundingTerm, 4}});
  WriteLog(3, {{2, 1}});  // A learner that did not catch up.
  const auto foreign_file = directory.GetPath() / "etcd.backup";
  ASSERT_TRUE(WriteFileAtomically(foreign_file, ""));

  const EtcdDisk disk = ScanEtcdDisk(directory.GetPath()).value();
  EXPECT_EQ(disk.newest_directory, image);
  EXPECT_EQ(disk.log, (LogSummary{{2, 3}, kFoundingTerm}));
  EXPECT_THAT(ListDirectory(directory.GetPath()).value(),
              testing::UnorderedElementsAre(last_used, image, foreign_file));
}

TEST_F(EtcdDiskTest, DirectoryWithoutAnOriginHasAnIncompleteHistory) {
  WriteLog(1, {{2, 1}});
  EXPECT_EQ(ScanEtcdDisk(directory.GetPath()).value().history, (EtcdHistory{{1}, false}));
}

TEST_F(EtcdDiskTest, ImageWithoutAnOriginHasAHistoryOnlyBesideItsSource) {
  WriteLog(1, {{2, 1}});
  WriteLog(2, {{2, 1}, {kFoundingTerm, 2}});
  EXPECT_EQ(ScanEtcdDisk(directory.GetPath()).value().history, (EtcdHistory{{1}, false}));
  WriteLog(3, {{2, 1}, {2, 2}, {kFoundingTerm, 3}});
  EXPECT_EQ(ScanEtcdDisk(directory.GetPath()).value().history, EtcdHistory{});
}

TEST_F(EtcdDiskTest, LaterDirectorySupersedesAnUnrelatedOneWithAGreaterPosition) {
  const auto unrelated = WriteDirectory(1, {9, 9}, {70, 71});
  const auto current = WriteDirectory(2, {2, 1}, {80});
  const EtcdDisk disk = ScanEtcdDisk(directory.GetPath()).value();
  EXPECT_EQ(disk.newest_directory, current);
  EXPECT_EQ(disk.log, (LogSummary{{2, 1}, 2}));
  EXPECT_EQ(disk.next_sequence_number, 3U);
  EXPECT_TRUE(exists(unrelated));
}

TEST_F(EtcdDiskTest, LearnerWithOnlyFoundingEntriesDoesNotSupersedeTheData) {
  const auto data = WriteDirectory(1, {kFoundingTerm + 1, 9}, {70});
  WriteDirectory(2, {kFoundingTerm, 1}, {70});
  EXPECT_EQ(ScanEtcdDisk(directory.GetPath()).value().newest_directory, data);
}

TEST_F(EtcdDiskTest, FallsBackToTheLastVerifiedDirectory) {
  const auto verified = WriteDirectory(1, {2, 1}, {70});
  const auto intermediate = WriteDirectory(2, {2, 2}, {70});
  const auto corrupt = WriteDirectory(3, {2, 3}, {70});
  EXPECT_EQ(ScanEtcdDisk(directory.GetPath()).value().newest_directory, corrupt);
  EXPECT_FALSE(exists(intermediate));

  const EtcdDisk disk = ScanEtcdDisk(directory.GetPath(), {{corrupt, "error"}}).value();
  EXPECT_EQ(disk.newest_directory, verified);
  EXPECT_EQ(disk.log.position, (LogPosition{2, 1}));
  EXPECT_EQ(disk.corrupt_position, (LogPosition{2, 3}));
  EXPECT_TRUE(exists(corrupt));
}

TEST_F(EtcdDiskTest, ReportsADiskThatHasNeverVoted) {
  WriteDirectory(1, {2, 1}, {9});  // Of an unrelated history.
  WriteDirectory(3, {kFoundingTerm, 2}, {1, 2});
  EXPECT_TRUE(ScanEtcdDisk(directory.GetPath())->has_never_voted);
  const auto path = WriteDirectory(2, {2, 1}, {1});
  ASSERT_TRUE(SetLearnerMarker(path, true));
  EXPECT_TRUE(ScanEtcdDisk(directory.GetPath())->has_never_voted);
  ASSERT_TRUE(SetLearnerMarker(path, false));
  EXPECT_FALSE(ScanEtcdDisk(directory.GetPath())->has_never_voted);
}

TEST_F(EtcdDiskTest, RefusesADiskWithoutSpace) {
  EXPECT_TRUE(CheckDiskSpace(directory.GetPath(), 0));
  EXPECT_THAT(CheckDiskSpace(directory.GetPath(), uint64_t{1} << 60).error(),
              testing::HasSubstr("MiB of free space"));
}

TEST_F(EtcdDiskTest, CreatesNoImageFromAnIncompleteDirectory) {
  const auto path = WriteLog(1, {{2, 1}, {2, 2}});
  EXPECT_FALSE(CreateEtcdImage(path, kFoundingTerm, {}));
  ASSERT_TRUE(WriteFileAtomically(path / "member/snap/db", "database"));
  EXPECT_TRUE(CreateEtcdImage(path, kFoundingTerm, {}));
  EXPECT_FALSE(CreateEtcdImage(WriteLog(1, {{2, 1}, {2, 3}}), kFoundingTerm, {}));
}

}  // namespace
}  // namespace localemix
