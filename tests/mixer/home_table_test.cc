#include "mixer/control/home_table.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace localemix {
namespace {

std::vector<Member> MakeMixers(int site_count, int mixers_per_site) {
  std::vector<Member> members;
  members.reserve(static_cast<size_t>(site_count) * mixers_per_site);
  for (int index = 0; index < site_count * mixers_per_site; ++index) {
    members.push_back({static_cast<NodeId>(index + 1), MemberRole::kMixer, MemberState::kActive,
                       static_cast<SiteId>(index % site_count)});
  }
  return members;
}

HomeTable MakeTable(const std::vector<Member>& members) {
  HomeTable table;
  table.SetMembers(members);
  return table;
}

TEST(HomeTableTest, CountOfDistinctHomesFollowsTheSitesAndIsAtLeastThree) {
  for (const auto& [site_count, mixers_per_site, expected_count] :
       {std::tuple{12, 1, 12U}, {12, 50, 12U}, {2, 5, 4U}, {1, 10, 3U}, {1, 2, 2U}}) {
    const HomeTable::Homes homes =
        MakeTable(MakeMixers(site_count, mixers_per_site)).ListHomes(PlayerId{7});
    std::set<NodeId> ids;
    for (const HomeTable::Home& home : homes) ids.insert(home.id);
    EXPECT_EQ(homes.size(), expected_count);
    EXPECT_EQ(ids.size(), expected_count);
  }
}

TEST(HomeTableTest, SpreadsPlayersEvenly) {
  const HomeTable table = MakeTable(MakeMixers(12, 10));
  std::map<NodeId, int> player_counts;
  for (uint64_t id = 1; id <= 10'000; ++id) {
    for (const HomeTable::Home& home : table.ListHomes(PlayerId{id})) ++player_counts[home.id];
  }
  ASSERT_EQ(player_counts.size(), 120U);
  for (const auto& [id, count] : player_counts) EXPECT_NEAR(count, 1000, 150);
}

TEST(HomeTableTest, RemovalOfAMixerMovesOnlyItsPlayers) {
  std::vector<Member> members = MakeMixers(3, 4);
  const HomeTable before = MakeTable(members);
  const Member removed = members.back();
  members.pop_back();
  const HomeTable after = MakeTable(members);
  EXPECT_NE(after.GetDigest(), before.GetDigest());
  for (uint64_t id = 1; id <= 1000; ++id) {
    EXPECT_EQ(after.ListHomes(PlayerId{id}) != before.ListHomes(PlayerId{id}),
              before.IsHome(PlayerId{id}, removed));
  }
}

TEST(HomeTableTest, IgnoresTheOrderAndTheStateOfMembers) {
  std::vector<Member> members = MakeMixers(3, 4);
  const HomeTable before = MakeTable(members);
  std::ranges::reverse(members);
  members.front().state = MemberState::kDraining;
  const HomeTable after = MakeTable(members);
  EXPECT_EQ(after.GetDigest(), before.GetDigest());
  EXPECT_EQ(after.ListHomes(PlayerId{7}), before.ListHomes(PlayerId{7}));
}

}  // namespace
}  // namespace localemix
