#include "routing/router.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Four sites of three mixers. Each mixer has at most one player, with index 0.
class RouterTest : public testing::Test, public RoutingCluster {
 protected:
  static constexpr Vector3 kOrigin{200, 200, 0};

  explicit RouterTest(uint64_t seed = 1) : RoutingCluster(4, 3, seed) { StartAllNodes(); }

  VerifiedPose MakePose(size_t mixer, Vector3 offset, InstanceId instance = {}) {
    return {instance, {.position = kOrigin + offset}, GetTime(mixer), 10};
  }
  void SetListener(size_t mixer, Vector3 offset = {}) {
    GetRouter(mixer).UpdateListener(0, MakePose(mixer, offset));
  }
  // Publishes a frame that is destined for no site.
  void AddSpeaker(size_t mixer) {
    GetRouter(mixer).PublishFrame(GetTime(mixer),
                                  {.pose = MakePose(mixer, {}), .payload = kPayload},
                                  /*destinations=*/0);
  }
  // A speaker on mixer 0, and listeners at the same position.
  void AddPlayers(std::initializer_list<size_t> listener_mixers) {
    AddSpeaker(0);
    for (const size_t mixer : listener_mixers) SetListener(mixer);
    wire.RunFor(2s);
  }
  // Publishes a frame on mixer 0, and returns the mixers that it reaches.
  std::set<size_t> PublishFrame(Vector3 offset = {}, SiteMask sites = kAllSites,
                                SiteMask shortcut_sites = 0) {
    std::set<size_t> receivers;
    for (size_t mixer = 0; mixer < members.size(); ++mixer) {
      if (!IsRunning(mixer)) continue;
      capture_times[mixer] = GetTime(mixer) - 30ms;
      GetNode(mixer).frame_handler = [this, mixer](const VoiceFrame& frame) {
        if (mixer == lossy_mixer && frame.sequence < sequence) return;
        const auto [first, is_new] = frames.emplace(mixer, frame);
        if (is_new) return;
        // Only the direct copy of a relayed frame may follow it.
        EXPECT_EQ(frame.path.size() + 1, first->second.path.size()) << "at mixer " << mixer;
        EXPECT_TRUE(duplicate_receivers.insert(mixer).second) << "third copy at mixer " << mixer;
      };
      GetNode(mixer).watermark_handler = [this, mixer](const Watermark& watermark) {
        for (const PublishedRun& run : watermark.runs) {
          if (run.first_sequence != sequence) continue;
          EXPECT_LE(run.captures.start, capture_times[mixer]);
          EXPECT_GE(run.captures.end, capture_times[mixer]);
          record_receivers.insert(mixer);
        }
      };
    }
    frames.clear();
    duplicate_receivers.clear();
    record_receivers.clear();
    const VoiceFrame frame{.sequence = sequence += 2,
                           .capture_time = capture_times[0],
                           .pose = MakePose(0, offset),
                           .path = {SiteId{0}},
                           .payload = kPayload,
                           .shortcut_sites = shortcut_sites};
    GetRouter(0).PublishFrame(GetTime(0), frame, sites);
    if (sites == kAllSites)
      GetRouter(0).LogFrame(GetTime(0), frame, {frame.capture_time, frame.capture_time});
    wire.RunFor(110ms);
    for (const auto& [mixer, received] : frames) {
      EXPECT_NEAR(ToMilliseconds(received.capture_time - capture_times[mixer]), 0, 1);
      receivers.insert(mixer);
    }
    return receivers;
  }
  std::vector<int> GetPath(size_t mixer) {
    std::vector<int> path;
    for (const SiteId site : frames.at(mixer).path) path.push_back(ToInteger(site));
    return path;
  }
  size_t FindGateway(std::initializer_list<size_t> mixers) {
    return std::min(mixers, [&](size_t left, size_t right) {
      return GetPath(left).size() < GetPath(right).size();
    });
  }
  // Waits for the record of the last published frame. Returns the mixers that get only that.
  std::set<size_t> FindMixersAwareOfLoss() {
    wire.RunFor(1s);
    std::erase_if(record_receivers, [&](size_t mixer) { return frames.contains(mixer); });
    return record_receivers;
  }

