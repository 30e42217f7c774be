#include "server/config/mixer_disk.h"

#include <gmock/gmock.h>

#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

class MixerDiskTest : public testing::Test {
 protected:
  MixerDiskTest() {
    EXPECT_TRUE(map.ApplyDelta({.epoch = Epoch{7}, .change = {.policy = Policy::kCentral}}));
  }

  std::unique_ptr<MixerDisk> OpenDisk() const {
    return MixerDisk::Open(directory.GetPath()).value();
  }

  Result<> StoreMapAndEpoch(MixerDisk& disk) const {
    disk.StoreMap(map);
    disk.StoreEpoch(map.GetEpoch());
    return disk.Flush();
  }

  TemporaryDirectory directory;
  std::filesystem::path map_file = directory.GetPath() / "map_cache" / "snapshot";
  LocaleMap map;
};

TEST_F(MixerDiskTest, KeepsTheMapAndRemovesAnInterruptedWrite) {
  EXPECT_EQ(OpenDisk()->LoadMap().GetEpoch(), kNoEpoch);
  ASSERT_TRUE(StoreMapAndEpoch(*OpenDisk()));
  ASSERT_TRUE(WriteFileAtomically(map_file.string() + ".a1b2c3", "partial"));
  EXPECT_EQ(OpenDisk()->LoadMap().GetVersion(), map.GetVersion());
  EXPECT_THAT(ListDirectory(map_file.parent_path()).value(), testing::ElementsAre(map_file));
}

TEST_F(MixerDiskTest, IgnoresACorruptMapAndKeepsTheEpoch) {
  ASSERT_TRUE(StoreMapAndEpoch(*OpenDisk()));
  std::string content = ReadFile(map_file).value();
  ++content.back();
  for (const size_t size : {content.size(), content.size() / 2, size_t{0}}) {
    ASSERT_TRUE(WriteFileAtomically(map_file, content.substr(0, size)));
    EXPECT_EQ(OpenDisk()->LoadMap().GetEpoch(), kNoEpoch);
    EXPECT_EQ(OpenDisk()->GetStoredEpoch(), map.GetEpoch());
  }
}

TEST_F(MixerDiskTest, FailedMapWriteStoresTheEpochAndIsRepeated) {
  ASSERT_TRUE(CreateDirectories(map_file));
  const auto disk = OpenDisk();
  EXPECT_FALSE(StoreMapAndEpoch(*disk));
  EXPECT_EQ(disk->GetStoredEpoch(), map.GetEpoch());
  ASSERT_TRUE(RemoveRecursively(map_file));
  EXPECT_TRUE(disk->Flush());
  EXPECT_EQ(OpenDisk()->LoadMap().GetVersion(), map.GetVersion());
}

}  // namespace
}  // namespace localemix
