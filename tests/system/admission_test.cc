#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, SecondLoginEvictsTheFirstBeforeItsOwnMixStarts) {
  TestPlayer& second = AddPlayer({.site = 0, .player_id = listener_.GetId()});
  ASSERT_TRUE(network_.RunUntil([&] { return second.GetLastEmissionTime() > 0us; }, 2s));
  const Duration first_emission_time = second.GetLastEmissionTime();
  RunFor(3s);
  EXPECT_LT(listener_.GetLastEmissionTime(), first_emission_time);
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ConversationTest, FirstProbesOfASecondLoginEvictTheFirst) {
  AddPlayer({.site = 0, .player_id = listener_.GetId()});
  RunFor(150ms);
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ClusterTest, FirstProbesOfASecondStartWithTheSameGenerationEvictTheFirst) {
  TestPlayer& first = AddPlayer({.site = 2, .login_generation = 1});
  WaitUntilSettled();
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) && link.delay > 1ms)
      link.loss_probability = 1;
  };
  AddPlayer({.player_id = first.GetId(), .login_generation = 1});
  RunFor(150ms);
  EXPECT_EQ(first.reason, DisconnectReason::kEvicted);
}

TEST_F(ClusterTest, ClientReconnectsWithItsTokenAfterItsClockWasSetBack) {
  TestPlayer& first = AddPlayer({.login_generation = 1});
  RunFor(2s);
  first.GetClient().Disconnect(first.GetTime());
  TestPlayer& second =
      AddPlayer({.player_id = first.GetId(), .login_generation = 1, .wall_clock_error = -1h});
  RunFor(1500ms);
  EXPECT_EQ(second.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ClusterTest, LaterStartEvictsAnEarlierOneWhoseClockIsAhead) {
  TestPlayer& first = AddPlayer({.site = 2, .login_generation = 1, .wall_clock_error = 1h});
  // Only the mixers of its own site then remember the first start.
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if ((IsPlayerAddress(source) || IsPlayerAddress(destination)) && link.delay > 5ms)
      link.loss_probability = 1;
  };
  RunFor(130s);
  TestPlayer& second = AddPlayer({.player_id = first.GetId(), .login_generation = 1});
  RunFor(1500ms);
  EXPECT_EQ(first.reason, DisconnectReason::kEvicted);
  EXPECT_EQ(second.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ClusterTest, MixersThatWaitForAQuorumReferAJoinToServingOnes) {
  RunFor(2s);
  database_.has_quorum = false;
  // The first player's token names exactly these.
  for (int site = 0; site < kSiteCount; ++site) StartMixer(GetSiteMixers(site)[0]);
  RunFor(3s);
  TestPlayer& player = AddPlayer({});
  RunFor(1500ms);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ClusterTest, DrainingMixersReferAJoinToServingOnes) {
  RunFor(2s);
  for (int site = 0; site < kSiteCount; ++site) GetMixer(GetSiteMixers(site)[0]).StartDrain();
  RunFor(500ms);
  TestPlayer& player = AddPlayer({});
  RunFor(1500ms);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(ConversationTest, SecondLoginThatLosesTwoRoundsOfProbesEvictsWhileThePositionIsFresh) {
  const TestPlayer& second = AddPlayer({.player_id = listener_.GetId()});
  link_override_ = [&](const Address& source, const Address&, LinkConditions& link) {
    if (source == second.GetAddress()) link.loss_probability = 1;
  };
  RunFor(60ms);
  link_override_ = nullptr;
  RunFor(kMaxPositionAge - 60ms);
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ConversationTest, SecondLoginWaitsForARetransmittedAnnouncementOnALongLink) {
  bool drops_peer_packets = false;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) {
      if (link.delay > 1ms) link.delay = 210ms;
      link.loss_probability = drops_peer_packets ? 1 : 0;
    } else if (source != listener_.GetAddress() && destination != listener_.GetAddress()) {
      // The second client reaches only its own site, so its probes evict nothing.
      link.loss_probability = link.delay > 5ms ? 1 : 0;
      link.delay = 120ms;
    }
  };
  WaitUntilSettled();
  TestPlayer& second = AddPlayer({.player_id = listener_.GetId()});
  RunFor(355ms);  // Its Hello arrives after three trips.
  drops_peer_packets = true;
  RunFor(50ms);
  drops_peer_packets = false;
  ASSERT_TRUE(network_.RunUntil([&] { return second.GetLastEmissionTime() > 0us; }, 2s));
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ConversationTest, JoiningPlayerIsHeardBeforeItsFirstGrant) {
  TestPlayer& newcomer = AddPlayer({});
  TalkFor(newcomer, 400ms);
  EXPECT_LE(listener_.CountMissedFrames(newcomer), 3U);
}

TEST_F(ConversationTest, NewClientCarriesTheEvictionAcrossAServerPartition) {
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (!IsPlayerAddress(source) && !IsPlayerAddress(destination)) link.loss_probability = 1;
  };
  RunFor(3s);
  AddPlayer({.site = 0, .player_id = listener_.GetId()});
  RunFor(600ms);
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ConversationTest, NewClientRepeatsLostEvictionProbes) {
  const Address old_holder = GetAddress(listener_.GetMixerId());
  const auto is_inside = [&](const Address& address) {
    return address == old_holder || address == listener_.GetAddress();
  };
  std::optional<Address> new_client;
  Duration loss_end = 1h;
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    const bool has_new_client = source == new_client || destination == new_client;
    if (is_inside(source) != is_inside(destination) &&
        (!has_new_client || network_.GetElapsedTime() < loss_end))
      link.loss_probability = 1;
  };
  RunFor(3s);
  ClientConfig config = MakeClientConfig({.player_id = listener_.GetId()});
  std::erase(config.token.bootstrap_addresses, old_holder);
  new_client = StartPlayer(config).GetAddress();
  loss_end = network_.GetElapsedTime() + 1500ms;
  RunFor(3s);
  EXPECT_EQ(listener_.reason, DisconnectReason::kEvicted);
}