  uint32_t sequence = 0;
  std::optional<size_t> lossy_mixer;  // A detour may deliver a frame to it after the next is sent.
  std::set<size_t> record_receivers;
  std::set<size_t> duplicate_receivers;
  std::map<size_t, VoiceFrame> frames;        // The last published frame, by receiving mixer.
  std::map<size_t, TimePoint> capture_times;  // Its capture time on each mixer's clock.
};

TEST_F(RouterTest, SendsBestDelaysRarelyButAtOnceToANewSubscriber) {
  AddPlayers({3});
  const SiteDelays delays{{100, 200}};
  std::map<size_t, std::vector<bool>> has_delays;  // By mixer, for each frame that it has received.
  for (const size_t mixer : {3, 6}) {
    GetNode(mixer).frame_handler = [&, mixer](const VoiceFrame& frame) {
      has_delays[mixer].push_back(frame.best_delays == delays);
    };
  }
  const auto publish_frames = [&](int frame_count) {
    for (int index = 0; index < frame_count; ++index) {
      GetRouter(0).PublishFrame(GetTime(0),
                                {.sequence = ++sequence,
                                 .spurt_index = 255,
                                 .capture_time = GetTime(0),
                                 .pose = MakePose(0, {}),
                                 .best_delays = delays,
                                 .path = {SiteId{0}},
                                 .payload = kPayload},
                                kAllSites);
      wire.RunFor(kFrameDuration);
    }
  };
  publish_frames(50);
  wire.RunFor(200ms);
  EXPECT_EQ(has_delays[3].size(), 50);
  EXPECT_EQ(std::ranges::count(has_delays[3], true), 5);

  SetListener(6);
  publish_frames(30);
  // So the new subscriber has them despite two losses.
  ASSERT_GE(has_delays[6].size(), 3);
  EXPECT_THAT(std::vector(has_delays[6].begin(), has_delays[6].begin() + 3), testing::Each(true));
}

TEST_F(RouterTest, DropsAFrameThatAStalledSourceHasHeld) {
  AddPlayers({1, 3});
  for (const Duration hold_time : {200ms, 300ms}) {
    const TimePoint arrival = GetTime(0) - hold_time;
    GetRouter(0).PublishFrame(
        arrival, {.capture_time = arrival, .pose = MakePose(0, {}), .payload = kPayload},
        kAllSites);
  }
  wire.RunFor(110ms);
  for (const size_t mixer : {1, 3}) {
    EXPECT_EQ(GetRouter(mixer).GetCounters().received_frames, 2U);
    EXPECT_EQ(GetRouter(mixer).GetCounters().expired_frames, 1U);
  }
}

TEST_F(RouterTest, DelayOfOneMixersLinkIsNoHoldTime) {
  wire.SetLinkFunction([&](const Address& source, const Address& destination) {
    LinkConditions link = GetLink(source, destination);
    if (ToIndex(source) <= 1 && ToIndex(destination) <= 1) link.delay += 60ms;
    return link;
  });
  AddPlayers({1});
  wire.RunFor(3s);
  ASSERT_THAT(PublishFrame(), ElementsAre(1));
  EXPECT_LT(frames.at(1).hold_time, 1ms);
}

TEST_F(RouterTest, SnapshotListsTilePeersUntilTheyFail) {
  AddSpeaker(5);
  AddPlayers({3});
  const auto list_tile_peers = [&] {
    std::vector<NodeId> peers;
    GetRouter(0).MakeSnapshot()->AppendTilePeers(MakeCellBox({}, kOrigin, 40), peers);
    return peers;
  };
  EXPECT_THAT(list_tile_peers(), ElementsAre(ToNodeId(3), ToNodeId(5)));
  StopNode(5);
  wire.RunFor(1500ms);
  EXPECT_THAT(list_tile_peers(), ElementsAre(ToNodeId(3)));
}

