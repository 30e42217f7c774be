#include "server/config/record_log.h"

#include <gmock/gmock.h>

#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::ElementsAre;

class RecordLogTest : public testing::Test {
 protected:
  static constexpr UnixTime kNow{100s};

  void WriteRecord(uint64_t key, const Bytes& record, UnixTime now = kNow) {
    store.StoreRecord(key, now + 1s, record);
    ASSERT_TRUE(store.Flush(now));
  }
  std::vector<Bytes> ReadRecords() const { return RecordLog(file).TakeLoadedRecords(); }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.GetPath() / "data" / "records";
  RecordLog store{file};
};

TEST_F(RecordLogTest, KeepsTheLastRecordOfEachKey) {
  WriteRecord(1, {1});
  WriteRecord(2, {2});
  WriteRecord(1, {3});
  EXPECT_THAT(ReadRecords(), ElementsAre(Bytes{3}, Bytes{2}));
}

TEST_F(RecordLogTest, DamageAndATornWriteLoseOnlyTheirOwnLines) {
  for (const uint8_t key : {1, 2, 3}) WriteRecord(key, {key});
  std::string text = ReadFile(file).value();
  text[2] ^= 1;
  text.resize(text.size() - 3);
  ASSERT_TRUE(WriteFileAtomically(file, text));
  RecordLog reopened(file);
  reopened.StoreRecord(4, kNow + 1s, Bytes{4});
  ASSERT_TRUE(reopened.Flush(kNow));
  EXPECT_THAT(ReadRecords(), ElementsAre(Bytes{2}, Bytes{4}));
}

TEST_F(RecordLogTest, ExpiredRecordsDoNotAccumulate) {
  for (int index = 0; index < 40; ++index) WriteRecord(index, Bytes(100'000), kNow + index * 1s);
  EXPECT_LT(std::filesystem::file_size(file), 1'500'000U);
}

TEST_F(RecordLogTest, RepeatsAFailedWrite) {
  WriteRecord(1, {1});
  ASSERT_TRUE(RemoveRecursively(file.parent_path()));
  ASSERT_TRUE(WriteFileAtomically(file.parent_path(), ""));
  store.StoreRecord(2, kNow + 1s, Bytes{2});
  EXPECT_FALSE(store.Flush(kNow));
  ASSERT_TRUE(RemoveRecursively(file.parent_path()));
  EXPECT_TRUE(store.Flush(kNow));
  EXPECT_THAT(ReadRecords(), ElementsAre(Bytes{1}, Bytes{2}));
}

}  // namespace
}  // namespace localemix
