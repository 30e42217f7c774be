#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class CapacityLimitTest : public ClusterTest {
 protected:
  static constexpr int kCapacity = 6;
  // One of three equal sites stays free.
  static constexpr int kJoinLimit = kCapacity * (kSiteCount - 1) * kMixersPerSite;

  CapacityLimitTest() : ClusterTest(Policy::kNearest, kCapacity) { RunFor(1s); }

  void AddPlayers(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      players_.push_back(&AddPlayer(
          {.site = index % kSiteCount, .position = {200.0F * static_cast<float>(index), 0, 0}}));
      RunFor(interval);
    }
  }

  int64_t CountConnectedPlayers() const {
    return std::ranges::count_if(players_, [](TestPlayer* player) {
      return player->GetClient().GetStatus().state == ConnectionState::kConnected;
    });
  }

  void IsolateFirstSite() {
    const auto is_isolated = [&](const Address& address) {
      return std::ranges::count(GetSiteMixers(0), address, &GetAddress) > 0;
    };
    link_override_ = [this, is_isolated](const Address& source, const Address& destination,
                                         LinkConditions& link) {
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination) &&
          is_isolated(source) != is_isolated(destination))
        link.loss_probability = 1;
    };
  }

  void JoinFullClusterAfterLongIsolation() {
    AddPlayers(kJoinLimit, 200ms);
    WaitUntilSettled();
    IsolateFirstSite();
    RunFor(62s);
    AddPlayers(kJoinLimit, 50ms);
    AddPlayers(kJoinLimit, 1s);
    RunFor(15s);
  }

  void DisconnectPlayers() {
    std::ranges::stable_sort(players_, {}, &TestPlayer::GetMixerId);
    for (TestPlayer* player : std::exchange(players_, {})) {
      player->GetClient().Disconnect(player->GetTime());
      RunFor(200ms);
    }
  }

  std::vector<TestPlayer*> players_;
};

TEST_F(CapacityLimitTest, RestartedMixersLeaveTheFailoverReserveFree) {
  AddPlayers(3 * kJoinLimit, 50ms);
  WaitUntilSettled();
  ASSERT_EQ(CountConnectedPlayers(), kJoinLimit);
  for (int site = 0; site < kSiteCount; ++site) {
    KillSite(site);
    RunFor(1500ms);
    for (const NodeId id : GetSiteMixers(site)) StartMixer(id);
    RunFor(4s);
    EXPECT_EQ(CountConnectedPlayers(), kJoinLimit) << "site " << site;
  }
}

TEST_F(CapacityLimitTest, HandoversLeaveTheFailoverReserveFree) {
  for (int index = 0; index < kJoinLimit; ++index) {
    players_.push_back(&AddPlayer({.position = {200.0F * static_cast<float>(index), 0, 0}}));
    RunFor(300ms);
  }
  // Their owners are in site 0, which they fill to its capacity.
  WaitUntilSettled();
  AddPlayers(kJoinLimit, 50ms);
  WaitUntilSettled();
  EXPECT_EQ(CountConnectedPlayers(), kJoinLimit);
}

TEST_F(CapacityLimitTest, JoinsLeaveTheShareOfTheLargestServingSiteFree) {
  KillSite(2);
  RunFor(2s);
  AddPlayers(kJoinLimit, 50ms);
  WaitUntilSettled();
  EXPECT_EQ(CountConnectedPlayers(), kCapacity * kMixersPerSite);
}

TEST_F(CapacityLimitTest, JoinsThatAreAnsweredLateRespectTheCapacity) {
  for (const auto& [id, mixer] : mixers_) network_.PauseNode(GetAddress(id));
  AddPlayers(4 * kJoinLimit, 0ms);
  RunFor(1s);
  for (const auto& [id, mixer] : mixers_) network_.ResumeNode(GetAddress(id));
  WaitUntilSettled();
  ASSERT_GE(CountConnectedPlayers(), kJoinLimit / 2);
  EXPECT_LE(CountConnectedPlayers(), kJoinLimit * 115 / 100);
}

TEST_F(CapacityLimitTest, AnIsolatedSitePassesOnNoJoins) {
  AddPlayers(3 * kJoinLimit, 50ms);
  WaitUntilSettled();
  ASSERT_EQ(CountConnectedPlayers(), kJoinLimit);
  IsolateFirstSite();
  RunFor(10s);
  EXPECT_EQ(CountConnectedPlayers(), kJoinLimit);
  link_override_ = nullptr;
  WaitUntilSettled();
  EXPECT_EQ(CountConnectedPlayers(), kJoinLimit);
}