TEST_F(RouterTest, SnapshotListsAFailedPeerWhoseSubscriptionsAreUnknown) {
  AddPlayers({3});
  StopNode(3);
  SetListener(6);
  wire.RunFor(1500ms);
  std::vector<NodeId> peers;
  GetRouter(6).MakeSnapshot()->AppendTilePeers(MakeCellBox({}, kOrigin, 40), peers);
  EXPECT_THAT(peers, ElementsAre(ToNodeId(0), ToNodeId(3)));
}

TEST_F(RouterTest, ForwardsOnlyToListenersInRange) {
  SetListener(3, {39, 0, 0});
  SetListener(4, {70, 0, 0});
  AddSpeaker(5);
  GetRouter(7).UpdateListener(0, MakePose(7, {}, InstanceId{1}));
  AddPlayers({0, 1});
  EXPECT_THAT(PublishFrame(), ElementsAre(0, 1, 3));
  EXPECT_EQ(GetRouter(0).MakeSnapshot()->GetSubscribedSites(MakePose(0, {})), 0b11);
  EXPECT_THAT(PublishFrame({}, ToSiteMask(SiteId{1})), ElementsAre(3));
  GetRouter(3).RemovePlayer(0);
  wire.RunFor(400ms);
  EXPECT_THAT(PublishFrame(), ElementsAre(0, 1));
}

TEST_F(RouterTest, TeleportMarkerReachesAMixerWhoseSubscriptionHasJustEnded) {
  AddPlayers({3});
  ASSERT_THAT(PublishFrame(), ElementsAre(3));
  GetRouter(3).RemovePlayer(0);
  wire.RunFor(400ms);
  ASSERT_THAT(PublishFrame(), ElementsAre());
  GetRouter(0).PublishFrame(GetTime(0), {.capture_time = GetTime(0), .pose = MakePose(0, {})},
                            kAllSites);
  wire.RunFor(110ms);
  EXPECT_THAT(frames, ElementsAre(testing::Key(3)));
}

TEST_F(RouterTest, SubscribesInOneRoundTrip) {
  AddPlayers({});
  for (const float x : {0.0F, 200.0F}) {
    SetListener(3, {x, 0, 0});
    wire.RunFor(2 * kSiteDelay - 1ms);
    EXPECT_FALSE(GetRouter(3).IsSubscribed(0));
    wire.RunFor(1ms);
    EXPECT_TRUE(GetRouter(3).IsSubscribed(0));
    EXPECT_THAT(PublishFrame({x, 0, 0}), ElementsAre(3));
  }
}

TEST_F(RouterTest, RoutesTheFirstFrameAfterATeleport) {
  constexpr Vector3 kTarget{-9000, 5000, 0};
  SetListener(3, kTarget);
  AddPlayers({0, 6});
  SetListener(0, kTarget);
  EXPECT_THAT(PublishFrame(kTarget), ElementsAre(0, 3));
}

TEST_F(RouterTest, ConnectsASquadThatTeleportsToAnEmptyTile) {
  constexpr Vector3 kTarget{-9000, 5000, 0};
  AddPlayers({0, 3});
  for (const size_t mixer : {0, 3}) SetListener(mixer, kTarget);
  wire.RunFor(kSiteDelay);
  EXPECT_THAT(PublishFrame(kTarget), ElementsAre(0, 3));
}

