// Faults before a client's first mix, or just after it.

#include "tests/support/known_issue.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

class JoinFailureTest : public ClusterTest {
 protected:
  JoinFailureTest() { WaitUntilSettled(); }

  bool WaitForConnection(TestPlayer& player) {
    return network_.RunUntil(
        [&] { return player.GetClient().GetStatus().state == ConnectionState::kConnected; }, 2s);
  }

  // Its round trips to the three sites are 170, 210 and 250 ms.
  TestPlayer& AddSlowPlayer() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.delay += 80ms;
    };
    return AddPlayer({.site = 0});
  }

  // Kills the holder's site, and returns the time until the next grant.
  Duration MeasureFailoverDelay(TestPlayer& player) {
    const Duration start = network_.GetElapsedTime();
    KillSite(0);
    EXPECT_TRUE(network_.RunUntil(
        [&] { return player.GetMixerId() != kNoNode && GetSite(player.GetMixerId()) != 0; }, 2s));
    return network_.GetElapsedTime() - start;
  }
};

TEST_F(JoinFailureTest, FirstGrantAvoidsASiteThatHasSlowedSinceItsProbes) {
  TestPlayer& player = AddPlayer({.site = 0});
  RunFor(330ms);
  std::set<Address> slow_addresses;
  for (const NodeId id : GetSiteMixers(0)) slow_addresses.insert(GetAddress(id));
  link_override_ = [&](const Address& source, const Address& destination, LinkConditions& link) {
    if (slow_addresses.contains(source) != slow_addresses.contains(destination))
      link.delay += 150ms;
  };
  ASSERT_TRUE(network_.RunUntil([&] { return player.GetMixerId() != kNoNode; }, 1s));
  EXPECT_NE(GetSite(player.GetMixerId()), 0);
}

// The last packet takes 85 ms, and the failure timer about 120 ms.
TEST_F(JoinFailureTest, GrantLeavesAsSoonAsTheFirstHolderIsSuspect) {
  TestPlayer& player = AddSlowPlayer();
  ASSERT_TRUE(network_.RunUntil([&] { return player.GetMixerId() != kNoNode; }, 1s));
  RunFor(80ms);
  EXPECT_LE(MeasureFailoverDelay(player), 230ms);
}

TEST_F(JoinFailureTest, FailoverDoesNotWaitForASuccessorThatWasNeverOffered) {
  TestPlayer& player = AddSlowPlayer();
  ASSERT_TRUE(network_.RunUntil([&] { return player.GetMixerId() != kNoNode; }, 1s));
  SubmitCommand(SetMemberState{player.GetMixerId(), MemberState::kDraining});
  RunFor(300ms);  // The holder's neighbor has answered the handshake, but is not ready.
  EXPECT_LE(MeasureFailoverDelay(player), 230ms);
}

// Each mixer has room for one listener, and those of site 0 are full.
class IsolatedJoinTest : public ClusterTest {
 protected:
  IsolatedJoinTest() : ClusterTest(Policy::kNearest, 1) {
    database_.has_quorum = false;  // Placement would otherwise move listeners.
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (link.delay < 20ms) return;
      if (IsPlayerAddress(source) || IsPlayerAddress(destination)) link.delay += 50ms;
      const auto is_cut = [&](const Address& from, const Address& to) {
        return partition_.contains(from) && !partition_.contains(to) && !IsPlayerAddress(to);
      };
      if (is_cut(source, destination) || is_cut(destination, source)) link.loss_probability = 1;
    };
    for (int count = 0; count < kMixersPerSite; ++count) AddListener();
  }

  void AddListener() {
    listeners_.push_back(
        &AddPlayer({.site = static_cast<int>(listeners_.size()) / kMixersPerSite}));
    WaitUntilSettled();
    ASSERT_EQ(listeners_.back()->GetClient().GetStatus().state, ConnectionState::kConnected);
  }

  // Its listeners cannot leave it.
  void IsolateFirstSite() {
    for (const NodeId id : GetSiteMixers(0)) partition_.insert(GetAddress(id));
    for (int index = 0; index < kMixersPerSite; ++index)
      partition_.insert(listeners_[index]->GetAddress());
    WaitUntilSettled();
  }

  std::vector<TestPlayer*> listeners_;
  std::set<Address> partition_;
};

TEST_F(IsolatedJoinTest, JoinPassesOverAFullIsolatedSite) {
  IsolateFirstSite();
  TestPlayer& player = AddPlayer({.site = 0});
  RunFor(2s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

TEST_F(IsolatedJoinTest, RetryLeavesAFullSiteThatBecomesIsolated) {
  while (listeners_.size() < mixers_.size()) AddListener();
  TestPlayer& player = AddPlayer({.site = 0});
  WaitUntilSettled();
  ASSERT_EQ(player.reason, DisconnectReason::kOverloaded);
  IsolateFirstSite();
  for (TestPlayer* listener : std::span(listeners_).subspan(kMixersPerSite))
    listener->GetClient().Disconnect(listener->GetTime());
  RunFor(10s);
  EXPECT_EQ(player.GetClient().GetStatus().state, ConnectionState::kConnected);
}

using JoinFailureKnownIssueTest = JoinFailureTest;

TEST_F(JoinFailureKnownIssueTest, JoinsAlthoughNoMixerOfTheTokenRuns) {
  ClientConfig config = MakeClientConfig({});
  const NodeId mixer_id = GetSiteMixers(0).front();
  config.token.bootstrap_addresses = {GetAddress(mixer_id)};
  KillSite(0);
  TestPlayer& player = StartPlayer(config);
  const bool has_joined = WaitForConnection(player);
  StartMixer(mixer_id);
  WaitUntilSettled();
  ASSERT_TRUE(WaitForConnection(player));
  ExpectKnownFailure([&] { EXPECT_TRUE(has_joined); });
}

}  // namespace
}  // namespace localemix
