#include "server/config/epoch_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "server/process/files.h"
#include "tests/support/known_issue.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

// Stored slots. Never change them: deployed mixers have such files. The checksums come from zlib.
constexpr char kEpoch41[] = "localemix-epoch 1 41 8e6a1a85";
constexpr char kEpoch42[] = "localemix-epoch 1 42 a5474946";
constexpr char kLargeEpoch[] = "localemix-epoch 1 1800000000000 0b5a6743";
constexpr char kBranch41[] = "localemix-epoch 2 42 7 41 d77d8437";
constexpr char kBranch42[] = "localemix-epoch 2 42 18446744073709551615 42 dd178917";
constexpr char kTwoBranches[] = "localemix-epoch 3 42 2 9 30 7 41 28 b8794a09";
constexpr char kVersion4[] = "localemix-epoch 4 43 74bcf777";

std::string JoinSlots(std::string_view first, std::string_view second) {
  return fmt::format("{:4095}\n{:4095}\n", first, second);
}

class EpochFileTest : public testing::Test {
 protected:
  Epoch ReadEpoch() const { return EpochFile::Open(file).value()->GetStoredEpoch(); }

  Epoch ReadEpochOf(const std::string& content) const {
    EXPECT_TRUE(WriteFileAtomically(file, content));
    return ReadEpoch();
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.GetPath() / "data" / "epoch";
};

TEST_F(EpochFileTest, KeepsTheHighestEpochAcrossRestarts) {
  const auto store = EpochFile::Open(file).value();
  store->StoreEpoch(Epoch{5});
  store->StoreEpoch(Epoch{4});
  EXPECT_EQ(store->GetStoredEpoch(), Epoch{0});
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(store->GetStoredEpoch(), Epoch{5});

  const auto reopened_store = EpochFile::Open(file).value();
  reopened_store->StoreEpoch(Epoch{3});
  ASSERT_TRUE(reopened_store->Flush());
  EXPECT_EQ(ReadEpoch(), Epoch{5});
}

TEST_F(EpochFileTest, InaccessibleDirectoryCountsAsAnEmptyDisk) {
  // Unlike a missing permission, a loop also stops root.
  std::filesystem::create_symlink("data", file.parent_path());
  const auto store = EpochFile::Open(file).value();
  EXPECT_EQ(store->GetStoredEpoch(), Epoch{0});
  store->StoreEpoch(Epoch{5});
  EXPECT_FALSE(store->Flush());
  std::filesystem::remove(file.parent_path());
  EXPECT_TRUE(store->Flush());
  EXPECT_EQ(ReadEpoch(), Epoch{5});
}

TEST_F(EpochFileTest, UnreadableFileCountsAsAnEmptyDisk) {
  ASSERT_TRUE(CreateDirectories(file));
  EXPECT_EQ(ReadEpoch(), Epoch{0});
}

TEST_F(EpochFileTest, ReadsVersion1AndOverwritesItsOlderSlot) {
  EXPECT_EQ(ReadEpochOf(JoinSlots(kEpoch41, kEpoch42)), Epoch{42});
  EXPECT_EQ(ReadEpochOf(JoinSlots(kEpoch42, kEpoch41)), Epoch{42});
  const auto store = EpochFile::Open(file).value();
  store->StoreEpoch(Epoch{1'800'000'000'000});
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(ReadFile(file).value(), JoinSlots(kEpoch42, kLargeEpoch));
}

TEST_F(EpochFileTest, AddsABranchToVersion1WithoutLoweringItsEpoch) {
  ASSERT_EQ(ReadEpochOf(JoinSlots(kEpoch42, kEpoch41)), Epoch{42});
  const auto store = EpochFile::Open(file).value();
  store->StoreBranches({{7, Epoch{41}}}, Epoch{41});
  EXPECT_TRUE(store->GetStoredBranches().empty());
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(store->GetStoredBranches().at(0).last_epoch, Epoch{41});
  EXPECT_EQ(ReadFile(file).value(), JoinSlots(kEpoch42, kBranch41));
}

TEST_F(EpochFileTest, ReadsTheLaterBranchOfTwoSlotsWithOneEpoch) {
  for (const auto& content : {JoinSlots(kBranch41, kBranch42), JoinSlots(kBranch42, kBranch41)}) {
    ASSERT_EQ(ReadEpochOf(content), Epoch{42});
    const MapBranch branch = EpochFile::Open(file).value()->GetStoredBranches().at(0);
    EXPECT_EQ(branch.id, UINT64_MAX);
    EXPECT_EQ(branch.last_epoch, Epoch{42});
  }
}

TEST_F(EpochFileTest, KeepsTheBranchWhenOnlyTheEpochRises) {
  ASSERT_EQ(ReadEpochOf(JoinSlots(kBranch41, kEpoch41)), Epoch{42});
  const auto store = EpochFile::Open(file).value();
  store->StoreEpoch(Epoch{50});
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(EpochFile::Open(file).value()->GetStoredBranches().at(0).last_epoch, Epoch{41});
}

TEST_F(EpochFileTest, Version3HoldsSeveralBranches) {
  ASSERT_EQ(ReadEpochOf(JoinSlots(kEpoch42, kEpoch41)), Epoch{42});
  const auto store = EpochFile::Open(file).value();
  store->StoreBranches({{9, Epoch{30}}, {7, Epoch{41}}}, Epoch{28});
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(ReadFile(file).value(), JoinSlots(kEpoch42, kTwoBranches));
  EXPECT_EQ(EpochFile::Open(file).value()->GetStoredChangeEpoch(), Epoch{28});

  const MapBranches largest(kMaxStoredBranchCount, {UINT64_MAX, Epoch{UINT64_MAX}});
  store->StoreBranches(largest, Epoch{UINT64_MAX});
  ASSERT_TRUE(store->Flush());
  EXPECT_EQ(EpochFile::Open(file).value()->GetStoredBranches(), largest);
  const EpochReply reply{UINT64_MAX, Epoch{UINT64_MAX}, true, Epoch{UINT64_MAX}, largest};
  EXPECT_LE(GetSerializedSize(MapMessage(reply)), kMaxPeerMessageSize);
}

TEST_F(EpochFileTest, IgnoresTornSlots) {
  EXPECT_EQ(ReadEpochOf(JoinSlots("localemix-epoch 1 92 00000000", kEpoch41)), Epoch{41});
  EXPECT_EQ(ReadEpochOf(JoinSlots(kEpoch41, kEpoch42).substr(0, 5000)), Epoch{41});
  EXPECT_EQ(ReadEpochOf(""), Epoch{0});
}

TEST_F(EpochFileTest, RefusesANewerFormat) {
  ASSERT_TRUE(WriteFileAtomically(file, JoinSlots(kEpoch42, kVersion4)));
  EXPECT_THAT(EpochFile::Open(file).error(), testing::HasSubstr("epoch: format version 4"));
}

// A file size limit of 0 makes every write fail, as a full disk does.
TEST_F(EpochFileTest, KeepsTheOldEpochWhileWritesFailAndThenRecovers) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit zero_limit{0, original_limit.rlim_max};
  const auto store = EpochFile::Open(file).value();
  for (uint64_t epoch = 1; epoch <= 2; ++epoch) {  // The creation of the file, then an update.
    store->StoreEpoch(Epoch{epoch});
    setrlimit(RLIMIT_FSIZE, &zero_limit);
    const Result<> result = store->Flush();
    setrlimit(RLIMIT_FSIZE, &original_limit);
    EXPECT_FALSE(result);
    EXPECT_EQ(ReadEpoch(), Epoch{epoch - 1});
    EXPECT_TRUE(store->Flush());
    EXPECT_EQ(ReadEpoch(), Epoch{epoch});
  }
}

using EpochFileKnownIssueTest = EpochFileTest;

// Release 0.2.0 takes a slot with any more fields as corrupt, whatever its version.
TEST_F(EpochFileKnownIssueTest, ThePreviousReleaseParsesAFileWithABranch) {
  const auto store = EpochFile::Open(file).value();
  store->StoreBranches({{7, Epoch{42}}}, Epoch{42});
  ASSERT_TRUE(store->Flush());
  const std::string slot = ReadFile(file).value().substr(0, 4095);
  ExpectKnownFailure([&] {
    EXPECT_THAT(slot, testing::MatchesRegex("localemix-epoch [0-9]+ [0-9]+ [0-9a-f]{8} *"));
  });
}

}  // namespace
}  // namespace localemix