TEST_F(RouterTest, SendsOneCopyToEachSite) {
  AddPlayers({3, 4, 5, 7});
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 4, 5, 7));
  EXPECT_EQ(GetRouter(0).GetCounters().sent_frames, 2);
  EXPECT_THAT(GetPath(7), ElementsAre(0, 2));
  const size_t gateway = FindGateway({3, 4, 5});
  EXPECT_THAT(GetPath(gateway), ElementsAre(0, 1));
  EXPECT_THAT(GetPath(gateway == 3 ? 4 : 3), ElementsAre(0, 1, 1));

  members[gateway].state = MemberState::kDraining;
  SetMembers(0, members);
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 4, 5, 7));
  EXPECT_NE(FindGateway({3, 4, 5}), gateway);
}

TEST_F(RouterTest, ManyFramesForOneSitePassItsMainSubscriber) {
  constexpr Vector3 kFarOffset{200, 0, 0};
  SetListener(4, kFarOffset);
  AddPlayers({5});
  for (int count = 0; count < 2000; ++count) {
    const VerifiedPose pose = MakePose(0, count % 4 == 0 ? kFarOffset : Vector3{});
    GetRouter(0).PublishFrame(
        GetTime(0), {.capture_time = GetTime(0), .pose = pose, .payload = kPayload}, kAllSites);
    wire.RunFor(250us);
  }
  // The gateway does not mix them, and a low rate ends the detour.
  wire.RunFor(100ms);
  EXPECT_EQ(GetRouter(3).GetCounters().received_frames, 0);
  EXPECT_EQ(GetRouter(4).GetCounters().received_frames, 500);
  EXPECT_GT(GetRouter(5).GetCounters().sent_frames, 250);
  EXPECT_EQ(GetRouter(5).GetCounters().received_frames,
            1500 + GetRouter(5).GetCounters().sent_frames);
  for (int count = 0; count < 5; ++count) EXPECT_THAT(PublishFrame(kFarOffset), ElementsAre(4));
  EXPECT_THAT(GetPath(4), ElementsAre(0, 1));
}

TEST_F(RouterTest, BusyMixerSendsOnePacketInEachSlot) {
  AddPlayers({3});
  const auto count_packets = [&] {
    size_t packet_count = 0;
    wire.SetObserver([&](const Address& source, const Address& destination, ByteView) {
      packet_count += source == ToAddress(0) && destination == ToAddress(3) ? 1 : 0;
    });
    const uint64_t frame_count = GetRouter(3).GetCounters().received_frames;
    for (int count = 0; count < 1000; ++count) {
      GetRouter(0).PublishFrame(
          GetTime(0), {.capture_time = GetTime(0), .pose = MakePose(0, {}), .payload = kPayload},
          kAllSites);
      wire.RunFor(1ms);
    }
    wire.SetObserver({});
    wire.RunFor(kSiteDelay + kSlotDuration);
    EXPECT_EQ(GetRouter(3).GetCounters().received_frames - frame_count, 1000);
    return packet_count;
  };
  EXPECT_GE(count_packets(), 1000);
  GetRouter(0).SetBusy(true);
  EXPECT_LE(count_packets(), 1s / kSlotDuration + 1);
}

TEST_F(RouterTest, UsesNoGatewayInASiteWithSlowInternalLinks) {
  GetSiteLink(1, 1).delay = 200ms;
  AddPlayers({3, 4, 5});
  ASSERT_THAT(PublishFrame(), ElementsAre(3, 4, 5));
  for (const size_t mixer : {3, 4, 5}) EXPECT_THAT(GetPath(mixer), ElementsAre(0, 1));
}

// The parameters are the added delay, the loss probability and the seed.
class DegradedGatewayTest : public RouterTest,
                            public testing::WithParamInterface<std::tuple<Duration, double, int>> {
 protected:
  DegradedGatewayTest() : RouterTest(std::get<int>(GetParam())) {}
};

INSTANTIATE_TEST_SUITE_P(DelayAndLoss, DegradedGatewayTest,
                         testing::Values(std::tuple(40ms, 0.0, 1), std::tuple(0ms, 0.7, 1)));
