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
};

TEST_F(ReserveMixerTest, EveryClientFindsTheLastRunningMixer) {
  std::vector<TestPlayer*> players;
  while (players.size() < 8) players.push_back(&AddPlayer({}));
  WaitUntilSettled();
  const NodeId survivor = mixers_.rbegin()->first;
  for (const auto& [id, mixer] : mixers_) {
    if (id != survivor) network_.RemoveNode(GetAddress(id));
  }
  RunFor(2s);
  for (TestPlayer* player : players) {
    EXPECT_EQ(player->GetMixerId(), survivor);
    EXPECT_EQ(player->GetClient().GetStatus().state, ConnectionState::kConnected);
  }
}

}  // namespace
}  // namespace localemix
