#include <gmock/gmock.h>

#include <thread>

#include "map/locale_map.h"

namespace localemix {
namespace {

constexpr size_t kBanCount = 20'000;

LocaleMap MakeMapWithBans() {
  MapChange change{.members = {.upserted = {{.id = NodeId{1}, .capacity = 1}}}};
  for (uint64_t id = 0; id < kBanCount; ++id) {
    change.sanctions.upserted.push_back({PlayerId{id}, {.is_banned = true}});
  }
  LocaleMap map;
  EXPECT_TRUE(map.ApplyDelta(map.MakeDelta(std::move(change))));
  return map;
}

TEST(MapCopyTest, AnUpdateCopiesOneSmallShard) {
  LocaleMap map = MakeMapWithBans();
  const LocaleMap copy = map;
  ASSERT_TRUE(map.ApplyDelta(map.MakeDelta({.sanctions = {.removed = {PlayerId{5}}}})));
  size_t copied_count = 0;
  for (size_t index = 0; index < RecordTable<PlayerSanction>::Records::kShardCount; ++index) {
    const auto& shard = copy.GetSanctions().GetRecords().GetShard(index);
    if (&shard != &map.GetSanctions().GetRecords().GetShard(index)) copied_count += shard.size();
  }
  EXPECT_THAT(copied_count, testing::AllOf(testing::Gt(0), testing::Lt(kBanCount / 100)));
  EXPECT_EQ(map.GetMembers().data(), copy.GetMembers().data());
}

TEST(MapCopyTest, AnotherThreadReadsACopyWhileTheOriginalChanges) {
  LocaleMap map = MakeMapWithBans();
  const std::jthread reader([copy = map, expected = EncodeDelta(map.MakeSnapshot())] {
    for (int count = 0; count < 5; ++count) EXPECT_EQ(EncodeDelta(copy.MakeSnapshot()), expected);
  });
  ASSERT_TRUE(map.ApplyDelta(map.MakeDelta({.members = {.removed = {NodeId{1}}}})));
  for (uint64_t id = 0; id < kBanCount; ++id) {
    ASSERT_TRUE(map.ApplyDelta(map.MakeDelta({.sanctions = {.removed = {PlayerId{id}}}})));
  }
  EXPECT_TRUE(map.GetSanctions().GetRecords().empty());
}

}  // namespace
}  // namespace localemix