INSTANTIATE_TEST_SUITE_P(Seeds, DegradedGatewayTest,
                         testing::Combine(testing::Values(0us), testing::Values(0.7),
                                          testing::Range(40, 100)));

TEST_P(DegradedGatewayTest, IsReplaced) {
  AddPlayers({4, 5});
  PublishFrame();
  const size_t gateway = FindGateway({4, 5});
  if (std::get<double>(GetParam()) > 0) lossy_mixer = gateway;
  wire.SetLinkFunction([&](const Address& source, const Address& destination) {
    LinkConditions link = GetLink(source, destination);
    if (ToIndex(source) == gateway || ToIndex(destination) == gateway) {
      link.delay += std::get<Duration>(GetParam());
      link.loss_probability = std::get<double>(GetParam());
    }
    return link;
  });
  AddPlayers({4, 5});
  const size_t subscriber = gateway == 4 ? 5 : 4;
  for (int index = 0; index < 20; ++index) {
    const auto receivers = PublishFrame();
    ASSERT_THAT(receivers, testing::Contains(subscriber));
    ASSERT_TRUE(receivers.size() == 2 || std::get<double>(GetParam()) > 0);
    EXPECT_THAT(GetPath(subscriber), ElementsAre(0, 1));
  }
}

TEST_F(RouterTest, ReplacesADeadGateway) {
  AddPlayers({3, 4});
  PublishFrame();
  const size_t gateway = FindGateway({3, 4});
  const size_t survivor = gateway == 3 ? 4 : 3;
  StopNode(gateway);
  EXPECT_THAT(PublishFrame(), IsEmpty());
  wire.RunFor(70ms);
  EXPECT_THAT(PublishFrame(), ElementsAre(survivor));
}

TEST_F(RouterTest, RevealsAFrameThatADeadGatewayLost) {
  AddPlayers({3, 4});
  PublishFrame();
  const size_t gateway = FindGateway({3, 4});
  StopNode(gateway);
  EXPECT_THAT(PublishFrame(), IsEmpty());
  EXPECT_THAT(FindMixersAwareOfLoss(), ElementsAre(gateway == 3 ? 4 : 3));
}

TEST_F(RouterTest, ReportsOneLostFrameBehindTheGatewayToo) {
  AddPlayers({3, 4, 6});
  bool is_first_packet = true;
  wire.SetObserver([&](const Address& source, const Address& destination, ByteView) {
    const bool is_on_link = source == ToAddress(0) && GetSite(ToIndex(destination)) == 1;
    GetSiteLink(0, 1).loss_probability = is_on_link && std::exchange(is_first_packet, false);
  });
  EXPECT_THAT(PublishFrame(), ElementsAre(6));
  EXPECT_THAT(FindMixersAwareOfLoss(), ElementsAre(3, 4));
}

TEST_F(RouterTest, LosesAndReportsNothingOnAFalseSuspicion) {
  AddPlayers({3, 4});
  for (const size_t site : {0, 2, 3}) GetSiteLink(1, site).loss_probability = 1;
  ASSERT_TRUE(wire.RunUntil([&] { return !CanReach(0, 3) && !CanReach(0, 4); }, 1s));
  SetSiteLoss(1, 0);
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 4));
  EXPECT_THAT(FindMixersAwareOfLoss(), IsEmpty());
}

TEST_F(RouterTest, RevealsAFrameThatPrecedesASubscription) {
  AddPlayers({});
  EXPECT_THAT(PublishFrame(), IsEmpty());
  wire.RunFor(2s);
  SetListener(3);
  EXPECT_THAT(FindMixersAwareOfLoss(), ElementsAre(3));
}

TEST_F(RouterTest, SuccessorGetsFramesOneTripAfterItSubscribes) {
  AddPlayers({4});
  StopNode(4);
  SetListener(6);
  wire.RunFor(kSiteDelay + 1ms);
  EXPECT_THAT(PublishFrame(), ElementsAre(6));
}

