#include "map/site_mixers.h"

#include <gmock/gmock.h>

#include <map>

namespace localemix {
namespace {

class SiteMixersTest : public testing::Test {
 protected:
  static constexpr uint32_t kMixerCount = 10;

  SiteMixersTest() {
    for (uint32_t index = 0; index < 2 * kMixerCount; ++index)
      members_.push_back({.id = NodeId{index + 1},
                          .site = static_cast<SiteId>(index / kMixerCount),
                          .capacity = 100});
    mixers_.SetMembers(members_);
  }

  NodeId FindMixer(int32_t x, int32_t y, SiteId site = {}, NodeId excluded_id = kNoNode) const {
    return mixers_.FindMixer({{}, kTileLevel, x, y}, site,
                             [&](NodeId id) { return id != excluded_id; });
  }

  // By mixer, of the 10 x 10 tiles from (`first`, `first`).
  std::map<NodeId, int> CountTiles(int32_t first) const {
    std::map<NodeId, int> counts;
    for (int32_t index = 0; index < 100; ++index)
      ++counts[FindMixer(first + index % 10, first + index / 10)];
    return counts;
  }

  std::vector<Member> members_;
  SiteMixers mixers_;
};

TEST_F(SiteMixersTest, DividesAnyAreaEvenly) {
  for (const int32_t first : {-900, -30, 3, 500}) {
    EXPECT_THAT(CountTiles(first),
                testing::AllOf(testing::SizeIs(kMixerCount),
                               testing::Each(testing::Pair(testing::_, testing::Le(13)))));
  }
}

TEST_F(SiteMixersTest, FollowsTheCapacities) {
  members_[0].capacity = 900;
  mixers_.SetMembers(members_);
  EXPECT_NEAR(CountTiles(3)[NodeId{1}], 50, 4);
}

TEST_F(SiteMixersTest, SitesOfOneSizeAgree) {
  for (int32_t x = -20; x < 20; ++x)
    EXPECT_EQ(ToInteger(FindMixer(x, 7, SiteId{1})), ToInteger(FindMixer(x, 7)) + kMixerCount);
}

TEST_F(SiteMixersTest, KeepsTheOriginOnOneMixer) {
  for (const auto& [x, y] : {std::pair(-1, -1), {-1, 0}, {0, -1}})
    EXPECT_EQ(FindMixer(x, y), FindMixer(0, 0));
  EXPECT_EQ(mixers_.FindMixer({{}, kTileLevel - 2, -5, 9}, {}, [](NodeId) { return true; }),
            FindMixer(-2, 2));
}

TEST_F(SiteMixersTest, SpreadsOnlyTheTilesOfAnIneligibleMixer) {
  std::map<NodeId, int> substitute_counts;
  for (int32_t x = 0; x < 400; ++x) {
    const NodeId substitute = FindMixer(x, 3, {}, NodeId{4});
    if (substitute != FindMixer(x, 3)) ++substitute_counts[substitute];
    EXPECT_EQ(substitute != FindMixer(x, 3), FindMixer(x, 3) == NodeId{4});
  }
  EXPECT_GE(substitute_counts.size(), kMixerCount - 2);
  EXPECT_EQ(mixers_.FindMixer({}, {}, [](NodeId) { return false; }), kNoNode);
}

}  // namespace
}  // namespace localemix
