// Logins and positions reach the mixers that need them, although only the homes get them at first.

#include "mixer/control/home_table.h"
#include "tests/system/large_site_fixture.h"

namespace localemix {
namespace {

class HomeTest : public LargeSiteTest {
 protected:
  static constexpr PlayerId kPlayerId{77};
  // After this, a join's registration with a second home has expired.
  static constexpr Duration kRegistrationLifetime = 130s;

  HomeTest() { GrowSites(5); }

  NodeId FindHome(int site) {
    HomeTable table;
    table.SetMembers(GetMixer(mixers_.begin()->first).GetMap().GetMembers());
    return table.ListSiteHomes(kPlayerId, static_cast<SiteId>(site)).front().id;
  }

  // Starts a client that reaches one mixer of `site`, which is not the home, and no other.
  TestPlayer& StartConfinedPlayer(ClientConfig config, int site) {
    std::vector<NodeId> ids = GetSiteMixers(site);
    std::erase(ids, FindHome(site));
    config.token.bootstrap_addresses = {GetAddress(ids.front())};
    config.started_at = GetUnixTime();
    config.seed += confinements_.size();
    TestPlayer& player = StartPlayer(config, {.site = site});
    confinements_[player.GetAddress()] = GetAddress(ids.front());
    link_override_ = [this](const Address& source, const Address& target, LinkConditions& link) {
      if (confinements_.contains(source) && confinements_[source] != target)
        link.loss_probability = 1;
    };
    return player;
  }

  TestPlayer& LogIn(int site) {
    return StartConfinedPlayer(MakeClientConfig({.player_id = kPlayerId}), site);
  }

  void ExpectEviction(const TestPlayer& first) {
    const TestPlayer& second = LogIn(0);
    ASSERT_TRUE(network_.RunUntil([&] { return second.GetLastEmissionTime() > 0us; }, 2s));
    const Duration start_time = second.GetLastEmissionTime();
    RunFor(2s);
    EXPECT_LT(first.GetLastEmissionTime(), start_time);
    EXPECT_EQ(first.reason, DisconnectReason::kEvicted);
  }

  std::map<Address, Address> confinements_;
};

TEST_F(HomeTest, HomeForwardsAnEvictionAfterMinutes) {
  const TestPlayer& first = LogIn(2);
  RunFor(kRegistrationLifetime);
  ExpectEviction(first);
}

TEST_F(HomeTest, EvictionOutlastsTheCrashOfTheHome) {
  const TestPlayer& first = LogIn(2);
  RunFor(kRegistrationLifetime);
  network_.RemoveNode(GetAddress(FindHome(2)));
  ExpectEviction(first);
}

TEST_F(HomeTest, EvictionOutlastsARestartOfTheHome) {
  const TestPlayer& first = LogIn(2);
  RunFor(kRegistrationLifetime);
  StartMixerWithEmptyDisk(FindHome(2));
  RunFor(2s);
  ExpectEviction(first);
}

TEST_F(HomeTest, EvictionFollowsAChangeOfTheHome) {
  const TestPlayer& first = LogIn(2);
  RunFor(kRegistrationLifetime);
  for (const NodeId home = FindHome(2); FindHome(2) == home; RunFor(200ms)) AddMixer(2);
  ExpectEviction(first);
}

TEST_F(HomeTest, OldLoginIsNeverHeardThroughAMixerThatKnowsNoNewerOne) {
  TestPlayer& listener = AddPlayer({.site = 2});
  const ClientConfig old_config = MakeClientConfig({.player_id = kPlayerId});
  LogIn(0);
  WaitUntilSettled();
  // The lookup then goes to another site, and takes longer than the handshake.
  network_.RemoveNode(GetAddress(FindHome(2)));
  RunFor(2s);
  TestPlayer& old_player = StartConfinedPlayer(old_config, 2);
  TalkFor(old_player, 2s);
  EXPECT_EQ(listener.CountHeardFrames(old_player), 0U);
  EXPECT_EQ(old_player.reason, DisconnectReason::kEvicted);
}

TEST_F(HomeTest, PositionBindsAReconnectAfterItsMixerHasCrashedAndItsHomeHasRestarted) {
  TestPlayer& distant = AddPlayer({.site = 1, .position = {250, 0, 0}});
  distant.is_talking = true;
  const ClientConfig config = MakeClientConfig({.player_id = kPlayerId});
  TestPlayer& first = StartConfinedPlayer(config, 0);
  RunFor(25s);
  network_.RemoveNode(GetAddress(first.GetMixerId()));
  first.GetClient().Disconnect(first.GetTime());
  StartMixerWithEmptyDisk(FindHome(2));
  RunFor(2s);
  TestPlayer& next = StartConfinedPlayer(config, 2);
  next.pose.position = distant.pose.position;
  RunFor(2500ms);
  ASSERT_EQ(next.GetClient().GetStatus().state, ConnectionState::kConnected);
  EXPECT_EQ(next.CountHeardFrames(distant), 0U);
  EXPECT_GT(next.clamp_count, 0);
}

}  // namespace
}  // namespace localemix