TEST_F(RouterTest, DistantStandbySubscribesWhileItsHolderIsUnreachable) {
  GetRouter(6).UpdateDistantStandby(0, MakePose(6, {}), ToNodeId(4));
  GetRouter(9).UpdateDistantStandby(0, MakePose(9, {}), ToNodeId(5));
  AddPlayers({4});
  EXPECT_EQ(GetRouter(6).GetCounters().subscription_bytes, 0);
  StopNode(4);
  wire.RunFor(180ms + kSiteDelay);
  EXPECT_THAT(PublishFrame(), ElementsAre(6));
}

TEST_F(RouterTest, DistantStandbysSubscriptionOutlastsAQuickRestartOfTheHolder) {
  GetRouter(6).UpdateDistantStandby(0, MakePose(6, {}), ToNodeId(4));
  AddPlayers({4});
  StopNode(4);
  wire.RunFor(50ms);
  StartNode(4);
  wire.RunFor(1s);
  EXPECT_THAT(PublishFrame(), ElementsAre(6));
  wire.RunFor(1500ms);
  EXPECT_THAT(PublishFrame(), IsEmpty());
}

TEST_F(RouterTest, FailureSubscribesFewOfManyDistantStandbys) {
  constexpr PlayerIndex kStandbyCount = 100;
  for (PlayerIndex index = 0; index < kStandbyCount; ++index)
    GetRouter(6).UpdateDistantStandby(index, MakePose(6, {}, InstanceId{index}), ToNodeId(4));
  StopNode(4);
  wire.RunFor(1s);
  EXPECT_EQ(GetRouter(6).MakeSnapshot()->tiles.size(), 16);
}

TEST_F(RouterTest, SendsToEveryPresentPeerOnlyUntilItHasAnswered) {
  SetListener(3);
  SetListener(6, {200, 0, 0});
  wire.RunFor(2s);
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 6));
  EXPECT_THAT(PublishFrame(), ElementsAre(3));
}

TEST_F(RouterTest, AnnouncesATileOnceWhileItsListenersComeAndGo) {
  AddPlayers({3});
  const uint64_t initial_bytes = GetRouter(3).GetCounters().presence_bytes;
  for (int count = 0; count < 10; ++count) {
    GetRouter(3).RemovePlayer(0);
    wire.RunFor(1s);
    SetListener(3);
    wire.RunFor(100ms);
  }
  EXPECT_EQ(GetRouter(3).GetCounters().presence_bytes, initial_bytes);
}

TEST_F(RouterTest, SpeakersPresenceExpires) {
  AddPlayers({3});
  wire.RunFor(25s);
  EXPECT_THAT(GetRouter(3).ListSharingPeers(), ElementsAre(ToNodeId(0)));
  wire.RunFor(5s);
  EXPECT_THAT(GetRouter(3).ListSharingPeers(), IsEmpty());
}

TEST_F(RouterTest, RelaysOnlyWhenEnabledAndFaster) {
  SetSiteLinks(0, 2, {10ms});
  SetSiteLinks(2, 1, {10ms});
  AddPlayers({3, 9});
  PublishFrame();
  EXPECT_THAT(GetPath(3), ElementsAre(0, 1));

  GetRouter(0).SetRelayEnabled(true);
  wire.RunFor(500ms);
  PublishFrame();
  EXPECT_THAT(GetPath(3), ElementsAre(0, 2, 1));
  EXPECT_THAT(GetPath(9), ElementsAre(0, 3));
  EXPECT_THAT(duplicate_receivers, IsEmpty()) << "The receiver skips the direct copy";
  EXPECT_EQ(GetNetwork(3).GetCounters().skipped_copies, 1);
  EXPECT_THAT(PublishFrame({}, ToSiteMask(SiteId{1})), ElementsAre(3));
  EXPECT_THAT(duplicate_receivers, IsEmpty());
  EXPECT_EQ(GetNetwork(3).GetCounters().skipped_copies, 1)
      << "A second uplink's frame needs no direct copy";

  for (const size_t mixer : {6, 7, 8}) StopNode(mixer);
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 9));
  EXPECT_THAT(FindMixersAwareOfLoss(), IsEmpty());
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 9));
  EXPECT_THAT(duplicate_receivers, IsEmpty());
}