TEST_F(ClusterTest, ExpiredTokenIsRefusedWithItsReason) {
  TestPlayer& player = AddPlayer({.token_lifetime = 1ms});
  RunFor(1s);
  EXPECT_EQ(player.reason, DisconnectReason::kTokenExpired);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kDisconnected);
}

TEST_F(ClusterTest, BusyMixersReferJoinsToTheOwnerOfTheirPosition) {
  TestPlayer& resident = AddPlayer({});
  WaitUntilSettled();
  for (const auto& [id, mixer] : mixers_) mixer->SetUtilization(TimePoint{}, 0.7);
  for (int count = 0; count < 8; ++count) {
    TestPlayer& player = AddPlayer({});
    RunFor(2s);
    EXPECT_EQ(player.GetClient().GetStatus().mixer_id, resident.GetClient().GetStatus().mixer_id);
    EXPECT_EQ(player.GetClient().GetStatus().handovers, 0);
  }
}

class TinyClusterTest : public ClusterTest {
 protected:
  TinyClusterTest() : ClusterTest(Policy::kNearest, 1) {}
};

TEST_F(TinyClusterTest, JoinIsRefusedAtCapacityAndRetried) {
  database_.has_quorum = false;  // Placement would otherwise move listeners and free a mixer.
  std::vector<TestPlayer*> players;
  for (int index = 0; index <= kSiteCount * kMixersPerSite; ++index) {
    players.push_back(&AddPlayer({}));
    WaitUntilSettled();
  }
  TestPlayer& last = *players.back();
  EXPECT_EQ(last.reason, DisconnectReason::kOverloaded);
  players.pop_back();
  for (TestPlayer* player : players) player->GetClient().Disconnect(player->GetTime());
  WaitUntilSettled();
  EXPECT_EQ(last.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(TinyClusterTest, JoinReturnsToBusyMixersWhoseReferralsAreFull) {
  database_.has_quorum = false;
  for (const auto& [id, mixer] : mixers_) mixer->SetUtilization(TimePoint{}, 0.7);
  for (int count = 0; count < kSiteCount * kMixersPerSite; ++count) {
    TestPlayer& player = AddPlayer({});
    WaitUntilSettled();
    EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected) << count;
  }
}

TEST_F(TinyClusterTest, CapacityHoldsWhileMostSitesAreDown) {
  database_.has_quorum = false;
  KillSite(1);
  KillSite(2);
  RunFor(2s);
  for (int count = 0; count < kMixersPerSite; ++count) {
    TestPlayer& player = AddPlayer({});
    RunFor(2s);
    EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected) << count;
  }
  const TestPlayer& refused = AddPlayer({});
  RunFor(1s);
  EXPECT_EQ(refused.reason, DisconnectReason::kOverloaded);
}

TEST_F(ConversationTest, BadPacketsAreCountedAndAnsweredWithNothing) {
  const Address mixer_address = GetAddress(listener_.GetMixerId());
  const Address stranger = AllocateAddress(speaker_);
  Bytes uplink;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView datagram) {
    EXPECT_NE(destination, stranger);
    if (source == listener_.GetAddress() && destination == mixer_address)
      uplink.assign(datagram.begin(), datagram.end());
  };
  RunFor(100ms);
  Bytes datagram = uplink;
  RunFor(100ms);
  const InterleavedMixer& mixer = GetMixer(listener_.GetMixerId());
  const PacketErrorCounts before = mixer.GetStatus().dropped_client_packets;

  DatagramSink& sink = network_.GetSink(stranger);
  sink.Send(mixer_address, datagram);
  datagram.back() ^= 1;
  sink.Send(mixer_address, datagram);
  sink.Send(mixer_address, Bytes{1, 2, 3});
  TalkFor(speaker_, 1s);

  const PacketErrorCounts after = mixer.GetStatus().dropped_client_packets;
  EXPECT_EQ(after.replayed, before.replayed + 1);
  EXPECT_EQ(after.forged, before.forged + 1);
  EXPECT_EQ(after.malformed, before.malformed + 1);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

using RestartKnownIssueTest = ClusterTest;

// A starting mixer waits for the advertisements of all others, which may have an excess.
TEST_F(RestartKnownIssueTest, RestartedMixerRefusesNoJoinWhileAPeerIsDown) {
  AddPlayer({.site = 1});
  WaitUntilSettled();
  KillSite(0);
  KillSite(2);
  for (const NodeId id : GetSiteMixers(0)) StartMixer(id);
  RunFor(700ms);
  TestPlayer& player = AddPlayer({.site = 0});
  WaitUntilSettled();
  ASSERT_NE(player.GetMixerId(), kNoNode);
  ExpectKnownFailure([&] {
    for (const NodeId id : GetSiteMixers(0))
      EXPECT_EQ(GetMixer(id).GetStatus().refused_attachments, 0U);
  });
}

}  // namespace
}  // namespace localemix