TEST_F(CapacityLimitTest, LongIsolationPassesOnOneJoinPerMixerAndMinute) {
  JoinFullClusterAfterLongIsolation();
  EXPECT_LE(CountConnectedPlayers(), kJoinLimit + kMixersPerSite);
}

using CapacityLimitKnownIssueTest = CapacityLimitTest;

TEST_F(CapacityLimitKnownIssueTest, LongIsolationPassesOnNoJoins) {
  JoinFullClusterAfterLongIsolation();
  ExpectKnownFailure([&] { EXPECT_LE(CountConnectedPlayers(), kJoinLimit); });
}

// The parameter is how long the first site is isolated before the others fail, in seconds.
class SurvivingSiteTest : public CapacityLimitTest, public testing::WithParamInterface<int> {};

TEST_P(SurvivingSiteTest, AdmitsJoinsOnceItsListenersHaveLeft) {
  AddPlayers(kJoinLimit, 200ms);
  WaitUntilSettled();
  ASSERT_EQ(CountConnectedPlayers(), kJoinLimit);
  IsolateFirstSite();
  RunFor(GetParam() * 1s);
  KillSite(1);
  KillSite(2);
  WaitUntilSettled();
  DisconnectPlayers();
  AddPlayers(kJoinLimit / kSiteCount, 200ms);
  WaitUntilSettled();
  EXPECT_EQ(CountConnectedPlayers(), kJoinLimit / kSiteCount);
}

INSTANTIATE_TEST_SUITE_P(Isolations, SurvivingSiteTest, testing::Values(0, 4));

TEST_F(CapacityLimitTest, EvacuatedListenersDoNotCountForever) {
  AddPlayers(kJoinLimit, 200ms);
  WaitUntilSettled();
  IsolateFirstSite();
  RunFor(4s);
  DisconnectPlayers();
  KillSite(1);
  KillSite(2);
  RunFor(60s);
  AddPlayers(kJoinLimit / kSiteCount, 200ms);
  WaitUntilSettled();
  EXPECT_EQ(CountConnectedPlayers(), kJoinLimit / kSiteCount);
}

class DisplacementTest : public ClusterTest {
 protected:
  // Each mixer admits 2 joins, and 16 attachments that are no failovers.
  DisplacementTest() : ClusterTest(Policy::kNearest, 2, Codec::kTagged, 6) {}
};

TEST_F(DisplacementTest, FailoversDisplaceStandbys) {
  RunFor(1s);
  std::vector<TestPlayer*> players;
  for (int index = 0; index < 24; ++index) {
    players.push_back(&AddPlayer(
        {.site = index % kSiteCount, .position = {200.0F * static_cast<float>(index), 0, 0}}));
    RunFor(300ms);
  }
  const auto count_connected = [&] {
    return std::ranges::count_if(players, [](TestPlayer* player) {
      return player->GetClient().GetStatus().state == ConnectionState::kConnected;
    });
  };
  RunFor(10s);
  ASSERT_EQ(count_connected(), std::ssize(players));
  // Two thirds of the players fail over first, and their standbys take the remaining attachments.
  for (size_t index = 2; index < players.size(); index += kSiteCount)
    network_.PauseNode(players[index]->GetAddress());
  for (int site = 1; site < 6; ++site) KillSite(site);
  RunFor(4s);
  for (size_t index = 2; index < players.size(); index += kSiteCount)
    network_.ResumeNode(players[index]->GetAddress());
  RunFor(2s);
  EXPECT_EQ(count_connected(), std::ssize(players));
}

class SlowLinkTest : public ConversationTest {};

TEST_F(SlowLinkTest, IdleLinksKeepTheirRateBehindAStandingQueue) {
  constexpr Duration kDuration = 4s;
  Duration queue_delay{};
  link_override_ = [&](const Address& source, const Address& /*destination*/,
                       LinkConditions& link) {
    if (source == listener_.GetAddress()) link.delay += queue_delay;
  };
  int packet_count = 0;
  datagram_observer_ = [&](const Address& source, const Address& destination, ByteView datagram) {
    if (source == listener_.GetAddress() && destination != GetAddress(listener_.GetMixerId()) &&
        PeekPacketType(datagram) == PacketType::kUplink)
      ++packet_count;
  };
  RunFor(kDuration);
  const int normal_count = std::exchange(packet_count, 0);
  // The queue fills and drains repeatedly, as behind a saturated link.
  for (Duration elapsed{}; elapsed < kDuration; elapsed += 10ms) {
    queue_delay = elapsed % 500ms / 5;
    RunFor(10ms);
  }
  EXPECT_LE(packet_count, 2 * normal_count);
}

}  // namespace
}  // namespace localemix