TEST_F(RouterTest, BusyMixerRelaysTheBackupOfASecondUplinkOnlyAroundADeadLink) {
  SetSiteLinks(0, 2, {10ms});
  SetSiteLinks(2, 1, {10ms});
  AddPlayers({3});
  GetRouter(0).SetRelayEnabled(true);
  wire.RunFor(500ms);
  PublishFrame({}, kAllSites, ToSiteMask(SiteId{1}));
  EXPECT_THAT(GetPath(3), ElementsAre(0, 2, 1));
  GetRouter(0).SetBusy(true);
  PublishFrame({}, kAllSites, ToSiteMask(SiteId{3}));
  EXPECT_THAT(GetPath(3), ElementsAre(0, 2, 1));

  const uint64_t skipped_count = GetNetwork(3).GetCounters().skipped_copies;
  PublishFrame({}, kAllSites, ToSiteMask(SiteId{1}));
  EXPECT_THAT(GetPath(3), ElementsAre(0, 1));
  EXPECT_THAT(duplicate_receivers, IsEmpty());
  EXPECT_EQ(GetNetwork(3).GetCounters().skipped_copies, skipped_count);

  SetSiteLinks(0, 1, {.loss_probability = 1});
  wire.RunFor(1s);
  EXPECT_THAT(PublishFrame({}, kAllSites, ToSiteMask(SiteId{1})), ElementsAre(3));
  EXPECT_THAT(GetPath(3), ElementsAre(0, 2, 1));
}

TEST_F(RouterTest, ReportsTheFrameThatTheRelayOfADeadLinkLoses) {
  SetSiteLinks(0, 2, {10ms});
  SetSiteLinks(2, 1, {10ms});
  SetSiteLinks(0, 1, {.loss_probability = 1});
  AddPlayers({3, 9});
  for (const size_t mixer : {6, 7, 8}) StopNode(mixer);
  EXPECT_THAT(PublishFrame(), ElementsAre(9));
  EXPECT_THAT(FindMixersAwareOfLoss(), ElementsAre(3));
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 9));
}

TEST_F(RouterTest, PrefersTheDirectPathToALossyRelay) {
  SetSiteLinks(0, 2, {.delay = 10ms, .loss_probability = 0.4});
  SetSiteLinks(2, 1, {10ms});
  GetRouter(0).SetRelayEnabled(true);
  AddPlayers({3});
  size_t received_count = 0;
  for (int index = 0; index < 200; ++index) received_count += PublishFrame().size();
  EXPECT_GE(received_count, 185);
}

TEST_F(RouterTest, SubscribesAndForwardsAroundADeadLink) {
  SetSiteLinks(0, 1, {.loss_probability = 1});
  StartNode(3);
  AddPlayers({3, 4});
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 4));
  EXPECT_EQ(GetPath(FindGateway({3, 4})).size(), 3);
}

TEST_F(RouterTest, ReportsIsolationAndResynchronizesAfterIt) {
  AddPlayers({3});
  SetSiteLoss(1, 1);
  wire.RunFor(8s);
  SetListener(4);
  EXPECT_THAT(PublishFrame(), IsEmpty());
  for (const size_t mixer : {3, 4, 5}) EXPECT_TRUE(GetNetwork(mixer).IsIsolated());
  SetSiteLoss(1, 0);
  wire.RunFor(900ms);
  EXPECT_THAT(PublishFrame(), ElementsAre(3, 4));
}

}  // namespace
}  // namespace localemix
