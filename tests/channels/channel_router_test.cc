#include "channels/channel_router.h"

#include <gmock/gmock.h>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

constexpr ChannelId kChannelId{1};
constexpr ChannelRoles kHolderRoles = kSubscriberRole | kIngressRole | kSourceRole;

class ChannelCluster : public RoutingCluster {
 public:
  ChannelCluster(size_t site_count, size_t mixers_per_site)
      : RoutingCluster(site_count, mixers_per_site), deliveries(members.size()) {
    StartAllNodes();
    for (size_t index = 0; index < members.size(); ++index) {
      routers.emplace_back(ToNodeId(index), GetNetwork(index), GetRouter(index));
      routers.back().SetMembers(members);
    }
    RunFor(300ms);
  }

  void RunFor(Duration duration) {
    for (; duration > 0us; duration -= 10ms) {
      for (size_t index = 0; index < routers.size(); ++index) {
        routers[index].Poll(GetTime(index));
        const auto batch = routers[index].TakeDeliveries(GetTime(index));
        if (!batch) continue;
        std::ranges::copy(batch->voices, std::back_inserter(deliveries[index].voices));
        std::ranges::copy(batch->runs, std::back_inserter(deliveries[index].runs));
        std::ranges::copy(batch->gaps, std::back_inserter(deliveries[index].gaps));
      }
      wire.RunFor(10ms);
    }
  }

  void HandleRequest(size_t index, const ChannelRequest& request) {
    routers[index].HandleRequest(GetTime(index), request);
  }
  void PublishFrame(size_t index, uint32_t sequence) {
    HandleRequest(index, PublishedVoice{{.channel_ids = {kChannelId},
                                         .sequence = sequence,
                                         .unqueued_arrival = GetTime(index)}});
  }
  uint64_t CountRecords() const {
    uint64_t count = 0;
    for (const ChannelRouter& router : routers) count += router.GetCounters().sent_records;
    return count;
  }

  std::deque<ChannelRouter> routers;
  std::vector<ChannelDeliveries> deliveries;
};

// Registrations, rosters and watermarks. The mixers of a member and of a home may coincide.
TEST(ChannelRouterTest, MessagesDependOnTheMembersAndNotOnTheCluster) {
  for (const size_t mixers_per_site : {1, 10}) {
    ChannelCluster cluster(4, mixers_per_site);
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.CountRecords(), 0U);
    const std::array<size_t, 2> holders{0, cluster.members.size() - 1};
    for (const size_t index : holders)
      cluster.HandleRequest(index, RoleChange{kChannelId, 0, kHolderRoles});
    cluster.RunFor(1s);
    EXPECT_LE(cluster.CountRecords(), 4U + 8U + 12U);

    cluster.PublishFrame(0, 1);
    cluster.RunFor(200ms);
    EXPECT_EQ(cluster.routers[0].GetCounters().sent_frames, 1U);
    EXPECT_EQ(cluster.deliveries.back().voices.size(), 1U);

    for (const size_t index : holders)
      cluster.HandleRequest(index, RoleChange{kChannelId, kHolderRoles, 0});
    cluster.RunFor(500ms);
    const uint64_t count = cluster.CountRecords();
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.CountRecords(), count);
  }
}

TEST(ChannelRouterTest, CopiesFromTwoIngressesAreDeliveredOnce) {
  ChannelCluster cluster(3, 1);
  cluster.HandleRequest(0, RoleChange{kChannelId, 0, kHolderRoles});
  cluster.HandleRequest(1, RoleChange{kChannelId, 0, kIngressRole});
  cluster.HandleRequest(2, RoleChange{kChannelId, 0, kSubscriberRole});
  cluster.RunFor(500ms);
  for (const uint32_t sequence : {UINT32_MAX, 0U, UINT32_MAX - 1}) {
    for (const size_t index : {0, 1}) cluster.PublishFrame(index, sequence);
  }
  cluster.RunFor(200ms);
  EXPECT_EQ(cluster.deliveries[2].voices.size(), 3U);
  EXPECT_THAT(cluster.deliveries[1].voices, testing::IsEmpty());
}

TEST(ChannelRouterTest, SecondIngressDoesNotRaiseASpeakersRate) {
  ChannelCluster cluster(3, 1);
  for (const size_t index : {0, 1})
    cluster.HandleRequest(index, RoleChange{kChannelId, 0, kIngressRole});
  cluster.HandleRequest(2, RoleChange{kChannelId, 0, kSubscriberRole});
  cluster.RunFor(500ms);
  for (uint32_t sequence = 0; sequence < 600; ++sequence) {
    cluster.PublishFrame(sequence % 2, sequence);
    cluster.RunFor(10ms);
  }
  EXPECT_NEAR(cluster.deliveries[2].voices.size(),
              kMaxChannelFrameBurstCount + 6s / kMinChannelFrameInterval, 10);
}

TEST(ChannelRouterTest, NewSubscriberGetsTheRecentRuns) {
  ChannelCluster cluster(3, 1);
  cluster.HandleRequest(0, RoleChange{kChannelId, 0, kHolderRoles});
  cluster.HandleRequest(0, ChannelRun{.channel_ids = {kChannelId}});
  cluster.RunFor(2s);
  cluster.HandleRequest(2, RoleChange{kChannelId, 0, kSubscriberRole});
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.deliveries[2].runs.size(), 1U);
}

// The link's heartbeats continue, so no failure detector notices.
TEST(ChannelRouterTest, TimeWithoutASourcesWatermarksIsAGap) {
  ChannelCluster cluster(3, 1);
  cluster.HandleRequest(0, RoleChange{kChannelId, 0, kHolderRoles});
  cluster.HandleRequest(2, RoleChange{kChannelId, 0, kSubscriberRole});
  cluster.RunFor(3s);
  const std::vector<ChannelGap>& gaps = cluster.deliveries[2].gaps;
  ASSERT_THAT(gaps, testing::IsEmpty());
  const TimePoint failure_time = cluster.GetTime(2);
  cluster.GetNetwork(2).SetHandler(PeerChannel::kChannelControl, nullptr);
  cluster.RunFor(2s);
  ASSERT_FALSE(gaps.empty());
  EXPECT_LE(gaps.front().captures.start, failure_time - kMaxRunDuration);
  EXPECT_GE(gaps.back().captures.end, failure_time + 1700ms);
}

TEST(ChannelRouterTest, HomesAreInTwoSitesAndOneSurvivesAnyChange) {
  std::vector<ChannelPeers::Mixer> mixers;
  for (uint32_t index = 0; index < 30; ++index)
    mixers.push_back({NodeId{index + 1}, static_cast<SiteId>(index / 10)});
  for (uint64_t id = 1; id < 200; ++id) {
    const MixerIds homes = SelectChannelHomes(ChannelId{id}, mixers);
    ASSERT_EQ(homes.size(), 2U);
    EXPECT_NE((ToInteger(homes[0]) - 1) / 10, (ToInteger(homes[1]) - 1) / 10);
    EXPECT_EQ(SelectChannelHomes(ChannelId{id}, std::span(mixers).first(10)).size(), 2U);
    EXPECT_EQ(SelectChannelHomes(ChannelId{id}, std::span(mixers).first(1)).size(), 1U);
    for (const NodeId lost : homes) {
      std::vector remaining = mixers;
      std::erase_if(remaining, [&](const auto& mixer) { return mixer.id == lost; });
      EXPECT_THAT(SelectChannelHomes(ChannelId{id}, remaining),
                  testing::Contains(testing::AnyOfArray(homes)));
    }
  }
}

}  // namespace
}  // namespace localemix
