#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

// The first site has 40 mixers, of which a directory names two and a token one.
class ReserveMixerTest : public ClusterTest {
 protected:
  ReserveMixerTest() {
    while (GetSiteMixers(0).size() < 40) {
      const Address address = AddAddress(0);
      const auto id = static_cast<NodeId>(mixers_.size() + 2);
      SubmitCommand(PutMember{
          {id, MemberRole::kMixer, MemberState::kActive, SiteId{0}, address, address, 100}});
      StartMixer(id);
    }
  }

  void ExpectFailoverTo(NodeId survivor, const std::function<void(TestPlayer&)>& wait_for_join) {
    std::vector<TestPlayer*> players;
    while (players.size() < 8) players.push_back(&AddPlayer({}));
    wait_for_join(*players.back());
    for (const auto& [id, mixer] : mixers_) {
      if (id != survivor) network_.RemoveNode(GetAddress(id));
    }
    RunFor(2s);
    for (TestPlayer* player : players) {
      EXPECT_EQ(player->GetMixerId(), survivor);
      EXPECT_EQ(player->GetClient().GetStatus().state, ConnectionState::kConnected);
    }
  }
};

TEST_F(ReserveMixerTest, EveryClientFindsTheLastRunningMixer) {
  ExpectFailoverTo(mixers_.rbegin()->first, [&](TestPlayer&) { WaitUntilSettled(); });
}

TEST_F(ReserveMixerTest, ClientsThatJoinAnIsolatedSiteLearnItsMixers) {
  WaitUntilSettled();
  KillSite(1);
  KillSite(2);
  WaitUntilSettled();
  ExpectFailoverTo(mixers_.rbegin()->first, [&](TestPlayer&) { WaitUntilSettled(); });
}

TEST_F(ReserveMixerTest, TheFirstReservesFollowTheFirstMix) {
  WaitUntilSettled();
  ExpectFailoverTo(GetSiteMixers(0).at(20), [&](TestPlayer& player) {
    const auto is_connected = [&] {
      return player.GetClient().GetStatus().state == ConnectionState::kConnected;
    };
    ASSERT_TRUE(network_.RunUntil(is_connected, 5s));
    RunFor(300ms);
  });
}

}  // namespace
}  // namespace localemix
